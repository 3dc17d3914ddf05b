package lattice_test

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/latticetest"
)

// addRoom returns spec with the room that a policy leaves for dishonest uploads and deals.
func addRoom(spec lattice.Spec, stolenKeyBound int) lattice.Spec {
	spec.StolenKeyBound, spec.DishonestUploadBound, spec.DishonestDealBound = stolenKeyBound, stolenKeyBound, lattice.Threshold-1
	return spec
}

var compactReferenceSpec = latticetest.MakeCompact(addRoom(referenceSpec, 500))

func TestFloodingRhoCoversParallelDealsAtTheirBounds(t *testing.T) {
	checkFloodingRho(t, &latticetest.Derive(t, addRoom(referenceSpec, 500)).GetHeaderScheme().Sizing)
	sizing := &latticetest.Derive(t, compactReferenceSpec).GetHeaderScheme().Sizing
	if sizing.ExtraDroppedBits != 4 {
		t.Errorf("ExtraDroppedBits is %d, expected the maximum of 4", sizing.ExtraDroppedBits)
	}
	checkFloodingRho(t, sizing)
}

func checkFloodingRho(t *testing.T, scheme *header.Sizing) {
	t.Helper()
	const maxOrder = 100_000
	largestKeyRounding := math.Ldexp(1, scheme.GetPublicKeyDroppedBits()-1)
	secretNorm := lattice.Threshold * math.Sqrt(header.ComputeSquaredNormBound(header.Degree, header.SecretSigma*header.SecretSigma))
	keyErrorNorm := secretNorm + largestKeyRounding*math.Sqrt(header.Degree)
	// The attacker gets c0 with 4 more bits dropped than the public key has. The rest counts as noise.
	lowBitsVariance := math.Ldexp(1.0/3, 2*(scheme.GetPublicKeyDroppedBits()+4))
	if scheme.ModulusBits-scheme.C0Bits < scheme.GetPublicKeyDroppedBits()+4 {
		t.Errorf("%+v: c0 drops fewer than 4 bits more than the public key", *scheme)
	}
	variance := float64(scheme.MaxRosterSize) *
		(secretNorm*secretNorm*scheme.GetC1Variance() + keyErrorNorm*keyErrorNorm*2/3 + header.ErrorSigma*header.ErrorSigma + lowBitsVariance)
	floodingSigma := header.FloodingFactor * scheme.NoiseSigma
	meanRho := header.Degree * variance / (2 * floodingSigma * floodingSigma)
	// The moment generating function of the noise's squared norm is largest if the noise has rank 1.
	const weight = maxOrder * (maxOrder - 1)
	if rho := -math.Log1p(-2*weight*meanRho) / (2 * weight); !(rho <= lattice.FloodingRho) {
		t.Errorf("the divergence is 2^%.2f per order, above FloodingRho 2^%.0f", math.Log2(rho), math.Log2(lattice.FloodingRho))
	}
}

// computePassProbability bounds the probability that the canaries pass an error with ExposureGain at the
// given positive frequencies, from the exact conditional variances of the canaries.
func computePassProbability(sizing *header.Sizing, frequencies []int) float64 {
	const precision = 512 // the covariance matrix of a narrow band is nearly singular
	newFloat := func(value float64) *big.Float { return big.NewFloat(value).SetPrec(precision) }
	var autocovariance [header.CanaryCount]*big.Float
	for lag := range autocovariance {
		autocovariance[lag] = newFloat(0)
	}
	for _, frequency := range frequencies {
		cosine := math.Cos(math.Pi * float64(2*frequency+1) / header.Degree)
		previous, current := newFloat(cosine), newFloat(1) // Chebyshev's recurrence gives cos(lag * angle)
		for _, sum := range autocovariance {
			sum.Add(sum, current)
			next := newFloat(2 * cosine)
			previous, current = current, next.Sub(next.Mul(next, current), previous)
		}
	}
	var matrix [header.CanaryCount][header.CanaryCount]*big.Float
	for row := range matrix {
		for column := range matrix {
			matrix[row][column] = newFloat(0).Set(autocovariance[max(row-column, column-row)])
		}
	}
	probability := 1.0
	for pivot := range min(header.CanaryCount, 2*len(frequencies)) {
		variance, _ := matrix[pivot][pivot].Float64()
		sigma := header.ExposureGain * header.FloodingFactor * sizing.NoiseSigma * math.Sqrt(2*variance/header.Degree)
		probability *= math.Erf(float64(sizing.GetCanaryBound()) / (sigma * math.Sqrt2))
		for row := pivot + 1; row < header.CanaryCount; row++ {
			factor := newFloat(0).Quo(matrix[row][pivot], matrix[pivot][pivot])
			for column, value := range matrix[row] {
				value.Sub(value, newFloat(0).Mul(factor, matrix[pivot][column]))
			}
		}
	}
	return probability
}

func TestExposureProbabilityBoundsEveryBand(t *testing.T) {
	for _, spec := range []lattice.Spec{
		addRoom(latticetest.NewLegacySpec(8, 4100, 720), 4), addRoom(referenceSpec, 500), addRoom(latticetest.NewSpec(8, 4100, 1_200_000), 2800),
		compactReferenceSpec,
	} {
		p := latticetest.Derive(t, spec)
		sizing, bound := &p.GetHeaderScheme().Sizing, p.ComputeExposureProbability()
		pairCount := (sizing.GetExposureLimit() + 1) / 2
		frequencies := make([]int, header.Degree/2)
		for index := range frequencies {
			frequencies[index] = index
		}
		for name, band := range map[string][]int{
			"lowest": frequencies[:pairCount], "middle": frequencies[1000:][:pairCount], "highest": frequencies[len(frequencies)-pairCount:],
			"random": rand.New(rand.NewPCG(1, 2)).Perm(len(frequencies))[:pairCount],
		} {
			probability := computePassProbability(sizing, band)
			t.Logf("%d bits, %d exposed, %s band: 2^%.1f, bound 2^%.1f", sizing.ModulusBits, 2*pairCount, name, math.Log2(probability), math.Log2(bound))
			if !(probability <= bound && bound < 0x1p-32) {
				t.Errorf("%d bits, %s band: probability %g, expected at most the bound %g, below 2^-32", sizing.ModulusBits, name, probability, bound)
			}
		}
		// This is why no divergence can be charged for a malformed c1: it exceeds the flooding, and passes too often.
		if probability := computePassProbability(sizing, frequencies[:1]); probability < 1e-7 {
			t.Errorf("%d bits: an error at one frequency passes with probability %g, expected more than delta", sizing.ModulusBits, probability)
		}
	}
}

// An error in X^k exposes a coset of frequencies, which discloses far more than as many generic ones.
// Even the smallest such error must fail the canaries.
func TestCanariesStopAnErrorInASubring(t *testing.T) {
	for _, spec := range []lattice.Spec{addRoom(referenceSpec, 500), addRoom(latticetest.NewLegacySpec(8, 4100, 1_200_000), 2800), compactReferenceSpec} {
		p := latticetest.Derive(t, spec)
		for k := 8; k <= header.Degree/2; k *= 2 {
			var coset []int // the positive frequencies at which X^k is the lowest root of the subring, or its conjugate
			for frequency := range header.Degree / 2 {
				if residue := frequency % (header.Degree / k); residue == 0 || residue == header.Degree/k-1 {
					coset = append(coset, frequency)
				}
			}
			if probability := computePassProbability(&p.GetHeaderScheme().Sizing, coset); !(probability <= p.ComputeExposureProbability()) {
				t.Errorf("an error in X^%d passes with probability %g, above the charged %g", k, probability, p.ComputeExposureProbability())
			}
		}
	}
}

func TestNoiseDistanceBoundsTheExactCountTail(t *testing.T) {
	for _, rosterSize := range []int{300, 3000, 40_000, 1_000_000} {
		p := latticetest.Derive(t, addRoom(latticetest.NewLegacySpec(8, 4100, rosterSize), rosterSize/400))
		sigma, tail := p.GetNoiseSigma(), 0.0
		for _, start := range []int{p.GetCountMargin() + 1, p.GetCountMargin() + p.GetClipNorm() + 1} {
			for value := float64(start); value < 20*sigma; value++ {
				tail += math.Exp(-value*value/(2*sigma*sigma)) / (sigma * math.Sqrt(2*math.Pi))
			}
		}
		if distance := p.ComputeNoiseDistance(); !(distance >= 2*tail && distance < 0x1p-51) {
			t.Errorf("roster %d: the distance is %g, expected from %g to 2^-51", rosterSize, distance, 2*tail)
		}
	}
}

// computeWorstLogMoment returns the largest ln E[exp(exponent * v^2)] of a rounded value v, over all masks.
func computeWorstLogMoment(p *lattice.Parameters, update int, exponent float64) float64 {
	sigma, scheme := p.GetNoiseSigma(), p.GetBodyScheme()
	radius, worst := int(20*sigma), 0.0
	for mask := range uint64(2) << scheme.DroppedBits {
		var moment, totalWeight float64
		for noise := -radius; noise <= radius; noise++ {
			value, weight := []int32{int32(update + noise)}, math.Exp(-float64(noise*noise)/(2*sigma*sigma))
			scheme.AddAndRound([]uint64{mask}, value)
			moment += weight * math.Exp(exponent*float64(value[0])*float64(value[0]))
			totalWeight += weight
		}
		worst = max(worst, moment/totalWeight)
	}
	return math.Log(worst)
}

// The exact Chernoff bound under the worst mask and update must stay below the one that is charged. The
// rosters cover sigmas from 6.4 to 45, with those just above 2^d / 1.5, whose step is relatively largest.
func TestChargedTailCoversRoundedNoiseUnderAnyMask(t *testing.T) {
	for _, dimension := range []int{516, 1017, 4065, 100_000} {
		for _, sigma := range []float64{6.4, 8, 10.66, 10.667, 12, 16, 21.32, 21.334, 42.667} {
			spec := latticetest.NewSpec(8, dimension, 10_000)
			spec.NoiseMultiplier = sigma * math.Sqrt(7000) / math.Floor(2*math.Sqrt(float64(dimension)))
			p := latticetest.Derive(t, spec)
			variance, squaredClipNorm := p.GetValueSigma()*p.GetValueSigma(), float64(p.GetClipNorm()*p.GetClipNorm())
			for _, length := range []int{dimension / 512 * 512, dimension % 512 * 8} {
				n, noncentrality, limit := float64(length), squaredClipNorm/variance, p.ComputeValueBound(length)/variance
				tilt := 2 * limit / (n + math.Sqrt(n*n+4*noncentrality*limit))
				exponent := (1 - 1/tilt) / (2 * variance)
				baseMoment, slope := computeWorstLogMoment(p, 0, exponent), 0.0
				for update := 1; update <= p.GetCoordinateBound(); update++ {
					slope = max(slope, (computeWorstLogMoment(p, update, exponent)-baseMoment)/float64(update*update))
				}
				exact := math.Exp(n*baseMoment + slope*squaredClipNorm - exponent*p.ComputeValueBound(length))
				if charged := p.ComputeValueTail(length); !(exact <= charged) {
					t.Errorf("sigma %.2f, %d values: the tail is 2^%.1f, above the charged 2^%.1f", p.GetNoiseSigma(), length, math.Log2(exact), math.Log2(charged))
				}
			}
		}
	}
}
