package centroids

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"blindcohort/internal/protocol/wire"
)

const (
	testValueCount = 6
	testRoundCount = 15
)

// drawSignature returns a signature of the group, whose mean is 0.6 on the axis of that index.
func drawSignature(random *rand.Rand, group int) []float32 {
	signature := make([]float32, testValueCount)
	for index := range signature {
		signature[index] = float32(random.IntN(256)-128) / 1024
	}
	signature[group] += 0.6
	return signature
}

// runRound applies the noised residuals of groupSizes meters, and returns how many of each group chose each slot.
func runRound(state State, number uint32, groupSizes []int, random *rand.Rand) (counts [][]int) {
	round := Round{Number: number, RoundCount: testRoundCount, Sizes: make([]float64, len(state)), NoiseDeviation: 15, ReleaseThreshold: 350}
	published := Decode(AppendEncoding(nil, state.CopyCentroids()), testValueCount)
	for range state {
		round.Residuals, counts = append(round.Residuals, make([]float32, testValueCount)), append(counts, make([]int, len(groupSizes)))
	}
	for group, size := range groupSizes {
		for range size {
			signature, update := drawSignature(random, group), make([]float32, testValueCount+1)
			slot := FindNearest(published, signature)
			published[slot].EncodeResidual(update, 0, signature, number)
			for index := range testValueCount {
				round.Residuals[slot][index] += update[index]
			}
			round.Sizes[slot]++
			counts[slot][group]++
		}
	}
	for slot, size := range round.Sizes {
		for index, sum := range round.Residuals[slot] {
			round.Residuals[slot][index] = (sum + float32(random.IntN(53)-26)) / float32(max(size, 1))
		}
		if size < round.ReleaseThreshold {
			round.Sizes[slot] = 0
		}
	}
	state.Apply(round, rand.NewChaCha8([32]byte{byte(number)}))
	return counts
}

func TestEachLargeGroupGetsExactlyOneSlot(t *testing.T) {
	t.Parallel()
	groupSizes := []int{3000, 1500, 1000, 600, 50}
	for seed := range uint64(5) {
		state, random := NewState(8, testValueCount), rand.New(rand.NewPCG(seed, 0))
		for number := range uint32(testRoundCount) {
			runRound(state, number+1, groupSizes, random)
		}
		counts := runRound(state.Clone(), testRoundCount, groupSizes, random)
		var groups []int
		for slot, row := range counts {
			if group := slices.Index(row, slices.Max(row)); state[slot].Size > 0 && row[group] == groupSizes[group] {
				groups = append(groups, group)
			}
		}
		if slices.Sort(groups); !slices.Equal(groups, []int{0, 1, 2, 3}) {
			t.Errorf("seed %d: the slots hold %v meters of each group, expected one slot for each of the first four", seed, counts)
		}
	}
}

func TestFindNearestSkipsFreeSlotsAndFavorsLargeGroups(t *testing.T) {
	t.Parallel()
	centroids := []Centroid{{0, []float32{0}}, {400, []float32{-0.5}}, {4000, []float32{0.5}}}
	for value, expected := range map[float32]int{-0.1: 1, -0.02: 2, 0: 2, 7: 2} {
		if slot := FindNearest(centroids, []float32{value}); slot != expected {
			t.Errorf("signature %v selects slot %d, expected %d", value, slot, expected)
		}
	}
	if slot := FindNearest(centroids, []float32{float32(math.NaN())}); slot >= len(centroids) {
		t.Errorf("NaN selects slot %d", slot)
	}
	if slot := FindNearest(centroids[:1], []float32{0}); slot != 0 {
		t.Errorf("slot is %d without any group, expected 0", slot)
	}
}

func TestResidualSharesTheNormOfTheUpdate(t *testing.T) {
	t.Parallel()
	centroid := Centroid{1, []float32{0.1, -maxValue}}
	for _, round := range []uint32{1, wideRoundCount + 1} {
		for _, loss := range []float32{0, -0.25, 0.5} {
			update := []float32{float32(math.Sqrt(float64(1 - loss*loss))), 0, 0, loss}
			centroid.EncodeResidual(update, 1, []float32{3, 4}, round)
			if square := ComputeSquaredDistance(update, make([]float32, 4)); math.Abs(square-1) > 1e-6 || update[3] != loss {
				t.Errorf("round %d: update %v has squared norm %v, expected 1 and the loss %v", round, update, square, loss)
			}
		}
	}
}

func TestDecodingRejectsAnInvalidState(t *testing.T) {
	t.Parallel()
	for name, corrupt := range map[string]func(*State){
		"none":        nil,
		"slot count":  func(s *State) { *s = (*s)[:1] },
		"value count": func(s *State) { (*s)[1].Values = nil },
		"NaN":         func(s *State) { (*s)[1].Values[0] = float32(math.NaN()) },
		"variance":    func(s *State) { (*s)[0].errorVariance = -1 },
	} {
		state, decoded := NewState(2, 3), State{}
		if corrupt != nil {
			corrupt(&state)
		}
		data := wire.Marshal(wire.Func(func(c *wire.Codec) { state.Code(c, len(state), 3) }))
		if err := wire.Unmarshal(data, wire.Func(func(c *wire.Codec) { decoded.Code(c, 2, 3) })); (err == nil) != (corrupt == nil) {
			t.Errorf("corruption %s: error is %v", name, err)
		}
	}
}
