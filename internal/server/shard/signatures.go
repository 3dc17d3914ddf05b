package shard

import (
	"sync"
	"time"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

const (
	// An upload has four signatures, so a busy replica gets dozens within maxSignatureBatchDelay.
	maxSignatureBatchDelay = 10 * time.Millisecond
	maxSignatureBatchSize  = 128
	// signatureGenerationSize exceeds the records that a replica gets between one meter's record and its commitment.
	signatureGenerationSize = 8192
)

// signatureVerifier verifies the signatures of concurrent requests together. The zero value is ready.
type signatureVerifier struct {
	batcher batcher[struct{}, *signatureCheck]

	mutex             sync.Mutex
	current, previous map[signedDigest]bool // the latest valid ones of verifyRepeated
}

type signedDigest struct {
	key       identity.PublicKey
	digest    wire.Digest
	signature identity.Signature
}

type signatureCheck struct {
	signedDigest
	isValid bool
}

// verifySignature is [identity.PublicKey.Verify].
func (v *signatureVerifier) verifySignature(key identity.PublicKey, digest wire.Digest, signature identity.Signature) bool {
	check := &signatureCheck{signedDigest: signedDigest{key, digest, signature}}
	if v.batcher.addItem(struct{}{}, check, maxSignatureBatchSize, maxSignatureBatchDelay, runSignatureChecks) != nil {
		return key.Verify(digest, signature)
	}
	return check.isValid
}

func runSignatureChecks(checks []*signatureCheck) {
	var signatures identity.Batch
	for _, check := range checks {
		signatures.Add(check.key, check.digest, check.signature)
	}
	areValid := len(checks) > 1 && signatures.Verify()
	for _, check := range checks {
		check.isValid = areValid || check.key.Verify(check.digest, check.signature)
	}
}

// verifyRepeated is verifySignature for a signature that is likely to be sent again.
func (v *signatureVerifier) verifyRepeated(key identity.PublicKey, digest wire.Digest, signature identity.Signature) bool {
	signed := signedDigest{key, digest, signature}
	v.mutex.Lock()
	isKnown := v.current[signed] || v.previous[signed]
	v.mutex.Unlock()
	if isKnown || !v.verifySignature(key, digest, signature) {
		return isKnown
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.current == nil || len(v.current) == signatureGenerationSize {
		v.current, v.previous = map[signedDigest]bool{}, v.current
	}
	v.current[signed] = true
	return true
}
