package shard

import (
	"sync/atomic"
	"time"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

const (
	// An upload has four signatures, so a busy replica gets dozens within maxSignatureBatchDelay.
	maxSignatureBatchDelay = 10 * time.Millisecond
	// A batch waits for delayPerSignature per signature of the last one, so only a replica with over 1,000 a second waits that long.
	delayPerSignature     = time.Millisecond
	maxSignatureBatchSize = 128
)

// signatureVerifier verifies the signatures of concurrent requests together. The zero value is ready.
type signatureVerifier struct {
	batcher  batcher[struct{}, *signatureCheck]
	lastSize atomic.Int64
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
	delay := min(time.Duration(max(v.lastSize.Load(), 1))*delayPerSignature, maxSignatureBatchDelay)
	err := v.batcher.addItem(struct{}{}, check, maxSignatureBatchSize, delay, func(checks []*signatureCheck) {
		v.lastSize.Store(int64(len(checks)))
		runSignatureChecks(checks)
	})
	if err != nil {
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
