package overview

import (
	"testing"
	"time"

	"blindcohort/internal/protocol/control"
)

func TestRoundDurationIncludesTheTimeBeforeARestart(t *testing.T) {
	const openingUnixNano = 1_800_000_000 * int64(time.Second)
	for name, test := range map[string]struct {
		openingUnixNano, endUnixNano int64
		expected                     string
	}{
		"restarted":       {openingUnixNano, openingUnixNano + 52*int64(time.Second), "52.0 s"},
		"unknown end":     {openingUnixNano, 0, "6.4 s"},
		"unknown opening": {0, openingUnixNano, "6.4 s"},
	} {
		summary := control.RoundSummary{OpeningUnixNano: test.openingUnixNano, EndUnixNano: test.endUnixNano, Phases: []control.PhaseDuration{{Seconds: 6}, {Seconds: 0.4}}}
		if actual := FormatDuration(summary); actual != test.expected {
			t.Errorf("%s: the duration is %s, expected %s", name, actual, test.expected)
		}
	}
}
