package policy

import (
	"fmt"
	"os"
	"slices"

	"blindcohort/internal/identity"
	"blindcohort/internal/wire"
)

// MaxRevocationCount limits the revocation list, which every meter downloads, to 256 KiB.
const MaxRevocationCount = 1 << 16

// Revocations lists the meters whose credentials are no longer valid. It is cumulative, and
// independent of the policy.
type Revocations struct {
	Sequence uint32             // rises with every change of the list
	MeterIDs []identity.MeterID // strictly ascending
}

const revocationsVersion = 1

// Code implements [wire.Message].
func (r *Revocations) Code(c *wire.Codec) {
	c.Version(revocationsVersion)
	wire.Uint32(c, &r.Sequence)
	wire.List(c, &r.MeterIDs)
}

// Digest returns the hash that the authority signs.
func (r *Revocations) Digest() wire.Digest { return wire.Hash("revocations", r) }

// Contains reports whether the meter is revoked.
func (r *Revocations) Contains(id identity.MeterID) bool {
	_, found := slices.BinarySearch(r.MeterIDs, id)
	return found
}

// Validate checks the length and the order of the list.
func (r *Revocations) Validate() error {
	if len(r.MeterIDs) > MaxRevocationCount {
		return fmt.Errorf("revocation list has %d meters, above the limit %d", len(r.MeterIDs), MaxRevocationCount)
	}
	for index := 1; index < len(r.MeterIDs); index++ {
		if r.MeterIDs[index] <= r.MeterIDs[index-1] {
			return fmt.Errorf("revocation list is not strictly ascending: meter %d follows meter %d",
				r.MeterIDs[index], r.MeterIDs[index-1])
		}
	}
	return nil
}

// Task is everything that the authority tells the fleet. A task file holds its encoding.
type Task struct {
	Policy               Policy
	PolicySignature      identity.Signature
	Revocations          Revocations
	RevocationsSignature identity.Signature
}

// Code implements [wire.Message].
func (t *Task) Code(c *wire.Codec) {
	t.Policy.Code(c)
	t.PolicySignature.Code(c)
	t.Revocations.Code(c)
	t.RevocationsSignature.Code(c)
}

// Digest identifies the policy together with the revocation list.
func (t *Task) Digest() wire.Digest { return wire.Hash("task", &t.Policy, &t.Revocations) }

// Verify checks that the authority signed both parts and that they are valid.
func (t *Task) Verify(authority identity.PublicKey) error {
	if !authority.Verify(t.Policy.Digest(), t.PolicySignature) {
		return fmt.Errorf("policy %d is not signed by authority %v", t.Policy.Sequence, authority)
	}
	if !authority.Verify(t.Revocations.Digest(), t.RevocationsSignature) {
		return fmt.Errorf("revocation list %d is not signed by authority %v", t.Revocations.Sequence, authority)
	}
	if t.Revocations.Sequence < t.Policy.MinRevocationSequence {
		return fmt.Errorf("policy %d needs revocation list %d or later, not %d", t.Policy.Sequence, t.Policy.MinRevocationSequence, t.Revocations.Sequence)
	}
	if err := t.Policy.Validate(); err != nil {
		return fmt.Errorf("invalid policy: %w", err)
	}
	if err := t.Policy.ReceiptKey.Validate(); err != nil {
		return fmt.Errorf("invalid receipt key: %w", err)
	}
	return t.Revocations.Validate()
}

// LoadTask reads and verifies a task file.
func LoadTask(path string, authority identity.PublicKey) (*Task, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read task file: %w", err)
	}
	task := new(Task)
	if err := wire.Unmarshal(data, task); err != nil {
		return nil, fmt.Errorf("%s is not a task file from `blindcohort authority task`: %w", path, err)
	}
	if err := task.Verify(authority); err != nil {
		return nil, fmt.Errorf("task file %s: %w", path, err)
	}
	return task, nil
}
