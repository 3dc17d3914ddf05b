// Package profiles measures each group's demand as a function of public weather and calendar terms.
//
// A [Learner] fits one home's readings, hour by hour, and uploads the coefficients in a measurement round. A group's mean of
// those is a model of its demand, which [NewEstimate] recovers from the released means. Evaluating it costs no privacy.
//
// Each round refines the estimate of the previous ones: homes upload their deviation from it, which permits a smaller clip norm.
// journal/load-profiles.md says where the constants come from.
package profiles

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"blindcohort/internal/forecasting/calendar"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/measurement"
)

const (
	// ValueCount is the length of an upload: the coefficients by hour, the quality metrics, the [gaps], and the [probes].
	ValueCount  = probeOffset + probeCount
	gapOffset   = coefficientCount + metricCount
	probeOffset = gapOffset + gapCount

	// DefaultDayCount covers all seasons. It is also the most days that homes fit.
	DefaultDayCount = 365
	// MinDayCount is the fewest.
	MinDayCount = 28
	// DefaultMeanLoadKW suits a fleet in which some homes heat with electricity.
	DefaultMeanLoadKW = 0.7
	// DefaultRoundCount is the number of rounds after which the estimate hardly improves.
	DefaultRoundCount = measurement.DefaultRoundCount

	// storedDayCount is the number of days of readings that a meter keeps.
	storedDayCount = 400
	// maxLastDay is 9999-12-31.
	maxLastDay = 2_932_896

	// The uploads of a [measurement.Record.IsVersion1] end at gapOffset.
	parametersName, version1ParametersName = "load-profiles-2", "load-profiles-1"
)

// Parameters is what the operator chooses for a measurement. All of it is public.
type Parameters struct {
	// LastDay is the last of the DayCount days that homes fit.
	LastDay  weather.Date `json:"last_day"`
	DayCount int          `json:"day_count"`
	// Holidays count as Sundays. [Parameters.NewRecord] keeps only those within 400 days of LastDay.
	Holidays calendar.Holidays `json:"holidays,omitempty"`
	// MeanLoadKW is the fleet's approximate mean load per home, which scales the first clip norm.
	MeanLoadKW float64 `json:"mean_load_kw"`
	// HomeCount is the number of homes that the groups add up to.
	HomeCount int `json:"-"`
}

type namedParameters struct {
	Name string `json:"name"`
	Parameters
}

// Validate reports the first field that is out of range.
func (p Parameters) Validate() error {
	switch {
	case p.LastDay < DefaultDayCount || p.LastDay > maxLastDay:
		return fmt.Errorf("the last day is day %d since 1970, expected a date from 1971 to 9999", int32(p.LastDay))
	case p.DayCount < MinDayCount || p.DayCount > DefaultDayCount:
		return fmt.Errorf("the day count is %d, expected %d to %d", p.DayCount, MinDayCount, DefaultDayCount)
	case !(p.MeanLoadKW >= 0.01 && p.MeanLoadKW <= 100):
		return fmt.Errorf("the mean load is %v kW, expected 0.01 to 100", p.MeanLoadKW)
	case p.HomeCount < 1 || p.HomeCount > math.MaxInt32:
		return fmt.Errorf("the home count is %d, expected 1 to %d", p.HomeCount, math.MaxInt32)
	}
	return nil
}

// GetFirstDay returns the first of the days that homes fit.
func (p Parameters) GetFirstDay() weather.Date { return p.LastDay - weather.Date(p.DayCount-1) }

// NewRecord returns a measurement that starts at now. The coordinator adds the published weather.
func (p Parameters) NewRecord(now time.Time) (measurement.Record, error) {
	if err := p.Validate(); err != nil {
		return measurement.Record{}, err
	}
	p.Holidays = slices.DeleteFunc(slices.Clone(p.Holidays), func(date weather.Date) bool {
		return date < p.LastDay-storedDayCount || date > p.LastDay+storedDayCount
	})
	text, err := json.Marshal(namedParameters{parametersName, p})
	return measurement.Record{StartUnix: now.Unix(), HomeCount: p.HomeCount, ValueCount: ValueCount, Parameters: string(text)}, err
}

// ParseParameters is the inverse of [Parameters.NewRecord].
func ParseParameters(record *measurement.Record) (Parameters, error) {
	var parsed namedParameters
	name, valueCount := parametersName, ValueCount
	if record.IsVersion1 {
		name, valueCount = version1ParametersName, gapOffset
	}
	if err := json.Unmarshal([]byte(record.Parameters), &parsed); err != nil || parsed.Name != name || record.ValueCount != valueCount {
		return Parameters{}, fmt.Errorf("the measurement has %d values and the parameters %.80q, expected %d values of %s",
			record.ValueCount, record.Parameters, valueCount, name)
	}
	parsed.HomeCount = record.HomeCount
	return parsed.Parameters, parsed.Validate()
}
