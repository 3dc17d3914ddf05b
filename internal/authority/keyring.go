package authority

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
)

// ErrObsoleteTask is returned by [Registry.RepeatTask] for a policy that servers no longer run.
var ErrObsoleteTask = errors.New("the latest task was signed before the upgrade")

// RevokeCertificates revokes the certificates in nodeFiles, and every certificate that has so far been issued to
// one of names. [Registry.GetCurrentTask] and the trust file then carry the new keyring.
func (r *Registry) RevokeCertificates(nodeFiles [][]byte, names []string) error {
	var added identity.Keyring
	for _, nodeFile := range nodeFiles {
		certificate, err := r.authority.parseOwnCertificate(nodeFile)
		if err != nil {
			return err
		}
		if key, isEd25519 := certificate.PublicKey.(ed25519.PublicKey); isEd25519 { // the authority certifies no other kind
			added.RevokedKeys = append(added.RevokedKeys, identity.PublicKey(key))
		}
	}
	if len(names) > 0 {
		err := r.checkComplete("a name's revocation could miss the certificates that followed a lost, unpublished one with a later clock")
		if err != nil && !r.assumesNoLostRevocation {
			return err
		}
		// No earlier revocation by any copy of the directory has the next second.
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
	}
	for _, name := range names {
		if err := checkNodeName(name); err != nil {
			return err
		}
		added.RevokedNames = append(added.RevokedNames, newRevokedName(name, r.GetTrust().GetKeyring()))
	}
	return r.extendPublishableKeyring(&added, r.authority.receiptSeed)
}

// newRevokedName revokes the certificates of name that were issued under latest, or under any keyring that was signed before now.
// A copy of the directory can count only the keyrings that it knows, so the number is a time. It rises even if the clock does not.
func newRevokedName(name string, latest *identity.Keyring) identity.RevokedName {
	revoked := identity.RevokedName{Name: name, Sequence: max(uint32(time.Now().Unix()), latest.Sequence+1, latest.GetNameSequence(name)+1)}
	rand.Read(revoked.Nonce[:])
	return revoked
}

// RotateReceiptKey replaces the receipt key. The old one stays valid for the tasks so far, so the new one
// takes effect with [Registry.RepeatTask] or [Registry.StartTask].
func (r *Registry) RotateReceiptKey() error {
	var state taskState
	if err := cmp.Or(r.loadState(tasksFileName, &state), r.checkComplete(uncountedMetersConsequence)); err != nil {
		return err
	}
	added := identity.Keyring{ReceiptKeys: []identity.RetiredReceiptKey{{Key: r.authority.GetReceiptKey()}}}
	if state.policy != nil { // its key differs after [Registry.RecoverTask], if the directory has missed a rotation
		added.ReceiptKeys = append(added.ReceiptKeys, newRetirement(state.policy))
	}
	var receiptSeed [ed25519.SeedSize]byte
	rand.Read(receiptSeed[:])
	if r.GetTrust().GetKeyring().IsReceiptKeyRetired(r.authority.GetReceiptKey()) { // no task can be signed first
		return r.extendKeyring(&added, receiptSeed)
	}
	return r.extendPublishableKeyring(&added, receiptSeed)
}

// newRetirement retires the receipt key of p after p's task.
func newRetirement(p *policy.Policy) identity.RetiredReceiptKey {
	return identity.RetiredReceiptKey{Key: p.ReceiptKey, LastTaskSequence: p.Sequence}
}

// RepeatTask signs the latest policy, with its lease and its pilot's meters, as the next task, or returns [ErrNoTask] or [ErrObsoleteTask].
func (r *Registry) RepeatTask() (*policy.Task, error) {
	var state taskState
	var enrollments enrollmentList
	switch err := cmp.Or(r.loadState(tasksFileName, &state), r.loadState(enrollmentsFileName, &enrollments)); {
	case err != nil:
		return nil, err
	case state.policy == nil:
		return nil, ErrNoTask
	case state.policy.IsObsolete():
		return nil, ErrObsoleteTask
	case state.getNextSequence(enrollments) > state.policy.Sequence+1:
		return nil, fmt.Errorf("the fleet has outgrown the policy of task %d", state.policy.Sequence)
	}
	return r.StartTask(*state.policy, TaskOptions{Lease: LeaseChange{Expiry: state.lease.GetExpiry()}, PilotMeters: state.pilotMeters})
}

// extendPublishableKeyring is [Registry.extendKeyring] for entries that the latest task must put into effect.
func (r *Registry) extendPublishableKeyring(added *identity.Keyring, receiptSeed [ed25519.SeedSize]byte) error {
	var state taskState
	if err := r.loadState(tasksFileName, &state); err != nil {
		return err
	}
	if state.policy != nil && state.policy.IsObsolete() {
		return fmt.Errorf("task %d was signed before the upgrade and cannot carry a keyring: sign a new one with `blindcohort authority task` first", state.policy.Sequence)
	}
	return r.extendKeyring(added, receiptSeed)
}

// extendKeyring adds entries to the keyring, and raises the sequence of the revocation list that carries it.
func (r *Registry) extendKeyring(added *identity.Keyring, receiptSeed [ed25519.SeedSize]byte) error {
	next, err := r.authority.signKeyring(mergeKeyrings(r.GetTrust().GetKeyring(), added))
	if err != nil {
		return err
	}
	next.receiptSeed = receiptSeed
	if err := r.ChangeLease(LeaseChange{}); err != nil {
		return err
	}
	return r.saveAuthority(next)
}

// mergeKeyrings returns the unsigned successor of all keyrings.
func mergeKeyrings(keyrings ...*identity.Keyring) *identity.Keyring {
	merged := new(identity.Keyring)
	for _, keyring := range keyrings {
		merged.Sequence = max(merged.Sequence, keyring.Sequence+1)
		merged.RevokedKeys = append(merged.RevokedKeys, keyring.RevokedKeys...)
		merged.RevokedNames = append(merged.RevokedNames, keyring.RevokedNames...)
		merged.ReceiptKeys = append(merged.ReceiptKeys, keyring.ReceiptKeys...)
	}
	merged.RevokedKeys = keepLatestEntries(merged.RevokedKeys, func(key identity.PublicKey) (string, uint32) { return key.String(), 0 })
	merged.RevokedNames = keepLatestEntries(merged.RevokedNames, func(r identity.RevokedName) (string, uint32) { return r.Name, r.Sequence })
	merged.ReceiptKeys = keepLatestEntries(merged.ReceiptKeys, func(r identity.RetiredReceiptKey) (string, uint32) { return r.Key.String(), r.LastTaskSequence })
	return merged
}

// keepLatestEntries sorts entries by subject, and keeps each subject's entry with the highest sequence.
func keepLatestEntries[Entry any](entries []Entry, splitEntry func(Entry) (subject string, sequence uint32)) []Entry {
	compareEntries := func(first, second Entry) (subjectOrder, sequenceOrder int) {
		firstSubject, firstSequence := splitEntry(first)
		secondSubject, secondSequence := splitEntry(second)
		return cmp.Compare(firstSubject, secondSubject), cmp.Compare(secondSequence, firstSequence)
	}
	slices.SortFunc(entries, func(first, second Entry) int { return cmp.Or(compareEntries(first, second)) })
	return slices.CompactFunc(entries, func(first, second Entry) bool {
		subjectOrder, _ := compareEntries(first, second)
		return subjectOrder == 0
	})
}

// signKeyring returns a copy of the authority that has keyring.
func (a *Authority) signKeyring(keyring *identity.Keyring) (*Authority, error) {
	next := *a
	next.trust, keyring.Signature = a.trust.Clone(), a.signer.Sign(keyring.ComputeDigest())
	_, err := next.trust.AdoptKeyring(keyring)
	return &next, err
}

// saveAuthority replaces the keyring and the receipt key in one write, and then the trust file.
func (r *Registry) saveAuthority(next *Authority) error {
	keyBlocks, err := encodeKeys(next.key, next.receiptSeed[:])
	if err == nil {
		err = r.writeFile(keyFileName, append(next.GetTrustPEM(), keyBlocks...))
	}
	if err != nil {
		return err
	}
	r.authority = next
	return r.writeFile(TrustFileName, next.GetTrustPEM())
}
