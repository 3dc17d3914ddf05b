package coordinator

import (
	"fmt"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

// Key holders erase their secrets at the task's share lifetime, after which no upload can be decrypted. Replicas therefore stop
// serving the round key at three quarters of it, uploads that have their minimum close at seven eighths, and the round ends with it.
// All three deadlines count from the stored opening time, so no fault moves them.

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

// measureRoundAge returns the time since the round opened, outages included.
func (s *State) measureRoundAge(observed *observations) time.Duration {
	if s.round.openingUnixNano == 0 {
		return observed.roundAge
	}
	return max(observed.roundAge, observed.getMajorityTime().Sub(time.Unix(0, s.round.openingUnixNano)))
}

// computeKeyDeadline returns [control.Directive.KeyDeadlineUnixNano].
func (s *State) computeKeyDeadline() int64 {
	if s.round.openingUnixNano == 0 {
		return 0
	}
	return s.round.openingUnixNano + int64(s.task.Policy.ShareLifetime/4*3)
}

// getMaxUploadAge returns the age of a round at which its uploads close at the latest.
func (s *State) getMaxUploadAge() time.Duration { return s.task.Policy.ShareLifetime / 8 * 7 }

// computeRemainingUploadTime returns the time until uploads with their minimum must close, whatever the schedule says.
func (s *State) computeRemainingUploadTime(observed *observations) time.Duration {
	return max(s.getMaxUploadAge()-s.measureRoundAge(observed), 0)
}

// abandonIfExpired returns the command that ends an open round whose key has expired, or nil.
func (s *State) abandonIfExpired(observed *observations) command {
	if s.measureRoundAge(observed) < s.task.Policy.ShareLifetime {
		return nil
	}
	// Releases that are stored need no key holder any more.
	if verdict, _ := s.round.findAgreement(); verdict != nil {
		return nil
	}
	return s.newFinish(control.Abandoned, fmt.Sprintf("it was in phase %v after the task's share_lifetime of %v, when key holders erase their shares%s",
		s.round.phase, s.task.Policy.ShareLifetime, s.round.describeDisputes()))
}

// findLifetimeBlockingReason says why a round could outlast its key without any fault, or returns "".
func (s *State) findLifetimeBlockingReason() string {
	if s.schedule.CheckInWindow+s.schedule.UploadWindow < s.task.Policy.ShareLifetime {
		return ""
	}
	return fmt.Sprintf("`blindcohort operator schedule`: the check-in window %v plus the upload window %v must be below the task's share_lifetime of %v",
		s.schedule.CheckInWindow, s.schedule.UploadWindow, s.task.Policy.ShareLifetime)
}
