package coordinator

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/replica"
)

// newPollingDriver returns a driver whose only shard reports status, and a function that repeats the poll.
func newPollingDriver(state *State, status control.ReplicaStatus) (d *driver, pollShard func()) {
	status.IsServing, status.IsLeader, status.AppliedIndex, status.Round = true, true, 1, state.bundle.Version
	d = &driver{Service: NewService(state.authority, nil, slog.New(slog.DiscardHandler)), monitor: newShardMonitor(status)}
	d.hasComparedShard.Store(true)
	return d, func() {
		for index := range d.monitor.groups[control.FormatShardGroup(0)].replicas {
			member := &d.monitor.groups[control.FormatShardGroup(0)].replicas[index]
			member.setStatus(time.Now(), member.status)
		}
	}
}

func TestPauseOfTheLeaderEndsNoPhase(t *testing.T) {
	for name, test := range map[string]struct {
		phase         protocol.Phase
		status        control.ReplicaStatus
		acceptedCount int
		pauseTime     time.Duration
		minDelay      time.Duration // from the end of the pause to the next command
	}{
		"check-in": {
			phase: protocol.PhaseCheckIn, pauseTime: 32 * time.Second, minDelay: 10 * time.Second,
			status: control.ReplicaStatus{RosterCount: fleetSize * 9 / 10, TicketCount: lattice.CommitteeSize},
		},
		"review without a quorum": {phase: protocol.PhaseReview, pauseTime: 17 * time.Second, minDelay: memberSilenceTimeout},
		"review with a quorum":    {phase: protocol.PhaseReview, acceptedCount: policy.Quorum, pauseTime: 17 * time.Second, minDelay: reviewExtension},
		"upload with enough receipts": {
			phase: protocol.PhaseUpload, status: control.ReplicaStatus{ReceiptCount: fleetSize * 95 / 100}, pauseTime: 13 * time.Second, minDelay: 5 * time.Second,
		},
		"upload with too few receipts": {
			phase: protocol.PhaseUpload, status: control.ReplicaStatus{ReceiptCount: 100},
			pauseTime: control.DefaultSchedule.UploadWindow + time.Second, minDelay: control.DefaultSchedule.UploadWindow - time.Second,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				state := newPhaseState(test.phase)
				state.round.memberList, state.round.dealerCount = new(protocol.Members), lattice.CommitteeSize
				state.round.key = new(protocol.RoundKey)
				if test.phase == protocol.PhaseReview {
					state.round.shardCount = 0 // the shard check before a replacement then needs no server
				}
				for index := range test.acceptedCount {
					state.round.members[index].hasAccepted = true
				}
				d, pollShard := newPollingDriver(state, test.status)
				pollShard()
				if next := d.decideTransition(t.Context(), state); next.command != nil {
					t.Fatalf("the command is %T before the pause, expected none", next.command)
				}
				time.Sleep(test.pauseTime)
				for resumeTime := time.Now(); time.Since(resumeTime) < test.minDelay; time.Sleep(pollInterval) {
					if next := d.decideTransition(t.Context(), state); next.command != nil {
						t.Fatalf("the command is %T at %v after the pause, expected none for %v", next.command, time.Since(resumeTime), test.minDelay)
					}
					pollShard()
				}
			})
		})
	}
}

// deposedLog reports an outdated status until its next barrier.
type deposedLog struct {
	*operatorFixture
	status, nextStatus replica.Status
}

func (l *deposedLog) Barrier(context.Context) error {
	l.status = l.nextStatus
	return nil
}

func (l *deposedLog) GetStatus() replica.Status { return l.status }

func TestDeposedLeaderProposesNoDecision(t *testing.T) {
	for name, test := range map[string]struct {
		status     replica.Status // after the barrier
		isProposed bool
	}{
		"still the leader": {replica.Status{IsLeader: true, Term: 1}, true},
		"a follower":       {replica.Status{Term: 2}, false},
		"elected again":    {replica.Status{IsLeader: true, Term: 3}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newOperatorFixture(t)
			log, leader := &deposedLog{f, replica.Status{IsLeader: true, Term: 1}, test.status}, f.service.driver.Load()
			f.service.Attach(log)
			leader.term = 1
			waitingFor := leader.commit(t.Context(), &closeUpload{inRound{1}}, 0)
			if isProposed := f.firstEntry.Load() != nil; isProposed != test.isProposed {
				t.Errorf("isProposed is %v, expected %v; the round waits for %q", isProposed, test.isProposed, waitingFor)
			}
		})
	}
}
