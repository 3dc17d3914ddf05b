package lattice_test

import (
	"bytes"
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/pedersen"
)

func TestHeaderBatchRefusesErrorsThatCancelInASum(t *testing.T) {
	f := getFixture(t)
	p, other := f.Parameters, f.Encrypt(t, newExtremeContribution(f.Parameters, 0))
	ciphertexts := [][]byte{f.Ciphertext, other.Ciphertext, f.Ciphertext}
	for name, test := range map[string]struct {
		hashes  []pedersen.Digest
		isValid bool
	}{
		"correct":            {[]pedersen.Digest{f.HeaderHash, other.HeaderHash, f.HeaderHash}, true},
		"first pair swapped": {[]pedersen.Digest{other.HeaderHash, f.HeaderHash, f.HeaderHash}, false},
		"last pair swapped":  {[]pedersen.Digest{f.HeaderHash, f.HeaderHash, other.HeaderHash}, false},
		"first wrong":        {[]pedersen.Digest{{}, other.HeaderHash, f.HeaderHash}, false},
		"invalid encoding":   {[]pedersen.Digest{f.HeaderHash, other.HeaderHash, {1}}, false},
	} {
		if p.AreHeaderHashesValid(ciphertexts, test.hashes) != test.isValid {
			t.Errorf("%s: the verdict is %v", name, !test.isValid)
		}
	}
	if p.AreHeaderHashesValid([][]byte{f.Ciphertext[1:]}, []pedersen.Digest{f.HeaderHash}) {
		t.Error("a truncated ciphertext is accepted")
	}
}

func TestFullBatchOfTheLargestHeadersDoesNotOverflow(t *testing.T) {
	spec, largestWidth := getFixture(t).Parameters.GetSpec(), 0
	spec.SlotCount, spec.DishonestUploadBound, spec.DishonestDealBound = lattice.MaxSlotCount, 0, 0
	for spec.MaxRosterSize = spec.RosterSize; ; spec.MaxRosterSize += spec.MaxRosterSize / 2 {
		p, err := lattice.Derive(spec)
		if err != nil {
			break
		}
		largestWidth = max(largestWidth, p.GetHeaderScheme().C1Format.GetWidth())
		ciphertext := bytes.Repeat([]byte{0xff}, p.GetCiphertextSize())
		hash := p.HashHeaders(ciphertext)
		for _, count := range []int{1, 2, 16, 31, lattice.MaxHeaderBatchSize} {
			if !p.AreHeaderHashesValid(slices.Repeat([][]byte{ciphertext}, count), slices.Repeat([]pedersen.Digest{hash}, count)) {
				t.Errorf("a valid batch of %d with c1 of %d bits is refused", count, p.GetHeaderScheme().C1Format.GetWidth())
			}
		}
	}
	if largestWidth <= 96 {
		t.Errorf("the widest c1 has %d bits, expected more than 96", largestWidth)
	}
}

func BenchmarkHeaderBatch(b *testing.B) {
	f := getFixture(b)
	ciphertexts := slices.Repeat([][]byte{f.Ciphertext}, lattice.MaxHeaderBatchSize)
	hashes := slices.Repeat([]pedersen.Digest{f.HeaderHash}, len(ciphertexts))
	runBenchmark(b, "unweighted", func() error {
		var sum pedersen.Sum
		for _, hash := range hashes {
			requireNoError(b, sum.Add(hash))
		}
		f.Parameters.HashHeaders(ciphertexts...)
		return nil
	})
	runBenchmark(b, "weighted", func() error { f.Parameters.AreHeaderHashesValid(ciphertexts, hashes); return nil })
}
