package authority

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"blindcohort/internal/identity"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
)

// RecoverTask records a task that the authority signed and that the directory does not know, because it is an
// older copy. [Registry.CurrentTask] may then replace signed. Revocations of both are kept, and the later policy
// with its expiry; of two policies with one sequence number, that of signed. The addresses are those of signed unless
// the directory has superseded it, and so is the policy if the later one does not keep its budget.
// It refuses a superseded task that would reset or raise the budget, and reports whether it changed the latest task.
func (r *Registry) RecoverTask(signed *policy.Task) (isChanged bool, err error) {
	var state taskState
	if err := cmp.Or(signed.Verify(r.Trust().Key()), r.loadState(tasksFileName, &state)); err != nil {
		return false, err
	}
	isKnown, isSuccessor := state.history.containsTask(signed), state.isSuccessorOf(signed, r.Trust().GetKeyring())
	if !isKnown {
		state.history.addTaskAndPredecessors(signed)
		state.lease.Addresses = signed.Lease.Addresses
	}
	if isSuccessor {
		return false, r.saveTasks(&state)
	}
	previous := state.policy
	state.revocations.Sequence = max(state.revocations.Sequence, signed.Revocations.Sequence) + 1
	state.revocations.MeterIDs = mergeMeterIDs(state.revocations.MeterIDs, signed.Revocations.MeterIDs)
	if state.policy == nil || state.policy.Sequence <= signed.Policy.Sequence {
		state.policy, state.lease.ExpiryUnix, state.pilotMeters = new(signed.Policy), signed.Lease.ExpiryUnix, signed.PilotMeters
	} else if own := state.policy; !keepsBudget(own, &signed.Policy) {
		state.policy, state.pilotMeters = new(signed.Policy), signed.PilotMeters
		state.policy.Sequence, state.policy.ReceiptKey = own.Sequence, own.ReceiptKey
		state.advancePolicy()
	}
	if isKnown && previous != nil {
		if err := checkNoBudgetIncrease(state.policy, previous); err != nil {
			return false, fmt.Errorf("the directory has superseded task %d, which %w, and then repeat this command", signed.Policy.Sequence, err)
		}
	}
	next, err := r.authority.recoverKeyring(signed, state.policy.ReceiptKey)
	if err != nil {
		return false, err
	}
	if keyring := next.trust.GetKeyring(); keyring.IsReceiptKeyRetired(state.policy.ReceiptKey) {
		if state.advancePolicy().ReceiptKey = signed.Policy.ReceiptKey; keyring.IsReceiptKeyRetired(signed.Policy.ReceiptKey) {
			state.policy.ReceiptKey = next.ReceiptKey()
		}
	}
	if _, err := next.SignTask(state.newTask()); err != nil {
		return false, err
	}
	if err := r.saveAuthority(next); err != nil {
		return false, err
	}
	return true, r.saveTasks(&state)
}

// checkNoBudgetIncrease returns an error that names the flag which signing next after previous would need.
func checkNoBudgetIncrease(next, previous *policy.Policy) error {
	const remedy = "if the cluster runs that task, sign its policy with `blindcohort authority task` and"
	switch {
	case next.BudgetEpoch > previous.BudgetEpoch:
		return fmt.Errorf("would reset every privacy budget, from epoch %d to %d; %s --reset-privacy-budget", previous.BudgetEpoch, next.BudgetEpoch, remedy)
	case next.BudgetEpoch == previous.BudgetEpoch && !keepsBudget(next, previous):
		return fmt.Errorf("would raise the privacy budget; %s --raise-privacy-budget", remedy)
	}
	return nil
}

// RecoverKeyring merges the keyring of another copy's trust file into the directory's, and reports whether that changed.
func (r *Registry) RecoverKeyring(trust *identity.Trust) (isChanged bool, err error) {
	own, other := r.Trust().GetKeyring(), trust.GetKeyring()
	if trust.Key() != r.Trust().Key() {
		return false, errors.New("the trust file has the root key of another authority")
	} else if other.CheckSuccessor(own) == nil {
		return false, nil
	}
	added := *other
	added.RevokedNames = slices.Concat(other.RevokedNames, extendRevokedNames(own, other))
	return true, r.extendKeyring(&added, r.authority.receiptSeed)
}

// keepsBudget reports whether next starts a later budget epoch than previous, or continues its epoch without a larger budget.
func keepsBudget(next, previous *policy.Policy) bool {
	return next.BudgetEpoch > previous.BudgetEpoch ||
		next.BudgetEpoch == previous.BudgetEpoch && next.Budget() <= previous.Budget() && next.Delta <= previous.Delta
}

// advancePolicy makes the latest policy the next task's, and returns it.
func (s *taskState) advancePolicy() *policy.Policy {
	s.policy.Sequence, s.policy.Seed, s.policy.MinRevocationSequence = s.policy.Sequence+1, policy.NewSeed(), s.revocations.Sequence
	if !s.policy.IsObsolete() { // the earlier formats have no signing time
		s.policy.SigningUnixNano = time.Now().UnixNano()
	}
	return s.policy
}

// recoverKeyring returns the authority with a keyring that succeeds its own and that of signed. latestKey is the
// receipt key of the later policy.
func (a *Authority) recoverKeyring(signed *policy.Task, latestKey identity.PublicKey) (*Authority, error) {
	own, other, added := a.trust.GetKeyring(), &signed.Keyring, new(identity.Keyring)
	isKeyReplaced := latestKey != signed.Policy.ReceiptKey && !other.IsReceiptKeyRetired(latestKey)
	if isKeyReplaced || own.IsReceiptKeyRetired(signed.Policy.ReceiptKey) { // the receipts of signed stay valid
		added.ReceiptKeys = append(added.ReceiptKeys, newRetirement(&signed.Policy))
	} else if own.ComputeDigest() == other.ComputeDigest() {
		return a, nil
	}
	added.RevokedNames = extendRevokedNames(own, other)
	return a.signKeyring(mergeKeyrings(own, other, added))
}

// extendRevokedNames repeats each revocation of own that misses the certificates issued under other.
func extendRevokedNames(own, other *identity.Keyring) (extended []identity.RevokedName) {
	for _, revoked := range own.RevokedNames {
		if revoked.Sequence <= other.Sequence && !other.IncludesRevocation(revoked) {
			extended = append(extended, newRevokedName(revoked.Name, other))
		}
	}
	return extended
}

// isSuccessorOf reports whether the latest task equals signed, or may replace it. Unless it descends from signed,
// it must also continue its budgets and addresses.
func (s *taskState) isSuccessorOf(signed *policy.Task, keyring *identity.Keyring) bool {
	if s.policy == nil {
		return false
	}
	if isContinued := keepsBudget(s.policy, &signed.Policy) && slices.Equal(s.lease.Addresses, signed.Lease.Addresses); !isContinued && !s.history.containsTask(signed) {
		return false
	}
	latest := s.newTask()
	latest.Keyring = *keyring
	return protocol.CheckTaskPublication(signed, &latest) == nil
}
