package coordinator

import (
	"slices"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

func TestTimelineCoversOneRoundWithoutIdleTime(t *testing.T) {
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	clock := timeline{{}}.
		advance(protocol.Cursor{Round: 1, Phase: protocol.PhaseUpload}, at(1)).
		advance(protocol.Cursor{Round: 2, Phase: protocol.PhaseIdle}, at(2)).
		advance(protocol.Cursor{Round: 2, Phase: protocol.PhaseCheckIn}, at(10)).
		advance(protocol.Cursor{Round: 2, Phase: protocol.PhaseCheckIn}, at(11)).
		advance(protocol.Cursor{Round: 2, Phase: protocol.PhaseRoster}, at(13))
	expected := []control.PhaseDuration{{Phase: "check_in", Seconds: 3}, {Phase: "roster", Seconds: 2}}
	if actual := clock.listDurations(at(15)); !slices.Equal(actual, expected) {
		t.Errorf("durations are %v, expected %v", actual, expected)
	}
	if round, phase := clock.getRoundAge(at(15)), clock.getPhaseAge(at(15)); round != 5*time.Second || phase != 2*time.Second {
		t.Errorf("ages are %v and %v, expected 5s and 2s", round, phase)
	}
}
