package control

import (
	"context"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// RouteNextRoundSchedule is a route of a shard, for the coordinator.
const RouteNextRoundSchedule protocol.Route = "POST /outlook"

// NextRoundSchedule says when the coordinator expects to open a round, so that a shard can spare idle meters their
// polls, and then how long its uploads stay open. It is not replicated: each replica reports its own in its status, and the coordinator corrects it.
// The zero value says that a round may open at any moment.
type NextRoundSchedule struct {
	// Round is the current round. The next-round schedule ends with its idle phase or, if it has UploadTime, with its upload phase.
	Round protocol.RoundID `json:"round_id"`
	// IsPaused says that the round waits for the operator.
	IsPaused bool `json:"is_paused,omitzero"`
	// OpeningDelay is otherwise the time for which the schedule does not open it. It is a duration, because
	// the wall clocks of the coordinator and the replica may differ.
	OpeningDelay time.Duration `json:"opening_delay,omitzero"`
	// UploadTime is what a replica announces to meters. Only the coordinator lowers it, so it excludes outages.
	UploadTime time.Duration `json:"upload_time,omitzero"`
}

// Code implements [wire.Message].
func (o *NextRoundSchedule) Code(c *wire.Codec) {
	o.Round.Code(c)
	c.Bool(&o.IsPaused)
	wire.Uint64(c, &o.OpeningDelay)
	wire.Uint64(c, &o.UploadTime)
}

// StoredNextRoundSchedule is a next-round schedule with the reading of this process's monotonic clock from which its delay runs.
type StoredNextRoundSchedule struct {
	NextRoundSchedule NextRoundSchedule
	Time              time.Time
}

// GetCurrent returns the next-round schedule with the delay that remains.
func (s *StoredNextRoundSchedule) GetCurrent() NextRoundSchedule {
	current := s.NextRoundSchedule
	current.OpeningDelay -= min(current.OpeningDelay, time.Since(s.Time))
	return current
}

// SendNextRoundSchedule replaces a replica's next-round schedule.
func (g Group) SendNextRoundSchedule(ctx context.Context, nextRound NextRoundSchedule) error {
	return g.post(ctx, &nextRound, RouteNextRoundSchedule)
}
