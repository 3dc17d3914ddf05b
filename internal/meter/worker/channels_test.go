package worker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
)

func TestChannelThatFailsInARotatedFileVoidsItsHours(t *testing.T) {
	t.Parallel()
	const both, tariffs = "import_kwh,export_kwh", "import_day_kwh,import_night_kwh"
	registers := readings.Options{Values: readings.Cumulative}
	for name, test := range map[string]struct {
		options                        readings.Options
		columns, failedCell            string
		firstFailedHour, expectedCount int
	}{
		"marked":             {readings.Options{}, both, "unavailable", -24, 24},
		"empty":              {readings.Options{}, both, "", -24, 24},
		"after three values": {readings.Options{IntervalMinutes: 60}, both, "", -21, 27},
		"concurrent tariff":  {readings.Options{ImportColumns: strings.Split(tariffs, ",")}, tariffs, "", -24, 24},
		"marked register":    {registers, both, "unavailable", -24, 23},
		"empty register":     {registers, both, "", -24, 23},
		"sparse register":    {readings.Options{Values: readings.Cumulative, SparseChannels: []string{"all"}}, both, "unavailable", -24, 23},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newHomeFixture(t)
			f.Readings = test.options
			f.restartWorker()
			formatCells := func(hour int) string {
				value := 1
				if test.options.Values == readings.Cumulative {
					value = 5000 + hour
				}
				if hour >= test.firstFailedHour {
					return fmt.Sprintf("%d,%s", 2*value, test.failedCell)
				}
				return fmt.Sprintf("%d,%d", 2*value, value)
			}
			f.writeTable(test.columns, -48, -25, formatCells)
			for lastHour := -24; lastHour < 0; lastHour++ {
				if lastHour == -12 {
					f.restartWorker()
				}
				f.writeTable(test.columns, -24, lastHour, formatCells)
			}
			if f.expectStoredHourCount(test.expectedCount); f.report.ReadingsIncomplete == "" {
				t.Error("ReadingsIncomplete is empty, expected the failed channel")
			}
		})
	}
}

func TestRemovedChannelIsRequiredUntilItIsIgnored(t *testing.T) {
	t.Parallel()
	for columns, cells := range map[string]string{"import_kwh": "2", "import_kwh,export_kwh": "2,unavailable"} {
		f := newHomeFixture(t)
		f.writeTable("import_kwh,export_kwh", -48, -25, func(int) string { return "2,1" })
		f.AdoptedSettingsID = ComputeSettingsID(f.Readings)
		f.Readings.SparseChannels = []string{"none"}
		f.restartWorker()
		f.writeTable(columns, -24, -1, func(int) string { return cells })
		if f.expectStoredHourCount(24); !strings.Contains(f.report.ReadingsIncomplete, `--ignore-channel "export_kwh"`) {
			t.Errorf("ReadingsIncomplete is %q, expected it to name --ignore-channel", f.report.ReadingsIncomplete)
		}
		requireNoError(t, f.source.checkSettings(t.Context())) // An error would stop the meter's participation.
		f.AdoptedSettingsID = ComputeSettingsID(f.Readings)
		f.Readings.IgnoredChannels = []string{"export_kwh"}
		f.restartWorker()
		f.loadReadings(t.Context(), f.now)
		requireNoError(t, f.source.checkSettings(t.Context()))
		if f.expectStoredHourCount(48); f.report.ReadingsIncomplete != "" {
			t.Errorf("ReadingsIncomplete is %q, expected it to be empty", f.report.ReadingsIncomplete)
		}
	}
}

func TestRegisterThatIsIdleInARotatedFileIsNoIntervalEnergy(t *testing.T) {
	t.Parallel()
	// A first file of six rows is refused as ambiguous.
	for firstHour, expectedCount := range map[int]int{-48: 47, -30: 0} {
		f := newHomeFixture(t)
		f.writeTable("kwh", firstHour, -25, func(hour int) string { return fmt.Sprint(5000 + hour) })
		f.restartWorker()
		f.writeTable("kwh", -24, -1, func(int) string { return "4975" })
		if f.expectStoredHourCount(expectedCount); expectedCount > 0 && f.getKWh(midnight.Add(-5*time.Hour)) != 0 {
			t.Errorf("an idle hour has %v kWh, expected 0", f.getKWh(midnight.Add(-5*time.Hour)))
		}
	}
}

func TestFaultOfASparseRegisterOutlastsRotations(t *testing.T) {
	t.Parallel()
	for name, files := range map[string][][2]int{
		"rotated":                {{-96, -73}, {-72, -49}, {-48, -40}, {-48, -20}, {-48, -1}},
		"trimmed":                {{-96, -20}, {-60, -10}, {-50, -1}},
		"marker in its own file": {{-96, -81}, {-80, -80}, {-79, -1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newHomeFixture(t)
			f.Readings = readings.Options{Values: readings.Cumulative, SparseChannels: []string{"export_kwh"}}
			for _, hours := range files {
				f.restartWorker()
				f.writeTable("import_kwh,export_kwh", hours[0], hours[1], func(hour int) string {
					cell := fmt.Sprint(5000 + hour)
					if hour == -80 {
						cell = "unavailable"
					} else if hour > -80 && hour < -30 {
						cell = ""
					}
					return fmt.Sprintf("%d,%s", 9000+2*hour, cell)
				})
			}
			f.expectStoredHourCount(15 + 29)
		})
	}
}

func TestValuesOfAChannelCountOnceAcrossFiles(t *testing.T) {
	t.Parallel()
	for valueCount, expectedCount := range map[int]int{3: 24, 6: 6} {
		f := newHomeFixture(t)
		f.Readings.IntervalMinutes = 60
		for lastHour := -24; lastHour < 0; lastHour++ {
			f.restartWorker()
			f.writeTable("import_kwh,export_kwh", lastHour-(lastHour+24)%3, lastHour, func(hour int) string {
				if hour+24 < valueCount {
					return "2,1"
				}
				return "2,"
			})
		}
		f.expectStoredHourCount(expectedCount)
	}
}

// Otherwise each row would rewrite the history, and an erased history would get one reading back from the file.
func TestRecordOfAnInstalledChannelHoldsNoReading(t *testing.T) {
	t.Parallel()
	f := newHomeFixture(t)
	f.writeTable("kwh", -24, -1, func(int) string { return "2" })
	if channel := f.history.series[0].listKnownChannels()[0]; channel.LastValue != 0 || channel.LastSecond != 0 {
		t.Errorf("the record is %+v, expected no LastValue or LastSecond", channel)
	}
}
