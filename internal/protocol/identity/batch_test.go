package identity

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"

	"blindcohort/internal/protocol/wire"
)

func TestBatchFindsAnInvalidSignatureInAnyChunk(t *testing.T) {
	const signatureCount = 2*batchChunkSize + 3
	signer, digest := NewSigner([32]byte{1}), wire.Hash("test")
	valid, invalid := signer.Sign(digest), signer.Sign(wire.Hash("other"))
	for _, invalidIndex := range []int{-1, 0, batchChunkSize - 1, batchChunkSize, signatureCount - 1} {
		var batch Batch
		for index := range signatureCount {
			if index == invalidIndex {
				batch.Add(signer.GetPublicKey(), digest, invalid)
			} else {
				batch.Add(signer.GetPublicKey(), digest, valid)
			}
		}
		for range 2 {
			if actual := batch.Verify(); actual != (invalidIndex < 0) {
				t.Errorf("invalid signature at index %d: Verify() = %t", invalidIndex, actual)
			}
		}
	}
	if !new(Batch).Verify() {
		t.Error("an empty batch was rejected")
	}
}

// With R and the key of small order and S = 0, cofactorless verification depends on the digest.
func TestSingleAndBatchVerificationAgreeOnSmallOrderPoints(t *testing.T) {
	for index := range 16 {
		digest := wire.Hash(fmt.Sprint(index))
		var batch Batch
		batch.Add(PublicKey{}, digest, Signature{})
		if !batch.Verify() || !(PublicKey{}).Verify(digest, Signature{}) {
			t.Errorf("digest %d: a signature that is valid under ZIP 215 was rejected", index)
		}
	}
}

type signedDigest struct {
	key       PublicKey
	digest    wire.Digest
	signature Signature
}

// newRecordSignatures returns the signatures of a range: the authority's alternate with the meters'.
func newRecordSignatures(meterCount int) (entries []signedDigest) {
	authority := NewSigner([32]byte{9})
	for index := range meterCount {
		digest := wire.Hash(fmt.Sprint(index))
		for _, signer := range []*Signer{authority, NewSigner(digest)} {
			entries = append(entries, signedDigest{signer.GetPublicKey(), digest, signer.Sign(digest)})
		}
	}
	return entries
}

func verifyBatch(entries ...signedDigest) bool {
	var batch Batch
	for _, entry := range entries {
		batch.Add(entry.key, entry.digest, entry.signature)
	}
	return batch.Verify()
}

func TestBatchChecksEverySignatureOfSharedAndDistinctKeys(t *testing.T) {
	entries := newRecordSignatures(34)
	if !verifyBatch(entries...) {
		t.Fatal("valid signatures were rejected")
	}
	for index := range entries {
		entries[index].digest[0] ^= 1
		if verifyBatch(entries...) {
			t.Errorf("a modified digest at index %d was accepted", index)
		}
		entries[index].digest[0] ^= 1
	}
}

// Exchanging S between two signatures preserves the sum of their equations if the weights are equal.
func TestBatchRejectsErrorsThatCancel(t *testing.T) {
	for _, otherIndex := range []int{1, 2} {
		entries := newRecordSignatures(2)
		first, other := entries[0].signature, entries[otherIndex].signature
		copy(entries[0].signature[32:], other[32:])
		copy(entries[otherIndex].signature[32:], first[32:])
		if verifyBatch(entries...) {
			t.Errorf("signatures 0 and %d were accepted with their S exchanged", otherIndex)
		}
	}
}

// FuzzBatchAgreesWithVerify has seeds for the edge cases of ZIP 215: points of small order,
// non-canonical point encodings, encodings that are not points, and an unreduced S.
func FuzzBatchAgreesWithVerify(f *testing.F) {
	valid := newRecordSignatures(5) // enough terms for the vector code
	newEncoding := func(first, middle, last byte) []byte {
		return append(append([]byte{first}, bytes.Repeat([]byte{middle}, 30)...), last)
	}
	encodings := [][]byte{valid[0].key[:], valid[0].signature[:32], newEncoding(2, 0, 0)}
	for _, signBit := range []byte{0, 0x80} {
		encodings = append(encodings, newEncoding(0, 0, signBit), newEncoding(1, 0, signBit))
		for _, first := range []byte{0xec, 0xed, 0xee} { // y is p-1, p or p+1
			encodings = append(encodings, newEncoding(first, 0xff, 0x7f|signBit))
		}
	}
	one, _ := edwards25519.NewScalar().SetCanonicalBytes(newEncoding(1, 0, 0))
	groupOrder := one.Negate(one).Bytes()
	groupOrder[0]++
	for _, key := range encodings {
		for _, r := range encodings {
			for _, s := range [][]byte{valid[0].signature[32:], {}, groupOrder} {
				f.Add(key, r, s)
			}
		}
	}
	f.Fuzz(func(t *testing.T, key, r, s []byte) {
		entry := signedDigest{digest: valid[0].digest}
		copy(entry.key[:], key)
		copy(entry.signature[:32], r)
		copy(entry.signature[32:], s)
		expected := entry.key.Verify(entry.digest, entry.signature)
		if actual := verifyBatch(slices.Concat(valid[:1], []signedDigest{entry, entry}, valid[1:])...); actual != expected {
			t.Errorf("key %v, signature %x: the batch returned %t, expected %t", entry.key, entry.signature, actual, expected)
		}
	})
}

// BenchmarkVerify reports the time per signature. "unmerged" is the library's batch verifier, which
// has a term for every occurrence of a key.
func BenchmarkVerify(b *testing.B) {
	entries := newRecordSignatures(batchChunkSize / 2)
	run := func(name string, verify func() bool) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !verify() {
					b.Fatal("valid signatures were rejected")
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(entries)), "ns/signature")
		})
	}
	run("single", func() bool {
		return !slices.ContainsFunc(entries, func(e signedDigest) bool { return !e.key.Verify(e.digest, e.signature) })
	})
	run("unmerged", func() bool {
		var verifier ed25519consensus.BatchVerifier
		for _, entry := range entries {
			verifier.Add(entry.key[:], entry.digest[:], entry.signature[:])
		}
		return verifier.Verify()
	})
	run("batch", func() bool { return verifyBatch(entries...) })
}
