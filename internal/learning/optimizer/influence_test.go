package optimizer

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"blindcohort/internal/learning/recipe"
)

// slotSizes are those of a round of 40,000 meters. The last slot has only dishonest meters.
var slotSizes = []int{15_000, 8_000, 7_000, 4_800, 2_800, 1_400, 1_000, 500}

// newGroupPhaseState returns models of zeros whose next round trains the differences too.
func newGroupPhaseState() *State {
	r := newSignatureRecipe(len(slotSizes), 240)
	r.SharedRoundCount = 0
	return NewState(r, [32]byte{1}, nil)
}

// newTotals returns totals whose gradients have the honest mean norm honestNorm, less a dishonest sum of dishonestNorm in each slot.
func newTotals(r recipe.Recipe, round uint32, honestNorm, dishonestNorm float64) (totals []Total) {
	for _, size := range slotSizes {
		norm := honestNorm - dishonestNorm/float64(size)
		totals = append(totals, newUniformTotal(r, round, size, float32(norm/math.Sqrt(float64(r.WeightCount)))))
	}
	return totals
}

// The dishonest sum is that of 280 meters with ten clip norms each. It adds 0.55 to the mean of all meters, and reverses it.
func TestDishonestSumsInSmallSlotsDoNotReverseTheSharedStep(t *testing.T) {
	t.Parallel()
	state := newGroupPhaseState()
	state.Apply(1, newTotals(state.GetRecipe(), 1, 0.45, 2800), mechanism)
	if weight := state.CopyMeanModel()[0]; weight >= 0 {
		t.Errorf("the shared weight is %v after an honest gradient above 0, expected less than 0", weight)
	}
}

func TestDishonestSumsShortenTheSteps(t *testing.T) {
	t.Parallel()
	honest, attacked := newGroupPhaseState(), newGroupPhaseState()
	for round := uint32(1); round <= 32; round++ {
		honest.Apply(round, newTotals(honest.GetRecipe(), round, -0.1, 0), mechanism)
		attacked.Apply(round, newTotals(attacked.GetRecipe(), round, 0, 2800), mechanism)
	}
	shared, fullDistance := attacked.CopyMeanModel()[0], honest.CopyMeanModel()[0]
	if !(shared < fullDistance/3) {
		t.Errorf("the shared weight has moved by %v, expected under a third of the %v of honest rounds", shared, fullDistance)
	}
	if difference := attacked.CopyModels().Models[5][0] - shared; !(difference < fullDistance/20) {
		t.Errorf("the slot of %d meters has a difference of %v, expected under %v", slotSizes[5], difference, fullDistance/20)
	}
}

// The noise has seven times the norm of the smallest slot's honest mean, and includes the most rounding that an upload can have.
func TestNoiseAloneLimitsNoSlot(t *testing.T) {
	t.Parallel()
	noisy := Mechanism{ClipNorm: clipNorm, NoiseDeviation: 50}
	for _, halvesGradients := range []bool{false, true} {
		r, random := newSignatureRecipe(len(slotSizes), 240), rand.New(rand.NewPCG(1, 0))
		r.HalvesGradients = halvesGradients
		limited, unlimited := NewState(r, [32]byte{1}, nil), NewState(r, [32]byte{1}, nil)
		for round := uint32(1); round <= 40; round++ {
			totals := make([]Total, len(slotSizes))
			for slot, size := range slotSizes {
				totals[slot].Count = int64(size * clipNorm)
				for range r.GetUploadDimension() {
					honestSum := 0.33 * float64(size) / math.Sqrt(float64(r.GetUploadDimension()))
					noise := math.Sqrt(1+1.5*1.5/12) * noisy.NoiseDeviation * random.NormFloat64()
					totals[slot].Values = append(totals[slot].Values, int32(clipNorm*(honestSum+noise)))
				}
			}
			limited.Apply(round, totals, noisy)
			unlimited.Apply(round, totals, Mechanism{ClipNorm: clipNorm, NoiseDeviation: 1e6}) // explains every norm
		}
		if !slices.EqualFunc(limited.CopyModels().Models, unlimited.CopyModels().Models, slices.Equal) {
			t.Errorf("HalvesGradients is %v: the models differ from those without a limit", halvesGradients)
		}
	}
}

func TestHonestSmallGroupsThatDifferAreNotLimited(t *testing.T) {
	t.Parallel()
	limited, unlimited := newGroupPhaseState(), newGroupPhaseState()
	r := limited.GetRecipe()
	for round := uint32(1); round <= 8; round++ {
		totals := newTotals(r, round, 0.1, 0)
		for slot := 4; slot < len(slotSizes); slot++ {
			totals[slot] = newUniformTotal(r, round, slotSizes[slot], float32(-0.95/math.Sqrt(float64(r.WeightCount))))
		}
		limited.Apply(round, totals, mechanism)
		unlimited.Apply(round, totals, Mechanism{ClipNorm: clipNorm, NoiseDeviation: 1e6}) // explains every norm
	}
	if !slices.EqualFunc(limited.CopyModels().Models, unlimited.CopyModels().Models, slices.Equal) {
		t.Error("the models differ from those without a limit")
	}
}
