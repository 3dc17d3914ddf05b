package lattice_test

import (
	"bytes"
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/latticetest"
)

func addCopies(tb testing.TB, p *lattice.Parameters, ciphertext []byte, count int) (sum []byte, ciphertexts [][]byte) {
	total := p.NewSum()
	for range count {
		ciphertexts = append(ciphertexts, bytes.Clone(ciphertext))
		requireNoError(tb, total.Add(ciphertext))
	}
	return total.Marshal(), ciphertexts
}

func TestHasSlotsOfFindsAChangedBit(t *testing.T) {
	f := getFixture(t)
	sum, ciphertexts := addCopies(t, f.Parameters, f.Ciphertext, 5)
	if !f.Parameters.HasSlotsOf(sum, ciphertexts) || f.Parameters.HasSlotsOf(sum, ciphertexts[1:]) {
		t.Fatal("HasSlotsOf refuses the sum of all 5 ciphertexts, or accepts it for 4")
	}
	for offset := f.Parameters.GetHeaderSumSize(); offset < len(sum); offset += 8 * 41 { // the lowest bit of a word is never padding
		changed := slices.Clone(sum)
		if changed[offset] ^= 1; f.Parameters.HasSlotsOf(changed, ciphertexts) {
			t.Errorf("HasSlotsOf accepts a sum with a changed bit at offset %d", offset)
		}
	}
}

func BenchmarkBatchSum(b *testing.B) {
	p := latticetest.Derive(b, compactReferenceSpec)
	upload := latticetest.NewCommittee(b, p).Encrypt(b, newExtremeContribution(p, 0))
	sum, ciphertexts := addCopies(b, p, upload.Ciphertext, lattice.MaxHeaderBatchSize)
	runBenchmark(b, "add", func() (err error) {
		for total, index := p.NewSum(), 0; index < len(ciphertexts) && err == nil; index++ {
			err = total.Add(ciphertexts[index])
		}
		return err
	})
	runBenchmark(b, "check", func() error { p.HasSlotsOf(sum, ciphertexts); return nil })
}
