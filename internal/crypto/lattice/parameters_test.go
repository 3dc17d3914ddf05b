package lattice_test

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/crypto/lattice/latticetest"
)

var referenceSpec = lattice.Spec{
	SlotCount: 8, Dimension: 4100, MaxRosterSize: 50_000, RosterSize: 40_000, StolenKeyBound: 500,
	NoiseMultiplier: 15.7, MinUploadFraction: 0.7,
}

// The values are part of the wire format: every platform must derive exactly these. Specs without room
// for dishonest meters are those of version 1 policies, and the others that are not compact those of version 2.
// Stored logs hold the ciphertexts of both.
func TestDerivedParametersArePinned(t *testing.T) {
	type summary struct{ clipNorm, coordinateBound, bodyBits, headerBits, c0Bits, ciphertextSize, publicKeySize int }
	for _, test := range []struct {
		spec     lattice.Spec
		expected summary
	}{
		{latticetest.NewLegacySpec(1, 300, 300), summary{34, 8, 14, 74, 28, 38321, 33281}},
		{latticetest.NewLegacySpec(8, 4100, 4000), summary{128, 8, 17, 78, 34, 125129, 35329}},
		{referenceSpec, summary{128, 8, 20, 84, 39, 143065, 38401}},
		{latticetest.NewLegacySpec(8, 45_000, 50_000), summary{424, 8, 20, 84, 39, 961049, 38401}},
		{latticetest.NewLegacySpec(12, 4100, 50_000), summary{128, 8, 20, 98, 53, 198465, 45569}},
		{latticetest.NewLegacySpec(8, 4100, 300_000), summary{192, 12, 23, 87, 44, 159457, 39937}},
		{latticetest.NewLegacySpec(8, 4100, 1_000_000), summary{352, 22, 26, 90, 46, 174321, 41473}},
		{latticetest.NewLegacySpec(8, 4100, lattice.RosterSizeLimit), summary{128, 8, 26, 93, 49, 177337, 43009}},
		{addRoom(latticetest.NewLegacySpec(1, 300, 300), 3), summary{34, 8, 15, 80, 30, 41561, 36353}},
		{addRoom(latticetest.NewLegacySpec(8, 4100, 600), 4), summary{128, 8, 17, 80, 32, 125121, 36353}},
		{addRoom(latticetest.NewLegacySpec(8, 4100, 4000), 30), summary{128, 8, 19, 84, 40, 139481, 38401}},
		{addRoom(referenceSpec, 500), summary{128, 8, 21, 93, 50, 157369, 43009}},
		{addRoom(latticetest.NewLegacySpec(8, 4100, 300_000), 2400), summary{192, 12, 24, 99, 57, 176337, 46081}},
		{addRoom(latticetest.NewLegacySpec(8, 4100, 1_000_000), 2800), summary{352, 22, 26, 100, 59, 186065, 46593}},
		{addRoom(latticetest.NewLegacySpec(12, 4100, 4000), 30), summary{128, 8, 19, 99, 52, 192353, 46081}},
		{addRoom(latticetest.NewLegacySpec(8, 45_000, 50_000), 500), summary{424, 8, 24, 93, 50, 1151225, 43009}},
		{addRoom(latticetest.NewSpec(1, 300, 300), 3), summary{34, 8, 15, 80, 30, 41369, 36353}},
		{addRoom(latticetest.NewSpec(8, 4100, 600), 4), summary{128, 8, 17, 80, 20, 85753, 34305}},
		{addRoom(latticetest.NewSpec(8, 4100, 4000), 30), summary{128, 8, 19, 80, 24, 103673, 34305}},
		{compactReferenceSpec, summary{128, 8, 21, 80, 33, 119497, 34305}},
		{addRoom(latticetest.NewSpec(8, 4100, 300_000), 2400), summary{192, 12, 24, 99, 57, 164049, 46081}},
		{addRoom(latticetest.NewSpec(8, 4100, 1_000_000), 2800), summary{352, 22, 26, 100, 59, 173777, 46593}},
		{addRoom(latticetest.NewSpec(12, 4100, 4000), 30), summary{128, 8, 19, 99, 52, 161537, 46081}},
		{addRoom(latticetest.NewSpec(8, 45_000, 50_000), 500), summary{424, 8, 24, 93, 50, 926265, 43009}},
	} {
		p := latticetest.Derive(t, test.spec)
		actual := summary{
			p.GetClipNorm(), p.GetCoordinateBound(), p.GetBodyScheme().ModulusBits, p.GetHeaderScheme().ModulusBits,
			p.GetHeaderScheme().C0Bits, p.GetCiphertextSize(), p.GetPublicKeySize(),
		}
		t.Logf("%d slots, dimension %d, roster %d: sigma %.1f, %d dropped bits, common key of %d, release threshold %.0f, %+v", test.spec.SlotCount,
			test.spec.Dimension, test.spec.RosterSize, p.GetNoiseSigma(), p.GetBodyScheme().DroppedBits, p.GetHeaderScheme().GetCommonLength(),
			p.ReleaseThreshold(test.spec.RosterSize), actual)
		if actual != test.expected {
			t.Errorf("parameters are %v, expected %v", actual, test.expected)
		}
	}
}

func TestEveryRosterSizeHasEnoughNoiseAndTheSameHeader(t *testing.T) {
	for _, noiseMultiplier := range []float64{0.01, 2, 15.7, 300} {
		for _, dimension := range []int{1, 300, 45_000} {
			for _, maxRosterSize := range []int{300, 50_000, 1_500_000} {
				spec := latticetest.NewLegacySpec(8, dimension, maxRosterSize)
				spec.NoiseMultiplier, spec.StolenKeyBound = noiseMultiplier, 50
				largest := latticetest.Derive(t, spec)
				for ; spec.RosterSize >= 200; spec.RosterSize = spec.RosterSize * 2 / 5 {
					p := latticetest.Derive(t, spec)
					honestSigma := p.GetNoiseSigma() * math.Sqrt(float64(p.GetMinContributorCount()-spec.StolenKeyBound))
					if p.GetNoiseSigma() < 6.4 || honestSigma < (1-1e-12)*noiseMultiplier*float64(p.GetClipNorm()) {
						t.Errorf("%+v: sigma %g is too small for ClipNorm %d", spec, p.GetNoiseSigma(), p.GetClipNorm())
					}
					if p.GetHeaderScheme().Sizing != largest.GetHeaderScheme().Sizing {
						t.Errorf("%+v: the header depends on RosterSize", spec)
					}
				}
			}
		}
	}
}

func TestPieceDependsOnSeedButNotOnRosterSize(t *testing.T) {
	computePiece := func(spec lattice.Spec) []byte {
		return keyshare.NewPiece(latticetest.Derive(t, spec), keyshare.Seed{1})
	}
	smallerRoster, otherSeed := referenceSpec, referenceSpec
	smallerRoster.RosterSize, otherSeed.Seed[0] = 1000, 1
	if piece := computePiece(referenceSpec); !bytes.Equal(piece, computePiece(smallerRoster)) || bytes.Equal(piece, computePiece(otherSeed)) {
		t.Fatal("the piece must depend on Seed and not on RosterSize")
	}
}

func TestRosterSizesShareHeaderScheme(t *testing.T) {
	spec := latticetest.NewLegacySpec(8, 1000, 40_000)
	largest := latticetest.Derive(t, spec)
	if spec.RosterSize--; latticetest.Derive(t, spec).GetHeaderScheme() != largest.GetHeaderScheme() {
		t.Error("another RosterSize has a header scheme of its own, expected a shared one")
	}
}

func TestDeriveRefusesUnsafeSpecs(t *testing.T) {
	for expectedText, modify := range map[string]func(*lattice.Spec){
		"SlotCount is 0":           func(s *lattice.Spec) { s.SlotCount = 0 },
		"SlotCount is 17":          func(s *lattice.Spec) { s.SlotCount = 17 },
		"does not fit a header":    func(s *lattice.Spec) { s.SlotCount = 13 },
		"Dimension is 0":           func(s *lattice.Spec) { s.Dimension = 0 },
		"Dimension is 100001":      func(s *lattice.Spec) { s.Dimension = 100_001 },
		"RosterSize is 50001":      func(s *lattice.Spec) { s.RosterSize = 50_001 },
		"MaxRosterSize is 4000001": func(s *lattice.Spec) { s.MaxRosterSize = 4_000_001 },
		"StolenKeyBound is -1":     func(s *lattice.Spec) { s.StolenKeyBound = -1 },
		"no honest contributor":    func(s *lattice.Spec) { s.StolenKeyBound = 28_000 },
		"could overflow the counts": func(s *lattice.Spec) {
			s.MaxRosterSize, s.RosterSize, s.StolenKeyBound, s.NoiseMultiplier = 300, 100, 69, 300
		},
		"NoiseMultiplier is 0":     func(s *lattice.Spec) { s.NoiseMultiplier = 0 },
		"NoiseMultiplier is NaN":   func(s *lattice.Spec) { s.NoiseMultiplier = math.NaN() },
		"NoiseMultiplier is +Inf":  func(s *lattice.Spec) { s.NoiseMultiplier = math.Inf(1) },
		"body modulus above 26":    func(s *lattice.Spec) { s.NoiseMultiplier = 1e5 },
		"MinUploadFraction is 1.1": func(s *lattice.Spec) { s.MinUploadFraction = 1.1 },
		"MinUploadFraction is NaN": func(s *lattice.Spec) { s.MinUploadFraction = math.NaN() },
	} {
		spec := referenceSpec
		modify(&spec)
		requireErrorContaining(t, getError(lattice.Derive(spec)), expectedText)
	}
}

func TestGroupOf199PassesWithNegligibleProbability(t *testing.T) {
	p := latticetest.Derive(t, referenceSpec)
	for _, contributorCount := range []int{p.GetMinContributorCount(), referenceSpec.RosterSize} {
		sigma := p.GetNoiseSigma() * math.Sqrt(float64(contributorCount)) / float64(p.GetClipNorm())
		margin := (p.ReleaseThreshold(contributorCount) - lattice.MinGroupSize) / sigma
		if probability := math.Erfc(margin/math.Sqrt2) / 2; probability > 0x1p-40 || margin > 7.11 {
			t.Errorf("%d contributors: the margin is %g sigmas, probability %g", contributorCount, margin, probability)
		}
	}
}

func TestThresholdHoldsAgainstInflatedCounts(t *testing.T) {
	for _, stolenKeyBound := range []int{1, 50, 199, 500} {
		p := latticetest.Derive(t, addRoom(referenceSpec, stolenKeyBound))
		dishonestCount, clipNorm := min(stolenKeyBound, lattice.MinGroupSize-1), float64(p.GetClipNorm())
		largestCount := lattice.MinGroupSize - 1 + float64(dishonestCount*p.GetCountMargin())/clipNorm
		sigma := p.GetNoiseSigma() * math.Sqrt(float64(referenceSpec.RosterSize)) / clipNorm
		if margin := (p.ReleaseThreshold(referenceSpec.RosterSize) - largestCount) / sigma; margin < 7.1 || margin > 7.2 {
			t.Errorf("%d stolen keys: 199 meters stay %g sigmas under the threshold, expected 7.1 to 7.2", stolenKeyBound, margin)
		}
	}
}

func TestBodyHoldsEveryStolenKeyInOneCoordinate(t *testing.T) {
	for _, spec := range []lattice.Spec{addRoom(latticetest.NewLegacySpec(8, 4100, 600), 19), addRoom(referenceSpec, 500), compactReferenceSpec} {
		p := latticetest.Derive(t, spec)
		largest := float64(spec.RosterSize*p.GetCoordinateBound()) + 8.5*p.GetValueSigma()*math.Sqrt(float64(spec.RosterSize)) +
			float64(spec.StolenKeyBound)*p.GetSlotNormBound()
		if limit := math.Ldexp(1, p.GetBodyScheme().ModulusBits-1); largest >= limit {
			t.Errorf("roster %d: a total can reach %.0f, but the body wraps at %.0f", spec.RosterSize, largest, limit)
		}
	}
}

func getError[T any](_ T, err error) error { return err }

func requireErrorContaining(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error is %v, expected one that contains %q", err, expectedText)
	}
}
