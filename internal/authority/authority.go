// Package authority is the offline root of trust. No server holds its key.
//
// An [Authority] only signs: credentials, tasks and TLS certificates. [New] makes one in memory, and
// [Create] and [Open] keep one in a directory. A [Registry] adds the durable record that a real
// deployment needs in order to refuse duplicate enrollments and to number its tasks.
package authority

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
)

// Authority holds the root key and the deployment's receipt key. It is safe for concurrent use.
type Authority struct {
	key         ed25519.PrivateKey
	signer      *identity.Signer // key, as a signer of digests
	trust       *identity.Trust
	receiptSeed [ed25519.SeedSize]byte
	unrecorded  *unrecordedChain
}

// unrecordedChain links the tasks that an [Authority] signs without a [Registry].
type unrecordedChain struct {
	mutex   sync.Mutex
	parents []*policy.Task // the last task with a chain, and those of earlier formats since then
}

// New returns an authority with fresh keys that exists only in memory.
func New() (*Authority, error) {
	keyFile, err := generateKeyFile()
	if err != nil {
		return nil, err
	}
	return parseKeyFile(keyFile)
}

// generateKeyFile returns the PEM blocks of a new root certificate, its private key and a receipt key.
func generateKeyFile() ([]byte, error) {
	receiptSeed := make([]byte, ed25519.SeedSize)
	rand.Read(receiptSeed)
	template := newTemplate(rootName, rootValidity)
	template.IsCA, template.BasicConstraintsValid, template.MaxPathLenZero = true, true, true
	template.KeyUsage = x509.KeyUsageCertSign
	return certifyNewKey(template, nil, receiptSeed)
}

func parseKeyFile(data []byte) (*Authority, error) {
	trust, err := identity.ParseTrust(data)
	if err != nil {
		return nil, err
	}
	encodedKey, _ := identity.FindPEMBlock(data, identity.PrivateKeyBlockType)
	parsedKey, err := x509.ParsePKCS8PrivateKey(encodedKey)
	if err != nil {
		return nil, fmt.Errorf("parse root key: %w", err)
	}
	key, isEd25519 := parsedKey.(ed25519.PrivateKey)
	if !isEd25519 || identity.PublicKey(key[ed25519.SeedSize:]) != trust.GetKey() {
		return nil, errors.New("the root key does not match the root certificate")
	}
	receiptSeed, _ := identity.FindPEMBlock(data, identity.ReceiptKeyBlockType)
	if len(receiptSeed) != ed25519.SeedSize {
		return nil, fmt.Errorf("no PEM block %s of %d bytes", identity.ReceiptKeyBlockType, ed25519.SeedSize)
	}
	return &Authority{
		key:         key,
		signer:      identity.NewSigner([32]byte(key.Seed())),
		trust:       trust,
		receiptSeed: [32]byte(receiptSeed),
		unrecorded:  new(unrecordedChain),
	}, nil
}

// GetTrust returns the public root that all parties pin.
func (a *Authority) GetTrust() *identity.Trust { return a.trust }

// GetTrustPEM returns the root and the keyring as [identity.ParseTrust] reads them.
func (a *Authority) GetTrustPEM() []byte { return a.trust.EncodePEM() }

// GetReceiptKey returns the value for [policy.Policy.ReceiptKey].
func (a *Authority) GetReceiptKey() identity.PublicKey {
	return identity.NewSigner(a.receiptSeed).GetPublicKey()
}

// Enroll signs a credential that is valid under every policy. It neither checks nor records anything:
// for keys that come from outside the process, use [Registry.Enroll].
func (a *Authority) Enroll(id identity.MeterID, keys identity.PublicKeys, eligible bool) identity.Credential {
	return a.signCredential(&Enrollment{MeterID: id, Keys: keys, Eligible: eligible})
}

func (a *Authority) signCredential(enrollment *Enrollment) identity.Credential {
	credential := identity.Credential{
		IsVersion1:            enrollment.isVersion1,
		MeterID:               enrollment.MeterID,
		SigningKey:            enrollment.Keys.SigningKey,
		VRFKey:                enrollment.Keys.VRFKey,
		Eligible:              enrollment.Eligible,
		FirstSequence:         enrollment.firstSequence,
		MinRevocationSequence: enrollment.minRevocationSequence,
	}
	credential.Signature = a.signer.Sign(credential.ComputeDigest())
	return credential
}

// SignPolicy returns a task with p, an empty revocation list and a lease of [DefaultLeaseDays] for the
// given server addresses, or an error if meters would refuse it.
func (a *Authority) SignPolicy(p policy.Policy, addresses ...string) (*policy.Task, error) {
	lease, err := LeaseChange{Expiry: ComputeExpiry(DefaultLeaseDays), AddedAddresses: addresses}.applyTo(policy.Lease{})
	if err != nil {
		return nil, err
	}
	return a.SignSuccessor(policy.Task{Policy: p, Lease: lease})
}

// SignRevocations returns the successor of task that has the given revocation list.
func (a *Authority) SignRevocations(task *policy.Task, revocations policy.Revocations) (*policy.Task, error) {
	next := *task
	next.Revocations = revocations
	return a.SignSuccessor(next, task)
}

// SignLease returns the successor of task that has the changed lease.
func (a *Authority) SignLease(task *policy.Task, change LeaseChange) (*policy.Task, error) {
	lease, err := change.applyTo(task.Lease)
	if err != nil {
		return nil, err
	}
	next := *task
	next.Lease = lease
	next.Revocations.Sequence++
	return a.SignSuccessor(next, task)
}

// SignSuccessor is [Authority.SignTask] for a task that descends from parents, and from the previous results of this method.
func (a *Authority) SignSuccessor(task policy.Task, parents ...*policy.Task) (*policy.Task, error) {
	a.unrecorded.mutex.Lock()
	defer a.unrecorded.mutex.Unlock()
	parents = slices.Concat(a.unrecorded.parents, parents)
	if task.Chain = (policy.Chain{}); task.HasChain() {
		task.Chain, parents = policy.NewChain(time.Now(), parents...), nil
	}
	signed, err := a.SignTask(task)
	if err == nil {
		a.unrecorded.parents = slices.Concat(parents, []*policy.Task{new(*signed)})
	}
	return signed, err
}

// SignTask returns task with the keyring and its signatures, or an error if meters would refuse it. It knows no enrollments,
// so only a [Registry] checks that the policy protects all meters that the task admits.
func (a *Authority) SignTask(task policy.Task) (*policy.Task, error) {
	if err := task.Chain.Validate(); err != nil {
		return nil, err
	}
	task.Revocations.MeterIDs = slices.Clone(task.Revocations.MeterIDs)
	if task.Policy.GetFormatVersion() >= 4 {
		task.Keyring = *a.trust.GetKeyring()
	}
	if task.Policy.IsVersion1 {
		task.Lease = policy.Lease{}
	}
	task.Sign(a.signer)
	if err := task.Verify(a.trust.GetKey()); err != nil {
		return nil, err
	}
	return &task, nil
}

func encodePEM(blockType string, content []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})
}
