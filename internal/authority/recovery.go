package authority

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
)

// RecoverTask makes the latest task a successor of both itself and signed, with the revocations and the keyrings of both,
// and reports whether that changed it. The policy, the pilot and the lease are those of signed, unless the directory has
// superseded that task. Without discardsRestrictions, the error may wrap [ErrRestrictionDiscarded].
func (r *Registry) RecoverTask(signed *policy.Task, discardsRestrictions bool) (isChanged bool, err error) {
	var previous taskState
	if err := cmp.Or(signed.Verify(r.GetTrust().GetKey()), r.loadState(tasksFileName, &previous)); err != nil {
		return false, err
	}
	var restrictionErr error
	state := previous
	state.extendChain(signed)
	switch {
	case !previous.hasSuperseded(signed):
		restrictionErr = previous.checkRestrictionKept(signed)
		state.policy, state.lease, state.pilotMeters = new(signed.Policy), signed.Lease, signed.PilotMeters
		state.restrictionID = previous.selectRestrictionID(signed)
		state.history.addTaskAndPredecessors(signed)
	case previous.isSuccessorOf(signed, r.GetTrust().GetKeyring()):
		return false, r.recordRecovery()
	case signed.Policy.BudgetEpoch > previous.policy.BudgetEpoch:
		return false, fmt.Errorf("the directory has superseded task %d, which would reset every privacy budget, from epoch %d to %d; if the cluster "+
			"runs that task, sign its policy with `blindcohort authority task` and --reset-privacy-budget, and then repeat this command%s",
			signed.Policy.Sequence, previous.policy.BudgetEpoch, signed.Policy.BudgetEpoch, r.describeConfirmation())
	default:
		state.policy = new(*previous.policy)
	}
	state.revocations.Sequence = max(state.revocations.Sequence, signed.Revocations.Sequence) + 1
	state.revocations.MeterIDs = mergeMeterIDs(state.revocations.MeterIDs, signed.Revocations.MeterIDs)
	// The directory's key prevails after its own rotation, even if the other branch has one too.
	if !signed.Keyring.IsReceiptKeyRetired(r.authority.GetReceiptKey()) && !r.GetTrust().GetKeyring().IsReceiptKeyRetired(r.authority.GetReceiptKey()) {
		state.policy.ReceiptKey = r.authority.GetReceiptKey()
	} else if signed.Keyring.IsReceiptKeyRetired(state.policy.ReceiptKey) {
		state.policy.ReceiptKey = signed.Policy.ReceiptKey
	}
	next, err := r.authority.recoverKeyring(signed, state.policy.ReceiptKey)
	if err == nil && !discardsRestrictions {
		err = errors.Join(restrictionErr, previous.checkRetirementsKept(r.GetTrust().GetKeyring(), next.trust.GetKeyring()))
	}
	if err == nil {
		err = r.renumberPolicy(&state, next.trust.GetKeyring(), previous.policy, signed)
	}
	if err == nil {
		_, err = next.SignTask(state.newTask())
	}
	if err == nil {
		err = r.saveAuthority(next)
	}
	if err == nil {
		err = r.saveTasks(&state)
	}
	if err != nil {
		return false, err
	}
	return true, r.recordRecovery()
}

// renumberPolicy makes the policy of state a new task's, unless it can already replace own, which may be nil, and
// that of signed, no retired receipt key covers it, and [taskState.needsLaterSeed] is false. The policy must protect the meters that then accept it.
func (r *Registry) renumberPolicy(state *taskState, keyring *identity.Keyring, own *policy.Policy, signed *policy.Task) error {
	recovered, minSequence := &signed.Policy, keyring.GetLastRetiredSequence()+1
	for _, predecessor := range []*policy.Policy{own, recovered} {
		if predecessor != nil && predecessor.ComputeDigest() != state.policy.ComputeDigest() {
			minSequence = max(minSequence, predecessor.Sequence+1)
		}
	}
	var enrollments enrollmentList
	if err := r.loadState(enrollmentsFileName, &enrollments); err != nil {
		return err
	}
	if state.needsLaterSeed(enrollments, own, signed) {
		minSequence = max(minSequence, state.policy.Sequence+1) // its seed must be later than their keys
	}
	admitted := enrollments
	if state.policy.Sequence < minSequence {
		state.startPolicy(minSequence, enrollments, policy.ChainSummary{})
	} else { // meters that have outgrown the policy refuse it only under its old number
		admitted = slices.DeleteFunc(slices.Clone(enrollments), func(e Enrollment) bool { return state.precedesEnrollment(e.firstSequence) })
	}
	population := state.countPopulation(admitted, state.pilotMeters)
	err := state.policy.CheckPopulation(population)
	if state.policy.Sequence != recovered.Sequence { // otherwise the meters that only the other copy knows are protected, or refuse it
		err = state.checkPopulation(population, enrollments)
	}
	if err != nil && !state.policy.IsObsolete() {
		return fmt.Errorf("%w: %w; sign a policy for all of them with `blindcohort authority task` and --override-lost-tasks, and then repeat this command%s",
			ErrPopulationTooLarge, err, r.describeConfirmation())
	}
	return nil
}

// describeConfirmation returns a suffix for a refusal of [Registry.RecoverTask] whose remedy is a new policy. It is empty if [Registry.IsComplete].
func (r *Registry) describeConfirmation() string {
	if r.IsComplete() {
		return ""
	}
	return "; the directory is a copy, so signing also needs --assume-complete, and the policy must allow for the meters that the copy lacks: enroll those again after the recovery"
}

// RecoverKeyring merges the keyring of another copy's trust file into the directory's, and reports whether that changed.
func (r *Registry) RecoverKeyring(trust *identity.Trust) (isChanged bool, err error) {
	own, other := r.GetTrust().GetKeyring(), trust.GetKeyring()
	if trust.GetKey() != r.GetTrust().GetKey() {
		return false, errors.New("the trust file has the root key of another authority")
	} else if other.CheckSuccessor(own) == nil {
		return false, r.recordRecovery()
	}
	added := *other
	added.RevokedNames = slices.Concat(other.RevokedNames, extendRevokedNames(own, other))
	if err := r.extendKeyring(&added, r.authority.receiptSeed); err != nil {
		return false, err
	}
	return true, r.recordRecovery()
}

// recoverKeyring returns the authority with a keyring that succeeds its own and that of signed. latestKey is the
// receipt key of the recovered policy.
func (a *Authority) recoverKeyring(signed *policy.Task, latestKey identity.PublicKey) (*Authority, error) {
	own, other, added := a.trust.GetKeyring(), &signed.Keyring, new(identity.Keyring)
	if latestKey != signed.Policy.ReceiptKey { // the receipts of signed stay valid
		added.ReceiptKeys = append(added.ReceiptKeys, newRetirement(&signed.Policy))
	} else if own.ComputeDigest() == other.ComputeDigest() {
		return a, nil
	}
	added.RevokedNames = extendRevokedNames(own, other)
	return a.signKeyring(mergeKeyrings(own, other, added))
}

// extendRevokedNames repeats each revocation of own whose number other has reached, by a revocation of its own or as a keyring of an earlier release.
func extendRevokedNames(own, other *identity.Keyring) (extended []identity.RevokedName) {
	for _, revoked := range own.RevokedNames {
		if revoked.Sequence <= max(other.Sequence, other.GetNameSequence(revoked.Name)) && !other.IncludesRevocation(revoked) {
			extended = append(extended, newRevokedName(revoked.Name, other))
		}
	}
	return extended
}

// isSuccessorOf reports whether the latest task equals signed, or may replace it.
func (s *taskState) isSuccessorOf(signed *policy.Task, keyring *identity.Keyring) bool {
	latest := s.newTask()
	latest.Keyring = *keyring
	return protocol.CheckTaskPublication(signed, &latest) == nil
}
