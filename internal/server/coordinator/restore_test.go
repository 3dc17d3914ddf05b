package coordinator

import (
	"bytes"
	"testing"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

func TestRestoredTaskStartsLikeOneOnTheIntactCluster(t *testing.T) {
	f, _ := newTrainedFixture(t)
	intact, backup := f.service.getState(), new(control.Backup)
	requireNoError(wire.Unmarshal(wire.Marshal(intact.newBackup()), backup))
	change := control.TaskChange{Task: f.signTask(intact.task.Policy.Sequence + 1)}
	expected, err := intact.prepareOptimizer(&change)
	requireNoError(err)
	change.Backup = backup
	actual, err := newState(intact.authority).prepareOptimizer(&change)
	if requireNoError(err); !bytes.Equal(wire.Marshal(actual), wire.Marshal(expected)) {
		t.Error("the restored optimizer differs from the one with which the intact cluster starts the task")
	}
}
