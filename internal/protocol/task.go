package protocol

import (
	"fmt"

	"blindcohort/internal/policy"
)

// CheckTaskSuccession returns an error unless next may replace current. Neither the policy nor the
// revocation list with its lease may move backward, and a sequence number has one policy.
func CheckTaskSuccession(current, next *policy.Task) error {
	switch {
	case next.Policy.Sequence < current.Policy.Sequence:
		return fmt.Errorf("task %d is older than task %d", next.Policy.Sequence, current.Policy.Sequence)
	case next.Policy.Sequence == current.Policy.Sequence && next.Policy.Digest() != current.Policy.Digest():
		return fmt.Errorf("task %d already has a different policy", next.Policy.Sequence)
	case next.Revocations.Sequence < current.Revocations.Sequence:
		return fmt.Errorf("revocation list %d is older than list %d", next.Revocations.Sequence, current.Revocations.Sequence)
	}
	return nil
}
