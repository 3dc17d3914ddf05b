package optimizer

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/rotation"
	"blindcohort/internal/learning/weights"
	"blindcohort/internal/protocol/wire"
)

const clipNorm = 128

var mechanism = Mechanism{ClipNorm: clipNorm}

var testModel = recipe.Model{Name: "test", WeightCount: 524}

func newTestState(slotCount, roundCount, sharedRoundCount int) *State {
	r, _ := recipe.New(testModel, slotCount, roundCount)
	r.SharedRoundCount = sharedRoundCount
	return NewState(r, [32]byte{1}, nil)
}

// newTotal returns the sum of size updates whose gradients are 0.02 everywhere.
func newTotal(r recipe.Recipe, round uint32, size int, loss float32) Total {
	mean := append(slices.Repeat([]float32{0.02}, r.WeightCount), recipe.EncodeLoss(loss))
	rotation.Rotate(mean, round)
	total := Total{Count: int64(size * clipNorm)}
	for _, value := range mean {
		total.Values = append(total.Values, int32(math.Round(float64(value)*float64(size)*rotation.Scale(len(mean), clipNorm))))
	}
	return total
}

func TestApplyDescendsReleasedSlotsOnly(t *testing.T) {
	state := newTestState(3, 10, 0)
	before := state.CopyModels()
	metrics := state.Apply(1, []Total{{}, newTotal(state.GetRecipe(), 1, 500, 0.7), {Values: []int32{1}, Count: 1}}, mechanism)
	if metrics[0].Released || metrics[2].Released || !metrics[1].Released || metrics[1].Size != 500 || math.Abs(metrics[1].Loss-0.7) > 1e-3 {
		t.Errorf("metrics are %+v, expected only slot 1, with size 500 and loss 0.7", metrics)
	}
	for slot, model := range state.CopyModels().Models {
		for index, weight := range model {
			if previous := before.Models[slot][index]; slot == 1 && weight >= previous || slot != 1 && weight != previous {
				t.Fatalf("slot %d: weight %d went from %v to %v", slot, index, previous, weight)
			}
		}
	}
}

func TestSharedModelSplitsDespiteMissedRound(t *testing.T) {
	state := newTestState(3, 10, 2)
	state.Apply(1, []Total{newTotal(state.GetRecipe(), 1, 500, 0.5)}, mechanism)
	if set := state.CopyModels(); !set.IsShared || !slices.Equal(set.Models[0], set.Models[2]) {
		t.Fatal("the models differ in the shared phase")
	}
	state.Apply(3, []Total{newTotal(state.GetRecipe(), 3, 500, 0.5)}, mechanism)
	set := state.CopyModels()
	for slot, model := range set.Models {
		if set.IsShared || slices.Equal(model, set.Models[(slot+1)%3]) {
			t.Fatalf("slot %d equals the next one after the shared phase", slot)
		}
	}
}

func TestDesertedSlotIsRevivedOnlyEarly(t *testing.T) {
	for firstRound, isRevived := range map[uint32]bool{1: true, 90: false} {
		state := newTestState(3, 100, 0)
		deserted := state.CopyModels().Models[0]
		for round := firstRound; round < firstRound+revivalRefusalCount; round++ {
			if isKept := !isRevived || round < firstRound+fallbackRefusalCount; slices.Equal(state.slots[0].weights, deserted) != isKept {
				t.Fatalf("slot 0 is unchanged before round %d: %v, expected %v", round, !isKept, isKept)
			}
			state.Apply(round, []Total{{}, newTotal(state.GetRecipe(), round, 300, 0.5), newTotal(state.GetRecipe(), round, 900, 0.5)}, mechanism)
		}
		if actual := slices.Equal(state.slots[0].firstMoment, state.slots[2].firstMoment); actual != isRevived {
			t.Errorf("from round %d: slot 0 is a copy of the largest slot: %v, expected %v", firstRound, actual, isRevived)
		}
	}
}

func TestAdversarialTotalsKeepStateValid(t *testing.T) {
	state := newTestState(2, 20, 5)
	state.recipe.SharedRate, state.recipe.GroupRate = 1, 1
	for round := range uint32(300) {
		totals := make([]Total, rand.IntN(4))
		for slot := range totals {
			totals[slot].Count = []int64{math.MinInt64, 0, 1, math.MaxInt64}[rand.IntN(4)]
			totals[slot].Values = slices.Repeat([]int32{[]int32{math.MinInt32, 0, math.MaxInt32}[rand.IntN(3)]}, state.recipe.GetDimension())
		}
		for _, metrics := range state.Apply(round*round*round*round, totals, Mechanism{ClipNorm: int(round%3) * 100}) {
			if !(metrics.Size >= 0 && metrics.Loss >= 0 && metrics.Loss < 2) {
				t.Fatalf("metrics are %+v", metrics)
			}
		}
		if err := wire.Unmarshal(wire.Marshal(state), new(State)); err != nil {
			t.Fatal(err)
		}
	}
}

// Replicas on any architecture must reach the same state, whether cloned, restored or neither. The digest is
// that of an earlier release, whose logs must replay to the same state.
func TestTrainingMatchesTestVector(t *testing.T) {
	old := recipe.Version1{SlotCount: 3, RoundCount: 12, SharedRoundCount: 3, HiddenCount: 4, ContextCount: 55, SharedRate: 0.04, GroupRate: 0.02, LocalRate: 0.1}
	r, _ := old.ConvertToRecipe()
	state := NewVersion1State(r, [32]byte{1})
	for round := uint32(1); round <= 12; round++ {
		totals := []Total{newTotal(state.GetRecipe(), round, 300, 0.5), newTotal(state.GetRecipe(), round+1, 700, 0.5)}
		clone, restored := state.Clone(), new(State)
		if err := wire.Unmarshal(wire.Marshal(state), restored); err != nil {
			t.Fatal(err)
		}
		for _, replica := range []*State{state, clone, restored} {
			if replica.Apply(round, totals, mechanism); !bytes.Equal(wire.Marshal(replica), wire.Marshal(state)) {
				t.Fatalf("round %d: the replicas differ", round)
			}
		}
	}
	if digest := wire.Hash("test", state).String()[:16]; digest != "cdda511f63c87fa9" {
		t.Errorf("digest is %s", digest)
	}
}

func TestStartTaskKeepsGroupModels(t *testing.T) {
	state := newTestState(2, 1, 0)
	state.Apply(1, []Total{newTotal(state.GetRecipe(), 1, 500, 0.5)}, mechanism)
	published := state.EncodeModels()
	next, _ := recipe.New(testModel, 2, 100)
	if err := state.StartTask(next); err != nil || !bytes.Equal(state.EncodeModels(), published) || state.GetRecipe() != next {
		t.Errorf("StartTask changed the models or kept the recipe, error %v", err)
	}
	if next.WeightCount++; state.StartTask(next) == nil {
		t.Error("StartTask accepted another shape")
	}
}

func TestRecipeSetsWeightLimitAndDecay(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ limit, decay, initial, expected float32 }{{1, 0, -1, -1}, {1000, 0, 500, 499}, {1000, 0.5, 500, 249}} {
		r, _ := recipe.New(testModel, 1, 1)
		r.SharedRate, r.WeightLimit, r.WeightDecay = 1, c.limit, c.decay
		state := NewState(r, [32]byte{}, slices.Repeat([]float32{c.initial}, r.WeightCount))
		state.Apply(1, []Total{newTotal(r, 1, 500, 0.5)}, mechanism)
		if err := wire.Unmarshal(wire.Marshal(state), state); err != nil {
			t.Fatal(err)
		}
		if actual := state.CopyModels().Models[0][0]; math.Abs(float64(actual-c.expected)) > 0.01 {
			t.Errorf("%+v: the weight is %v", c, actual)
		}
	}
}

func FuzzDecodeState(f *testing.F) {
	f.Add(wire.Marshal(newTestState(2, 3, 0)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var state State
		if wire.Unmarshal(data, &state) != nil {
			return
		}
		state.Apply(2, []Total{newTotal(state.GetRecipe(), 2, 500, 0.5)}, mechanism)
		if _, err := weights.Decode(state.GetRecipe(), state.EncodeModels()); err != nil {
			t.Error(err)
		}
	})
}
