package replica_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"blindcohort/internal/replica"
	"blindcohort/internal/replica/core"
)

func TestCorruptedProposalIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	leader, _ := c.findRoles()
	leader.state.checkCountdown.Store(1)
	if err := c.propose(c.newContext(), leader, nil); !errors.Is(err, errCorrupted) {
		t.Fatalf("the proposal returned %v, expected %v", err, errCorrupted)
	}
	c.proposeMany(leader, 1, 100)
	c.requireAcknowledgedKeys(c.servers...)
	if keys := leader.state.listKeys(); len(keys) != 1 {
		t.Errorf("the state has the keys %v, expected only the second proposal's", keys)
	}
}

func TestCorruptedMessageIsSentAgain(t *testing.T) {
	t.Parallel()
	for name, isForward := range map[string]bool{"append": false, "forward": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, nil)
			sender, followers := c.findRoles()
			recipient := followers[0]
			if isForward {
				sender, recipient = recipient, sender
			}
			recipient.state.checkCountdown.Store(1)
			c.proposeMany(sender, 1, 100)
			c.requireAcknowledgedKeys(c.servers...)
			if countdown := recipient.state.checkCountdown.Load(); countdown > -2 {
				t.Errorf("the recipient checked the command %d times, expected two receptions and an application", 1-countdown)
			}
		})
	}
}

func TestReplicaStopsIfItsOwnCopyIsCorrupted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	leader, followers := c.findRoles()
	faulty := followers[0]
	faulty.state.checkCountdown.Store(2) // the first check is that of the reception
	c.proposeMany(leader, 1, 100)
	c.waitUntil("the replica stops", func() bool { return faulty.node.Load().Err() != nil })
	if err, keys := faulty.node.Load().Err(), faulty.state.listKeys(); !errors.Is(err, errCorrupted) || len(keys) != 0 {
		t.Errorf("the replica stopped with %v and the keys %v, expected %v and none", err, keys, errCorrupted)
	}
	c.proposeMany(leader, 1, 100)
	c.start(faulty)
	c.requireAcknowledgedKeys(c.servers...)
}

func TestLeaderStopsInsteadOfSendingACorruptedCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	leader, followers := c.findRoles()
	leader.state.checkCountdown.Store(2) // the first check is that of the reception
	c.proposeManyWithRetries(followers[0], 1, 100)
	c.waitUntil("the leader stops", func() bool { return errors.Is(leader.node.Load().Err(), errCorrupted) })
	c.requireAcknowledgedKeys(followers...)
}

// flippingMachine has no digest of its own. It corrupts the command of the check that lowers countdown to zero.
type flippingMachine struct {
	replica.StateMachine
	countdown *atomic.Int64
}

func (m flippingMachine) CheckCommand(command []byte) error {
	if m.countdown.Add(-1) == 0 {
		command[0] ^= 1
	}
	return nil
}

func TestEntryCorruptedBeforeItsLogWriteIsRepaired(t *testing.T) {
	t.Parallel()
	var countdowns [4]atomic.Int64
	var states [4]*keySet
	c := startCluster(t, 3, func(config *replica.Config) {
		states[config.ID], _ = config.StateMachine.(*keySet)
		config.StateMachine = flippingMachine{config.StateMachine, &countdowns[config.ID]}
	})
	faulty := c.servers[0]
	c.kill(faulty)
	c.waitUntil("the others commit a command", func() bool { return c.propose(c.newContext(), c.servers[1], nil) == nil })
	countdowns[faulty.ID].Store(1) // the check of the reception
	c.start(faulty)
	c.waitUntil("the replica stops", func() bool { return errors.Is(faulty.node.Load().Err(), core.ErrCorruptEntry) })
	c.start(faulty)
	faulty.state = states[faulty.ID]
	c.requireAcknowledgedKeys(faulty)
}

// flippingConnection corrupts the first write of at least minSize bytes on any connection that shares hasFlipped.
type flippingConnection struct {
	net.Conn
	minSize    int
	hasFlipped *atomic.Bool
}

func (c flippingConnection) Write(data []byte) (int, error) {
	if len(data) >= c.minSize && !c.hasFlipped.Swap(true) {
		data = slices.Clone(data)
		data[len(data)-2] ^= 0x80
	}
	return c.Conn.Write(data)
}

func TestSnapshotCorruptedInATransferBufferIsSentAgain(t *testing.T) {
	t.Parallel()
	const keyCount = 200
	var hasFlipped atomic.Bool
	hasFlipped.Store(true)
	c := startCluster(t, 3, func(config *replica.Config) {
		dial := config.Dial
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := dial(ctx, address)
			return flippingConnection{connection, 8 * keyCount, &hasFlipped}, err
		}
	})
	leader, followers := c.findRoles()
	c.proposeMany(leader, keyCount, 0)
	c.requireAcknowledgedKeys(c.servers...)
	for _, s := range c.servers {
		s.node.Load().RequestSnapshot()
		c.waitUntil("the log is compacted", func() bool {
			_, err := os.Stat(filepath.Join(s.directory, "snapshot-0000000000000001"))
			return errors.Is(err, os.ErrNotExist)
		})
	}
	recipient := followers[0]
	c.kill(recipient)
	c.requireNoError(os.RemoveAll(recipient.directory))
	hasFlipped.Store(false)
	c.start(recipient)
	if c.requireAcknowledgedKeys(recipient); !hasFlipped.Load() {
		t.Error("no snapshot was corrupted")
	}
}
