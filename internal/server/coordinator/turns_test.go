package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/protocol"
)

func TestUploadsStayOpenForTurns(t *testing.T) {
	for name, test := range map[string]struct {
		window                time.Duration
		turnSeconds, expected float64
	}{
		"until the last turn has ended":     {8 * time.Minute, 400, 400},
		"at most for the window":            {8 * time.Minute, isNeverClosed, 480},
		"not in a window that has no turns": {5 * time.Minute, isNeverClosed, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPhaseState(protocol.PhaseUpload)
			s.schedule.UploadWindow = test.window
			_, seconds := findCommand(s, 0, func(seconds float64, observed *observations) {
				if observed.shards.receiptCount = fleetSize - 50; seconds < test.turnSeconds {
					observed.shards.pendingTurnCount = 1
				}
			})
			checkClosingTime(t, seconds, test.expected)
		})
	}
}
