package control

import (
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
)

// TaskChange replaces the task between rounds. A task with the same policy only updates the
// revocation list. A new policy continues from the published models unless a field says otherwise.
type TaskChange struct {
	Task          policy.Task
	Backup        *Backup // models to continue from
	DiscardModels bool    // start from untrained models
}

// Code implements [wire.Message].
func (t *TaskChange) Code(c *wire.Codec) {
	t.Task.Code(c)
	wire.Optional(c, &t.Backup)
	c.Bool(&t.DiscardModels)
}

// Backup holds the models and the optimizer's state. Its encoding is the backup file.
type Backup struct {
	Version   protocol.RoundID // of the bundle that was published from it
	Optimizer optimizer.State
}

// Code implements [wire.Message]. The encoding ends with a digest of the content.
func (b *Backup) Code(c *wire.Codec) {
	c.Version(1)
	b.Version.Code(c)
	b.Optimizer.Code(c)
	expected := wire.Hash("backup", &b.Version, &b.Optimizer)
	actual := expected
	actual.Code(c)
	if actual != expected {
		c.Failf("checksum does not match: the backup is damaged")
	}
}
