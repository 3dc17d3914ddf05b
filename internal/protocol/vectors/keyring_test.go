package vectors

import (
	"testing"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// newTaskWithKeyring returns the fixture's task with a keyring by signer that retires receiptKey.
func (f *fixture) newTaskWithKeyring(signer *identity.Signer, receiptKey identity.PublicKey) *policy.Task {
	task := *f.round.Task
	task.Keyring = identity.Keyring{
		Sequence:     4,
		RevokedKeys:  []identity.PublicKey{identity.NewSigner(deriveSeed("server", 0)).GetPublicKey()},
		RevokedNames: []identity.RevokedName{{Name: "shard-0.2", Sequence: 4, Nonce: deriveSeed("revocation", 0)}},
		ReceiptKeys:  []identity.RetiredReceiptKey{{Key: receiptKey, LastTaskSequence: 2}},
	}
	task.Keyring.Signature = signer.Sign(task.Keyring.ComputeDigest())
	task.Sign(f.authority)
	return &task
}

func newRetiredReceiptKey() identity.PublicKey {
	return identity.NewSigner(deriveSeed("receipt", 1)).GetPublicKey()
}

func (f *fixture) listInvalidKeyrings(t *testing.T) (cases []object) {
	covered := f.newTaskWithKeyring(f.authority, newRetiredReceiptKey())
	covered.Policy.Sequence = covered.Keyring.GetLastRetiredSequence()
	covered.Sign(f.authority)
	for _, c := range []struct {
		name, cause string
		task        *policy.Task
	}{
		{"keyring is not signed", "not signed", f.newTaskWithKeyring(f.receiptSigner, newRetiredReceiptKey())},
		{"receipt_key is retired", "retires", f.newTaskWithKeyring(f.authority, f.receiptSigner.GetPublicKey())},
		{"a retired receipt key covers the task", "which includes task", covered},
	} {
		cases = append(cases, declareInvalid(t, c.name, c.task.Verify(f.authority.GetPublicKey()), c.cause, object{"task": wire.Marshal(c.task)}))
	}
	return cases
}
