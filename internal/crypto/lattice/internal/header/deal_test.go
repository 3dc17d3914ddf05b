package header

import (
	"math"
	"testing"

	"blindcohort/internal/crypto/lattice/internal/body"
	"blindcohort/internal/protocol/wire"
)

// The soundness argument of docs/spec/deals.md needs these inequalities for every supported header.
func TestDealBoundsHoldForEveryHeader(t *testing.T) {
	var layoutCount int
	var maxWrapRatio, maxFloodingRatio float64
	slotStep := 1
	if testing.Short() {
		slotStep = MaxSlotCount - 1
	}
	var sizings []Sizing
	for slotCount := 1; slotCount <= MaxSlotCount; slotCount += slotStep {
		for _, keys := range []body.KeyLayout{body.IndependentKeys, body.CommonKey} {
			if keys == body.CommonKey && slotCount > 8 {
				continue
			}
			sizing, err := ComputeSizing(slotCount, 1, 1, Tolerance{DealCount: Threshold - 1}, keys)
			if err != nil {
				t.Fatal(err)
			}
			sizings = append(sizings, sizing)
		}
	}
	// A roster of 4,000,000 has 2,000 times the NoiseSigma of one meter, and each extra dropped bit doubles it.
	minSigma := sizings[0].NoiseSigma
	maxSigma := 2000 * minSigma * (1 << maxExtraDroppedBits)
	for _, sizing := range sizings {
		for modulusBits := MinProvedModulusBits; modulusBits <= MaxProvedModulusBits; modulusBits++ {
			sizing.ModulusBits = modulusBits
			scheme := NewScheme(wire.Digest{}, sizing)
			modulus := float64(scheme.Primes[0]) * float64(scheme.Primes[1])
			// Only the mantissa of NoiseSigma changes the high digits, so both ends of each binade are tested.
			for exponent := math.Ilogb(minSigma); exponent <= math.Ilogb(maxSigma); exponent++ {
				for _, mantissa := range []float64{1, 1.25, 1.5, 1.75, math.Nextafter(2, 0)} {
					scheme.NoiseSigma = math.Ldexp(mantissa, exponent)
					layout := scheme.newDealLayout()
					layoutCount++
					maxWrapRatio = max(maxWrapRatio, math.Pow(7.7*float64(layout.ProjectionSets[0].Limit), 2)/modulus)
					for index, bound := range layout.NormBounds[3:] {
						part, lowDigit := layout.FloodingParts[1], float64(2*layout.ProjectionSets[1].Limit)
						if index == 0 {
							part, lowDigit = layout.FloodingParts[0], math.Sqrt(float64(layout.NormBounds[2].SquaredNorm))
						}
						flooding := math.Ldexp(math.Floor(math.Sqrt(float64(bound.SquaredNorm))), part.Shift) + lowDigit
						maxFloodingRatio = max(maxFloodingRatio, (Threshold-1)*flooding/scheme.computeFloodingAllowance(part.Sigma))
					}
					termCount := max(layout.ProjectionSets[0].GetLength(), layout.ProjectionSets[1].GetLength(), layout.Witness.Roots.End+layout.Masks.Projections.GetLength())
					combinationStrength := float64(layout.CombinationCount) * math.Log2(float64(scheme.Primes[0]))
					if termCount >= 1<<14 || scheme.Primes[1] >= 1<<50 || combinationStrength < combinationBits || layout.FloodingParts[0].Shift < 1 {
						t.Fatalf("%d slots and %d bits: %d terms, %.1f bits of combinations, canary shift %d",
							sizing.SlotCount, modulusBits, termCount, combinationStrength, layout.FloodingParts[0].Shift)
					}
				}
			}
		}
	}
	t.Logf("%d layouts: squared norms reach %.4f of q, and flooding %.4f of its allowance", layoutCount, maxWrapRatio, maxFloodingRatio)
	if maxWrapRatio >= 1 || maxFloodingRatio > 1 {
		t.Error("expected both ratios to be below 1")
	}
}
