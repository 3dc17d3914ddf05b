package replica_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/replica"
)

func useSmallLog(config *replica.Config) { config.SnapshotBytes = 1 << 20 }

func TestProposalsWorkOnEveryMember(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3, 5} {
		start := time.Now()
		c := startCluster(t, memberCount, nil)
		t.Logf("%d members served %v after the first Bootstrap", memberCount, time.Since(start))
		for _, s := range c.servers {
			c.proposeMany(s, 16, 150_000)
			c.proposeMany(s, 16, 300)
		}
		last := c.servers[memberCount-1]
		c.proposeMany(last, 1, 9<<20)
		c.requireAcknowledgedKeys(c.servers...)
		if err := last.node.Load().Propose(c.newContext(), []byte{0, 0, 0, 0}, []byte{0, 0, 0, 1}); !errors.Is(err, errDuplicate) {
			t.Fatalf("verdict = %v, expected %v", err, errDuplicate)
		}
	}
}

func TestRequestSnapshotFreesTheDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.proposeMany(c.servers[0], 100, 150_000)
	c.requireAcknowledgedKeys(c.servers...)
	for _, s := range c.servers {
		s.node.Load().RequestSnapshot()
		c.waitUntil("only a snapshot and an empty segment remain", func() bool {
			files, err := os.ReadDir(s.directory)
			return err == nil && len(files) == 2 && s.node.Load().GetStatus().LogBytes < 100_000
		})
		c.kill(s)
		c.start(s)
		c.requireAcknowledgedKeys(c.servers...)
	}
}

func TestLogSizeIsBounded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useSmallLog)
	c.proposeMany(c.servers[0], 400, 50_000)
	for _, s := range c.servers {
		c.waitUntil("the log is compacted", func() bool { return s.node.Load().GetStatus().LogBytes < 2<<20 })
	}
	c.requireAcknowledgedKeys(c.servers...)
}

func TestDeclinedSnapshotKeepsTheLogUntilTheNextRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useSmallLog)
	for _, s := range c.servers {
		s.state.declinesSnapshot.Store(true)
	}
	_, followers := c.findRoles()
	c.kill(followers[0])
	c.proposeMany(followers[1], 80, 50_000)
	c.start(followers[0])
	c.requireAcknowledgedKeys(c.servers...)
	s := followers[1]
	if size, count := s.node.Load().GetStatus().LogBytes, s.state.declineCount.Load(); size < 80*50_000 || count == 0 || count > 2 {
		t.Fatalf("the log has %d bytes after %d declined snapshots, expected every command and at most 2", size, count)
	}
	s.state.declinesSnapshot.Store(false)
	s.node.Load().RequestSnapshot()
	c.waitUntil("the log is compacted", func() bool { return s.node.Load().GetStatus().LogBytes < 2<<20 })
	c.kill(s)
	c.start(s)
	c.requireAcknowledgedKeys(c.servers...)
}

func TestEmptyVotersRecoverWhileALearnerWaitsForADeclinedSnapshot(t *testing.T) {
	t.Parallel()
	for _, emptyCount := range []int{1, 2} {
		c := startCluster(t, 3, func(config *replica.Config) {
			if state, ok := config.StateMachine.(*keySet); ok {
				state.declinesSnapshot.Store(true)
			}
		})
		c.proposeManyWithRetries(c.servers[0], 8, 100)
		learner := c.addServer()
		voters, survivor := c.servers[:3], c.servers[0]
		c.start(learner)
		ctx, cancel := context.WithCancel(c.newContext())
		var requests sync.WaitGroup
		requests.Go(func() {
			_ = retryWhileUnavailable(ctx, func(ctx context.Context) error {
				return survivor.node.Load().ReplaceMember(ctx, voters[1].ID, learner.Member)
			})
		})
		for _, s := range voters {
			c.waitUntil("the snapshot for the learner is declined", func() bool { return s.state.declineCount.Load() > 0 })
		}
		cancel()
		requests.Wait()

		emptied := voters[len(voters)-emptyCount:]
		for _, s := range emptied {
			c.kill(s)
		}
		for _, s := range emptied {
			c.requireNoError(os.RemoveAll(s.directory))
			c.start(s)
		}
		c.waitUntilServing(voters...)

		for _, s := range voters {
			s.state.declinesSnapshot.Store(false)
			s.node.Load().RequestSnapshot()
		}
		c.waitUntilServing(learner)
		if emptyCount == 1 { // otherwise the keys that survivor lacked are lost
			c.requireAcknowledgedKeys(learner)
		}
	}
}

func TestCloseHandsOverTheLeadership(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.proposeMany(c.servers[0], 8, 100)
	leader, _ := c.findRoles()
	node := leader.node.Load()
	c.requireNoError(node.Close())
	if status := node.GetStatus(); status.Term == 0 || status.Serving || status.Reason != "stopped: closed" {
		t.Fatalf("status after Close = %+v", status)
	}
	if successor, _ := c.findRoles(); successor.node.Load().GetStatus().Term != node.GetStatus().Term {
		t.Fatal("Close returned before the successor's term began")
	}
	if err := node.Propose(c.newContext(), []byte("command")); !errors.Is(err, replica.ErrUnavailable) {
		t.Fatalf("error after Close = %v, expected ErrUnavailable", err)
	}
}

func TestStalledStateMachineCausesOverloadButNoElection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, func(config *replica.Config) { config.MaxPendingBytes = 1 << 20 })
	leader, followers := c.findRoles()
	term := leader.node.Load().GetStatus().Term
	leader.state.mutex.Lock()
	padding := make([]byte, 300_000)
	c.proposeMany(followers[0], 3, len(padding))
	for _, s := range []*server{leader, followers[0]} {
		if err := c.propose(c.newContext(), s, padding); !errors.Is(err, replica.ErrOverloaded) {
			t.Errorf("error on member %d = %v, expected ErrOverloaded", s.ID, err)
		}
	}
	time.Sleep(2 * time.Second)
	leader.state.mutex.Unlock()
	c.requireAcknowledgedKeys(c.servers...)
	c.proposeMany(leader, 1, len(padding))
	if actual := leader.node.Load().GetStatus().Term; actual != term {
		t.Fatalf("term = %d, expected %d", actual, term)
	}
}

// The test limits a proposal's time, so it is not parallel; see [TestPendingProposalsSurviveTheLeader].
func TestProposalWaitsForTheFsyncOfAMajority(t *testing.T) {
	const latency = 2 * time.Second // longer than the election timeout
	c := startCluster(t, 3, nil)
	leader, followers := c.findRoles()
	term := leader.node.Load().GetStatus().Term
	followers[0].fs.SetSyncLatency(latency)
	start := time.Now()
	c.proposeMany(leader, 1, 100)
	if elapsed := time.Since(start); elapsed >= latency {
		t.Errorf("one slow follower delayed a proposal by %v", elapsed)
	}
	followers[1].fs.SetSyncLatency(latency)
	ctx, cancel := context.WithTimeout(t.Context(), latency/2)
	defer cancel()
	if err := c.propose(ctx, leader, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error with two slow followers = %v, expected a timeout", err)
	}
	c.proposeMany(leader, 1, 100)
	if actual := leader.node.Load().GetStatus().Term; actual != term {
		t.Fatalf("term = %d, expected %d", actual, term)
	}
}

func TestReplaceMemberThatIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useSmallLog)
	c.proposeManyWithRetries(c.servers[0], 40, 100_000)
	old, survivors := c.findRoles()
	c.kill(old)
	replacement := c.addServer()
	c.start(replacement)
	c.waitUntilReason(replacement, "to be added")
	replaceMember := func(oldID uint64, member replica.Member) error {
		return retryWhileUnavailable(c.newContext(), func(ctx context.Context) error {
			return survivors[1].node.Load().ReplaceMember(ctx, oldID, member)
		})
	}
	for range 2 { // the second call finds the replacement complete
		c.requireNoError(replaceMember(old.ID, replacement.Member))
	}
	if err := replaceMember(replacement.ID, old.Member); err == nil || errors.Is(err, replica.ErrUnavailable) {
		t.Fatalf("the replacement by a retired ID returned %v, expected a refusal", err)
	}
	c.requireAcknowledgedKeys(survivors[0], survivors[1], replacement)

	c.start(old)
	c.waitUntilReason(old, "has been replaced")
	c.kill(survivors[0])
	c.proposeManyWithRetries(replacement, 8, 100) // needs the replacement's vote and acknowledgement
	c.requireAcknowledgedKeys(survivors[1], replacement)
}

func (c *cluster) waitUntilReason(s *server, text string) {
	c.Helper()
	c.waitUntil("the reason contains "+text, func() bool { return strings.Contains(s.node.Load().GetStatus().Reason, text) })
}

func TestMisuseIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, nil)
	s := c.servers[0]
	if _, err := replica.Open(c.getConfig(s)); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("error of a second Open = %v, expected ErrLocked", err)
	}
	if err := s.node.Load().Propose(t.Context(), make([]byte, replica.MaxCommandSize), []byte{0}); err == nil {
		t.Error("an oversized command was accepted")
	}
	c.kill(s)
	if err := replica.Bootstrap(c.getConfig(s)); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Errorf("error of a second Bootstrap = %v", err)
	}
	for expected, change := range map[string]func(*replica.Config){
		`not to member 1 of group "other"`: func(config *replica.Config) { config.Group = "other" },
		`not to member 2 of group "test"`:  func(config *replica.Config) { config.ID = 2 },
		"occurs twice":                     func(config *replica.Config) { config.Members = append(config.Members, s.Member) },
		"Directory is empty":               func(config *replica.Config) { config.Directory = "" },
	} {
		config := c.getConfig(s)
		change(&config)
		if _, err := replica.Open(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one that contains %q", err, expected)
		}
	}
}
