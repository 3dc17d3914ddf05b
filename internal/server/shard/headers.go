package shard

import (
	"sync"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/pedersen"
)

// A batch is checked when it is full or has waited this long. A check costs as much as a proof's
// verification, so the delay must gather several uploads at the 70 a second that a replica typically gets.
const maxHeaderBatchDelay = 100 * time.Millisecond

// getHeaderBatchSize returns the size of a full batch. It is at most half of the admission window, so
// that a replica at capacity never waits for maxHeaderBatchDelay.
func getHeaderBatchSize(ciphertextSize int) int {
	return min(lattice.MaxHeaderBatchSize, windowSize/2/getWindowWeight(ciphertextSize))
}

// headerChecker checks that ciphertexts match their header hashes. One evaluation checks a whole
// batch, and a mismatch is located by bisection. An entry is in at most 7 evaluations, so a wrong hash
// passes with probability below 2^-23, and otherwise ends its attempt. The zero value is ready.
type headerChecker struct {
	mutex sync.Mutex
	open  *headerBatch
}

type headerBatch struct {
	parameters  *lattice.Parameters
	ciphertexts [][]byte
	hashes      []pedersen.Digest
	isValid     []bool
	full, done  chan struct{}
}

// check reports whether hash is the hash of the ciphertext's c1. The first caller of a batch
// evaluates it for all.
func (h *headerChecker) check(parameters *lattice.Parameters, ciphertext []byte, hash pedersen.Digest) bool {
	h.mutex.Lock()
	if h.open == nil || h.open.parameters != parameters {
		h.open = &headerBatch{parameters: parameters, full: make(chan struct{}), done: make(chan struct{})}
	}
	batch, index := h.open, len(h.open.hashes)
	batch.ciphertexts, batch.hashes = append(batch.ciphertexts, ciphertext), append(batch.hashes, hash)
	if index+1 == getHeaderBatchSize(len(ciphertext)) {
		h.open = nil
		close(batch.full)
	}
	h.mutex.Unlock()

	if index == 0 {
		select {
		case <-batch.full:
		case <-time.After(maxHeaderBatchDelay):
		}
		h.mutex.Lock()
		if h.open == batch {
			h.open = nil
		}
		h.mutex.Unlock()
		batch.isValid = make([]bool, len(batch.hashes))
		batch.bisect(0, len(batch.hashes))
		close(batch.done)
	}
	<-batch.done
	return batch.isValid[index]
}

// bisect sets isValid for the entries in [start, end).
func (b *headerBatch) bisect(start, end int) {
	if b.parameters.AreHeaderHashesValid(b.ciphertexts[start:end], b.hashes[start:end]) {
		for index := start; index < end; index++ {
			b.isValid[index] = true
		}
	} else if middle := (start + end) / 2; middle > start {
		b.bisect(start, middle)
		b.bisect(middle, end)
	}
}
