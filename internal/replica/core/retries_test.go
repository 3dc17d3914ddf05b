package core

import (
	"errors"
	"slices"
	"testing"
)

var errTestVerdict = errors.New("verdict")

// retryFixture drives one replica, whose commands are joinable except for "unique".
type retryFixture struct {
	*Core
	forwarded []Entry
	results   []Result
	tasks     []Task
}

func newRetryFixture(isLeader bool) *retryFixture {
	f := &retryFixture{Core: newTestCore(true)}
	f.config.IsJoinable = func(command []byte) bool { return string(command) != "unique" }
	if isLeader {
		f.deliver(Message{Kind: KindTimeoutNow, From: 2, To: 1, Term: 1})
		f.deliver(Message{Kind: KindVoteResponse, From: 2, To: 1, Term: 2})
	} else {
		f.appendEntries(Entry{})
	}
	f.rejoin.isCurrent = true
	return f
}

func (f *retryFixture) flushOutput() {
	for range 2 {
		output := f.Flush()
		f.FinishWrites(len(output.Writes))
		f.results, f.tasks = append(f.results, output.Results...), append(f.tasks, output.Tasks...)
		for _, message := range output.Messages {
			if message.Kind == KindForward {
				f.forwarded = append(f.forwarded, message.Entries...)
			}
		}
	}
}

func (f *retryFixture) deliver(message Message) {
	f.Step(message)
	f.flushOutput()
}

func (f *retryFixture) proposeText(command string) uint64 {
	defer f.flushOutput()
	return f.Propose([]byte(command), ChecksumCommand([]byte(command)))
}

// appendEntries delivers committed entries from the leader 2.
func (f *retryFixture) appendEntries(entries ...Entry) {
	last := f.log.getLast()
	for offset := range entries {
		entries[offset].Position = Position{Term: 1, Index: last.Index + 1 + uint64(offset)}
	}
	f.deliver(Message{Kind: KindAppend, From: 2, To: 1, Term: 1, Position: last, Entries: entries, CommitIndex: last.Index + uint64(len(entries))})
}

func (f *retryFixture) applyEntries() {
	for len(f.tasks) > 0 {
		task := f.tasks[0]
		f.tasks = f.tasks[1:]
		f.FinishTask(TaskResult{task: task, verdicts: slices.Repeat([]error{errTestVerdict}, len(task.Entries))})
		f.flushOutput()
	}
}

func newForeignEntry(sequence uint64, command string) Entry {
	return Entry{Request: RequestID{Incarnation: 7, Sequence: sequence}, Size: len(command), Command: []byte(command)}
}

func TestRetryJoinsTheProposalInFlight(t *testing.T) {
	f := newRetryFixture(false)
	f.Cancel(f.proposeText("message"))
	whileForwarded := f.proposeText("message")
	f.appendEntries(newForeignEntry(1, "message")) // another replica's copy has reached the leader first
	whileLogged := f.proposeText("message")
	f.applyEntries()
	expected := []Result{{whileForwarded, errTestVerdict, true}, {whileLogged, errTestVerdict, true}}
	if len(f.forwarded) != 1 || !slices.Equal(f.results, expected) || len(f.requests.proposals) != 0 {
		t.Fatalf("forwarded %d copies with results %+v and %d pending proposals, expected 1 copy, %+v and none",
			len(f.forwarded), f.results, len(f.requests.proposals), expected)
	}
	for _, command := range []string{"message", "unique", "unique"} {
		f.forwarded = nil
		if f.proposeText(command); len(f.forwarded) != 1 {
			t.Errorf("forwarded %d copies of %q, which is applied or not joinable, expected 1", len(f.forwarded), command)
		}
	}
}

func TestRetrySharesTheLossAndTheRefusalOfACanceledProposal(t *testing.T) {
	f := newRetryFixture(false)
	f.Cancel(f.proposeText("message"))
	first, second := f.proposeText("message"), f.proposeText("message")
	f.ReportLoss(2)
	f.Tick()
	if f.flushOutput(); len(f.forwarded) != 2 || f.forwarded[1].Request.Sequence != first {
		t.Fatalf("forwarded %+v, expected one more copy, with sequence number %d", f.forwarded, first)
	}
	f.deliver(Message{Kind: KindOverload, From: 2, To: 1, Request: f.forwarded[1].Request})
	if len(f.results) != 2 || f.results[1].Sequence != second || !errors.Is(f.results[1].Err, ErrOverloaded) {
		t.Errorf("results = %+v, expected ErrOverloaded for both retries", f.results)
	}
}

func TestLeaderAppendsARepeatedForwardOnce(t *testing.T) {
	f := newRetryFixture(true)
	for _, step := range []struct {
		name          string
		entry         Entry
		hasAppliedLog bool
		expectedCount uint64
	}{
		{"a first message", newForeignEntry(1, "message"), false, 1},
		{"its retry with another request ID", newForeignEntry(2, "message"), false, 0},
		{"a command that is not joinable", newForeignEntry(3, "unique"), false, 1},
		{"its retransmission", newForeignEntry(3, "unique"), false, 0},
		{"an equal one with another request ID", newForeignEntry(4, "unique"), false, 1},
		{"a message that the follower has applied", newForeignEntry(5, "message"), true, 1},
	} {
		last, message := f.log.getLast(), Message{Kind: KindForward, From: 2, To: 1, Entries: []Entry{step.entry}}
		if step.hasAppliedLog {
			message.Position = last
		}
		if f.deliver(message); f.log.getLast().Index-last.Index != step.expectedCount {
			t.Errorf("%s added %d entries, expected %d", step.name, f.log.getLast().Index-last.Index, step.expectedCount)
		}
	}
}
