package control

import (
	"fmt"
	"slices"

	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// TaskChange replaces the task between rounds. A task with the same policy only updates the
// revocation list. A new policy continues from the published models unless a field says otherwise.
type TaskChange struct {
	Task          policy.Task
	Backup        *Backup // models to continue from
	DiscardModels bool    // start from InitialWeights
	// InitialWeights is the untrained model. It takes effect with DiscardModels, or if there are no other models.
	InitialWeights []float32

	// TrainsFurther starts a complete schedule again at step 1, from the same weights.
	TrainsFurther bool
	// DiscardsCentroids permits a recipe with another signature count than that of the trained centroids.
	DiscardsCentroids bool
}

// Code implements [wire.Message].
func (t *TaskChange) Code(c *wire.Codec) {
	t.Task.Code(c)
	wire.Optional(c, &t.Backup)
	codeFlags(c, &t.DiscardModels, &t.TrainsFurther, &t.DiscardsCentroids)
	if t.Task.Policy.IsModelFree() {
		c.Float32s(&t.InitialWeights)
	}
}

// codeFlags codes one byte with a bit per flag, from the lowest on. With only the first flag, it equals [wire.Codec.Bool].
func codeFlags(c *wire.Codec, flags ...*bool) {
	var bits uint8
	for index, flag := range flags {
		if *flag {
			bits |= 1 << index
		}
	}
	if wire.Uint8(c, &bits); bits>>len(flags) != 0 {
		c.Failf("flags have the value %d, expected only the lowest %d bits", bits, len(flags))
	} else if c.IsDecoding() {
		for index, flag := range flags {
			*flag = bits>>index&1 == 1
		}
	}
}

// ReplacesModels reports whether the task starts from other models than the published ones.
func (t *TaskChange) ReplacesModels() bool { return t.Backup != nil || t.DiscardModels }

// Backup holds the models and the optimizer's state. Its encoding is the backup file.
type Backup struct {
	Version   protocol.RoundID // of the bundle that was published from it
	Optimizer optimizer.State
	// Ancestors holds the [HashTraining] of the models from which these were trained, oldest first. Earlier releases added [HashModels].
	Ancestors []wire.Digest
	// Measurements holds the results of the measurement rounds, oldest first.
	Measurements []measurement.Record
	// UntrainedStepCount is the number of the schedule's used steps that [optimizer.State.CountTrainedSteps] omits.
	UntrainedStepCount int
	// HasSleepingSamples means that the meters may follow a sampled task, so they take an hour to learn of the next one.
	HasSleepingSamples bool
	// PublicData is the published weather. The signatures depend on it, and so do the groups.
	PublicData []byte
}

// Code implements [wire.Message]. The encoding ends with a digest of the content. It has the lowest format version
// that can hold the content.
func (b *Backup) Code(c *wire.Codec) {
	version := b.getFormatVersion()
	c.VersionUpTo(&version, 4)
	parts := []wire.Message{&b.Version, &b.Optimizer}
	if version >= 2 {
		parts = append(parts, wire.Func(func(c *wire.Codec) { wire.List(c, &b.Ancestors) }))
	}
	if version >= 3 {
		parts = append(parts, wire.Func(func(c *wire.Codec) { wire.List(c, &b.Measurements) }))
	}
	if version >= 4 {
		parts = append(parts, wire.Func(func(c *wire.Codec) {
			c.Int(&b.UntrainedStepCount)
			hasPublicData := len(b.PublicData) > 0
			if codeFlags(c, &b.HasSleepingSamples, &hasPublicData); hasPublicData {
				c.Bytes(&b.PublicData)
			}
		}))
	}
	for _, part := range parts {
		part.Code(c)
	}
	expected := wire.Hash("backup", parts...)
	actual := expected
	actual.Code(c)
	if actual != expected || version != b.getFormatVersion() {
		c.Failf("checksum does not match: the backup is damaged")
	}
}

func (b *Backup) getFormatVersion() uint8 {
	if b.UntrainedStepCount > 0 || b.HasSleepingSamples || len(b.PublicData) > 0 {
		return 4
	}
	if len(b.Measurements) > 0 {
		return 3
	}
	return uint8(1 + min(len(b.Ancestors), 1))
}

// CountUsedSteps returns the number of the schedule's steps that have had a round, even one that released no slot.
func (b *Backup) CountUsedSteps() int { return b.Optimizer.CountTrainedSteps() + b.UntrainedStepCount }

// IsComplete reports whether the schedule has no step left.
func (b *Backup) IsComplete() bool { return b.CountUsedSteps() >= b.Optimizer.GetRecipe().RoundCount }

// DescribeModels names the models for an operator.
func (b *Backup) DescribeModels() string {
	return fmt.Sprintf("the models of version %v, trained to step %d of %d", b.Version, b.CountUsedSteps(), b.Optimizer.GetRecipe().RoundCount)
}

// DescendsFrom reports whether b has the weights and the centroids of earlier, or ones that were trained from them.
func (b *Backup) DescendsFrom(earlier *Backup) bool {
	if digest := HashTraining(&earlier.Optimizer); digest == HashTraining(&b.Optimizer) || slices.Contains(b.Ancestors, digest) {
		return true
	}
	return slices.Contains(b.Ancestors, HashModels(&earlier.Optimizer)) && earlier.Optimizer.CheckCentroidsKept(b.Optimizer.GetRecipe()) == nil
}

// HashTraining identifies the full-precision weights of all slots and the trained centroids.
func HashTraining(state *optimizer.State) wire.Digest {
	return wire.Hash("backup/training", new(HashModels(state)), wire.Func(func(c *wire.Codec) {
		if state.HasTrainedCentroids() {
			for _, centroid := range state.CopyModels().Centroids {
				c.Float32s(&centroid.Values)
			}
		}
	}))
}

// HashModels identifies the full-precision weights of all slots.
func HashModels(state *optimizer.State) wire.Digest {
	set := state.CopyModels()
	return wire.Hash("backup/models", wire.Func(func(c *wire.Codec) {
		for _, model := range set.Models {
			c.Float32s(&model)
		}
	}))
}
