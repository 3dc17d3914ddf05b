// Package optimizer is the server's side of training: it turns each round's noised totals into the
// next models.
//
// Training has two phases. In the shared phase all meters train one model. What follows depends on the recipe:
//
//   - With signatures, the shared phase also clusters the homes. The shared model then goes on training, and each slot
//     adds a difference to it.
//   - Without them, the model is copied to every slot with small offsets, and each meter trains the copy that fits it best.
//
// The state is replicated, so every operation is deterministic on every architecture: products are
// converted explicitly, which stops the compiler from fusing them with additions.
package optimizer

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"blindcohort/internal/learning/centroids"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/weights"
	"blindcohort/internal/protocol/wire"
)

// maxMoment bounds a stored moment. Those that [State.Apply] computes hardly exceed 1.
const maxMoment = 64

// State is the full-precision weights and the optimizer's memory. It is not safe for concurrent use.
type State struct {
	recipe   recipe.Recipe
	seed     [32]byte
	isShared bool // only slots[0] is in use
	// phaseStart is the number of rounds of this task that preceded the current phase.
	phaseStart int
	slots      []slot
	// shared and groups are zero unless the recipe has signatures. The moments of a slot are then those of its difference.
	shared slot
	groups centroids.State
	// isVersion1 keeps the encoding of an earlier release, which the checksum of its backups covers.
	isVersion1 bool
}

// slot is one model and its Adam moments.
type slot struct {
	weights, firstMoment, secondMoment []float32
	// stepCount is the number of steps since the moments were reset.
	stepCount int
	// refusalCount is the number of consecutive rounds in which the slot was refused.
	refusalCount int
}

// NewState returns models that start from initialWeights. r must be valid, and initialWeights must pass
// [recipe.Recipe.CheckWeights] or be nil, which stands for zeros.
func NewState(r recipe.Recipe, seed [32]byte, initialWeights []float32) *State {
	s := &State{recipe: r, seed: seed, isShared: true, slots: make([]slot, r.SlotCount)}
	for index := range s.slots {
		s.slots[index] = newSlot(make([]float32, r.WeightCount))
	}
	copy(s.slots[0].weights, initialWeights)
	s.prepareSignatures()
	s.advancePhase(0)
	return s
}

func newSlot(weights []float32) slot {
	return slot{weights: weights, firstMoment: make([]float32, len(weights)), secondMoment: make([]float32, len(weights))}
}

// NewRandom returns the generator that seed determines for purpose and round.
func NewRandom(seed [32]byte, purpose string, round uint32) *rand.ChaCha8 {
	return rand.NewChaCha8(wire.Hash("optimizer/"+purpose, wire.Func(func(c *wire.Codec) {
		c.Fixed(seed[:])
		wire.Uint32(c, &round)
	})))
}

// FillRandom draws uniform values with mean zero and the given standard deviation.
func FillRandom(values []float32, random *rand.ChaCha8, deviation float32) {
	const int32Deviation = 1 << 31 / 1.7320508
	for index := range values {
		values[index] = float32(int32(random.Uint64())) / int32Deviation * deviation
	}
}

// GetRecipe returns the recipe of the current task.
func (s *State) GetRecipe() recipe.Recipe { return s.recipe }

// IsShared reports whether the slots have no models of their own yet.
func (s *State) IsShared() bool {
	return s.isShared || !slices.ContainsFunc(s.slots, func(other slot) bool { return !slices.Equal(other.weights, s.slots[0].weights) })
}

// Clone returns a copy that shares no memory with s.
func (s *State) Clone() *State {
	clone := *s
	clone.shared, clone.groups = s.shared.clone(), s.groups.Clone()
	clone.slots = make([]slot, len(s.slots))
	for index := range s.slots {
		clone.slots[index] = s.slots[index].clone()
	}
	return &clone
}

func (s slot) clone() slot {
	s.weights = slices.Clone(s.weights)
	s.firstMoment = slices.Clone(s.firstMoment)
	s.secondMoment = slices.Clone(s.secondMoment)
	return s
}

func (s *slot) resetMoments() {
	clear(s.firstMoment)
	clear(s.secondMoment)
	s.stepCount, s.refusalCount = 0, 0
}

// StartTask keeps the weights and restarts the schedule for a task whose rounds count from 1 again.
// Models that have been split into groups stay split: the whole task is then a group phase. The result is valid for r, at
// the cost that [State.CheckWeightsKept] and [State.CheckCentroidsKept] report.
func (s *State) StartTask(r recipe.Recipe) error {
	if err := r.Validate(); err != nil {
		return err
	}
	if !r.HasSameShape(s.recipe) {
		return fmt.Errorf("recipe has slot_count %d, name %q and weight_count %d; the trained models have %d, %q and %d",
			r.SlotCount, r.Name, r.WeightCount, s.recipe.SlotCount, s.recipe.Name, s.recipe.WeightCount)
	}
	if r.SignatureCount != s.recipe.SignatureCount {
		s.groups = nil
	}
	s.recipe, s.phaseStart, s.isVersion1 = r, 0, false
	for _, model := range s.listModels() {
		for index, weight := range model {
			model[index] = clampWeight(weight, r.WeightLimit)
		}
	}
	for index := range s.slots {
		s.slots[index].resetMoments()
	}
	s.prepareSignatures()
	s.advancePhase(0)
	return nil
}

// CountTrainedSteps returns how far the schedule has advanced the models. In the current phase it counts the steps that
// have trained the most active slot.
func (s *State) CountTrainedSteps() int {
	stepCount := s.shared.stepCount
	for index := range s.slots {
		stepCount = max(stepCount, s.slots[index].stepCount)
	}
	return s.phaseStart + stepCount
}

// CopyModels returns a copy of the models at full precision.
func (s *State) CopyModels() *weights.Set {
	set := &weights.Set{IsShared: s.isShared, Models: make([][]float32, len(s.slots)), Centroids: s.groups.CopyCentroids()}
	for index := range set.Models {
		source := s.slots[index]
		if s.isShared {
			source = s.slots[0]
		}
		set.Models[index] = slices.Clone(source.weights)
	}
	return set
}

// EncodeModels returns the models of all slots and the training phase, for [weights.Decode].
func (s *State) EncodeModels() []byte { return s.CopyModels().Encode() }

// Code implements [wire.Message]. Decoding rejects a state that is inconsistent with its recipe.
func (s *State) Code(c *wire.Codec) {
	if c.Version1Or2(&s.isVersion1); s.isVersion1 {
		s.recipe.CodeVersion1(c)
	} else {
		s.recipe.Code(c)
	}
	c.Fixed(s.seed[:])
	c.Bool(&s.isShared)
	c.Int(&s.phaseStart)
	wire.ListFunc(c, &s.slots, s.codeSlot)
	if s.hasSignatures() {
		s.codeSlot(c, &s.shared)
		s.groups.Code(c, s.recipe.SlotCount, s.recipe.SignatureCount)
	}
	if err := s.recipe.Validate(); err != nil {
		c.Failf("%w", err)
	} else if len(s.slots) != s.recipe.SlotCount {
		c.Failf("state has %d slots, its recipe has %d", len(s.slots), s.recipe.SlotCount)
	}
}

func (s *State) codeSlot(c *wire.Codec, slot *slot) {
	s.codeVector(c, &slot.weights, -s.recipe.WeightLimit, s.recipe.WeightLimit)
	s.codeVector(c, &slot.firstMoment, -maxMoment, maxMoment)
	s.codeVector(c, &slot.secondMoment, 0, maxMoment)
	c.Int(&slot.stepCount)
	c.Int(&slot.refusalCount)
}

func (s *State) codeVector(c *wire.Codec, vector *[]float32, low, high float32) {
	c.Float32s(vector)
	for _, value := range *vector {
		if !(value >= low && value <= high) {
			c.Failf("value is %v, expected %v to %v", value, low, high)
		}
	}
	if len(*vector) != s.recipe.WeightCount {
		c.Failf("vector has %d values, expected %d", len(*vector), s.recipe.WeightCount)
	}
}
