package protocol

import (
	"cmp"
	"fmt"
	"slices"

	"blindcohort/internal/protocol/policy"
)

// CheckTaskSuccession returns an error unless next may replace current. Neither the policy nor the
// revocation list with its lease may move backward, and a sequence number has one policy.
func CheckTaskSuccession(current, next *policy.Task) error {
	switch {
	case next.Policy.Sequence < current.Policy.Sequence:
		return fmt.Errorf("task %d is older than task %d", next.Policy.Sequence, current.Policy.Sequence)
	case next.Policy.Sequence == current.Policy.Sequence && next.Policy.ComputeDigest() != current.Policy.ComputeDigest():
		return fmt.Errorf("task %d already has a different policy", next.Policy.Sequence)
	case next.Revocations.Sequence < current.Revocations.Sequence:
		return fmt.Errorf("revocation list %d is older than list %d", next.Revocations.Sequence, current.Revocations.Sequence)
	}
	return nil
}

// maxNamedMeterCount limits the meter IDs in an error message.
const maxNamedMeterCount = 10

// ReplacedTaskRemedy says what to do about a task that does not follow the newest one.
const ReplacedTaskRemedy = "publish the authority's latest task file, or, if its directory is an older copy, pass the newest task " +
	"that it has signed to `blindcohort authority recover` (`blindcohort operator save-task` writes the cluster's)"

// CheckTaskReplacement is [CheckTaskSuccession], which stored log entries replay under, with the rules that
// expose a task from an older copy of the authority's directory. Its error says how to recover.
func CheckTaskReplacement(current, next *policy.Task) error {
	keyringErr := current.Keyring.CheckSuccessor(&next.Keyring)
	if err := cmp.Or(CheckTaskSuccession(current, next), checkRevocationsKept(current, next), keyringErr); err != nil {
		return fmt.Errorf("%w; %s", err, ReplacedTaskRemedy)
	}
	return nil
}

func checkRevocationsKept(current, next *policy.Task) error {
	if omitted := slices.DeleteFunc(slices.Clone(current.Revocations.MeterIDs), next.Revocations.Contains); len(omitted) > 0 {
		return fmt.Errorf("revocation list %d omits %d revoked meters, starting with %v",
			next.Revocations.Sequence, len(omitted), omitted[:min(len(omitted), maxNamedMeterCount)])
	}
	if next.Policy.Sequence == current.Policy.Sequence && next.Revocations.Sequence == current.Revocations.Sequence && next.ComputeDigest() != current.ComputeDigest() {
		return fmt.Errorf("revocation list %d already has different content or a different lease", next.Revocations.Sequence)
	}
	return nil
}
