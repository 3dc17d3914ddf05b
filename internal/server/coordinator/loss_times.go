package coordinator

import (
	"slices"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

// recordLossTime dates the first RecordCount loss records, as far as they have no time yet. An alert that compares the time
// needs no earlier sample of the number of losses, which monitoring may have missed.
type recordLossTime struct {
	RecordCount int
	UnixNano    int64 // the majority's time
}

func (r *recordLossTime) Code(c *wire.Codec) {
	c.Int(&r.RecordCount)
	wire.Uint64(c, &r.UnixNano)
}

func (r *recordLossTime) Apply(s *State, _ []byte) error {
	for len(s.lossUnixNanos) < min(r.RecordCount, len(s.losses.records)) {
		s.lossUnixNanos = append(s.lossUnixNanos, r.UnixNano)
	}
	return nil
}

// prepareLossTime returns a [recordLossTime] if a loss record needs one, or else nil.
func prepareLossTime(state *State, now time.Time) command {
	if count := len(state.losses.records); count > len(state.lossUnixNanos) {
		return &recordLossTime{count, now.UnixNano()}
	}
	return nil
}

// listDatedLosses returns the loss records with their times.
func (s *State) listDatedLosses() []control.LossRecord {
	records := slices.Clone(s.losses.records)
	for index, unixNano := range s.lossUnixNanos {
		records[index].UnixNano = unixNano
	}
	return records
}
