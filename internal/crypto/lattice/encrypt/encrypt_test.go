package encrypt_test

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/latticetest"
)

func TestAddNoiseNoisesEverySlotAndAddsToOne(t *testing.T) {
	const slotCount, dimension, trialCount, ownSlot = 3, 256, 2000, 1
	p := latticetest.Derive(t, latticetest.NewSpec(slotCount, dimension, 10_000))
	contribution := encrypt.Contribution{Slot: ownSlot, Weight: 1, Values: slices.Repeat([]int32{2, -2}, dimension/2)}

	// The last column is the count.
	var sums, squares [slotCount][dimension + 1]float64
	for range trialCount {
		noised, err := encrypt.AddNoise(p, contribution)
		if err != nil {
			t.Fatal(err)
		}
		for slot := range slotCount {
			for index, value := range append(noised.Values[slot], noised.Counts[slot]) {
				noise := float64(value)
				if slot == ownSlot && index == dimension {
					noise -= float64(p.GetClipNorm())
				} else if slot == ownSlot {
					noise -= float64(contribution.Values[index])
				}
				sums[slot][index] += noise / p.GetNoiseSigma()
				squares[slot][index] += math.Pow(noise/p.GetNoiseSigma(), 2)
			}
		}
	}
	tolerance := 7.5 / math.Sqrt(trialCount)
	for slot := range slotCount {
		for index := range dimension + 1 {
			mean, variance := sums[slot][index]/trialCount, squares[slot][index]/trialCount
			if math.Abs(mean) > tolerance || math.Abs(variance-1) > math.Sqrt2*tolerance {
				t.Fatalf("slot %d, index %d: normalized noise has mean %g and variance %g", slot, index, mean, variance)
			}
		}
	}
}

func TestAddNoiseEnforcesBounds(t *testing.T) {
	p := latticetest.Derive(t, latticetest.NewSpec(2, 256, 1000)) // ClipNorm 32, CoordinateBound 8
	padValues := func(values ...int32) []int32 { return append(values, make([]int32, 256-len(values))...) }
	atClipNorm := slices.Repeat([]int32{8, -8}, 8)
	for _, test := range []struct {
		contribution encrypt.Contribution
		expectedText string
	}{
		{encrypt.Contribution{Slot: 1, Weight: 1, Values: padValues(atClipNorm...)}, ""},
		{encrypt.Contribution{Values: padValues()}, ""},
		{encrypt.Contribution{Weight: 1, Values: padValues(append(atClipNorm, 1)...)}, "ClipNorm 32"},
		{encrypt.Contribution{Weight: 0, Values: padValues(1)}, "ClipNorm 32"},
		{encrypt.Contribution{Weight: 1, Values: padValues(9)}, "CoordinateBound 8"},
		{encrypt.Contribution{Weight: 1, Values: padValues(-9)}, "CoordinateBound 8"},
		{encrypt.Contribution{Weight: 1, Values: slices.Repeat([]int32{math.MinInt32}, 256)}, "CoordinateBound 8"},
		{encrypt.Contribution{Weight: 2, Values: padValues()}, "Weight 2"},
		{encrypt.Contribution{Weight: -1, Values: padValues()}, "Weight -1"},
		{encrypt.Contribution{Slot: 2, Values: padValues()}, "Slot 2"},
		{encrypt.Contribution{Slot: -1, Values: padValues()}, "Slot -1"},
		{encrypt.Contribution{}, "0 values"},
	} {
		_, err := encrypt.AddNoise(p, test.contribution)
		if (err == nil) != (test.expectedText == "") || err != nil && !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("error is %v, expected %q", err, test.expectedText)
		}
	}
}

func TestEphemeralEncryptsOnceAndMatchesItsHash(t *testing.T) {
	spec := latticetest.NewSpec(2, 300, 5000)
	checkInParameters := latticetest.Derive(t, spec)
	committee := latticetest.NewCommittee(t, checkInParameters)
	ephemeral, hash := encrypt.NewEphemeral(checkInParameters)

	spec.MinRosterSize, spec.RosterSize = 400, 400
	p := latticetest.Derive(t, spec)
	noised, err := encrypt.AddNoise(p, encrypt.Contribution{Values: make([]int32, 300)})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := ephemeral.Encrypt(p, committee.PublicKey, &encrypt.Noised{}); err == nil {
		t.Error("Encrypt accepted an empty plaintext")
	}
	if _, err := ephemeral.Encrypt(latticetest.Derive(t, latticetest.NewSpec(2, 300, 1_000_000)), committee.PublicKey, noised); err == nil {
		t.Error("Encrypt accepted a public key for another modulus")
	}
	ciphertext, err := ephemeral.Encrypt(p, committee.PublicKey, noised)
	if err != nil || p.CheckCiphertext(ciphertext) != nil || p.HashHeaders(ciphertext) != hash {
		t.Fatalf("ciphertext is malformed or does not match its header hash: error %v", err)
	}
	for _, unusable := range []*encrypt.Ephemeral{ephemeral, {}} {
		if _, err := unusable.Encrypt(p, committee.PublicKey, noised); !errors.Is(err, encrypt.ErrEphemeralUsed) {
			t.Errorf("error is %v, expected ErrEphemeralUsed", err)
		}
	}
}

// A missing or short mask would leave runs of equal bits, because the plaintext is all zeros.
func TestCiphertextOfZerosHasUniformBytes(t *testing.T) {
	p := latticetest.Derive(t, latticetest.NewSpec(8, 4096, 40_000))
	zeros := &encrypt.Noised{Values: slices.Repeat([][]int32{make([]int32, 4096)}, 8), Counts: make([]int32, 8)}
	ciphertext := latticetest.NewCommittee(t, p).EncryptNoised(t, zeros).Ciphertext
	var counts [256]float64
	for _, value := range ciphertext {
		counts[value]++
	}
	var statistic float64
	for _, count := range counts {
		expected := float64(len(ciphertext)) / 256
		statistic += (count - expected) * (count - expected) / expected
	}
	if statistic > 450 {
		t.Errorf("chi-square statistic of the bytes is %.0f, expected about 255", statistic)
	}
}

// partialSum is one goroutine's sum of ciphertexts and the sum of their plaintexts in slot 0.
type partialSum struct {
	ciphertexts *lattice.Sum
	values      []int32
	count       int64
}

func (s *partialSum) addMeters(committee *latticetest.Committee, contribution encrypt.Contribution, meterCount int) error {
	for range meterCount {
		noised, err := encrypt.AddNoise(committee.Parameters, contribution)
		if err != nil {
			return err
		}
		ciphertext, err := encrypt.GenerateEphemeral().Encrypt(committee.Parameters, committee.PublicKey, noised)
		if err != nil {
			return err
		}
		if err := s.ciphertexts.Add(ciphertext); err != nil {
			return err
		}
		s.addPlaintext(noised.Values[0], int64(noised.Counts[0]))
	}
	return nil
}

func (s *partialSum) addPlaintext(values []int32, count int64) {
	s.count += count
	for index, value := range values {
		s.values[index] += value
	}
}

func TestFullRosterInOneSlotAtClipBoundIsExact(t *testing.T) {
	const goroutineCount, dimension = 8, 256
	rosterSize := 40_000
	if testing.Short() {
		rosterSize = 800
	}
	p := latticetest.Derive(t, latticetest.NewSpec(1, dimension, rosterSize))
	committee := latticetest.NewCommittee(t, p)
	bound := int32(p.GetCoordinateBound())
	values := append(slices.Repeat([]int32{bound, -bound}, 8), make([]int32, dimension-16)...) // the norm is ClipNorm

	var partialSums [goroutineCount]partialSum
	var group sync.WaitGroup
	for index := range partialSums {
		partialSums[index] = partialSum{ciphertexts: p.NewSum(), values: make([]int32, dimension)}
		group.Go(func() {
			if err := partialSums[index].addMeters(committee, encrypt.Contribution{Weight: 1, Values: values}, rosterSize/goroutineCount); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	sum := &partialSums[0]
	for _, other := range partialSums[1:] {
		sum.ciphertexts.Merge(other.ciphertexts)
		sum.addPlaintext(other.values, other.count)
	}

	gate, totals := committee.Decrypt(t, sum.ciphertexts, rosterSize)
	if gate.Counts[0] != sum.count || !reflect.DeepEqual(totals[0], sum.values) {
		t.Fatalf("total or count %d differs from the plaintext sum with count %d", gate.Counts[0], sum.count)
	}
	if err := p.CheckTotalNorm(totals[0], gate.Counts[0], rosterSize); err != nil {
		t.Error(err)
	}
}

func FuzzParsePublicKey(f *testing.F) {
	p := latticetest.Derive(f, latticetest.NewSpec(1, 1, 300))
	f.Add([]byte{1, 0xff}, true)
	f.Add([]byte{1}, false)
	f.Fuzz(func(t *testing.T, data []byte, isRepeated bool) {
		if isRepeated && len(data) > 0 {
			data = slices.Repeat(data, p.GetPublicKeySize()/len(data)+1)[:p.GetPublicKeySize()]
		}
		if _, err := encrypt.ParsePublicKey(p, data); (err == nil) != (len(data) == p.GetPublicKeySize() && data[0] == 1) {
			t.Fatalf("%d bytes: error is %v", len(data), err)
		}
	})
}
