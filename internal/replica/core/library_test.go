package core

import (
	"log/slog"
	"testing"
)

// These tests pin the corrections that the Raft library's behavior requires.

func newWitnessedCore(state DiskState) *Core {
	const limit = 1 << 20
	state.IsWitnessed = true
	return New(Config{ID: 1, Incarnation: 100, Limits: Limits{limit, limit, limit, limit, limit}, Logger: slog.New(slog.DiscardHandler)}, state)
}

// The commit index on disk trails the last acknowledged entry.
func TestOnlyVoterAnswersReadsWithEveryAcknowledgedEntry(t *testing.T) {
	const learnerID = 2
	acknowledged := Entry{Position: Position{Term: 2, Index: 2}, Request: RequestID{1, 1}, Size: 1, Command: []byte{1}}
	c := newWitnessedCore(DiskState{
		HardState: HardState{Term: 2, Vote: 1, CommitIndex: BootstrapIndex}, Entries: []Entry{acknowledged},
		Snapshot: Snapshot{Position: Position{Term: 1, Index: BootstrapIndex}, Membership: Membership{
			Version: 2, Members: testMembership.Members[:2], Phase: PhaseLearner, JoiningID: learnerID, LeavingID: 1,
		}},
	})
	answerCount := 0
	for range electionTicks {
		c.Tick()
		c.Step(Message{Kind: KindReadIndex, From: learnerID, To: 1, Context: []byte{1}})
		output := c.Flush()
		for _, message := range output.Messages {
			if message.Kind != KindReadIndexResponse {
				continue
			}
			if answerCount++; message.Position.Index < acknowledged.Index {
				t.Errorf("the learner's read index is %d, expected at least %d", message.Position.Index, acknowledged.Index)
			}
		}
		if c.IsAvailable() && c.applier.applied.Index < acknowledged.Index {
			t.Fatalf("serving with applied index %d, expected at least %d", c.applier.applied.Index, acknowledged.Index)
		}
		for _, task := range output.Tasks {
			c.FinishTask(TaskResult{task: task, verdicts: make([]error, len(task.Entries))})
		}
		c.FinishWrites(len(output.Writes))
	}
	if !c.IsAvailable() || answerCount == 0 {
		t.Errorf("availability is %t and %d reads were answered, expected service", c.IsAvailable(), answerCount)
	}
}

// bulkCounts counts what a leader sends to one follower.
type bulkCounts struct{ snapshotCount, appendCount, batchCount int }

// countBulkMessages runs a leader for 100 heartbeats, which are all that its followers answer, and counts
// the messages for member 3.
func countBulkMessages(c *Core) (counts bulkCounts) {
	for range 100 * heartbeatTicks {
		c.Tick()
		for _, message := range c.Flush().Messages {
			switch {
			case message.Kind == KindHeartbeat:
				c.Step(Message{Kind: KindHeartbeatResponse, From: message.To, To: 1, Term: message.Term})
			case message.To != 3:
			case message.Kind == KindSnapshot:
				counts.snapshotCount++
			case message.Kind == KindAppend:
				counts.appendCount++
				counts.batchCount += min(len(message.Entries), 1)
			}
		}
	}
	return counts
}

func TestLeaderDoesNotRepeatEntriesDuringOrAfterASnapshot(t *testing.T) {
	const snapshotIndex = 100
	c := newWitnessedCore(DiskState{
		HardState: HardState{Term: 1, CommitIndex: snapshotIndex},
		Snapshot:  Snapshot{Position: Position{Term: 1, Index: snapshotIndex}, Membership: testMembership},
	})
	c.Step(Message{Kind: KindTimeoutNow, From: 2, To: 1, Term: 1})
	c.FinishWrites(len(c.Flush().Writes))
	c.Step(Message{Kind: KindVoteResponse, From: 2, To: 1, Term: 2})
	if counts := countBulkMessages(c); counts.batchCount != 1 {
		t.Errorf("sent %+v to a follower that has not answered the first probe, expected one batch", counts)
	}

	c.Flush() // the probe after the last heartbeat
	c.Step(Message{Kind: KindAppendResponse, From: 3, To: 1, Term: 2, Position: Position{Index: snapshotIndex}, IsRejection: true, RejectHint: 1})
	if counts := countBulkMessages(c); counts != (bulkCounts{snapshotCount: 1}) {
		t.Errorf("sent %+v during the transfer, expected only the snapshot", counts)
	}
	c.ReportLoss(3)
	if counts := countBulkMessages(c); counts != (bulkCounts{snapshotCount: 1}) {
		t.Errorf("sent %+v after a failed transfer, expected only the snapshot", counts)
	}
	c.ReportSnapshotSent(3)
	if counts := countBulkMessages(c); counts.snapshotCount > 0 || counts.appendCount == 0 || counts.batchCount > 1 {
		t.Errorf("sent %+v while the follower stores the snapshot, expected probes with at most one batch", counts)
	}
	c.Step(Message{Kind: KindAppendResponse, From: 3, To: 1, Term: 2, Position: Position{Index: snapshotIndex}})
	if counts := countBulkMessages(c); counts.batchCount != 1 {
		t.Errorf("sent %+v after the follower's acknowledgement, expected one batch", counts)
	}
}
