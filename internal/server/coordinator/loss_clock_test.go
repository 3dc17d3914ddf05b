package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/control"
)

// The leader's clock was a day ahead when it recorded the loss, and has been corrected since.
func TestKnownIssueLossTimeInTheFutureRefusesNewTasks(t *testing.T) {
	f, backup := newTrainedFixture(t)
	requireNoError(f.applyCommand(&noteOwnLoss{testLoss}))
	loss, err := f.service.getState().newOwnLoss([]*control.Comparison{{Round: backup.Version}})
	requireNoError(err)
	loss.UnixNano = time.Now().Add(24 * time.Hour).UnixNano()
	requireNoError(f.applyCommand(loss))
	expectConflict(t, f.queueChange(control.TaskChange{Task: f.signTask(2)}), "it recorded a loss at")
}
