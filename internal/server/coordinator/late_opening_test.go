package coordinator

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol"
)

// The fleet needs a minute for its uploads, and the shard returns 10 s before the round timeout.
func TestKnownIssueUploadsStartJustBeforeTheRoundTimeout(t *testing.T) {
	const returnSeconds = 590
	s, receiptCount := newPhaseState(protocol.PhaseUpload), 0
	s.schedule.RoundTimeout = 10 * time.Minute
	next, seconds := findCommand(s, 0, func(seconds float64, seen *observations) {
		receiptCount = countArrivals(max(seconds-returnSeconds, 0), 60, fleetSize)
		seen.shards.receiptCount = receiptCount
		setOutage(&seen.shards, seconds < returnSeconds)
	})
	if ending, ok := next.(roundEnding); !ok || !strings.Contains(ending.getSummary().Reason, "timed out") || receiptCount == 0 {
		t.Fatalf("the command is %T after %d receipts, expected the known timeout of a charged round", next, receiptCount)
	}
	checkClosingTime(t, seconds, s.schedule.RoundTimeout.Seconds())
}
