package lattice_test

import (
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/crypto/lattice/latticetest"
)

func runBenchmark(b *testing.B, name string, operation func() error) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			requireNoError(b, operation())
		}
	})
}

func BenchmarkRound(b *testing.B) {
	p := latticetest.Derive(b, compactReferenceSpec)
	committee, contribution := latticetest.NewCommittee(b, p), newExtremeContribution(p, 0)
	upload, sum := committee.Encrypt(b, contribution), p.NewSum()
	requireNoError(b, sum.Add(upload.Ciphertext))
	headerSum, passed := sum.GetHeader(), slices.Repeat([]bool{true}, 8)
	gateShares, releaseShares := committee.ComputeGateShares(b, headerSum), committee.ReleaseShares(b, headerSum, passed)
	batch := slices.Repeat([][]byte{upload.Ciphertext}, 1001)

	runBenchmark(b, "Derive", func() error { return getError(lattice.Derive(compactReferenceSpec)) })
	runBenchmark(b, "NewEphemeral", func() error { encrypt.NewEphemeral(p); return nil })
	runBenchmark(b, "AddNoise", func() error { return getError(encrypt.AddNoise(p, contribution)) })
	b.Run("Encrypt", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			b.StopTimer()
			ephemeral, _ := encrypt.NewEphemeral(p)
			b.StartTimer()
			requireNoError(b, getError(ephemeral.Encrypt(p, committee.PublicKey, upload.Noised)))
		}
	})
	runningSum := p.NewSum()
	runBenchmark(b, "CheckAndAdd", func() error { return runningSum.Add(upload.Ciphertext) })
	runBenchmark(b, "HashHeaders1", func() error { p.HashHeaders(batch[0]); return nil })
	runBenchmark(b, "HashHeaders1001", func() error { p.HashHeaders(batch...); return nil })
	runBenchmark(b, "ReleaseShare", func() error { return getError(committee.KeyShares[0].ReleaseShare(headerSum, passed)) })
	runBenchmark(b, "DecodeGate", func() error { return getError(keyshare.DecodeGate(p, headerSum, 40_000, gateShares)) })
	runBenchmark(b, "DecodeTotals", func() error { return getError(p.DecodeTotals(sum, passed, releaseShares)) })
}
