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
}

// Code implements [wire.Message].
func (t *TaskChange) Code(c *wire.Codec) {
	t.Task.Code(c)
	wire.Optional(c, &t.Backup)
	c.Bool(&t.DiscardModels)
	if t.Task.Policy.IsModelFree() {
		c.Float32s(&t.InitialWeights)
	}
}

// ReplacesModels reports whether the task starts from other models than the published ones.
func (t *TaskChange) ReplacesModels() bool { return t.Backup != nil || t.DiscardModels }

// Backup holds the models and the optimizer's state. Its encoding is the backup file.
type Backup struct {
	Version   protocol.RoundID // of the bundle that was published from it
	Optimizer optimizer.State
	// Ancestors holds the [HashModels] of the models from which these were trained, oldest first.
	Ancestors []wire.Digest
	// Measurements holds the results of the measurement rounds, oldest first.
	Measurements []measurement.Record
}

// Code implements [wire.Message]. The encoding ends with a digest of the content. It has the lowest format version
// that can hold the content.
func (b *Backup) Code(c *wire.Codec) {
	version := b.getFormatVersion()
	c.VersionUpTo(&version, 3)
	parts := []wire.Message{&b.Version, &b.Optimizer}
	if version >= 2 {
		parts = append(parts, wire.Func(func(c *wire.Codec) { wire.List(c, &b.Ancestors) }))
	}
	if version >= 3 {
		parts = append(parts, wire.Func(func(c *wire.Codec) { wire.List(c, &b.Measurements) }))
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
	if len(b.Measurements) > 0 {
		return 3
	}
	return uint8(1 + min(len(b.Ancestors), 1))
}

// DescribeModels names the models for an operator.
func (b *Backup) DescribeModels() string {
	return fmt.Sprintf("the models of version %v, trained to step %d of %d", b.Version, b.Optimizer.CountTrainedSteps(), b.Optimizer.GetRecipe().RoundCount)
}

// DescendsFrom reports whether b has the models of earlier, or models that were trained from them.
func (b *Backup) DescendsFrom(earlier *Backup) bool {
	digest := HashModels(&earlier.Optimizer)
	return digest == HashModels(&b.Optimizer) || slices.Contains(b.Ancestors, digest)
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
