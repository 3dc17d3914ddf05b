package readings

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"
)

// Each file here equals one for which the reader's result is right, so no rule can decide between them.

// The right result is no missing hour. The file equals one whose export sensor fails every night.
func TestKnownIssueNightlyUnavailableRegisterVoidsOuterHours(t *testing.T) {
	text := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
		return 9000 + 2*hour, selectText(hour%24 < 8 || hour%24 > 17, "unavailable", fmt.Sprint(5000+hour/24*9+hour%24))
	})
	checkMissingHourCount(t, readText(t, text, Options{Values: Cumulative}), 8+7)
}

// The export register is installed at hour 300. The file equals one whose sensor fails until then.
func TestKnownIssueInstalledRegisterVoidsEarlierHoursAfterAFault(t *testing.T) {
	for cells, expectedCount := range map[[2]string]int{{"0", "0"}: 300, {"error", ""}: 251} {
		text := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
			return 9000 + hour, selectText(hour == 50, cells[0], selectText(hour < 300, cells[1], "5000"))
		})
		checkMissingHourCount(t, readText(t, text, Options{Values: Cumulative}), expectedCount)
	}
}

// The export register is removed after hour 200. The file equals one whose sensor fails from then.
func TestKnownIssueRemovedRegisterVoidsLaterHoursAfterAFault(t *testing.T) {
	text := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
		return 9000 + hour, selectText(hour == 300, "error", selectText(hour > 200, "", "5000"))
	})
	checkMissingHourCount(t, readText(t, text, Options{Values: Cumulative}), 280)
}

// The right result is that hour 100 is missing. The files equal those of a signed import and of a home that was idle.
func TestKnownIssueNumericPlaceholderCountsAsAReading(t *testing.T) {
	errorCode := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) { return selectText(hour == 100, "-1", "1"), 0 })
	checkHour(t, readText(t, errorCode, Options{IgnoredColumns: []string{"export_kwh"}}), 100, -1)
	staleRegister := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
		return selectText(hour > 95 && hour <= 100, "9095", fmt.Sprint(9000+hour)), 0
	})
	checkHour(t, readText(t, staleRegister, Options{Values: Cumulative}), 100, 6)
}

// The right result is no missing hour. The file equals one of a punctual logger that loses a row in each hour.
func TestKnownIssueDriftWithoutSecondsHasGaps(t *testing.T) {
	checkMissingHours(t, "time,power_kw\n"+formatRows(monday, 61*time.Second, 72*3600/61, "2006-01-02 15:04", getOne), 72, "length is unknown")
}

// The right result has no value in the skipped hours. The file equals one of a solar home whose import register is logged only when it changes.
func TestKnownIssueClockThatIsSetLateCountsAsIdle(t *testing.T) {
	if hours := formatHours(readClockJump(t, time.Minute, 12*time.Hour)); !strings.Contains(hours, "01-13T12=0.000") {
		t.Errorf("hours = %s, expected values near zero", hours)
	}
}

// The right result is no missing hour. The file equals one of a logger whose clock is set forward.
func TestKnownIssueHomeThatIsIdleForOverADayHasGaps(t *testing.T) {
	text := "time,kwh\n" + formatRows(monday, time.Hour, 24, time.RFC3339, func(index int) float64 { return 900 + 0.25*float64(index) }) +
		formatRows(monday.AddDate(0, 0, 3), time.Hour, 24, time.RFC3339, func(index int) float64 { return 906 + 0.25*float64(index) })
	checkMissingHours(t, text, 49, "--interval-minutes")
	checkMissingHourCount(t, readAdvisedFile(t, text, Options{IntervalMinutes: 60}), 0)
}

// The right result is at most 43.2 kWh.
func TestKnownIssueSmallJumpOfAnInterpolatedRegisterCounts(t *testing.T) {
	if kWh := readText(t, formatRegisterJump(10*time.Second, 1.5), Options{Values: Cumulative}).GetSummary().TotalKWh; kWh < 44.4 {
		t.Errorf("total = %v kWh, expected the known excess of 1.5", kWh)
	}
}

// The right result has a missing hour, because 1.405 was cut off. The file equals one whose value is 1.4.
func TestKnownIssueUndetectableTruncatedValueCounts(t *testing.T) {
	checkValueAmongPadded(t, "kwh", "1.4%02d", "1.4", 1.4)
}

// The right result is 0.5 kWh, because the logger was restarted after the first digit of a row. The file equals one whose value is 10.5.
func TestKnownIssueTornFirstValueJoinsTheNextRow(t *testing.T) {
	text := "kwh,timestamp\n0.5,2024-01-01T00:00Z\n0.5,2024-01-01T01:00Z\n" + "1" + "0.5,2024-01-01T02:00Z\n0.5,2024-01-01T03:00Z\n"
	checkHour(t, readText(t, text, Options{}), 2, 10.5)
}

// The right result is 6 kWh and no missing hour. The file equals one that lost three rows.
func TestKnownIssueUnstatedLongerIntervalIsAGap(t *testing.T) {
	file := readText(t, formatLongerInterval("time", func(start, _ time.Time) string { return start.Format(time.RFC3339) }), Options{})
	if s := file.GetSummary(); s.TotalKWh != 5.25 || !math.IsNaN(float64(file.GetHourly()[0].KWh[2])) {
		t.Errorf("the limit no longer shows: summary = %+v", s)
	}
}

// The right result is a refusal, as in [TestDenialOfDaylightSavingNeedsAnOption].
func TestKnownIssueUnusualDenialOfDaylightSavingIsIgnored(t *testing.T) {
	text := "The logger's clock is never changed in summer" + summerRows
	if start := readText(t, text, Options{TimeZone: loadZone(t, "Europe/Berlin")}).GetSummary().Start; start.UTC().Hour() != 8 {
		t.Errorf("start = %s, expected the known error of 08:00 instead of 09:00 in UTC", start)
	}
}

// The export sensor fails from hour 100 to 200. The file equals one of an idle channel.
func TestKnownIssueUnmarkedOutageOfASparseChannelCountsAsZero(t *testing.T) {
	text := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) { return 2, selectText(hour >= 100 && hour < 200, "", "0.5") })
	if kWh := readText(t, text, Options{SparseChannels: []string{"export_kwh"}}).GetHourly()[0].KWh[150]; kWh != 2 {
		t.Errorf("the hour has %v kWh, expected the known 2 instead of 1.5", kWh)
	}
}

// The file equals one of a fleet with right options, in the one home that has a further channel.
func TestKnownIssueAmbiguousColumnsPassTheSettingsCheck(t *testing.T) {
	text := formatHourlyCells("a_kwh,b_kwh", func(int) (any, any) { return 1, 2 })
	_, readErr := Read(strings.NewReader(text), Options{})
	if err := CheckSettings(t.Context(), writeFile(t, text), Options{}); err != nil || readErr == nil {
		t.Errorf("the check's error is %v and the reader's is %v, expected only the latter", err, readErr)
	}
}
