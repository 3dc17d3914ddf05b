package coordinator

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/replica"
)

// observeRotation returns the observations of a shard of three replicas, of which rotatedCount have a new receipt key.
func observeRotation(s *State, rotatedCount int) *observations {
	group := control.GroupStatus{Name: "shard-0", IsAvailable: true, Replicas: make([]control.MemberStatus, 3)}
	for index := range group.Replicas {
		member := &group.Replicas[index]
		if member.IsServing, member.ReceiptKey = true, s.task.Policy.ReceiptKey; index < rotatedCount {
			member.ReceiptKey = identity.NewSigner([32]byte{2}).GetPublicKey()
		}
	}
	return &observations{now: time.Now(), hasComparedShard: true, shards: shardTotals{available: []control.GroupStatus{group}}}
}

func TestRoundIsAbandonedIfAShardLacksTheReceiptKeyBeforeAnyUpload(t *testing.T) {
	for name, test := range map[string]struct {
		phase                      protocol.Phase
		rotatedCount, receiptCount int
		isAbandoned                bool
	}{
		"before the uploads":      {protocol.PhaseReview, 3, 0, true},
		"one replica has the key": {protocol.PhaseReview, 2, 0, false},
		"no upload so far":        {protocol.PhaseUpload, 3, 0, true},
		"after an upload":         {protocol.PhaseUpload, 3, 1, false},
		"after the seal":          {protocol.PhaseEndorse, 3, 0, false},
	} {
		s := newReviewState()
		s.task, s.round.phase, s.isScheduleChosen = protocoltest.NewTask(1), test.phase, true
		parameters, err := s.round.context.DeriveParameters(protocoltest.RosterSize)
		requireNoError(err)
		s.round.committeeContext, s.round.committee.RosterSize = &protocol.CommitteeContext{Parameters: parameters}, protocoltest.RosterSize
		observed := observeRotation(s, test.rotatedCount)
		observed.shards.receiptCount = test.receiptCount
		finish, isFinish := new(planner).chooseTransition(s, observed).command.(*finishRound)
		if isAbandoned := isFinish && strings.Contains(finish.Summary.Reason, "receipt key"); isAbandoned != test.isAbandoned {
			t.Errorf("%s: the command is %+v, expected an abandoned round: %t", name, finish, test.isAbandoned)
		}
	}
}

func TestUploadsOutlastAnOutageOfTheLastReplicaWithTheReceiptKey(t *testing.T) {
	s := newPhaseState(protocol.PhaseUpload)
	shards := &observeRotation(s, 2).shards
	for _, status := range []control.MemberStatus{
		{Error: "connection refused"},
		{ReplicaStatus: control.ReplicaStatus{ReceiptKey: s.task.Policy.ReceiptKey}},
	} {
		if shards.available[0].Replicas[2] = status; s.abandonWithoutReceiptKey(shards) != nil {
			t.Errorf("the round is abandoned although a replica with the error %q may have the key", status.Error)
		}
	}
}

func TestNoRoundOpensWhileAShardLacksTheReceiptKey(t *testing.T) {
	s := newReviewState()
	s.task, s.round, s.remainingRoundCount, s.shards = protocoltest.NewTask(1), roundState{}, 1, [][]replica.Member{{{ID: 1}}}
	s.schedule.RoundInterval = 0
	s.task.Lease = policy.Lease{ExpiryUnix: time.Now().Add(24 * time.Hour).Unix()}
	if next := chooseNextRound(s, observeRotation(s, 2)); next.command == nil {
		t.Errorf("the round waits for %q, although one replica has the key", next.waitingFor)
	}
	if next := chooseNextRound(s, observeRotation(s, 3)); next.command != nil || !strings.Contains(next.waitingFor, control.ReceiptKeyRemedy) {
		t.Errorf("the command is %T, waiting for %q; expected none, and the remedy", next.command, next.waitingFor)
	}
}
