package worker

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
)

func TestValueThatATruncationSplitsLeavesNoWrongHour(t *testing.T) {
	t.Parallel()
	for _, values := range []string{readings.PerInterval, readings.Cumulative} {
		for _, step := range []time.Duration{20 * time.Minute, time.Hour} {
			for header, suffix := range map[string]string{"timestamp,wh\n": "\n", "timestamp,wh,voltage\n": ",230\n", "timestamp,wh,note\n": "\n"} {
				rows := listRows(2, step, func(start time.Time) string {
					if values == readings.Cumulative {
						return fmt.Sprintf("%s,%.3f%s", start.Format(time.RFC3339), 1e6+1000*start.Sub(midnight).Hours(), suffix)
					}
					return fmt.Sprintf("%s,%.3f%s", start.Format(time.RFC3339), 1000*step.Hours(), suffix)
				})
				f, index := newHomeFixture(t), len(rows)/2-1
				f.Readings.Values = values
				f.restartWorker()
				// The value before the last row has no decimals, so the truncated one looks complete.
				rows[index-1] = strings.Split(rows[index-1], ".")[0] + suffix
				size := strings.IndexByte(rows[index], ',') + 3
				f.replaceRows(header, append(slices.Clone(rows[:index]), rows[index][:size]))
				for _, end := range []int{index + 2, len(rows)} {
					f.restartWorker()
					f.replaceRows(rows[index][size:], rows[index+1:end])
				}
				expectedCount := 47
				if values == readings.Cumulative { // The last reading ends no hour, and one at the bound of two hours voids both.
					expectedCount = 46 - int(step/time.Hour)
				}
				f.expectHours(expectedCount)
			}
		}
	}
}

func TestLastLineAtTheEndOfABufferIsNotUsed(t *testing.T) {
	t.Parallel()
	rows := listRows(2, time.Hour, func(start time.Time) string { return start.Format(time.RFC3339) + ",1000\n" })
	text := "timestamp,wh\n" + strings.TrimSuffix(strings.Join(rows[:24], ""), "00\n")
	f := newHomeFixture(t)
	f.replaceRows(strings.Repeat("\n", 4096-len(text))+text, nil)
	if f.expectHours(23); f.file.IsProvisional {
		t.Error("IsProvisional is true, so every refresh reads the unchanged file")
	}
	f.replaceRows("timestamp,wh\n", rows[24:])
	f.expectHours(47)
}

func TestRestOfAnUnreadRowRemovesNoStoredHour(t *testing.T) {
	t.Parallel()
	const header = "timestamp,wh\n"
	rows := listRows(2, time.Hour, func(start time.Time) string { return start.Format(time.RFC3339) + ",1000\n" })
	text := header + strings.TrimSuffix(strings.Join(rows[:24], ""), "00\n")
	for expectedCount, firstContent := range map[int]string{
		47: strings.Repeat("\n", 4096-len(text)) + text, // The meter skips the start of row 23.
		44: header + strings.Join(rows[:20], ""),        // The truncation precedes the refresh that would read rows 20 to 22.
	} {
		for _, isRestarted := range []bool{false, true} {
			f := newHomeFixture(t)
			if f.replaceRows(firstContent, nil); isRestarted {
				f.restartWorker()
			}
			f.replaceRows("00\n", rows[24:])
			f.expectHours(expectedCount)
		}
	}
}

func TestRestOfOneChannelsRowRemovesNoStoredHourAfterARestart(t *testing.T) {
	t.Parallel()
	rows := listRows(2, time.Hour, func(start time.Time) string {
		return start.Format(time.RFC3339) + ",import,1500\n" + start.Format(time.RFC3339) + ",export,500\n"
	})
	f := newHomeFixture(t)
	f.replaceRows("timestamp,channel,wh\n", rows[:23])
	f.restartWorker()
	f.replaceRows(rows[23][strings.IndexByte(rows[23], '\n')-2:], rows[24:])
	f.expectHours(47)
}

// splitRegisterRows returns two days of a register of 1 kW with readings at the given minutes of each hour. first ends with the reading that closes the first day.
func splitRegisterRows(minutes ...int) (first string, later []string) {
	var rows []string
	for _, r := range listReadings(midnight.AddDate(0, 0, -2), midnight, time.Minute) {
		if slices.Contains(minutes, r.Start.Minute()) {
			rows = append(rows, fmt.Sprintf("%s,%.3f\n", r.Start.Format(time.RFC3339), 1000+r.Start.Sub(midnight).Hours()))
		}
	}
	return "timestamp,kwh\n" + strings.Join(rows[:len(rows)/2+1], ""), rows[len(rows)/2+1:]
}

func TestRestOfAnIrregularRowRemovesNoStoredHourAfterARestart(t *testing.T) {
	t.Parallel()
	for _, minutes := range [][]int{{0, 9, 21}, {0, 6, 24, 30}} {
		first, later := splitRegisterRows(minutes...)
		f := newHomeFixture(t)
		f.Readings.Values = readings.Cumulative
		f.restartWorker()
		f.replaceRows(first, nil)
		f.expectHours(24)
		f.restartWorker()
		f.replaceRows("50\n", later[1:])
		f.expectHours(47)
	}
}

func TestRestOfARowRemovesNoHourWithoutAStoredStepAfterARestart(t *testing.T) {
	t.Parallel()
	rows := listRows(2, time.Hour, func(start time.Time) string { return start.Format(time.RFC3339) + ",1000\n" })
	f := newHomeFixture(t)
	f.Readings.IntervalMinutes = 60
	f.restartWorker()
	f.replaceRows("timestamp,wh\n", append(slices.Clone(rows[:20]), rows[22]))
	f.expectHours(21)
	f.restartWorker()
	f.replaceRows("00\n", rows[24:])
	f.expectHours(45)
}

func TestRestOfAnUnusedColumnRemovesNoStoredHour(t *testing.T) {
	t.Parallel()
	f, rows := newTruncatedFixture(t, "timestamp,wh,voltage\n", ",1000,230\n", "30\n")
	f.replaceRows("30\n", rows[24:])
	f.expectHours(48)
}

func TestValueThatFollowsItsTimestampInTheNextFileRemovesNoStoredHour(t *testing.T) {
	t.Parallel()
	rows := listRows(2, time.Hour, func(start time.Time) string { return start.Format(time.RFC3339) + ",1000\n" })
	f := newHomeFixture(t)
	f.replaceRows("timestamp,wh\n"+strings.TrimSuffix(strings.Join(rows[:24], ""), "1000\n"), nil)
	f.expectHours(23)
	f.replaceRows("1000\n", rows[24:])
	f.expectHours(47)
}

func TestRestOfAnUnusedColumnRemovesNoStoredHourAfterARestart(t *testing.T) {
	t.Parallel()
	f, rows := newTruncatedFixture(t, "timestamp,wh,voltage\n", ",1000,230\n", "30\n")
	f.restartWorker()
	f.replaceRows("30\n", rows[24:])
	f.expectHours(48)
}

func TestTruncatedValueIsRemovedAfterARestartAndAnOutage(t *testing.T) {
	t.Parallel()
	f, rows := newTruncatedFixture(t, "timestamp,wh\n", ",1000\n", "00\n")
	f.restartWorker()
	f.replaceRows("00\n", rows[26:])
	f.expectHours(45)
}

// The hour of row 23 should stay, because only its line break was missing.
func TestKnownIssueRestOfARowIsMisattributed(t *testing.T) {
	t.Parallel()
	f, rows := newTruncatedFixture(t, "timestamp,wh\n", ",1000\n", "\n")
	f.replaceRows("00\n", rows[25:])
	f.expectHours(46)
}

// The hour of row 23 should stay, because the meter has read the whole row. A crash between two writes leaves the earlier tail.
func TestKnownIssueOutdatedTailRemovesAWholeRow(t *testing.T) {
	t.Parallel()
	const header = "timestamp,wh\n"
	for isOutdated, expectedCount := range map[bool]int{false: 47, true: 46} {
		f, rows := newTruncatedFixture(t, header, ",1000\n", "00\n")
		path := filepath.Join(f.StateDirectory, tailName)
		earlierTail, err := os.ReadFile(path)
		requireNoError(t, err)
		if f.replaceRows(header, rows[:30]); isOutdated {
			requireNoError(t, os.WriteFile(path, earlierTail, 0o600))
		}
		f.restartWorker()
		f.replaceRows("00\n", rows[31:])
		f.expectHours(expectedCount)
	}
}

// newTruncatedFixture returns two days of hourly rows, and a home that has read the first day without its last bytes, truncatedEnd.
func newTruncatedFixture(t *testing.T, header, rowSuffix, truncatedEnd string) (*homeFixture, []string) {
	rows := listRows(2, time.Hour, func(start time.Time) string { return start.Format(time.RFC3339) + rowSuffix })
	f := newHomeFixture(t)
	f.replaceRows(header+strings.TrimSuffix(strings.Join(rows[:24], ""), truncatedEnd), nil)
	f.expectStoredHourCount(24)
	return f, rows
}

func TestRestOfARowWithTooFewDecimalsRemovesNoStoredHour(t *testing.T) {
	t.Parallel()
	rows := listRows(2, time.Hour, func(start time.Time) string { return start.Format(time.RFC3339) + ",1.000\n" })
	f := newHomeFixture(t)
	f.replaceRows("timestamp,kwh\n"+strings.TrimSuffix(strings.Join(rows[:24], ""), "00\n"), nil)
	f.expectHours(23)
	f.replaceRows("00\n", rows[24:])
	f.expectHours(47)
}

func TestValueThatATruncationSplitsIsRemovedBeforeAnOutage(t *testing.T) {
	t.Parallel()
	rows := listRows(2, time.Hour, func(start time.Time) string { return start.Format(time.RFC3339) + ",1000\n" })
	f := newHomeFixture(t)
	f.replaceRows("timestamp,wh\n"+strings.TrimSuffix(strings.Join(rows[:24], ""), "00\n"), nil)
	f.replaceRows("00\n", rows[26:])
	f.expectHours(45)
}

func TestRestOfTheLastValueDoesNotMakeAShortFileUnreadable(t *testing.T) {
	t.Parallel()
	rows := listRows(2, time.Hour, func(start time.Time) string { return start.Format(time.RFC3339) + ",1000\n" })
	f := newHomeFixture(t)
	f.replaceRows("timestamp,wh\n", rows[:23])
	f.replaceRows("00\n", rows[24:35])
	f.replaceRows("0\n", rows[36:])
	f.expectHours(46)
}

func TestValueThatATruncationSplitsIsRemovedWithoutARestart(t *testing.T) {
	t.Parallel()
	rows := listRows(2, time.Hour, func(start time.Time) string { return start.Format(time.RFC3339) + ",1000\n" })
	f := newHomeFixture(t)
	f.replaceRows("timestamp,wh\n"+strings.TrimSuffix(strings.Join(rows[:24], ""), "00\n"), nil)
	f.expectStoredHourCount(24)
	for _, end := range []int{24, 25, len(rows)} {
		f.replaceRows("00\n", rows[24:end])
	}
	f.expectHours(47)
}

func TestTornDayChangesNoHourOfAnotherDay(t *testing.T) {
	t.Parallel()
	var rows []string
	for _, r := range listReadings(time.Date(2022, time.May, 1, 0, 0, 0, 0, time.UTC), time.Date(2022, time.June, 3, 0, 0, 0, 0, time.UTC), time.Hour) {
		rows = append(rows, r.Start.Format("2.1.2006 15:04")+",1\n")
	}
	for _, intervalMinutes := range []int{0, 60} {
		for _, index := range []int{30*24 + 5, 31*24 - 1} {
			for _, end := range []int{index + 1, len(rows)} {
				f := newHomeFixture(t)
				f.Readings.IntervalMinutes = intervalMinutes
				f.selectZone("UTC")
				f.replaceRows(readingsHeader, rows[:index])
				tornRow := strings.Replace(rows[index][1:], ",1", ",5", 1)
				f.replaceRows(tornRow, rows[index+1:end])
				f.replaceRows(tornRow, rows[index+1:])
				f.expectHours(len(rows) - 1)
			}
		}
	}
}

func TestTornTimeOfDayChangesNoOtherHour(t *testing.T) {
	t.Parallel()
	// Without leading zeros, the rest of 19:00 has the form of other rows.
	for _, test := range []struct {
		hourFormat         string
		tornHour, tornSize int
	}{{"%02d", 9, 3}, {"%d", 19, 1}} {
		rows := listRows(2, time.Hour, func(start time.Time) string {
			return fmt.Sprintf(test.hourFormat, start.Hour()) + start.Format(":04,2006-01-02") + ",1\n"
		})
		f := newHomeFixture(t)
		f.Readings.IntervalMinutes = 60
		f.selectZone("America/Phoenix")
		f.replaceRows("time,date,kwh\n", rows[:test.tornHour])
		f.replaceRows(strings.Replace(rows[test.tornHour][test.tornSize:], ",1", ",5", 1), rows[test.tornHour+1:])
		f.expectHours(47)
	}
}

func TestHeaderAfterATornValueInTheFirstColumnIsSkipped(t *testing.T) {
	t.Parallel()
	const header = "kwh,timestamp\n"
	rows := listRows(2, time.Hour, func(start time.Time) string { return "1.0," + start.Format(time.RFC3339) + "\n" })
	rows[24] = "1." + header + rows[24]
	f := newHomeFixture(t)
	f.replaceRows(header, rows)
	f.expectHours(48)
}
