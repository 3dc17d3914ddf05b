package coordinator

import (
	"cmp"
	"context"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/server/httpapi"
)

// getNewestTask returns the queued task, or else the published one, or nil.
func (s *State) getNewestTask() *policy.Task {
	if s.pending.task != nil {
		return &s.pending.task.Task
	}
	return s.task
}

// checkTaskReplacement refuses a task that meters would refuse after the newest one.
func (s *State) checkTaskReplacement(next *policy.Task) error {
	if newest := s.getNewestTask(); newest != nil {
		if err := protocol.CheckTaskPublication(newest, next); err != nil {
			return protocol.Errorf(protocol.Conflict, "%v", err)
		}
	}
	return nil
}

func (s *Service) serveNewestTask(_ context.Context, call *httpapi.Call, state *State) error {
	task := state.getNewestTask()
	if task == nil {
		return protocol.Errorf(protocol.NotFound, "the cluster has no task")
	}
	return call.WriteMessage(task)
}

// readTaskChange returns the command for the call's task, which is verified and current.
func readTaskChange(ctx context.Context, call *httpapi.Call, state *State) (*queueTask, error) {
	command := new(queueTask)
	if err := call.ReadMessage(ctx, control.MaxMessageSize, command); err != nil {
		return nil, err
	}
	if err := cmp.Or(command.Task.Verify(state.authority), command.Task.CheckCurrent(time.Now())); err != nil {
		return nil, protocol.Errorf(protocol.Malformed, "%v", err)
	}
	return command, nil
}
