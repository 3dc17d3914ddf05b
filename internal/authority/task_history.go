package authority

import (
	"slices"
	"time"

	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// taskHistory identifies the tasks from which the latest one descends. Unlike a [policy.Chain], it has no limit.
type taskHistory struct {
	digests []wire.Digest // see [policy.Task.ComputeID]
	// The sequence numbers of the newest task that was recovered, or signed by a release that kept no digests.
	policySequence, revocationSequence uint32
}

// Code implements [wire.Message].
func (h *taskHistory) Code(c *wire.Codec) {
	wire.List(c, &h.digests)
	wire.Uint32(c, &h.policySequence)
	wire.Uint32(c, &h.revocationSequence)
}

func (h *taskHistory) addID(id wire.Digest) {
	if !slices.Contains(h.digests, id) {
		h.digests = append(h.digests, id)
	}
}

// addTaskAndPredecessors adds a task and its ancestors. Those that it does not list are known only by their lower sequence numbers.
func (h *taskHistory) addTaskAndPredecessors(task *policy.Task) {
	for _, ancestor := range task.Chain.Ancestors {
		h.addID(ancestor.ID)
	}
	h.addID(task.ComputeID())
	h.policySequence, h.revocationSequence = task.Policy.Sequence, task.Revocations.Sequence
}

// hasSuperseded reports whether the latest task is task, descends from it, or overrides it.
func (s *taskState) hasSuperseded(task *policy.Task) bool {
	h, policySequence, revocationSequence := &s.history, task.Policy.Sequence, task.Revocations.Sequence
	precedesRecoveredTask := policySequence < h.policySequence && revocationSequence <= h.revocationSequence ||
		policySequence == h.policySequence && revocationSequence < h.revocationSequence
	return slices.Contains(h.digests, task.ComputeID()) || s.chain.OverridesTask(task) || precedesRecoveredTask && !task.HasChain()
}

// extendChain makes the latest task and others the parents of the next one. It must precede every change of the task.
func (s *taskState) extendChain(others ...*policy.Task) {
	if s.policy != nil {
		latest := s.newTask()
		if !latest.HasChain() {
			latest.Chain = s.deriveChainFromHistory()
		}
		others = append([]*policy.Task{&latest}, others...)
	}
	s.chain = policy.NewChain(time.Now(), others...)
	for _, parent := range others {
		p := &parent.Policy
		summary := policy.ChainSummary{BudgetEpoch: p.BudgetEpoch, LargestBudget: p.ComputeBudget()}
		if p.MayContinueEpoch() && parent.Chain.MergeSummaries(p.BudgetEpoch).LargestBudget < summary.LargestBudget { // its signer kept no summaries
			summary.LastUnknownSequence = p.Sequence - 1
		}
		s.chain.AddSummary(summary)
	}
}

// deriveChainFromHistory returns the chain that the latest task would have, if its format included one.
func (s *taskState) deriveChainFromHistory() policy.Chain {
	chain := policy.Chain{OverrideUnixNano: s.chain.OverrideUnixNano}
	if s.history.policySequence > 0 {
		chain.OmittedUnixNano = s.policy.SigningUnixNano
	}
	for _, id := range s.history.digests {
		chain.Ancestors = append(chain.Ancestors, policy.Ancestor{ID: id, SigningUnixNano: s.policy.SigningUnixNano})
	}
	return chain
}

// saveTasks adds the latest task to the history, and writes the tasks file.
func (r *Registry) saveTasks(state *taskState) error {
	if err := state.chain.Validate(); err != nil {
		return err
	}
	if state.policy != nil {
		state.history.addID(new(state.newTask()).ComputeID())
	}
	return r.saveState(tasksFileName, state)
}
