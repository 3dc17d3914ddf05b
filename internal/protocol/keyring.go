package protocol

import (
	"fmt"
	"slices"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
)

// IsSignedUnder reports whether the receipt has the signature of task's receipt key, or of a key that was retired
// only after the receipt's own task.
func (r *Receipt) IsSignedUnder(task *policy.Task) bool {
	digest := r.ComputeDigest()
	isSignedBy := func(retired identity.RetiredReceiptKey) bool {
		return r.Round.GetSequence() <= retired.LastTaskSequence && retired.Key.Verify(digest, r.Signature)
	}
	return task.Policy.ReceiptKey.Verify(digest, r.Signature) || slices.ContainsFunc(task.Keyring.ReceiptKeys, isSignedBy)
}

// CheckTaskPublication is [CheckTaskReplacement] and [CheckTaskDescent]. It also requires that the budget epoch does not fall and that the receipts of
// current stay valid under next. Meters do not apply those two rules: if no copy of current is left, the authority cannot learn its receipt key.
func CheckTaskPublication(current, next *policy.Task) error {
	if err := CheckTaskReplacement(current, next); err != nil {
		return err
	}
	if next.Policy.BudgetEpoch < current.Policy.BudgetEpoch {
		return fmt.Errorf("budget epoch %d is older than epoch %d; %s", next.Policy.BudgetEpoch, current.Policy.BudgetEpoch, ReplacedTaskRemedy)
	}
	latest := identity.RetiredReceiptKey{Key: current.Policy.ReceiptKey, LastTaskSequence: current.Policy.Sequence}
	for _, used := range append(slices.Clip(current.Keyring.ReceiptKeys), latest) {
		coversUsedKey := func(retired identity.RetiredReceiptKey) bool {
			return retired.Key == used.Key && retired.LastTaskSequence >= used.LastTaskSequence
		}
		if used.Key != next.Policy.ReceiptKey && !slices.ContainsFunc(next.Keyring.ReceiptKeys, coversUsedKey) {
			return fmt.Errorf("task %d would invalidate the receipts of task %d under receipt key %v; %s",
				next.Policy.Sequence, used.LastTaskSequence, used.Key, ReplacedTaskRemedy)
		}
	}
	return CheckTaskDescent(current, next)
}
