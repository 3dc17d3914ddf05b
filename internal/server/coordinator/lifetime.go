package coordinator

import (
	"fmt"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

// This file ends a round when its key holders erase their secrets, which they do at the task's share
// lifetime. Uploads would still be charged after that, but could not be decrypted.

// recordOpeningTime stores the majority's time at the start of the round. A replica's own [timeline]
// does not survive its restart.
type recordOpeningTime struct {
	inRound
	UnixNano int64
}

func (r *recordOpeningTime) Code(c *wire.Codec) {
	r.inRound.Code(c)
	wire.Uint64(c, &r.UnixNano)
}

func (r *recordOpeningTime) Apply(s *State, _ []byte) error {
	if err := s.getCursor().RequireReached(protocol.Cursor{Round: r.Round, Phase: protocol.PhaseCheckIn}); err != nil {
		return err
	}
	if s.round.openingUnixNano == 0 {
		s.round.openingUnixNano = r.UnixNano
	}
	return nil
}

// abandonIfExpired returns the command that ends an open round whose key has expired, or nil.
func (s *State) abandonIfExpired(now time.Time, roundAge time.Duration) command {
	if opening := s.round.openingUnixNano; opening != 0 {
		roundAge = max(roundAge, now.Sub(time.Unix(0, opening)))
	}
	if roundAge < s.task.Policy.ShareLifetime {
		return nil
	}
	// Releases that are stored need no key holder any more.
	if verdict, _ := s.round.findAgreement(); verdict != nil {
		return nil
	}
	return s.newFinish(control.Abandoned, fmt.Sprintf("it was in phase %v after the task's share_lifetime of %v, when key holders erase their shares%s",
		s.round.phase, s.task.Policy.ShareLifetime, s.round.describeDisputes()))
}

// findLifetimeObstacle says why a round could outlast its key without any fault, or returns "".
func (s *State) findLifetimeObstacle() string {
	if s.schedule.CheckInWindow+s.schedule.UploadWindow < s.task.Policy.ShareLifetime {
		return ""
	}
	return fmt.Sprintf("`blindcohort operator schedule`: the check-in window %v plus the upload window %v must be below the task's share_lifetime of %v",
		s.schedule.CheckInWindow, s.schedule.UploadWindow, s.task.Policy.ShareLifetime)
}
