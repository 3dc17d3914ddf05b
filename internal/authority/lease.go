package authority

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"blindcohort/internal/protocol/policy"
)

// DefaultLeaseDays bounds how long a breached server can hold a meter on a task that has been replaced.
const DefaultLeaseDays = policy.DefaultLeaseDays

// LeaseChange describes the next lease. Addresses that it does not name stay as they are.
type LeaseChange struct {
	// Expiry is the new end of the lease. The zero value keeps the recorded one.
	Expiry time.Time
	// KeepsLaterExpiry prevents Expiry from shortening the lease.
	KeepsLaterExpiry                 bool
	AddedAddresses, RemovedAddresses []string
}

// ComputeExpiry returns the end of a lease that starts now.
func ComputeExpiry(dayCount int) time.Time { return time.Now().UTC().AddDate(0, 0, dayCount) }

// applyTo returns lease with the change.
func (c LeaseChange) applyTo(lease policy.Lease) (policy.Lease, error) {
	for _, address := range c.AddedAddresses {
		if err := policy.CheckAddress(address); err != nil {
			return lease, err
		}
	}
	for _, address := range c.RemovedAddresses {
		if !lease.AllowsAddress(address) {
			return lease, fmt.Errorf("address %q cannot be removed: the lease does not list it", address)
		}
	}
	if !c.Expiry.IsZero() && (!c.KeepsLaterExpiry || lease.IsExpired(c.Expiry)) {
		lease.ExpiryUnix = c.Expiry.Unix()
	}
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(lease.Addresses, c.AddedAddresses))))
	lease.Addresses = slices.DeleteFunc(addresses, func(address string) bool { return slices.Contains(c.RemovedAddresses, address) })
	return lease, lease.Validate()
}

// ChangeLease records a new lease, which [Registry.GetCurrentTask] and later tasks carry. If there is a
// task, the sequence of the revocation list rises, so that the old lease cannot replace the new one.
func (r *Registry) ChangeLease(change LeaseChange) error {
	var previous taskState
	var enrollments enrollmentList
	if err := cmp.Or(r.loadState(tasksFileName, &previous), r.loadState(enrollmentsFileName, &enrollments)); err != nil {
		return err
	}
	lease, err := change.applyTo(previous.lease)
	if err != nil {
		return err
	}
	state := previous
	state.extendChain()
	if state.lease = lease; state.policy != nil {
		state.revocations.Sequence++
		if state.precedesEnrollment(enrollments.getLast().firstSequence) { // meters that refuse the policy still follow its addresses
			state.recordFleet(enrollments, policy.ChainSummary{})
		}
		state.restrictionID = previous.selectRestrictionID(new(state.newTask()))
	}
	return r.saveTasks(&state)
}
