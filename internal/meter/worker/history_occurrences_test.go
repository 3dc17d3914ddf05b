package worker

import (
	"fmt"
	"testing"
	"time"
)

// repeatedHourFormats are the ways in which a file can state the times around a clock change in Berlin.
var repeatedHourFormats = []struct {
	layout  string
	hasZone bool
}{{time.RFC3339, true}, {time.RFC3339, false}, {"2006-01-02 15:04", true}}

// listRepeatedHourRows returns the quarters of seven hours. The third and the fourth are the occurrences of one clock hour. The fourth has
// 3 kWh, and all others 1.
func listRepeatedHourRows(t *testing.T, layout string) (rows []string) {
	zone, err := time.LoadLocation("Europe/Berlin")
	requireNoError(t, err)
	change := time.Date(2022, time.October, 30, 1, 0, 0, 0, time.UTC)
	for _, r := range listReadings(change.Add(-3*time.Hour), change.Add(4*time.Hour), 15*time.Minute) {
		kWh := 0.25
		if r.Start.Truncate(time.Hour).Equal(change) {
			kWh = 0.75
		}
		rows = append(rows, fmt.Sprintf("%s,%v\n", r.Start.In(zone).Format(layout), kWh))
	}
	return rows
}

func newRepeatedHourFixture(t *testing.T, hasZone bool) *homeFixture {
	f := newHomeFixture(t)
	if hasZone {
		f.selectZone("Europe/Berlin")
	}
	return f
}

func TestRotationKeepsBothOccurrencesOfTheRepeatedHour(t *testing.T) {
	for _, format := range repeatedHourFormats {
		rows := listRepeatedHourRows(t, format.layout)
		for rotationIndex := 8; rotationIndex <= 18; rotationIndex++ {
			for _, step := range []int{1, len(rows)} {
				t.Run(fmt.Sprint(format, rotationIndex, step), func(t *testing.T) {
					t.Parallel()
					f := newRepeatedHourFixture(t, format.hasZone)
					f.replaceRows(readingsHeader, rows[:rotationIndex])
					for endIndex := rotationIndex; endIndex < len(rows); {
						endIndex = min(endIndex+step, len(rows))
						f.replaceRows(readingsHeader, rows[rotationIndex:endIndex])
						f.restartWorker()
					}
					f.expectHours(6, 2)
				})
			}
		}
	}
}

func TestStepBackInAFileOfTwoRowsStartsTheSecondPass(t *testing.T) {
	t.Parallel()
	f, rows := newRepeatedHourFixture(t, true), listRepeatedHourRows(t, "2006-01-02 15:04")
	for _, content := range [][]string{rows[:11], rows[11:13], rows[11:]} {
		f.replaceRows(readingsHeader, content)
	}
	f.expectHours(6, 2)
}

func TestTrimmedFileKeepsBothOccurrencesOfTheRepeatedHour(t *testing.T) {
	t.Parallel()
	for _, format := range repeatedHourFormats {
		f, rows := newRepeatedHourFixture(t, format.hasZone), listRepeatedHourRows(t, format.layout)
		for firstIndex := range 18 {
			f.replaceRows(readingsHeader, rows[firstIndex:])
			f.expectHours(6, 2)
		}
	}
}

func TestCorrectionOfOneOccurrenceChangesTheMean(t *testing.T) {
	t.Parallel()
	f, rows := newRepeatedHourFixture(t, true), listRepeatedHourRows(t, time.RFC3339)
	f.replaceRows(readingsHeader, rows)
	rows[12] = "2022-10-30T02:00:00+01:00,2.75\n"
	f.replaceRows(readingsHeader, rows[12:])
	f.expectHours(6, 3)
	f.replaceRows(readingsHeader, append([]string{"2022-10-30T02:00:00+01:00,NaN\n"}, rows[13:]...))
	f.expectHours(6)
	rows[8] = "2022-10-30T02:00:00+02:00,NaN\n"
	f.replaceRows(readingsHeader, rows)
	f.expectHours(6, 5)
	f.replaceRows(readingsHeader, rows[12:])
	f.expectHours(6, 5)
}
