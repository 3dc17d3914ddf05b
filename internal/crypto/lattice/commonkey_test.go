package lattice_test

import (
	"math"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/internal/body"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/crypto/lattice/keyshare/keysharetest"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/protocol/wire"
)

const minRefusedTotalBits = 135

// describeRefusedTotal returns the instance that hides a refused total from whoever knows the summed common key.
func describeRefusedTotal(p *lattice.Parameters) lweInstance {
	rootCount := math.Sqrt(float64(p.GetMinContributorCount() - p.GetSpec().StolenKeyBound))
	return lweInstance{body.ShortKeyLength, float64(p.GetBodyScheme().ModulusBits), body.KeySigma * rootCount, p.GetNoiseSigma() * rootCount}
}

func TestShortKeyRuleGives135BitsAtItsBoundary(t *testing.T) {
	lowestBits := estimateSecurityBits(t, "refused total, reference", describeRefusedTotal(latticetest.Derive(t, compactReferenceSpec)))
	for modulusBits := 8; modulusBits <= body.MaxModulusBits; modulusBits++ {
		for _, noiseSigma := range []float64{body.MinNoiseSigma, 9, 13, 25, 100, 1000, 100_000} {
			honestCount := 1
			for !body.IsShortKeySecure(modulusBits, honestCount, noiseSigma) {
				honestCount += 1 + honestCount/10_000
			}
			rootCount := math.Sqrt(float64(honestCount))
			instance := lweInstance{body.ShortKeyLength, float64(modulusBits), body.KeySigma * rootCount, noiseSigma * rootCount}
			if noiseSigma*rootCount*8.5 < math.Ldexp(1, modulusBits-1) { // the modulus holds the noise
				lowestBits = min(lowestBits, computeAttackBits(estimatePrimalAttack(instance)))
			}
		}
	}
	if t.Logf("the lowest estimate is %.1f bits", lowestBits); lowestBits < minRefusedTotalBits {
		t.Errorf("expected at least %d bits", minRefusedTotalBits)
	}
}

// listPolicySpecs spans the policy space, from pilots to the largest roster.
func listPolicySpecs() (specs []lattice.Spec) {
	for _, maxRosterSize := range []int{300, 5000, 33_000, 60_000, 130_000, 300_000, 1_200_000, lattice.RosterSizeLimit} {
		for _, minRosterSize := range []int{maxRosterSize, max(204, maxRosterSize/4), max(204, maxRosterSize/50)} {
			for _, noiseMultiplier := range []float64{0.3, 2, 15.64, 56.86} {
				for _, shape := range [][2]int{{2, 4065}, {3, 20_000}, {8, 501}, {8, 4065}, {8, 8193}, {9, 4065}} {
					for _, stolenKeyBound := range []int{0, minRosterSize / 50} {
						spec := addRoom(latticetest.NewSpec(shape[0], shape[1], maxRosterSize), stolenKeyBound)
						spec.IsCompact, spec.MinRosterSize, spec.NoiseMultiplier = true, minRosterSize, noiseMultiplier
						spec.MinUploadFraction = []float64{0.7, 0.1, 1, 0.7, 0.4}[len(specs)%5]
						specs = append(specs, spec)
					}
				}
			}
		}
	}
	return specs
}

func TestEveryPolicyHas135BitsOrIndependentKeys(t *testing.T) {
	const rosterStepCount = 6
	layoutCounts, lowestBits := map[body.KeyLayout]int{}, math.Inf(1)
	estimates := map[lweInstance]float64{}
	for index, spec := range listPolicySpecs() {
		largest, err := lattice.Derive(spec)
		if err != nil || testing.Short() && index%7 != 0 {
			continue
		}
		if spec.RosterSize = spec.MinRosterSize; getError(lattice.Derive(spec)) != nil {
			continue // the policy check refuses it
		}
		sizing := &largest.GetHeaderScheme().Sizing
		layoutCounts[sizing.Keys]++
		checkFloodingRho(t, sizing)
		if probability := largest.ComputeExposureProbability(); probability < 0x1p-48 {
			t.Errorf("%+v: the exposure probability is %g, expected at least 2^-48", spec, probability)
		}
		if sizing.Keys == body.IndependentKeys {
			continue
		}
		if spec.SlotCount > 8 {
			t.Errorf("%+v has a common key, expected none above 8 slots", spec)
		}
		for step := range rosterStepCount + 1 {
			ratio := math.Pow(float64(spec.MaxRosterSize)/float64(spec.MinRosterSize), float64(step)/rosterStepCount)
			spec.RosterSize = int(math.Round(float64(spec.MinRosterSize) * ratio))
			p := latticetest.Derive(t, spec)
			if p.GetHeaderScheme().Sizing != *sizing {
				t.Errorf("%+v: the header depends on RosterSize", spec)
			}
			// Narrower sigmas make the instance easier, and this grid of them saves estimates.
			instance := describeRefusedTotal(p)
			roundDown := func(sigma float64) float64 { return math.Exp2(math.Floor(8*math.Log2(sigma)) / 8) }
			instance.secretSigma, instance.errorSigma = roundDown(instance.secretSigma), roundDown(instance.errorSigma)
			if estimates[instance] == 0 {
				estimates[instance] = computeAttackBits(estimatePrimalAttack(instance))
			}
			if lowestBits = min(lowestBits, estimates[instance]); estimates[instance] < minRefusedTotalBits {
				t.Errorf("%+v: a refused total has %.1f bits, expected at least %d", spec, estimates[instance], minRefusedTotalBits)
			}
		}
	}
	t.Logf("%d policies have a common key, with at least %.1f bits; %d have independent keys",
		layoutCounts[body.CommonKey], lowestBits, layoutCounts[body.IndependentKeys])
	if layoutCounts[body.CommonKey] < 10 || layoutCounts[body.IndependentKeys] < 10 {
		t.Error("expected at least 10 policies with each layout")
	}
}

func TestPolicyWithTooLittleNoiseFallsBackToIndependentKeys(t *testing.T) {
	spec := compactReferenceSpec
	spec.MinRosterSize = 1500
	plain := latticetest.Derive(t, addRoom(referenceSpec, 500))
	if p := latticetest.Derive(t, spec); p.GetHeaderScheme().Sizing != plain.GetHeaderScheme().Sizing || p.GetBodyScheme().DroppedBits != 4 {
		t.Errorf("the header is %+v and DroppedBits is %d, expected %+v and 4", p.GetHeaderScheme().Sizing, p.GetBodyScheme().DroppedBits, plain.GetHeaderScheme().Sizing)
	}
	spec.MinRosterSize = spec.RosterSize + 1
	requireErrorContaining(t, getError(lattice.Derive(spec)), "MinRosterSize is 40001")
}

func TestSlotsWithACommonKeyHaveDifferentPolynomials(t *testing.T) {
	scheme := latticetest.Derive(t, compactReferenceSpec).GetBodyScheme()
	polynomials, public := map[[body.Degree]uint64]bool{}, make([]uint64, 5*body.Degree)
	for slot := range 8 {
		scheme.ComputeMask(public, slot, &[body.Degree]int32{1}, new(body.Scratch))
		for block := range 5 {
			polynomials[[body.Degree]uint64(public[block*body.Degree:])] = true
		}
	}
	if len(polynomials) != 40 {
		t.Errorf("there are %d distinct polynomials, expected 40", len(polynomials))
	}
}

// The extra dropped bits give these headers wider flooding than any header with independent keys has.
func TestDealsWithTheWidestFloodingAreAccepted(t *testing.T) {
	var widest *lattice.Parameters
	for rosterSize := 50_000; rosterSize <= lattice.RosterSizeLimit; rosterSize += rosterSize / 8 {
		spec := addRoom(latticetest.NewSpec(8, 1, rosterSize), 0)
		spec.NoiseMultiplier = 1500
		if p, err := lattice.Derive(spec); err == nil && (widest == nil || p.GetHeaderScheme().NoiseSigma > widest.GetHeaderScheme().NoiseSigma) {
			widest = p
		}
	}
	if t.Logf("%+v", widest.GetHeaderScheme().Sizing); widest.GetHeaderScheme().ExtraDroppedBits == 0 {
		t.Fatal("the widest flooding has no extra dropped bits")
	}
	for _, isAtBounds := range []bool{false, true} {
		secrets := keyshare.SampleSecrets(widest, &keyshare.Seed{1})
		if isAtBounds {
			keysharetest.SetAtBounds(widest, secrets)
		}
		deal, err := keyshare.NewDeal(secrets, wire.Digest{})
		if err != nil {
			t.Fatal(err)
		}
		for _, memberIndex := range []int{0, 50, lattice.CommitteeSize - 1} {
			if err := widest.VerifyDealShare(wire.Digest{}, deal.Piece, deal.Commitment, memberIndex, deal.EncodeShare(memberIndex)); err != nil {
				t.Errorf("member %d, at bounds %t: %v", memberIndex, isAtBounds, err)
			}
		}
	}
}

func TestReleaseSharesHoldTheCommonKeyOnlyWithAPassedSlot(t *testing.T) {
	p := latticetest.Derive(t, addRoom(latticetest.NewSpec(3, 300, 1000), 10))
	committee, headerSum := latticetest.NewCommittee(t, p), p.NewSum().GetHeader()
	for passedCount, expectedLength := range []int{0, 1016 + 256, 1016 + 512, 1016 + 768} {
		share, err := committee.KeyShares[0].ReleaseShare(headerSum, []bool{passedCount > 2, passedCount > 0, passedCount > 1})
		if expected := 1 + expectedLength*80/8; err != nil || len(share) != expected || p.GetReleaseShareSize(passedCount) != expected {
			t.Errorf("%d passed slots: the share has %d bytes and the error is %v, expected %d bytes", passedCount, len(share), err, expected)
		}
	}
}
