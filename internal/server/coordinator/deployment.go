package coordinator

import (
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/server/machine"
)

// ReadSnapshotTask returns the task in snapshot, or nil if it has none. It does not change the service.
func (s *Service) ReadSnapshotTask(snapshot []byte) (task *policy.Task, err error) {
	err = machine.New(newDefinition(s.getState().authority), func(state *State) { task = state.task }).Restore(snapshot)
	return task, err
}
