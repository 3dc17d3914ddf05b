package validity_test

import (
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
)

// reportMinimum benchmarks run, and also reports its shortest time, which other load affects least.
func reportMinimum(b *testing.B, name string, run func() error) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		minimum := time.Hour
		for b.Loop() {
			start := time.Now()
			requireNoError(b, run())
			minimum = min(minimum, time.Since(start))
		}
		b.ReportMetric(minimum.Seconds()*1000, "min-ms")
	})
}

// BenchmarkProof times one attempt. The prover's time includes prover.NewWitness.
func BenchmarkProof(b *testing.B) {
	million := newSpec(8, 4100, 1_000_000)
	million.StolenKeyBound, million.DishonestUploadBound = 3000, 3000
	for _, c := range []struct {
		name string
		spec lattice.Spec
	}{
		{"pilot", newSpec(8, 4100, 600)}, {"reference", newReferenceSpec()}, {"million", million}, {"large", newSpec(8, 45_000, 40_000)},
	} {
		b.Run(c.name, func(b *testing.B) {
			f := newFixture(b, latticetest.MakeCompact(c.spec))
			u, key := f.Encrypt(b, 0), validitytest.NewPublicKey(f.Parameters, binding)
			transcript, proof, err := u.Prove(binding)
			requireNoError(b, err)
			reportMinimum(b, "statement", func() error {
				_, err := validity.NewStatement(f.Parameters, key)
				return err
			})
			reportMinimum(b, "prove", func() error {
				_, _, err := u.Prove(binding)
				return err
			})
			reportMinimum(b, "verify", func() error { return f.Statement.Verify(transcript, u.Ciphertext, proof) })
		})
	}
}
