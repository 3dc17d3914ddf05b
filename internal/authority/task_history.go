package authority

import (
	"slices"

	"blindcohort/internal/identity"
	"blindcohort/internal/policy"
	"blindcohort/internal/wire"
)

// taskHistory identifies the tasks from which the latest one descends. The latest sequence numbers cannot do that,
// because those of an older copy of the directory may have overtaken a task that the copy has never seen.
type taskHistory struct {
	digests []wire.Digest // see [hashWithoutKeyring]
	// The sequence numbers of the newest task that was recovered, or signed by a release that kept no digests.
	policySequence, revocationSequence uint32
}

// Code implements [wire.Message].
func (h *taskHistory) Code(c *wire.Codec) {
	wire.List(c, &h.digests)
	wire.Uint32(c, &h.policySequence)
	wire.Uint32(c, &h.revocationSequence)
}

// hashWithoutKeyring returns a digest of the parts of task that a [taskState] holds.
func hashWithoutKeyring(task policy.Task) wire.Digest {
	task.Keyring = identity.Keyring{}
	return task.Digest()
}

func (h *taskHistory) addTask(task *policy.Task) {
	if digest := hashWithoutKeyring(*task); !slices.Contains(h.digests, digest) {
		h.digests = append(h.digests, digest)
	}
}

// addTaskAndPredecessors adds a task whose predecessors are known only by their lower sequence numbers.
func (h *taskHistory) addTaskAndPredecessors(task *policy.Task) {
	h.addTask(task)
	h.policySequence, h.revocationSequence = task.Policy.Sequence, task.Revocations.Sequence
}

func (h *taskHistory) containsTask(task *policy.Task) bool {
	policySequence, revocationSequence := task.Policy.Sequence, task.Revocations.Sequence
	return policySequence < h.policySequence && revocationSequence <= h.revocationSequence ||
		policySequence == h.policySequence && revocationSequence < h.revocationSequence ||
		slices.Contains(h.digests, hashWithoutKeyring(*task))
}

// saveTasks adds the latest task to the history, and writes the tasks file.
func (r *Registry) saveTasks(state *taskState) error {
	if state.policy != nil {
		state.history.addTask(new(state.newTask()))
	}
	return r.saveState(tasksFileName, state)
}
