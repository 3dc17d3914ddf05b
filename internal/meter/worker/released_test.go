package worker

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter/spool"
	"blindcohort/internal/tests/releasedtest"
)

// releasedEnd is the end of the readings in both samples. Their histories lack the last two days.
var releasedEnd = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

func newReleasedFixture(t *testing.T, name string, options readings.Options) *homeFixture {
	f := newHomeFixture(t)
	f.now, f.StateDirectory = releasedEnd.AddDate(0, 0, 1), releasedtest.Fifth.ExtractArchive(t, "readings-state/"+name+".zip")
	f.ReadingsPath, f.Readings = spool.GetPath(f.StateDirectory), options
	f.restartWorker()
	return f
}

// expectReleasedHours compares the hours of options with the generator of the samples, whose readings have interval.
func (f *homeFixture) expectReleasedHours(options readings.Options, dayCount int, interval time.Duration) {
	f.t.Helper()
	requireNoError(f.t, f.updateHistory(f.t.Context(), f.now))
	expected, location := map[clockHour][]float64{}, time.UTC
	if options.TimeZone != nil {
		location = options.TimeZone
	}
	for _, hour := range listReadings(releasedEnd.AddDate(0, 0, -dayCount), releasedEnd, time.Hour) {
		var kWh float64
		for _, r := range listReadings(hour.Start, hour.Start.Add(time.Hour), interval) {
			kWh += (0.3 + float64(r.Start.Unix()/60*7919%1000)/1000) * interval.Hours()
		}
		expected[getClockHour(hour.Start.In(location))] = append(expected[getClockHour(hour.Start.In(location))], kWh)
	}
	hours := f.loadSeries(options).hours
	for hour, values := range expected {
		if index, isFound := findHour(hours, hour); !isFound || math.Abs(float64(hours[index].kWh)-(values[0]+values[len(values)-1])/2) > 1e-4 {
			f.t.Fatalf("the hour of %v is missing or differs from %v; the report is %+v", hour.getStart(location), values, f.report)
		}
	}
}

func TestReleasedSpoolOfAnEmbeddedMeterOpensWhole(t *testing.T) {
	t.Parallel()
	zone, err := time.LoadLocation("Europe/Berlin")
	requireNoError(t, err)
	for _, isConverted := range []bool{false, true} {
		f := newReleasedFixture(t, "embedded", readings.Options{TimeZone: zone, Values: readings.PerInterval, KeepLastDuplicate: true})
		if isConverted {
			f.addReadings(15 * time.Minute)
		}
		f.expectReleasedHours(f.Readings, 152, 5*time.Minute)
		corrected := releasedEnd.AddDate(0, 0, -30)
		f.addReadings(5*time.Minute, spool.Reading{Start: corrected, KWh: 7})
		requireNoError(t, f.updateHistory(t.Context(), f.now))
		hours := f.loadSeries(f.Readings).hours
		if index, _ := findHour(hours, getClockHour(corrected.In(zone))); hours[index].kWh < 7 {
			t.Errorf("the corrected hour is %+v, expected over 7 kWh", hours[index])
		}
	}
}

func TestReleasedSpoolOfAStreamOpensWhole(t *testing.T) {
	t.Parallel()
	options := readings.Options{Unit: "kWh"}
	for _, logSize := range []int64{1 << 20, 4096} { // With the second, the log is as long as one that nothing has read.
		for _, header := range []string{"", "timestamp,value\n", "time,value\n"} {
			f := newReleasedFixture(t, "stream", options)
			if f.spool.LogSize = logSize; header != "" {
				requireNoError(t, f.appendToStream(header, formatRow(releasedEnd, 0.25)))
			}
			f.expectReleasedHours(options, 10, 15*time.Minute)
		}
	}
}

func TestReleasedTailCompletesItsHour(t *testing.T) {
	t.Parallel()
	f := newReleasedFixture(t, "stream", readings.Options{Unit: "kWh"})
	content, err := os.ReadFile(f.ReadingsPath)
	requireNoError(t, err)
	f.ReadingsPath = filepath.Join(f.StateDirectory, "rotated.csv")
	const firstUnreadTime = "2026-12-29T23:30"
	_, rest, _ := bytes.Cut(content, []byte(firstUnreadTime))
	requireNoError(t, os.WriteFile(f.ReadingsPath, append([]byte("timestamp,value\n"+firstUnreadTime), rest...), 0o600))
	f.restartWorker()
	f.expectReleasedHours(f.Readings, 10, 15*time.Minute)
}

func TestReleasedStreamIsNotReadWithNewOptions(t *testing.T) {
	t.Parallel()
	options := readings.Options{Unit: "kWh"}
	f := newReleasedFixture(t, "stream", readings.Options{Unit: "Wh"})
	requireNoError(t, f.spool.LabelReleasedLog(t.Context(), ComputeSettingsID(options)))
	f.streamRows("timestamp,value\n", []string{formatRow(releasedEnd, 1000), formatRow(releasedEnd.Add(time.Hour), 1000)})
	if f.expectHours(2); !bytes.Contains(fmt.Append(nil, f.report.ReadingsWarnings), []byte(ComputeSettingsID(options))) {
		t.Errorf("the warnings are %q, expected one about the earlier settings", f.report.ReadingsWarnings)
	}
	f.Readings = options
	f.restartWorker()
	f.expectReleasedHours(options, 10, 15*time.Minute)
}
