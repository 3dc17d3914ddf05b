package lattice_test

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/crypto/lattice/latticetest"
)

const fixtureRosterSize = 1000

// fixture is one ciphertext that stands for a whole roster. Its counts are just below the release
// threshold, just at it, 199 meters and 1000 meters.
type fixture struct {
	*latticetest.Committee
	latticetest.Upload
	sum *lattice.Sum
}

var fixturePassed = []bool{false, true, false, true}

// cachedFixture is shared by the tests, which run sequentially and do not modify it.
var cachedFixture *fixture

func getFixture(tb testing.TB) *fixture {
	tb.Helper()
	if cachedFixture != nil {
		return cachedFixture
	}
	p := latticetest.Derive(tb, latticetest.NewSpec(4, 301, fixtureRosterSize))
	noised, err := encrypt.AddNoise(p, newExtremeContribution(p, 1))
	requireNoError(tb, err)
	clipNorm := int32(p.GetClipNorm())
	threshold := int32(math.Ceil(p.ReleaseThreshold(fixtureRosterSize) * float64(clipNorm)))
	noised.Counts = []int32{threshold - 1, threshold, 199 * clipNorm, fixtureRosterSize * clipNorm}
	f := &fixture{Committee: latticetest.NewCommittee(tb, p), sum: p.NewSum()}
	f.Upload = f.EncryptNoised(tb, noised)
	requireNoError(tb, f.sum.Add(f.Ciphertext))
	cachedFixture = f
	return f
}

// computeQuorumGateShares returns the fewest gate shares that decrypt.
func (f *fixture) computeQuorumGateShares(t *testing.T, headerSum []byte) map[int][]byte {
	t.Helper()
	quorum := latticetest.Committee{KeyShares: f.KeyShares[:lattice.AgreementQuorum]}
	return quorum.ComputeGateShares(t, headerSum)
}

func TestDecryptionToleratesWrongAndMissingShares(t *testing.T) {
	f := getFixture(t)
	p, headerSum, random := f.Parameters, f.sum.GetHeader(), rand.New(rand.NewPCG(1, 1))
	gateShares, releaseShares := f.ComputeGateShares(t, headerSum), f.ReleaseShares(t, headerSum, fixturePassed)
	expectedGate := keyshare.Gate{Passed: fixturePassed, Counts: []int64{0, int64(f.Noised.Counts[1]), 0, int64(f.Noised.Counts[3])}, HasImpossibleCounts: true} // 1,865 of 1,000 meters
	expectedTotals := [][]int32{nil, f.Noised.Values[1], nil, f.Noised.Values[3]}

	// Colluding members answer consistently, with their shares of a different sum.
	otherHeaderSum := p.NewSum().GetHeader()
	colludingGateShares, colludingReleaseShares := f.ComputeGateShares(t, otherHeaderSum), f.ReleaseShares(t, otherHeaderSum, fixturePassed)
	flipBit := func(share, _ []byte) []byte {
		share = bytes.Clone(share)
		share[1+random.IntN(2)*len(share)/2] ^= 1 // in the residues of either prime
		return share
	}
	collude := func(_, colluding []byte) []byte { return colluding }
	truncate := func(share, _ []byte) []byte { return share[:random.IntN(len(share))] }

	for _, test := range []struct {
		name                     string
		correctCount, wrongCount int
		corrupt                  func(share, colluding []byte) []byte
		expectedErr              error
	}{
		{"all", 100, 0, nil, nil},
		{"30 missing", 70, 0, nil, nil},
		{"30 with one wrong bit", 70, 30, flipBit, nil},
		{"40 colluding", 60, 40, collude, nil},
		{"30 missing and 19 colluding", 51, 19, collude, nil},
		{"quorum", 39, 0, nil, nil},
		{"quorum and 19 colluding", 39, 19, collude, nil},
		{"quorum and 61 truncated", 39, 61, truncate, nil},
		{"below quorum", 38, 0, nil, lattice.ErrNeedMoreShares},
		{"below quorum and one wrong bit", 38, 1, flipBit, lattice.ErrNeedMoreShares},
		{"19 correct and 19 colluding", 19, 19, collude, lattice.ErrNeedMoreShares},
		{"none", 0, 0, nil, lattice.ErrNeedMoreShares},
	} {
		t.Run(test.name, func(t *testing.T) {
			selectShares := func(correct, colluding map[int][]byte) map[int][]byte {
				shares := map[int][]byte{-1: correct[0], lattice.CommitteeSize: correct[0]}
				for position, memberIndex := range random.Perm(lattice.CommitteeSize)[:test.correctCount+test.wrongCount] {
					if shares[memberIndex] = correct[memberIndex]; position < test.wrongCount {
						shares[memberIndex] = test.corrupt(correct[memberIndex], colluding[memberIndex])
					}
				}
				return shares
			}
			gate, err := keyshare.DecodeGate(p, headerSum, fixtureRosterSize, selectShares(gateShares, colludingGateShares))
			if !errors.Is(err, test.expectedErr) || err == nil && !reflect.DeepEqual(gate, expectedGate) {
				t.Errorf("DecodeGate returned %+v, %v; expected %+v, %v", gate, err, expectedGate, test.expectedErr)
			}
			totals, err := p.DecodeTotals(f.sum, fixturePassed, selectShares(releaseShares, colludingReleaseShares))
			if !errors.Is(err, test.expectedErr) || err == nil && !reflect.DeepEqual(totals, expectedTotals) {
				t.Errorf("DecodeTotals returned wrong totals or the error %v, expected %v", err, test.expectedErr)
			}
		})
	}
}

func TestReleaseSharesOpenOnlyTheirOwnSlots(t *testing.T) {
	f := getFixture(t)
	p, headerSum := f.Parameters, f.sum.GetHeader()
	shares := f.ReleaseShares(t, headerSum, fixturePassed)
	totals, err := p.DecodeTotals(f.sum, []bool{true, false, true, false}, shares)
	requireNoError(t, err)
	for _, slot := range []int{0, 2} {
		if err := p.CheckTotalNorm(totals[slot], 400*int64(p.GetClipNorm()), 1); !errors.Is(err, lattice.ErrNorm) {
			t.Errorf("slot %d decrypted with another slot's shares: norm check returned %v", slot, err)
		}
	}

	totals, err = p.DecodeTotals(f.sum, make([]bool, 4), nil)
	if err != nil || !reflect.DeepEqual(totals, make([][]int32, 4)) {
		t.Errorf("without passed slots DecodeTotals returned %v, %v", totals, err)
	}
	requireErrorContaining(t, getError(p.DecodeTotals(f.sum, []bool{true}, shares)), "passed has 1 elements")
	requireErrorContaining(t, getError(f.KeyShares[0].ReleaseShare(headerSum, nil)), "passed has 0 elements")
	requireErrorContaining(t, getError(keyshare.DecodeGate(p, headerSum, p.GetMinContributorCount()-1, nil)), "contributorCount is 699")
	for share := range maps.Values(f.ReleaseShares(t, headerSum, slices.Repeat([]bool{true}, 4))) {
		if len(share) != p.GetMaxReleaseShareSize() {
			t.Fatalf("release share has %d bytes, expected %d", len(share), p.GetMaxReleaseShareSize())
		}
	}
}

// modifyC1 returns the fixture's header sum after modify has changed its c1.
func (f *fixture) modifyC1(t *testing.T, modify func(c1 *header.Wide)) []byte {
	t.Helper()
	scheme := f.Parameters.GetHeaderScheme()
	sum, err := scheme.ParseSum(f.sum.GetHeader())
	requireNoError(t, err)
	modify(&sum.C1)
	return scheme.MarshalSum(sum, 0)
}

// A meter that adds a constant K to c1 makes the committee decrypt K times the secret key. The
// canaries must fail for every K that is large enough to show through the flooding.
func TestCanariesDetectConstantAddedToC1(t *testing.T) {
	f := getFixture(t)
	scheme := f.Parameters.GetHeaderScheme()
	droppedBits := scheme.ModulusBits - scheme.C1Format.GetWidth()
	smallestExponent := math.Ilogb(float64(scheme.GetCanaryBound())) - droppedBits
	for exponent := smallestExponent; exponent < scheme.C1Format.GetWidth()-3; exponent += 3 {
		headerSum := f.modifyC1(t, func(c1 *header.Wide) {
			var constant header.Wide
			if index := exponent * 67 % header.Degree; exponent < 64 {
				constant.Low[index] = 1 << exponent
			} else {
				constant.High[index] = 1 << (exponent - 64)
			}
			c1.Add(&constant)
		})
		if _, err := keyshare.DecodeGate(f.Parameters, headerSum, fixtureRosterSize, f.computeQuorumGateShares(t, headerSum)); !errors.Is(err, lattice.ErrCanary) {
			t.Errorf("constant 2^%d: error is %v, expected ErrCanary", exponent+droppedBits, err)
		}
	}
}

func TestVerifyHeaderSumRejectsEveryMismatch(t *testing.T) {
	f := getFixture(t)
	p, counts := f.Parameters, f.Parameters.GetCounts(f.Ciphertext)
	requireNoError(t, p.VerifyHeaderSum(f.sum.GetHeader(), 1, f.HeaderHash, counts))
	requireErrorContaining(t, p.VerifyHeaderSum(f.sum.GetHeader(), fixtureRosterSize+1, f.HeaderHash, counts), "contributorCount is 1001")
	requireErrorContaining(t, p.VerifyHeaderSum(f.sum.GetHeader(), 1, f.HeaderHash, make([]byte, p.GetCountsSize())), "counts")
	requireErrorContaining(t, p.VerifyHeaderSum(f.modifyC1(t, func(c1 *header.Wide) { c1.Low[4095] ^= 1 }), 1, f.HeaderHash, counts), "hash")

	// Three terms reach 3 * (2^width - 1) and no more, even if the hash matches.
	highLimit := uint64(3)<<(p.GetHeaderScheme().C1Format.GetWidth()-64) - 1
	for excess, expectedText := range map[uint64]string{0: "", 1: "coefficient 7 of c1", 3: "coefficient 7 of c1"} {
		var modified *header.Wide
		headerSum := f.modifyC1(t, func(c1 *header.Wide) {
			c1.High[7], c1.Low[7], modified = highLimit+excess/3, math.MaxUint64-2+excess, c1
		})
		if err := p.VerifyHeaderSum(headerSum, 3, modified.Hash(), counts); expectedText == "" {
			requireNoError(t, err)
		} else {
			requireErrorContaining(t, err, expectedText)
		}
	}
}

func TestCheckTotalNorm(t *testing.T) {
	p := latticetest.Derive(t, referenceSpec)
	const groupSize, contributorCount = 1000, 40_000
	total, random := newExtremeContribution(p, 0).Values, rand.New(rand.NewPCG(2, 2))
	for index := range total {
		total[index] = groupSize*total[index] + int32(random.NormFloat64()*p.GetNoiseSigma()*math.Sqrt(contributorCount))
	}
	count := int64(groupSize * p.GetClipNorm())
	requireNoError(t, p.CheckTotalNorm(total, count, contributorCount))
	requireErrorContaining(t, p.CheckTotalNorm(total[1:], count, contributorCount), "total has 4099 values")
	for _, value := range []int32{6000, math.MinInt32} {
		if err := p.CheckTotalNorm(slices.Repeat([]int32{value}, len(total)), count, contributorCount); !errors.Is(err, lattice.ErrNorm) {
			t.Errorf("total of %d: error is %v, expected ErrNorm", value, err)
		}
	}
}

// The flooding is a multiple of the predicted decryption noise, so the prediction must be right.
func TestDecryptionNoiseMatchesPrediction(t *testing.T) {
	const ciphertextCount = 64
	f := getFixture(t)
	scheme := f.Parameters.GetHeaderScheme()
	prime := int64(scheme.Primes[0])
	decryptCanaries := func(sum *lattice.Sum) []uint64 {
		parsed, err := scheme.ParseSum(sum.GetHeader())
		requireNoError(t, err)
		unmask, err := scheme.Reconstruct(&scheme.GateShareFormat, f.computeQuorumGateShares(t, sum.GetHeader()))
		requireNoError(t, err)
		scheme.Add(parsed.Canaries, unmask)
		return parsed.Canaries[0]
	}
	flooding := decryptCanaries(f.Parameters.NewSum())
	var variance float64
	for range ciphertextCount {
		sum := f.Parameters.NewSum()
		requireNoError(t, sum.Add(f.EncryptNoised(t, f.Noised).Ciphertext))
		for index, canary := range decryptCanaries(sum) {
			noise := (int64(canary-flooding[index])+prime+prime/2)%prime - prime/2
			variance += float64(noise) * float64(noise) / (ciphertextCount * header.CanaryCount)
		}
	}
	ratio := math.Sqrt(variance*fixtureRosterSize) / scheme.NoiseSigma
	if t.Logf("measured over predicted sigma: %.3f", ratio); math.Abs(ratio-1) > 0.15 {
		t.Error("expected a ratio of 0.85 to 1.15")
	}
}
