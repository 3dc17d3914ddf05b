package proving_test

import (
	"math"
	"math/bits"
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/internal/constraint"
	"blindcohort/internal/crypto/lattice/validity/internal/field"
	"blindcohort/internal/crypto/lattice/validity/internal/proving"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/protocol/wire"
)

func newAttempt(t *testing.T, slotCount, dimension, rosterSize int, noiseMultiplier float64) *proving.Attempt {
	spec := latticetest.NewSpec(slotCount, dimension, rosterSize)
	spec.NoiseMultiplier, spec.DishonestUploadBound, spec.DishonestDealBound = noiseMultiplier, rosterSize/100, 19
	p := latticetest.Derive(t, spec)
	u := validitytest.NewFixture(t, p, validitytest.NewPublicKey(p, validity.GenerateSeed())).Encrypt(t, 0)
	prover, err := validitytest.NewProver(u, wire.Digest{}, validitytest.Strategy{})
	if err != nil {
		t.Fatal(err)
	}
	return &prover.Attempt
}

func TestRangeBitsCoverExactlyTheirRange(t *testing.T) {
	for _, maximum := range []uint64{1, 2, 255, 256, 336} {
		r := constraint.RangeBits{Span: constraint.Span{Length: bits.Len64(maximum)}, Maximum: maximum}
		for value := int64(-2); value <= int64(maximum)+2; value++ {
			entries, sum := make([]uint64, r.Length), uint64(0)
			isInRange := proving.EncodeBits(r, entries, value) == 0
			for index, bit := range entries {
				sum += bit * r.GetWeight(index)
			}
			if expected := value >= 0 && value <= int64(maximum); isInRange != expected || (sum == uint64(value)) != expected {
				t.Fatalf("maximum %d: value %d has isInRange %t and the sum %d", maximum, value, isInRange, sum)
			}
		}
	}
}

// A coefficient of a projection has the variance 1/2, so a projection has that times the squared norm.
func TestMasksCoverTenSigmasOfAnHonestProjection(t *testing.T) {
	for _, c := range []struct {
		slotCount, dimension, rosterSize int
		noiseMultiplier                  float64
	}{{8, 4100, 40_000, 15.7}, {8, 4100, 600, 15.7}, {1, 300, 300, 15.7}, {12, 1000, 3000, 15.7}, {1, 4100, 4000, 0.1}, {3, 1, 4000, 15.7}} {
		a := newAttempt(t, c.slotCount, c.dimension, c.rosterSize, c.noiseMultiplier)
		w, entries := a.System.AcquireWorkspace(), make([]uint64, a.System.EntryCount)
		if err := w.DecodeCiphertext(a.Ciphertext); err != nil {
			t.Fatal(err)
		}
		a.LoadEntries(entries)
		projected := a.System.GetProjected().Slice(slices.Clone(entries))
		w.VisitResiduals(entries, func(residuals []uint64) { projected = append(projected, residuals...) })
		var squaredNorm float64
		for _, element := range projected {
			squaredNorm += math.Pow(float64(field.DecodeSigned(element)), 2)
		}
		// The squared norm varies by a few percent with the norm of the keys.
		sigmaCount := float64(a.System.ProjectionBound) / math.Sqrt(squaredNorm/2)
		if t.Logf("%+v: ProjectionBound is %.2f sigmas", c, sigmaCount); sigmaCount < 9.3 {
			t.Error("the masks are too narrow, expected about 10 sigmas or more")
		}
	}
}

func TestPooledMemoryIsErased(t *testing.T) {
	if before, after := newAttempt(t, 2, 600, 1000, 15.7).CountUsedBuffers(); before != 7 || after != 0 {
		t.Errorf("%d buffers held data before the release and %d after it, expected 7 and 0", before, after)
	}
}
