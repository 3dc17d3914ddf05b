package learner

import (
	"encoding/json"
	"math"
	"time"
)

// Readings is a home's net import by hour of the local clock.
type Readings struct {
	// Start is midnight of the first day.
	Start time.Time `json:"start"`
	// KWh has 24 values for each day, up to the day of the last reading. Export is negative.
	KWh []Energy `json:"kwh"`
}

// Energy is the net import of one hour in kWh. A missing hour is NaN, which is null in JSON.
type Energy float32

// IsMissing reports whether the hour has no reading.
func (e Energy) IsMissing() bool { return math.IsNaN(float64(e)) }

// MarshalJSON implements [json.Marshaler].
func (e Energy) MarshalJSON() ([]byte, error) {
	if e.IsMissing() {
		return []byte("null"), nil
	}
	return json.Marshal(float32(e))
}

// UnmarshalJSON implements [json.Unmarshaler].
func (e *Energy) UnmarshalJSON(data []byte) error {
	*e = Energy(math.NaN())
	return json.Unmarshal(data, (*float32)(e))
}

// WeatherDay is the published weather of one local day.
type WeatherDay struct {
	// Date has the form 2026-01-31.
	Date string `json:"date"`
	// TemperatureC is the mean outdoor temperature.
	TemperatureC float32 `json:"temperature_c"`
	// Irradiance is the solar irradiance of each hour in kW/m², or zero if it is unknown.
	Irradiance [24]float32 `json:"irradiance"`
}
