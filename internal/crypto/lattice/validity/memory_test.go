package validity_test

import (
	"runtime"
	"runtime/debug"
	"testing"

	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
)

// measureAllocation returns the MiB that run allocates when all pools are empty.
func measureAllocation(run func()) float64 {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // a pool has one cache per processor
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	runtime.GC()
	runtime.GC()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return float64(after.TotalAlloc-before.TotalAlloc) / (1 << 20)
}

func TestWorkingMemoryIsBounded(t *testing.T) {
	if testing.Short() {
		t.Skip("the short tests also run under the race detector, which makes pools drop their items")
	}
	for _, c := range []struct {
		dimension                            int
		statementMiB, proverMiB, verifierMiB float64
	}{{4100, 3.2, 3, 1}, {45_000, 4, 14, 4.5}} {
		f := newFixture(t, latticetest.MakeCompact(newSpec(8, c.dimension, 40_000)))
		u, key := f.Encrypt(t, 0), validitytest.NewPublicKey(f.Parameters, binding)
		requireNoError(t, proveAndVerify(u)) // builds the tables of the process
		var transcript *validity.Transcript
		var proof []byte
		checkAllocation := func(name string, maxMiB float64, run func() error) {
			allocated := measureAllocation(func() { requireNoError(t, run()) })
			if t.Logf("dimension %d: the %s allocates %.2f MiB", c.dimension, name, allocated); allocated > maxMiB {
				t.Errorf("expected at most %g MiB", maxMiB)
			}
		}
		checkAllocation("statement", c.statementMiB, func() (err error) {
			_, err = validity.NewStatement(f.Parameters, key)
			return err
		})
		checkAllocation("prover", c.proverMiB, func() (err error) {
			transcript, proof, err = u.Prove(binding)
			return err
		})
		checkAllocation("verifier", c.verifierMiB, func() error { return f.Statement.Verify(transcript, u.Ciphertext, proof) })
	}
}
