package replica_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/replica"
	"blindcohort/internal/replica/core"
)

func TestCopyOfAGroupIsRefusedOnOtherAddresses(t *testing.T) {
	t.Parallel()
	original := startCluster(t, 3, nil)
	clone := original.stopAndCopy()
	for _, s := range clone.servers {
		clone.requireAddressRefusal(clone.getConfig(s), original.servers[0].PeerAddress)
	}
}

// The refused replica answers no queries until an operator replaces its directory.
func TestKnownIssueRebootedMembersWaitForARefusedDisk(t *testing.T) {
	t.Parallel()
	other, c := startCluster(t, 5, nil), startCluster(t, 3, nil)
	other.kill(other.servers[0])
	c.powerOffServers()
	config := c.getConfig(c.servers[0])
	config.Directory = other.servers[0].directory
	c.requireAddressRefusal(config, other.servers[0].PeerAddress)
	c.start(c.servers[1])
	c.start(c.servers[2])
	c.waitUntil("member 2 waits only for member 1", func() bool { return slices.Equal(c.servers[1].node.Load().GetStatus().AwaitedIDs, []uint64{1}) })

	c.servers[0].directory = t.TempDir()
	c.start(c.servers[0])
	c.waitUntilServing(c.servers...)
}

func TestAddressOfAReplacementIsCheckedAndTheWitnessKept(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	s, joining := c.servers[0], c.addServer()
	c.start(joining)
	c.waitUntil("member 3 is replaced", func() bool { return s.node.Load().ReplaceMember(c.newContext(), 3, joining.Member) == nil })
	c.kill(c.servers[2])
	c.kill(c.servers[1])
	// This command needs s, whose batch then has a commit index after the replacement.
	c.waitUntil("a command is committed", func() bool { return c.propose(c.newContext(), s, nil) == nil })
	c.kill(s)
	config := c.getConfig(s)
	config.Members[3].PeerAddress = c.servers[2].PeerAddress
	c.requireAddressRefusal(config, joining.PeerAddress)

	// A configuration from before the replacement contradicts nothing.
	c.configure = func(config *replica.Config) { config.Members = config.Members[:3] }
	c.start(s)
	c.requireAcknowledgedKeys(s, joining)
}

// runCopy returns a stopped copy of c whose first server has a further command. The copy has run in a network
// of its own, where the addresses of c lead to the copy's servers.
func (c *cluster) runCopy() *cluster {
	clone := c.stopAndCopy()
	members := c.getConfig(c.servers[0]).Members
	clone.configure = func(config *replica.Config) { clone.mapAddresses(config, members) }
	clone.lastKey.Store(1 << 32)
	clone.startServers()
	clone.kill(clone.servers[2])
	clone.waitUntil("the copy commits a command", func() bool { return clone.propose(clone.newContext(), clone.servers[0], nil) == nil })
	clone.powerOffServers()
	return clone
}

func TestDiskOfACopyWithTheSameAddressesIsRefused(t *testing.T) {
	t.Parallel()
	original := startCluster(t, 3, nil)
	clone := original.runCopy()
	original.startServers()
	s := original.servers[0]
	original.waitUntil("the original commits a command", func() bool { return original.propose(original.newContext(), s, nil) == nil })
	// Only a stored commit index shows that a member's log differs from the copy's. The next command
	// needs both other members, whose batches then have one.
	original.requireAcknowledgedKeys(original.servers...)
	original.kill(s)
	original.waitUntil("the other members commit a command", func() bool { return original.propose(original.newContext(), original.servers[1], nil) == nil })
	original.powerOffServers()

	s.directory = clone.servers[0].directory
	for _, member := range original.servers {
		original.start(member)
	}
	original.waitUntil("the copy's disk is refused", func() bool { return errors.Is(s.node.Load().Err(), core.ErrForeignHistory) })
	original.requireAcknowledgedKeys(original.servers[1:]...)
}

func TestStoppedGroupAdoptsNoCommandsOfItsCopy(t *testing.T) {
	t.Parallel()
	original := startCluster(t, 3, nil)
	original.waitUntil("the original commits a command", func() bool { return original.propose(original.newContext(), original.servers[0], nil) == nil })
	clone := original.runCopy()
	s, ownDirectory := original.servers[0], original.servers[0].directory
	s.directory = clone.servers[0].directory
	for _, member := range original.servers {
		original.start(member)
	}
	for _, member := range original.servers {
		original.waitUntilReason(member, "member 1 follows a restart of the whole group")
	}
	original.kill(s)
	s.directory = ownDirectory
	original.start(s)
	original.requireAcknowledgedKeys(original.servers...)
	for _, member := range original.servers {
		if key := clone.acknowledgedKeys[0]; slices.Contains(member.state.listKeys(), key) {
			t.Errorf("member %d has the copy's key %d", member.ID, key)
		}
	}
}

// requireAddressRefusal checks that Open fails, names storedAddress and the remedy, and adds or removes no file.
func (c *cluster) requireAddressRefusal(config replica.Config, storedAddress string) {
	c.Helper()
	listFiles := func() []string {
		paths, err := filepath.Glob(filepath.Join(config.Directory, "*"))
		c.requireNoError(err)
		return paths
	}
	expectedPaths := listFiles()
	node, err := replica.Open(config)
	if err == nil {
		node.Kill()
		c.Fatal("Open succeeded, expected a refusal")
	}
	if !strings.Contains(err.Error(), storedAddress) || !strings.Contains(err.Error(), "move it away") {
		c.Errorf("Open returned %q, expected the address %s and the remedy", err, storedAddress)
	}
	if paths := listFiles(); !slices.Equal(paths, expectedPaths) {
		c.Errorf("the files are %v, expected %v", paths, expectedPaths)
	}
}

// mapAddresses configures members, and routes their peer addresses to the servers of c.
func (c *cluster) mapAddresses(config *replica.Config, members []replica.Member) {
	dial := config.Dial
	config.Members = members
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		index := slices.IndexFunc(members, func(member replica.Member) bool { return member.PeerAddress == address })
		return dial(ctx, c.servers[index].PeerAddress)
	}
}

// stopAndCopy returns a stopped group on other addresses, with copies of the directories of c.
func (c *cluster) stopAndCopy() *cluster {
	c.powerOffServers()
	clone := newCluster(c.TB, c.tlsConfig)
	for _, s := range c.servers {
		c.requireNoError(os.CopyFS(clone.addServer().directory, os.DirFS(s.directory)))
	}
	return clone
}

func (c *cluster) powerOffServers() {
	for _, s := range c.servers {
		c.kill(s)
	}
	c.removeWitnesses()
}

func (c *cluster) startServers() {
	c.Helper()
	for _, s := range c.servers {
		c.start(s)
	}
	c.waitUntilServing(c.servers...)
}
