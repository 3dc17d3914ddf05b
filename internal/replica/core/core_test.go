package core

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
)

// Whole groups are tested by package simulation. These tests pin single steps of one replica.

var testMembership = Membership{Version: 1, Members: []Member{{1, "a", ""}, {2, "b", ""}, {3, "c", ""}}}

func newTestCore(isWitnessed bool) *Core {
	const limit = 1 << 20
	return New(
		Config{ID: 1, Incarnation: 100, Limits: Limits{limit, limit, limit, limit, limit}, Logger: slog.New(slog.DiscardHandler)},
		DiskState{
			HardState: HardState{Term: 1, CommitIndex: BootstrapIndex}, IsWitnessed: isWitnessed,
			Snapshot: Snapshot{Position: Position{Term: 1, Index: BootstrapIndex}, Membership: testMembership},
		})
}

// answerQuery reports, for the recovered members 2 and 3, the given incarnations, term 5 and the position (4, 9).
func answerQuery(c *Core, incarnations ...uint64) Output {
	query := c.rejoin.query
	for offset, incarnation := range incarnations {
		c.Step(Message{Kind: KindReport, From: uint64(2 + offset), To: 1, Request: query, Report: &Report{
			Incarnation: incarnation, Term: 5, Last: Position{Term: 4, Index: 9}, Membership: testMembership, IsRecovered: true,
		}})
	}
	return c.Flush()
}

func hasKind(output Output, kind Kind) bool {
	return slices.ContainsFunc(output.Messages, func(message Message) bool { return message.Kind == kind })
}

func TestRejoinNeedsTwoEqualPassesOfEveryMember(t *testing.T) {
	c := newTestCore(false)
	for _, incarnations := range [][]uint64{{20}, {20}, {20, 30}, {20, 31}} {
		if writes := answerQuery(c, incarnations...).Writes; len(writes) != 0 {
			t.Fatalf("wrote %+v after the incarnations %v", writes, incarnations)
		}
	}
	if writes := answerQuery(c, 20, 31).Writes; len(writes) != 1 || writes[0].State.Term != 6 || writes[0].IsRecovered {
		t.Fatalf("writes = %+v, expected an unwitnessed one of term 6", writes)
	}
	c.Step(Message{Kind: KindHeartbeat, From: 2, To: 1, Term: 7})
	c.Propose([]byte("command"), ChecksumCommand([]byte("command")))
	if output := c.Flush(); len(output.Messages) != 0 || !errors.Is(output.Results[0].Err, ErrUnavailable) {
		t.Fatalf("output before the term is durable = %+v, expected only a refusal", output)
	}
}

func TestRejoinVotesOnlyForLogsThatReachTheRecoveryPosition(t *testing.T) {
	c := newTestCore(false)
	answerQuery(c, 20, 30)
	answerQuery(c, 20, 30)
	c.FinishWrites(1)
	for range electionTicks {
		if c.Tick(); hasKind(c.Flush(), KindPreVote) {
			t.Fatal("a replica that is behind has campaigned")
		}
	}
	for position, expected := range map[Position]bool{{4, 8}: false, {3, 20}: false, {4, 9}: true, {5, 2}: true} {
		c.Step(Message{Kind: KindPreVote, From: 2, To: 1, Term: 7, Position: position, Lineage: Lineage{End: position}})
		if actual := hasKind(c.Flush(), KindPreVoteResponse); actual != expected {
			t.Errorf("answered a candidate at %s: %t, expected %t", position, actual, expected)
		}
	}
}

func TestVoteRequestsWaitForTheCandidatesFsync(t *testing.T) {
	c := newTestCore(true)
	c.Step(Message{Kind: KindTimeoutNow, From: 2, To: 1, Term: 1})
	output := c.Flush()
	if hasKind(output, KindVote) {
		t.Fatal("votes were requested before the term was durable")
	}
	if c.FinishWrites(len(output.Writes)); !hasKind(c.Flush(), KindVote) {
		t.Fatal("no votes were requested after the term was durable")
	}
}

func TestEvidenceOfLostEntriesStopsTheReplica(t *testing.T) {
	c := newTestCore(true)
	c.Step(Message{Kind: KindHeartbeat, From: 2, To: 1, Term: 1, CommitIndex: 5})
	if output := c.Flush(); !errors.Is(output.Err, ErrStateLost) || len(output.Messages) != 0 {
		t.Fatalf("output = %+v, expected only ErrStateLost", output)
	}
}

func TestLaggingFollowerDoesNotRepeatAForwardedCommand(t *testing.T) {
	c := newTestCore(true)
	last := Position{Term: 1, Index: BootstrapIndex}
	// countForwards runs tickCount ticks, in each of which the leader appends entryCount entries.
	countForwards := func(tickCount, entryCount int) (forwardCount int) {
		for range tickCount {
			message := Message{Kind: KindAppend, From: 2, To: 1, Term: 1, Position: last, CommitIndex: last.Index}
			for range entryCount {
				last.Index++
				message.Entries = append(message.Entries, Entry{Position: last})
			}
			c.Step(message)
			c.Step(Message{Kind: KindHeartbeat, From: 2, To: 1, Term: 1, Leader: &LeaderState{HearsRecipient: true}})
			c.Tick()
			output := c.Flush()
			if c.FinishWrites(len(output.Writes)); hasKind(output, KindForward) {
				forwardCount++
			}
		}
		return forwardCount
	}
	countForwards(1, 1)
	c.rejoin.isCurrent = true
	c.Propose([]byte("command"), ChecksumCommand([]byte("command")))
	if count := countForwards(laggingForwardTimeoutTicks-1, 1); count != 1 {
		t.Errorf("forwarded %d times while the log grew, expected once", count)
	}
	if count := countForwards(2, 1); count != 1 {
		t.Errorf("forwarded %d times at laggingForwardTimeoutTicks, expected once", count)
	}
	if count := countForwards(forwardTimeoutTicks+1, 0); count != 1 {
		t.Errorf("forwarded %d times after the log stopped growing, expected once", count)
	}
}

func TestOwnNoOpDoesNotTruncateAnAppend(t *testing.T) {
	c, command := newTestCore(true), []byte("command")
	noOpID := RequestID{Incarnation: c.config.Incarnation}
	commandID := RequestID{Incarnation: c.config.Incarnation, Sequence: c.addProposal(command, ChecksumCommand(command))}
	message := Message{OmitsOwnCommands: true, Request: noOpID, Entries: []Entry{{Request: noOpID}, {Request: commandID, Size: len(command)}}}
	if c.restoreOwnCommands(&message); len(message.Entries) != 2 || !slices.Equal(message.Entries[1].Command, command) {
		t.Fatalf("entries = %+v, expected the no-op and the restored command", message.Entries)
	}
}
