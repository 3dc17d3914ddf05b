package coordinator

import (
	"fmt"
	"time"

	"blindcohort/internal/protocol/control"
)

// This file holds the rules that depend on the clock or on the task's format. Only the driver applies
// them, before it proposes: in a command they would change how a stored log replays.

// findLeaseBlockingReason says why meters would refuse a round that opens at now, or returns "".
func (s *State) findLeaseBlockingReason(now time.Time) string {
	lease, directory := &s.task.Lease, s.newDirectory(s.shards)
	switch allowed, disallowed := directory.Restrict(lease, nil); {
	case s.task.Policy.IsObsolete():
		return "a new task: " + control.FormatNewTaskRemedy(disallowed)
	case lease.IsExpired(now.Add(s.getMaxUploadAge())): // an outage can extend the windows up to that age
		return fmt.Sprintf("a new lease: the task's expiry %s leaves no time for a round, which may take %v; %s",
			lease.GetExpiry().Format(time.RFC3339), s.getMaxUploadAge(), control.ExpiryRemedy)
	case len(lease.Addresses) > 0 && !allowed.IsComplete(): // without any, every meter is configured with all addresses
		return "a lease with an address of every group: " + control.FormatAddressRemedy(disallowed)
	}
	return ""
}

// abandonObsoleteRound ends a round that was open at an upgrade. It does not count as a failure.
func (s *State) abandonObsoleteRound() command {
	finish := s.newFinish(control.Abandoned, "the servers were upgraded while it was open")
	finish.ByOperator = true
	return finish
}

func (s *State) newLeaseStatus() *control.LeaseStatus {
	directory := s.newDirectory(s.shards)
	_, disallowed := directory.Restrict(&s.task.Lease, nil)
	return &control.LeaseStatus{Expiry: s.task.Lease.GetExpiry(), DisallowedAddresses: disallowed}
}
