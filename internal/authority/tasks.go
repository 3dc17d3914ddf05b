package authority

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"blindcohort/internal/identity"
	"blindcohort/internal/policy"
	"blindcohort/internal/wire"
)

var (
	// ErrBudgetRaised is wrapped by the error of [Registry.StartTask] for a policy with a larger
	// budget than its predecessor's, unless a [BudgetChange] allows it.
	ErrBudgetRaised = errors.New("the policy raises the privacy budget")
	// ErrNoTask is returned by [Registry.CurrentTask] before the first task.
	ErrNoTask = errors.New("no task has been signed yet")
)

// BudgetChange states what a new task may do to the homes' privacy budgets.
type BudgetChange uint8

const (
	// BudgetKeep continues the budget epoch with the same or a smaller budget.
	BudgetKeep BudgetChange = iota
	// BudgetRaise continues the epoch with any budget. What a meter has spent still counts.
	BudgetRaise
	// BudgetReset starts a new epoch, in which every meter has spent nothing.
	BudgetReset
)

// taskState is the content of the tasks file.
type taskState struct {
	policy      *policy.Policy // the latest one; nil before the first task
	revocations policy.Revocations
	lease       policy.Lease
}

// Code implements [wire.Message]. It decodes both format versions, and encodes version 2.
func (s *taskState) Code(c *wire.Codec) {
	var isVersion1 bool
	c.Version1Or2(&isVersion1)
	wire.Optional(c, &s.policy)
	s.revocations.Code(c)
	if !isVersion1 {
		s.lease.Code(c)
	}
}

// getNextSequence returns the Sequence of the next policy, whose Seed nobody knows yet.
// It skips a number if the last of the enrollments has done so.
func (s *taskState) getNextSequence(enrollments enrollmentList) uint32 {
	sequence := uint32(1)
	if s.policy != nil {
		sequence += s.policy.Sequence
	}
	if len(enrollments) > 0 {
		sequence = max(sequence, enrollments[len(enrollments)-1].firstSequence)
	}
	return sequence
}

// StartTask signs p as the next task, with the current revocation list and the changed lease, which
// lasts [DefaultLeaseDays] by default. It sets Sequence, BudgetEpoch, Seed and ReceiptKey, whatever p holds in them.
func (r *Registry) StartTask(p policy.Policy, change BudgetChange, leaseChange LeaseChange) (*policy.Task, error) {
	var state taskState
	var enrollments enrollmentList
	if err := cmp.Or(r.loadState(tasksFileName, &state), r.loadState(enrollmentsFileName, &enrollments)); err != nil {
		return nil, err
	}
	previous := state.policy
	p.IsVersion1, p.Sequence, p.BudgetEpoch = false, state.getNextSequence(enrollments), 1
	if previous != nil {
		p.BudgetEpoch = previous.BudgetEpoch
		if change == BudgetReset {
			p.BudgetEpoch++
		}
	}
	p.Seed, p.ReceiptKey, p.MinRevocationSequence = policy.NewSeed(), r.authority.ReceiptKey(), state.revocations.Sequence
	state.lease.ExpiryUnix = ComputeExpiry(DefaultLeaseDays).Unix()
	lease, err := leaseChange.applyTo(state.lease)
	if err != nil {
		return nil, err
	}
	task, err := r.authority.signTask(p, state.revocations, lease)
	if err != nil {
		return nil, err
	}
	if previous != nil && change == BudgetKeep && p.Budget() > previous.Budget() {
		return nil, fmt.Errorf("%w of epoch %d from epsilon %v at delta %v to epsilon %v at delta %v",
			ErrBudgetRaised, p.BudgetEpoch, previous.Epsilon, previous.Delta, p.Epsilon, p.Delta)
	}
	state.policy, state.lease = &p, lease
	if err := r.saveState(tasksFileName, &state); err != nil {
		return nil, err
	}
	return task, nil
}

// CurrentTask returns the latest policy with the current revocation list and lease, or [ErrNoTask].
func (r *Registry) CurrentTask() (*policy.Task, error) {
	var state taskState
	if err := r.loadState(tasksFileName, &state); err != nil {
		return nil, err
	}
	if state.policy == nil {
		return nil, ErrNoTask
	}
	return r.authority.signTask(*state.policy, state.revocations, state.lease)
}

// Revoke adds enrolled meters to the revocation list and returns the list. Its sequence rises
// unless all of them were already revoked. A revocation is permanent.
func (r *Registry) Revoke(ids []identity.MeterID) (policy.Revocations, error) {
	if err := r.checkEnrolled(ids); err != nil {
		return policy.Revocations{}, err
	}
	var state taskState
	if err := r.loadState(tasksFileName, &state); err != nil {
		return policy.Revocations{}, err
	}
	merged := slices.Concat(state.revocations.MeterIDs, ids)
	slices.Sort(merged)
	if merged = slices.Compact(merged); len(merged) == len(state.revocations.MeterIDs) {
		return state.revocations, nil
	}
	state.revocations = policy.Revocations{Sequence: state.revocations.Sequence + 1, MeterIDs: merged}
	if err := state.revocations.Validate(); err != nil {
		return policy.Revocations{}, err
	}
	if err := r.saveState(tasksFileName, &state); err != nil {
		return policy.Revocations{}, err
	}
	return state.revocations, nil
}
