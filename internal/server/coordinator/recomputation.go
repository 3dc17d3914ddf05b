package coordinator

import (
	"bytes"

	"blindcohort/internal/protocol"
)

// Only the leader adds the shards' sums, decodes the totals and copies the models into a new task. To guard against faults
// of its memory, it proposes such a command only after two consecutive steps of the driver have computed the same log entry.

// computation is a command that the driver has computed at cursor.
type computation struct {
	cursor  protocol.Cursor
	command command
}

// needsRecomputation reports whether next contains a sum, totals or models.
func needsRecomputation(next command) bool {
	_, isSum := next.(*fixSum)
	finish, isFinish := next.(*finishRound)
	_, isPublication := next.(*publishChanges)
	return isSum || isPublication || isFinish && finish.Result != nil
}

// confirmComputation reports whether entry, the encoding of next with version, is also that of the previous computation.
// Otherwise it keeps next, and makes the planner compute the command again.
func (d *driver) confirmComputation(next command, version protocol.RoundID, entry []byte) bool {
	cursor := d.planner.cursor
	if previous := d.lastComputation; previous.command != nil && previous.cursor == cursor {
		previousFinish, wasFinish := previous.command.(*finishRound)
		if finish, isFinish := next.(*finishRound); isFinish && wasFinish {
			previousFinish.Summary.Phases = finish.Summary.Phases // the only field that depends on the clock
		}
		if bytes.Equal(d.encodeNumbered(previous.command, version), entry) {
			return true
		}
		d.logger.Error("two computations of a sum, of totals or of models differ; repeating them; check this machine's memory",
			"round", cursor.Round.String(), "phase", cursor.Phase.String())
	}
	d.lastComputation, d.planner.phaseMemory = computation{cursor, next}, phaseMemory{}
	return false
}
