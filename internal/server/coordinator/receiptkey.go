package coordinator

import (
	"fmt"
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// findShardWithoutReceiptKey returns the name of a shard whose serving replicas all lack the task's receipt key, or "".
// Such a shard refuses check-ins and uploads. During the uploads, meters may have been charged, so a replica that may return with the key counts too.
func (s *State) findShardWithoutReceiptKey(shards *shardTotals) string {
	admitsMeters := func(member control.MemberStatus) bool {
		return (member.IsServing || s.round.phase == protocol.PhaseUpload) && !member.LacksReceiptKey(&s.task.Policy)
	}
	for _, group := range shards.available {
		if !slices.ContainsFunc(group.Replicas, admitsMeters) {
			return group.Name
		}
	}
	return ""
}

// abandonWithoutReceiptKey ends a round that a shard refuses, so that the task with the new key can be published. It does not
// count as a failure. It returns nil once the round has a receipt, and its uploads then close as usual.
func (s *State) abandonWithoutReceiptKey(shards *shardTotals) *finishRound {
	name := s.findShardWithoutReceiptKey(shards)
	if name == "" || s.round.phase > protocol.PhaseUpload || shards.receiptCount > 0 || s.round.countReceipts() > 0 {
		return nil
	}
	finish := s.newFinish(control.Abandoned, fmt.Sprintf("no serving replica of %s has the task's receipt key", name))
	finish.ByOperator = true
	return finish
}
