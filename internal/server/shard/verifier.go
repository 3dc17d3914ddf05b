package shard

import (
	"runtime"
	"sync/atomic"
	"time"

	"blindcohort/internal/crypto/lattice/validity"
)

// verifyFunc is the type of [validity.Statement.Verify].
type verifyFunc func(statement *validity.Statement, transcript *validity.Transcript, ciphertext, proof []byte) error

// proofVerifier runs one verification per core. The window bounds the callers on fast links, but slow
// transfers have left it, and each running verification holds megabytes.
type proofVerifier struct {
	verify    verifyFunc
	cores     chan struct{}
	count     atomic.Uint64
	totalTime atomic.Int64 // nanoseconds, without the wait for a core
}

func newProofVerifier(verify verifyFunc) *proofVerifier {
	return &proofVerifier{verify: verify, cores: make(chan struct{}, runtime.GOMAXPROCS(0))}
}

func (v *proofVerifier) verifyProof(statement *validity.Statement, transcript *validity.Transcript, ciphertext, proof []byte) error {
	v.cores <- struct{}{}
	// Each verification wakes the next on its own processor, which would then almost never look at the global run
	// queue. Raft and every request that the network wakes wait there, so they go first.
	runtime.Gosched()
	defer func(start time.Time) {
		v.totalTime.Add(int64(time.Since(start)))
		v.count.Add(1)
		<-v.cores
	}(time.Now())
	return v.verify(statement, transcript, ciphertext, proof)
}
