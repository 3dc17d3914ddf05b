package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/replica/core"
	"blindcohort/internal/replica/wal"
)

const (
	defaultMaxPendingBytes = 128 << 20
	defaultSnapshotBytes   = 256 << 20
	inflightBytes          = 32 << 20
	batchBytes             = 1 << 20
	cacheBytes             = 32 << 20
	// segmentsPerSnapshot sets the segment size, and so how much of the log outlives a compaction.
	segmentsPerSnapshot = 8
	maxSegmentBytes     = 32 << 20
)

// Config configures a replica.
type Config struct {
	// FS holds Directory. The default is vfs.OS.
	FS vfs.FS
	// Directory holds the log and the snapshot. It is created if missing.
	Directory string
	// WitnessDirectory, which is always on the real file system, holds the evidence that lets a restarted
	// process skip the rejoin rule. It does so only in a tmpfs that does not hold Directory. It must not be shared
	// with another deployment. Empty disables the witness; so does an operating system without a boot ID.
	WitnessDirectory string
	// Group names the Raft group. Disks and peers of another group are refused.
	Group string
	ID    uint64
	// Members is the initial membership for Bootstrap. For Open it is who to contact when the disk is
	// empty or outdated; the membership in the log takes precedence. If the two give a member different
	// peer addresses, Open fails.
	Members      []Member
	StateMachine StateMachine
	// CheckSnapshot, unless nil, returns an error if a snapshot's data, which it must neither retain nor modify, is from
	// another deployment. Open calls it for a disk without a history ID, before it changes that disk.
	CheckSnapshot func(data []byte) error
	// Dial connects to a PeerAddress. The caller adds TLS, best over coalesce.Wrap. The other end
	// passes the connection to Node.ServeConn.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Logger may be nil.
	Logger *slog.Logger
	// MaxPendingBytes bounds the commands that are proposed but not yet applied, on each replica and
	// in the leader's log. The default is 128 MiB.
	MaxPendingBytes int64
	// SnapshotBytes is the log growth between automatic snapshots. The default is 256 MiB.
	SnapshotBytes int64
}

// resolve checks c and returns it with the defaults filled in.
func (c Config) resolve() (Config, error) {
	switch {
	case c.Directory == "":
		return c, errors.New("replica: Directory is empty")
	case c.Group == "":
		return c, errors.New("replica: Group is empty")
	case c.ID == 0:
		return c, errors.New("replica: ID is 0, expected at least 1")
	case c.MaxPendingBytes < 0 || c.SnapshotBytes < 0:
		return c, fmt.Errorf("replica: MaxPendingBytes %d or SnapshotBytes %d is negative", c.MaxPendingBytes, c.SnapshotBytes)
	}
	if err := core.ValidateMembers(c.Members); err != nil {
		return c, fmt.Errorf("replica: Members: %w", err)
	}
	if c.FS == nil {
		c.FS = vfs.OS
	}
	c.Members = slices.SortedFunc(slices.Values(c.Members), func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.MaxPendingBytes = cmp.Or(c.MaxPendingBytes, defaultMaxPendingBytes)
	c.SnapshotBytes = cmp.Or(c.SnapshotBytes, defaultSnapshotBytes)
	return c, nil
}

// checkDiskState returns an error if state is from another deployment.
func (c *Config) checkDiskState(state *core.DiskState) error {
	err := c.checkPeerAddresses(state)
	if err != nil || c.CheckSnapshot == nil || len(state.History.ConfirmedIDs) > 0 || state.Snapshot.Index <= core.BootstrapIndex {
		return err
	}
	return c.CheckSnapshot(state.Snapshot.Data)
}

// checkPeerAddresses returns an error if Members and the last committed membership of state give a member different peer
// addresses. A member's address never changes, so the disk may be from another deployment. History IDs cannot replace this
// check: a copy of a deployment has the original's IDs, and would dial the original's replicas.
func (c *Config) checkPeerAddresses(state *core.DiskState) error {
	membership := &state.Snapshot.Membership
	for _, entry := range state.Entries {
		if entry.Membership != nil && entry.Index <= state.CommitIndex {
			membership = entry.Membership
		}
	}
	for _, stored := range membership.Members {
		for _, configured := range c.Members {
			if configured.ID == stored.ID && configured.PeerAddress != stored.PeerAddress {
				return fmt.Errorf("member %d has the peer address %q in the data directory %s, but %q in the configuration: "+
					"if the directory is from another deployment, move it away, and start the replica on its own or an empty one; "+
					"otherwise configure the stored address, since only a replacement moves a member",
					stored.ID, stored.PeerAddress, c.Directory, configured.PeerAddress)
			}
		}
	}
	return nil
}

func (c *Config) getLimits() core.Limits {
	return core.Limits{
		PendingBytes: c.MaxPendingBytes, InflightBytes: inflightBytes, BatchBytes: batchBytes,
		CacheBytes: cacheBytes, SnapshotBytes: c.SnapshotBytes,
	}
}

func (c *Config) getLogOptions() wal.Options {
	return wal.Options{
		FS: c.FS, Directory: c.Directory, Identity: wal.Identity{Group: c.Group, ID: c.ID},
		SegmentBytes: min(max(c.SnapshotBytes/segmentsPerSnapshot, vfs.BlockSize), maxSegmentBytes), Logger: c.Logger,
	}
}
