package coordinator

import (
	"slices"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// timeline holds when this replica applied each phase of the current round. Every replica keeps one, so
// that a new leader knows the round's age. It is immutable.
type timeline []phaseStart

type phaseStart struct {
	cursor protocol.Cursor
	time   time.Time
	// previousDuration is that of the preceding phase, also if that has ended its round. It is 0 after idle time.
	previousDuration time.Duration
}

// advance returns the timeline with cursor as its last entry. Idle time is not part of a round.
func (t timeline) advance(cursor protocol.Cursor, now time.Time) timeline {
	last, next := t[len(t)-1].cursor, phaseStart{cursor: cursor, time: now}
	if cursor == last {
		return t
	}
	if last.Phase != protocol.PhaseIdle {
		next.previousDuration = t.getPhaseAge(now)
	}
	if cursor.Round != last.Round || last.Phase == protocol.PhaseIdle {
		t = nil
	}
	return append(slices.Clip(t), next)
}

func (t timeline) getRoundAge(now time.Time) time.Duration { return now.Sub(t[0].time) }

func (t timeline) getPhaseAge(now time.Time) time.Duration { return now.Sub(t[len(t)-1].time) }

// listDurations returns the durations of the phases, the current one included.
func (t timeline) listDurations(now time.Time) []control.PhaseDuration {
	durations := make([]control.PhaseDuration, len(t))
	for index, start := range slices.Backward(t) {
		durations[index] = control.PhaseDuration{Phase: start.cursor.Phase.String(), Seconds: now.Sub(start.time).Seconds()}
		now = start.time
	}
	return durations
}
