package shard

import (
	"sync"

	"blindcohort/internal/identity"
	"blindcohort/internal/wire"
)

// signatureGenerationSize exceeds the records that a replica gets between one meter's record and its commitment.
const signatureGenerationSize = 8192

// signatureCache remembers recent valid signatures. A record is sent at least twice. The zero value is ready.
type signatureCache struct {
	mutex             sync.Mutex
	current, previous map[signedDigest]bool
}

type signedDigest struct {
	key       identity.PublicKey
	digest    wire.Digest
	signature identity.Signature
}

// verifySignature is [identity.PublicKey.Verify].
func (c *signatureCache) verifySignature(key identity.PublicKey, digest wire.Digest, signature identity.Signature) bool {
	signed := signedDigest{key, digest, signature}
	c.mutex.Lock()
	isKnown := c.current[signed] || c.previous[signed]
	c.mutex.Unlock()
	if isKnown || !key.Verify(digest, signature) {
		return isKnown
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || len(c.current) == signatureGenerationSize {
		c.current, c.previous = map[signedDigest]bool{}, c.current
	}
	c.current[signed] = true
	return true
}
