package optimizer

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/rotation"
	"blindcohort/internal/learning/weights"
	"blindcohort/internal/protocol/wire"
)

var noisyMechanism = Mechanism{ClipNorm: clipNorm, NoiseDeviation: 15, ReleaseThreshold: 350}

func newSignatureRecipe(slotCount, roundCount int) recipe.Recipe {
	model := testModel
	model.SignatureCount = 4
	r, _ := recipe.New(model, slotCount, roundCount)
	return r
}

// newUniformTotal returns the sum of size updates in which every value is value.
func newUniformTotal(r recipe.Recipe, round uint32, size int, value float32) Total {
	mean := slices.Repeat([]float32{value}, r.GetDimension())
	rotation.Rotate(mean, round)
	total := Total{Count: int64(size * clipNorm)}
	for _, value := range mean {
		total.Values = append(total.Values, int32(math.Round(float64(value)*float64(size)*rotation.Scale(len(mean), clipNorm))))
	}
	return total
}

func TestSlotsShareThePooledStepAndThenDiffer(t *testing.T) {
	t.Parallel()
	r := newSignatureRecipe(3, 12)
	state := NewState(r, [32]byte{1}, nil)
	for round := uint32(1); round <= 12; round++ {
		totals := []Total{newUniformTotal(r, round, 3000, 0.03), newUniformTotal(r, round, 1000, 0.01)}
		before, restored := state.CopyModels(), new(State)
		if err := wire.Unmarshal(wire.Marshal(state.Clone()), restored); err != nil {
			t.Fatal(err)
		}
		state.Apply(round, totals, noisyMechanism)
		if restored.Apply(round, totals, noisyMechanism); !bytes.Equal(wire.Marshal(restored), wire.Marshal(state)) {
			t.Fatalf("round %d: a restored state differs", round)
		}
		after, isShared := state.CopyModels(), r.IsSharedRound(round)
		steep, flat, refused := after.Models[0][0], after.Models[1][0], after.Models[2][0]
		if refused >= before.Models[2][0] || refused != state.CopyMeanModel()[0] || state.IsShared() != isShared || !isShared && !(steep < refused && refused < flat) {
			t.Fatalf("round %d: the weights are %v, %v and %v", round, steep, flat, refused)
		}
		if slices.Equal(after.Centroids[0].Values, before.Centroids[0].Values) == isShared {
			t.Fatalf("round %d: the centroid went from %v to %v", round, before.Centroids[0], after.Centroids[0])
		}
	}
	// Replicas on any architecture must reach the same state.
	if digest := wire.Hash("test", state).String()[:16]; digest != "44dae00bac40b830" || state.CountTrainedSteps() != 12 {
		t.Errorf("digest is %s after %d steps", digest, state.CountTrainedSteps())
	}
}

func TestAdversarialResidualsKeepStateValid(t *testing.T) {
	t.Parallel()
	r := newSignatureRecipe(3, 300)
	r.SharedRate, r.GroupRate, r.SharedRoundCount, r.WeightLimit = 1, 1, 150, 1
	state, random := NewState(r, [32]byte{}, nil), NewRandom([32]byte{}, "test", 0)
	for round := range uint32(300) {
		totals := make([]Total, random.Uint64()%4)
		for slot := range totals {
			totals[slot].Count = []int64{0, 1, 1000 * clipNorm, math.MaxInt64}[random.Uint64()%4]
			totals[slot].Values = slices.Repeat([]int32{[]int32{math.MinInt32, 0, math.MaxInt32}[random.Uint64()%3]}, r.GetDimension())
		}
		state.Apply(round, totals, []Mechanism{mechanism, noisyMechanism}[round%2])
		if err := wire.Unmarshal(wire.Marshal(state), new(State)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestModelsSurviveAddingAndRemovingSignatures(t *testing.T) {
	t.Parallel()
	for _, sharedRoundCount := range []int{0, 5} {
		state := newTestState(2, 10, sharedRoundCount)
		plain := state.GetRecipe()
		state.Apply(1, []Total{newTotal(plain, 1, 500, 0.5)}, mechanism)
		for _, next := range []recipe.Recipe{newSignatureRecipe(2, 10), newSignatureRecipe(2, 20), plain} {
			expected := state.CopyModels()
			if err := state.StartTask(next); err != nil || !slices.EqualFunc(state.CopyModels().Models, expected.Models, slices.Equal) {
				t.Fatalf("StartTask changed the models, error %v", err)
			}
			published, err := weights.Decode(next, state.EncodeModels())
			if err != nil || len(published.Centroids) != 2*min(next.SignatureCount, 1) || wire.Unmarshal(wire.Marshal(state), new(State)) != nil {
				t.Fatalf("signature_count %d: the state or its models do not decode, error %v", next.SignatureCount, err)
			}
			if len(expected.Centroids) > 0 && next.SignatureCount > 0 && published.Centroids[0].Size != expected.Centroids[0].Size {
				t.Error("StartTask dropped the centroids")
			}
			state.Apply(1, []Total{newUniformTotal(next, 1, 500, 0.02)}, mechanism)
			if slices.Equal(state.CopyModels().Models[0], expected.Models[0]) {
				t.Errorf("signature_count %d: a round changed nothing", next.SignatureCount)
			}
		}
	}
}
