package replica_test

import (
	"errors"
	"iter"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
	"blindcohort/internal/replica/core"
	"blindcohort/internal/replica/wal"
	"blindcohort/internal/tests/releasedtest"
)

// ignoringMachine accepts the coordinator's snapshots and commands.
type ignoringMachine struct{ replica.StateMachine }

func (ignoringMachine) Apply([]byte) error   { return nil }
func (ignoringMachine) Restore([]byte) error { return nil }

func (ignoringMachine) HashReplay([]byte, iter.Seq[[]byte]) (wire.Digest, error) {
	return wire.Digest{}, nil
}

// logBuffer collects the log lines of several replicas.
type logBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(data)
}

func (b *logBuffer) containsText(text string) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return strings.Contains(b.text.String(), text)
}

func TestReleasedGroupGetsAHistory(t *testing.T) {
	t.Parallel()
	releasesWithoutHistory := []releasedtest.Release{releasedtest.First, releasedtest.Second, releasedtest.Third}
	releasedtest.RunFor(t, releasesWithoutHistory, func(t *testing.T, release releasedtest.Release) {
		const group = "coordinator"
		extractDirectory := func(source releasedtest.Release, id uint64) string {
			return filepath.Join(source.ExtractArchive(t, "cluster.zip"), group, strconv.FormatUint(id, 10), "data")
		}
		readMembers := func(source releasedtest.Release) []replica.Member {
			log, state, err := wal.Open(wal.Options{
				FS: vfs.OS, Directory: extractDirectory(source, 1), Identity: wal.Identity{Group: group, ID: 1}, Logger: slog.New(slog.DiscardHandler),
			})
			releasedtest.Check(t, err)
			releasedtest.Check(t, log.Close())
			return state.Snapshot.Membership.Members
		}

		c, lines, members := newCluster(t, nil), new(logBuffer), readMembers(release)
		c.configure = func(config *replica.Config) {
			config.Group = group
			config.StateMachine, config.Logger = ignoringMachine{config.StateMachine}, slog.New(slog.NewTextHandler(lines, nil))
			c.mapAddresses(config, members)
		}
		for _, member := range members {
			directory := extractDirectory(release, member.ID)
			c.addServer().directory = directory
		}
		for _, s := range c.servers {
			c.start(s)
		}
		c.waitUntil("the group has a history", func() bool { return lines.containsText("starting a history") })
		for _, s := range c.servers {
			c.waitUntil("the member commits a command", func() bool { return c.propose(c.newContext(), s, nil) == nil })
		}

		restored := c.servers[0]
		c.kill(restored)
		restored.directory = extractDirectory(release, restored.ID)
		c.start(restored)
		c.waitUntil("the member's own copy is repaired", func() bool { return c.propose(c.newContext(), restored, nil) == nil })

		otherRelease := releasedtest.Third
		if release == otherRelease {
			otherRelease = releasedtest.Second
		}
		c.kill(restored)
		restored.directory, members = extractDirectory(otherRelease, restored.ID), readMembers(otherRelease)
		c.start(restored)
		c.waitUntil("another group's disk without a history is refused", func() bool { return errors.Is(restored.node.Load().Err(), core.ErrForeignHistory) })
	})
}
