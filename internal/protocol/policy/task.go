package policy

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"time"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// MaxRevocationCount limits the revocation list, which every meter downloads, to 256 KiB.
const MaxRevocationCount = 1 << 16

// Revocations lists the meters whose credentials are no longer valid. It is cumulative, and
// independent of the policy.
type Revocations struct {
	Sequence uint32             // rises with every change of the list or of the [Lease]
	MeterIDs []identity.MeterID // strictly ascending
}

const revocationsVersion = 1

// Code implements [wire.Message].
func (r *Revocations) Code(c *wire.Codec) {
	c.Version(revocationsVersion)
	wire.Uint32(c, &r.Sequence)
	wire.List(c, &r.MeterIDs)
}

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
	Policy          Policy
	PolicySignature identity.Signature
	Revocations     Revocations
	Lease           Lease // absent if Policy.IsVersion1
	// PilotMeters, unless empty, are the only meters that take part. It is absent before policy version 3.
	PilotMeters MeterRanges
	Keyring     identity.Keyring `json:",omitzero"` // absent before policy version 4
	Chain       Chain            `json:",omitzero"` // absent before policy version 5
	// RevocationsSignature covers the whole task, so that none of its parts can be paired
	// with another policy. In version 1 it covers only the list.
	RevocationsSignature identity.Signature
}

// Code implements [wire.Message].
func (t *Task) Code(c *wire.Codec) {
	t.Policy.Code(c)
	t.PolicySignature.Code(c)
	t.codeReissuedFields(c)
	t.RevocationsSignature.Code(c)
}

func (t *Task) codeReissuedFields(c *wire.Codec) {
	t.Revocations.Code(c)
	if !t.Policy.IsVersion1 {
		t.Lease.Code(c)
	}
	if t.Policy.GetFormatVersion() >= 3 {
		t.PilotMeters.Code(c)
	}
	if t.Policy.GetFormatVersion() >= 4 {
		t.Keyring.Code(c)
	}
	if t.HasChain() {
		t.Chain.Code(c)
	}
}

// ComputeDigest identifies the policy together with the revocation list, the lease, the pilot's meters, the keyring and the chain.
func (t *Task) ComputeDigest() wire.Digest {
	return wire.Hash("task", &t.Policy, wire.Func(t.codeReissuedFields))
}

// hashRevocations returns the digest that RevocationsSignature signs.
func (t *Task) hashRevocations() wire.Digest {
	if t.Policy.IsVersion1 {
		return wire.Hash("revocations", &t.Revocations)
	}
	return t.ComputeDigest()
}

// Sign sets both signatures. It checks nothing.
func (t *Task) Sign(authority *identity.Signer) {
	t.PolicySignature, t.RevocationsSignature = authority.Sign(t.Policy.ComputeDigest()), authority.Sign(t.hashRevocations())
}

// Verify checks that the authority signed the task and that it is valid. The result does not depend on
// the time, so it also holds for the task of a past round; a new round needs [Task.CheckCurrent] too.
func (t *Task) Verify(authority identity.PublicKey) error {
	if !authority.Verify(t.Policy.ComputeDigest(), t.PolicySignature) {
		return fmt.Errorf("policy %d is not signed by authority %v", t.Policy.Sequence, authority)
	}
	if !authority.Verify(t.hashRevocations(), t.RevocationsSignature) {
		return fmt.Errorf("revocation list %d with its lease is not signed by authority %v for policy %d", t.Revocations.Sequence, authority, t.Policy.Sequence)
	}
	if t.Revocations.Sequence < t.Policy.MinRevocationSequence {
		return fmt.Errorf("policy %d needs revocation list %d or later, not %d", t.Policy.Sequence, t.Policy.MinRevocationSequence, t.Revocations.Sequence)
	}
	validate := t.Policy.Validate
	if t.Policy.IsObsolete() {
		// Nothing is disclosed under it, and its models and receipts must outlive a stricter policy check.
		validate = t.Policy.Recipe.Validate
	}
	if err := validate(); err != nil {
		return fmt.Errorf("invalid policy: %w", err)
	}
	if err := t.Policy.ReceiptKey.Validate(); err != nil {
		return fmt.Errorf("invalid receipt key: %w", err)
	}
	if t.Keyring.IsReceiptKeyRetired(t.Policy.ReceiptKey) {
		return fmt.Errorf("keyring %d retires the receipt key of policy %d: `blindcohort authority rotate-receipt-key` signs a task with a new one; "+
			"if it has already asked for `blindcohort authority task`, run that instead",
			t.Keyring.Sequence, t.Policy.Sequence)
	}
	if last := t.Keyring.GetLastRetiredSequence(); t.HasChain() && last >= max(t.Policy.Sequence, 1) {
		return fmt.Errorf("keyring %d has a retired receipt key that is valid up to task %d, which includes task %d: `blindcohort authority task` signs a later one",
			t.Keyring.Sequence, last, t.Policy.Sequence)
	}
	return cmp.Or(t.Revocations.Validate(), t.Lease.Validate(), t.PilotMeters.Validate(), t.Keyring.Verify(authority))
}

// CheckCurrent returns an error unless meters may check in and encrypt under the task at now.
func (t *Task) CheckCurrent(now time.Time) error {
	switch {
	case t.Policy.IsObsolete():
		return fmt.Errorf("task %d has format version %d, which permits no further round: `blindcohort authority task` signs a new one",
			t.Policy.Sequence, t.Policy.GetFormatVersion())
	case t.Lease.IsExpired(now):
		return fmt.Errorf("task %d expired at %s and the clock reads %s: `blindcohort authority lease` extends it",
			t.Policy.Sequence, t.Lease.GetExpiry().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}

// CheckEnrollment returns an error unless the task is meant for the holder of credential: if it is a pilot
// of other meters, if the authority had already replaced the policy, the revocation list or the lease when it
// issued credential, or if the fleet had outgrown the policy by then, and the task was signed without counting it. That meter refuses the task, and no
// other party counts it as a contributor or a voter.
func (t *Task) CheckEnrollment(credential *identity.Credential) error {
	switch {
	case !t.PilotMeters.Admits(credential.MeterID):
		return &OutsidePilotError{Sequence: t.Policy.Sequence, MeterID: credential.MeterID}
	case credential.FirstSequence > 0 && t.Policy.Sequence < credential.FirstSequence-1:
		return fmt.Errorf("task %d is older than task %d, the earliest that meter %d was enrolled for: the operator must publish the latest task file, "+
			"or sign a new task if the fleet has outgrown that one",
			t.Policy.Sequence, credential.FirstSequence-1, credential.MeterID)
	case t.Revocations.Sequence < credential.MinRevocationSequence:
		return fmt.Errorf("revocation list %d is older than list %d, under which meter %d was enrolled: the operator must publish the latest task file, "+
			"or, if the authority's directory is an older copy, enroll the meter there and sign a new task",
			t.Revocations.Sequence, credential.MinRevocationSequence, credential.MeterID)
	}
	return nil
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
