package shard

import (
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/machine"
)

// ReadSnapshotTask returns the task in snapshot, or nil if it has none. It does not change the service.
func (s *Service) ReadSnapshotTask(snapshot []byte) (*policy.Task, error) {
	var encoded []byte
	definition := machine.Query(s.machine, func(state *State) machine.Definition[*State] { return newDefinition(state.index, state.authority) })
	if err := machine.New(definition, func(state *State) { encoded = state.directive.Task }).Restore(snapshot); err != nil || encoded == nil {
		return nil, err
	}
	task := new(policy.Task)
	return task, wire.Unmarshal(encoded, task)
}
