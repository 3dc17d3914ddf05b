package lattice_test

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/crypto/pedersen"
)

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// newExtremeContribution returns a contribution whose first values are at the coordinate bound,
// with alternating signs, and whose norm is at the clip norm.
func newExtremeContribution(p *lattice.Parameters, slot int) encrypt.Contribution {
	values := make([]int32, p.GetSpec().Dimension)
	remaining := int64(p.GetClipNorm()) * int64(p.GetClipNorm())
	for index := range values {
		magnitude := min(int64(p.GetCoordinateBound()), int64(math.Sqrt(float64(remaining))))
		values[index] = int32(magnitude) * int32(1-index%2*2)
		remaining -= magnitude * magnitude
	}
	return encrypt.Contribution{Slot: slot, Weight: 1, Values: values}
}

// plaintextSum is the reference that decrypted sums are compared with.
type plaintextSum struct {
	values [][]int32
	counts []int64
}

func newPlaintextSum(spec lattice.Spec) *plaintextSum {
	sum := &plaintextSum{counts: make([]int64, spec.SlotCount)}
	for range spec.SlotCount {
		sum.values = append(sum.values, make([]int32, spec.Dimension))
	}
	return sum
}

func (s *plaintextSum) addMultiple(noised *encrypt.Noised, multiplier int) {
	for slot, values := range noised.Values {
		s.counts[slot] += int64(multiplier) * int64(noised.Counts[slot])
		for index, value := range values {
			s.values[slot][index] += int32(multiplier) * value
		}
	}
}

func TestRoundReleasesExactTotalsAndRefusesThinGroups(t *testing.T) {
	groupSizes := []int{260, 199, 30, 0}
	const contributorCount = 489
	spec := latticetest.NewSpec(len(groupSizes), 1100, contributorCount)
	spec.NoiseMultiplier = 2
	p := latticetest.Derive(t, spec)
	committee := latticetest.NewCommittee(t, p)

	shardSums := []*lattice.Sum{p.NewSum(), p.NewSum()}
	expected, counts := newPlaintextSum(spec), make([]byte, p.GetCountsSize())
	var hashes pedersen.Sum
	for slot, groupSize := range groupSizes {
		for meterIndex := range groupSize {
			upload := committee.Encrypt(t, newExtremeContribution(p, slot))
			requireNoError(t, shardSums[meterIndex%2].Add(upload.Ciphertext))
			requireNoError(t, p.AddCounts(counts, p.GetCounts(upload.Ciphertext)))
			requireNoError(t, hashes.Add(upload.HeaderHash))
			expected.addMultiple(upload.Noised, 1)
		}
	}
	sum, err := p.ParseSum(shardSums[0].Marshal())
	requireNoError(t, err)
	sum.Merge(shardSums[1])
	requireNoError(t, p.VerifyHeaderSum(sum.GetHeader(), contributorCount, hashes.ComputeDigest(), counts))

	gate, totals := committee.Decrypt(t, sum, contributorCount)
	if !slices.Equal(gate.Passed, []bool{true, false, false, false}) || !slices.Equal(gate.Counts, []int64{expected.counts[0], 0, 0, 0}) {
		t.Fatalf("gate is %+v, expected only slot 0 with count %d", gate, expected.counts[0])
	}
	if !reflect.DeepEqual(totals, [][]int32{expected.values[0], nil, nil, nil}) {
		t.Fatal("totals differ from the plaintext sum of slot 0")
	}
	requireNoError(t, p.CheckTotalNorm(totals[0], gate.Counts[0], contributorCount))
}

func newZeroPlaintext(spec lattice.Spec) *encrypt.Noised {
	return &encrypt.Noised{Values: newPlaintextSum(spec).values, Counts: make([]int32, spec.SlotCount)}
}

// A sum of k ciphertexts, each added m times, has the key and noise variances of k*m^2 independent
// ones, so it stands in for a full roster. It understates a bias, which grows with the number of
// terms; the tests of the packages header and encrypt cover that.
func TestSumsAreExactAtTheBoundsOfFullRosters(t *testing.T) {
	const ciphertextCount = 16
	fineScale := latticetest.NewSpec(2, 2048, 400)
	fineScale.NoiseMultiplier = 0.001
	specs := []lattice.Spec{
		latticetest.NewSpec(8, 4100, lattice.RosterSizeLimit), latticetest.NewSpec(12, 1025, 50_000),
		latticetest.NewSpec(1, 300, 300), latticetest.NewSpec(16, 1, 300), fineScale,
		latticetest.NewSpec(8, 4100, 50_000), latticetest.NewSpec(8, 45_000, 1_000_000), latticetest.NewLegacySpec(8, 4100, 50_000),
	}
	if testing.Short() {
		specs = specs[:2]
	}
	for _, spec := range specs {
		t.Run(fmt.Sprintf("%dx%dx%d", spec.SlotCount, spec.Dimension, spec.RosterSize), func(t *testing.T) {
			t.Parallel()
			p := latticetest.Derive(t, spec)
			committee, rosterSize := latticetest.NewCommittee(t, p), float64(spec.RosterSize)
			multiplier := int(math.Ceil(math.Sqrt(rosterSize / ciphertextCount)))

			// Every meter is at the bound, and so is the noise, in every slot and with both signs.
			computeBound := func(meterBound int, sigma float64) float64 {
				return rosterSize*float64(meterBound) + 8.5*sigma*math.Sqrt(rosterSize)
			}
			// Encryption adds a rounding error to each value. Each ciphertext cancels that of its
			// predecessor, and the bound leaves room for that of the last.
			maxRoundingError := math.Round(math.Sqrt(3 * p.GetRoundingVariance()))
			valueBound := computeBound(p.GetCoordinateBound(), p.GetValueSigma()) - maxRoundingError*float64(multiplier)
			countBound := computeBound(p.GetClipNorm(), p.GetNoiseSigma())
			sum, expected, noised := p.NewSum(), newPlaintextSum(spec), newZeroPlaintext(spec)
			for ciphertextIndex := range ciphertextCount {
				remainingTermCount := float64((ciphertextCount - ciphertextIndex) * multiplier)
				for slot, values := range noised.Values {
					noised.Counts[slot] = int32(countBound/float64(ciphertextCount*multiplier)) * int32(1-slot%2*2)
					for index := range values {
						target := valueBound * float64(1-(slot+index)%2*2)
						values[index] = int32((target - float64(expected.values[slot][index])) / remainingTermCount)
					}
				}
				ciphertext := committee.EncryptNoised(t, noised).Ciphertext
				for range multiplier {
					requireNoError(t, sum.Add(ciphertext))
				}
				expected.addMultiple(noised, multiplier)
			}

			gate, _ := committee.Decrypt(t, sum, spec.RosterSize)
			for slot, count := range gate.Counts {
				if count != max(0, expected.counts[slot]) {
					t.Errorf("slot %d has count %d, its plaintext is %d", slot, count, expected.counts[slot])
				}
			}
			if !reflect.DeepEqual(committee.DecryptSlots(t, sum, slices.Repeat([]bool{true}, spec.SlotCount)), expected.values) {
				t.Error("totals differ from the plaintext sum")
			}
		})
	}
}
