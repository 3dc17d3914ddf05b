package weather

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func parseScaled(header string, factor float64) (*Series, error) {
	return parseFile(strings.NewReader(formatWeather(header, func(localTime time.Time, celsius, irradiance float64) string {
		return fmt.Sprintf("%s,%.1f,%.8f", localTime.Format(time.DateTime), celsius, irradiance*factor)
	})), nil)
}

func TestStatedUnitsAreConverted(t *testing.T) {
	t.Parallel()
	expected, err := parseScaled("time,temperature_c,ghi", 1)
	if err != nil {
		t.Fatal(err)
	}
	for unit, factor := range map[string]float64{
		"W/m^2": 1, "Watt/m²": 1, "kW/m²": 1e-3, "Wh/m2": 1, "kWh/m²": 1e-3, "J m**-2": 3600, "kJ/m²": 3.6, "MJ m⁻²": 3.6e-3, "J/cm2": 0.36,
	} {
		for _, layout := range []string{
			"time,temperature_c,ghi (%s)", "time,temperature_c,ghi\n,°C,%s", "time,temperature_c,ghi\n,,%s",
			"time,temperature,ghi\nyyyy-mm-dd,[degC],[%s]", "time,temperature_c,ghi (%[1]s)\n-,-,%[1]s",
		} {
			header := fmt.Sprintf(layout, unit)
			if actual, err := parseScaled(header, factor); err != nil || !slices.Equal(actual.codes, expected.codes) {
				t.Errorf("%q: read %.60s with error %v, expected the series in W/m²", header, fmt.Sprint(actual), err)
			}
		}
	}
}

func TestUnknownOrImpossibleUnitsAreRefused(t *testing.T) {
	t.Parallel()
	const header = "time,temperature_c,ghi"
	peak := computeSunshine(12)
	for _, c := range []struct {
		header   string
		factor   float64
		expected string
	}{
		{header, 1500 / peak, `column "ghi" gives a mean of`},
		{header, 2900 / peak, irradianceUnitRemedy},
		{header, 3600, irradianceUnitRemedy},
		{header, 3.6e-3, irradianceUnitRemedy},
		{header, 1e-3, irradianceUnitRemedy},
		{header + "\n,,langley", 1, `has the unit "langley"`},
		{header + "\n,0.1 °C,W/m²", 1, `has the unit "0.1 °C"`},
		{header + " (W/m²)\n,°C,kJ/m²", 1, `has the unit "kJ/m²"`},
	} {
		if _, err := parseScaled(c.header, c.factor); err == nil || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("%q with factor %g: error is %v, expected %q", c.header, c.factor, err, c.expected)
		}
	}
	if _, err := parseScaled(header+" (W/m²)", 1e-3); err != nil {
		t.Errorf("a polar night with a stated unit: %v", err)
	}
}

func TestUnitsRowOfDashesStatesNothing(t *testing.T) {
	t.Parallel()
	expected, err := parseScaled("time,temperature_c,ghi", 1)
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := parseScaled("time,temperature_c,ghi\n,-,-", 1); err != nil || !slices.Equal(actual.codes, expected.codes) {
		t.Errorf("the error is %v, expected the weather of the file without that row", err)
	}
}

// The file is in J/cm², and equals one of darker days in W/m².
func TestKnownIssueUnstatedUnitIsReadAsWatts(t *testing.T) {
	t.Parallel()
	expected, expectedErr := parseScaled("time,temperature_c,ghi (W/m²)", 0.36)
	if actual, err := parseScaled("time,temperature_c,ghi", 0.36); err != nil || expectedErr != nil || !slices.Equal(actual.codes, expected.codes) {
		t.Errorf("the errors are %v and %v, expected the same series as in W/m²", err, expectedErr)
	}
}
