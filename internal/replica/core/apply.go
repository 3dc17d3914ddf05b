package core

import (
	"fmt"
	"iter"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"blindcohort/internal/protocol/wire"
)

// maxPendingTasks bounds the commands that the driver holds for a slow state machine.
const maxPendingTasks = 8

// StateMachine is the replicated state. All its methods are called from one goroutine.
type StateMachine interface {
	// Apply executes a committed command, which it may retain and must not modify. It must be
	// deterministic, and idempotent because a command can be committed more than once. The error is
	// the verdict for the proposer, not a failure of the replica.
	Apply(command []byte) error
	// Snapshot returns the encoded state, which the state machine must not modify afterwards. It returns nil while the
	// state is too large. The log then grows until the next [Core.RequestSnapshot].
	Snapshot() []byte
	// Restore replaces the state with that of snapshot, which it may retain, and modify after the call.
	Restore(snapshot []byte) error
	// HashReplay returns a digest of the state that commands produce from snapshot, or from the initial state if
	// snapshot is empty. The digest must not depend on which of the commands a snapshot has replaced, even one of
	// an earlier release. The current state stays unchanged.
	HashReplay(snapshot []byte, commands iter.Seq[[]byte]) (wire.Digest, error)
}

// Disk gives a [Task] what is not in memory. Its errors may wrap [ErrReleased].
type Disk interface {
	ReadCommand(position Position) ([]byte, error)
	ReadSnapshot(index uint64) (Snapshot, error)
}

// Task is one call or batch of calls to the state machine. Exactly one field is set.
type Task struct {
	Entries []Entry   // to apply
	Restore *Snapshot // to restore
	Take    *Snapshot // to complete with the current state
	Hash    *Replay   // to hash
}

// TaskResult is the outcome of a [Task].
type TaskResult struct {
	// Snapshot, if not nil, is to be made durable, followed by [Core.FinishSnapshot].
	Snapshot *Snapshot
	task     Task
	verdicts []error      // for task.Entries
	state    *StateDigest // for task.Hash
}

// Run executes the task.
func (t Task) Run(machine StateMachine, disk Disk) (TaskResult, error) {
	result := TaskResult{task: t, verdicts: make([]error, len(t.Entries))}
	for index, entry := range t.Entries {
		if err := loadCommand(&entry, disk); err != nil {
			return result, fmt.Errorf("apply a committed command: %w", err)
		}
		if entry.Request.Sequence != 0 {
			result.verdicts[index] = machine.Apply(entry.Command)
			if err := entry.CheckDigest(entry.Command); err != nil {
				return result, fmt.Errorf("a command has changed while it was applied: %w", err)
			}
		}
	}
	if t.Restore != nil && t.Restore.Index > BootstrapIndex {
		if err := restoreSnapshot(machine, t.Restore); err != nil {
			return result, fmt.Errorf("restore the snapshot at index %d: %w", t.Restore.Index, err)
		}
	}
	if t.Take != nil {
		data := machine.Snapshot()
		if data == nil {
			return result, nil
		} else if len(data) > MaxSnapshotSize {
			return result, fmt.Errorf("snapshot size %d exceeds %d", len(data), MaxSnapshotSize)
		}
		result.Snapshot = new(*t.Take)
		result.Snapshot.SetData(data)
	}
	var err error
	if t.Hash != nil {
		result.state, err = t.Hash.hashState(machine, disk)
	}
	return result, err
}

// loadCommand reads the command of entry if it is only on disk, and checks its digest.
func loadCommand(entry *Entry, disk Disk) (err error) {
	if !entry.IsLoaded() {
		if entry.Command, err = disk.ReadCommand(entry.Position); err != nil {
			return err
		}
	}
	return entry.CheckDigest(entry.Command)
}

// restoreSnapshot checks the digest afterwards too, because the data may change while it is decoded.
func restoreSnapshot(machine StateMachine, snapshot *Snapshot) error {
	if err := snapshot.CheckDigest(); err != nil {
		return err
	}
	if err := machine.Restore(snapshot.Data); err != nil {
		return err
	}
	return snapshot.CheckDigest()
}

type applierState struct {
	applied      Position
	dispatched   Position   // what applied will be after the pending tasks
	membership   Membership // as of dispatched
	pendingCount int        // of tasks
	installCount int        // of the leader's snapshots that are being written

	isSnapshotRequested bool
	isSnapshotPending   bool
	isSnapshotDeclined  bool // by the state machine, at the last attempt
}

// RequestSnapshot takes a snapshot as soon as possible, and then releases the log before it.
func (c *Core) RequestSnapshot() {
	c.applier.isSnapshotRequested, c.applier.isSnapshotDeclined = true, false
}

func (c *Core) queueTask(task Task) {
	c.output.Tasks = append(c.output.Tasks, task)
	c.applier.pendingCount++
}

func (c *Core) dispatchRestore(snapshot Snapshot) {
	c.applier.dispatched, c.applier.membership = snapshot.Position, snapshot.Membership
	c.queueTask(Task{Restore: &snapshot})
}

// installSnapshot replaces the log with the leader's snapshot. It returns the function to call once
// the snapshot is durable; the state machine may modify the data after that.
func (c *Core) installSnapshot(snapshot Snapshot) func() {
	c.config.Logger.Info("installing a snapshot", "index", snapshot.Index, "bytes", snapshot.Size)
	c.snapshot = snapshot
	c.snapshot.Data = nil
	c.log, c.stableIndex, c.membership = newMemoryLog(snapshot.Position), snapshot.Index, snapshot.Membership
	c.lineage = snapshot.getLineage()
	c.applier.installCount++
	return func() {
		c.applier.installCount--
		c.dispatchRestore(snapshot)
		c.checkRecovery()
	}
}

func (c *Core) dispatchTasks() {
	applier := &c.applier
	for applier.installCount == 0 && applier.pendingCount < maxPendingTasks {
		switch {
		case c.isSnapshotDue():
			applier.isSnapshotRequested, applier.isSnapshotPending = false, true
			origins := slices.DeleteFunc(slices.Clone(c.lineage.Origins), func(origin Origin) bool { return origin.Index > applier.dispatched.Index })
			c.queueTask(Task{Take: &Snapshot{Position: applier.dispatched, Membership: applier.membership, Origins: origins, History: c.hardState.History}})
		case applier.dispatched.Index < c.stableIndex:
			c.dispatchEntries()
		default:
			// A request that the existing snapshot satisfies must not linger.
			applier.isSnapshotRequested = applier.isSnapshotRequested && applier.dispatched.Index > c.snapshot.Index
			return
		}
	}
}

func (c *Core) dispatchEntries() {
	var entries []Entry
	for weight := int64(0); c.applier.dispatched.Index < c.stableIndex && weight < c.config.Limits.BatchBytes; {
		entry := c.log.getEntry(c.applier.dispatched.Index + 1).Entry
		entries, c.applier.dispatched = append(entries, entry), entry.Position
		weight += entry.getWeight()
		if entry.Membership != nil {
			c.applier.membership = *entry.Membership
		}
	}
	c.queueTask(Task{Entries: entries})
}

// isSnapshotOutdated reports whether the group has a member that the snapshot does not list.
func (c *Core) isSnapshotOutdated() bool {
	for _, member := range c.membership.Members {
		if !c.snapshot.Membership.HasMember(member.ID) {
			return true
		}
	}
	return false
}

func (c *Core) isSnapshotDue() bool {
	applier := &c.applier
	if applier.isSnapshotPending || applier.isSnapshotDeclined && !applier.isSnapshotRequested || applier.dispatched.Index <= c.snapshot.Index {
		return false
	}
	growth := c.log.sumWeightAfter(c.snapshot.Index) - c.log.sumWeightAfter(applier.dispatched.Index)
	// A disk whose log is damaged has only the history of its snapshot.
	lacksHistoryID := c.snapshot.Index > BootstrapIndex && !isSubset(c.hardState.History.ConfirmedIDs, c.snapshot.History.ConfirmedIDs)
	return applier.isSnapshotRequested || lacksHistoryID || growth >= c.getSnapshotInterval() ||
		(applier.membership.Version == c.membership.Version && c.isSnapshotOutdated())
}

// getSnapshotInterval returns the log growth between automatic snapshots. Twice the snapshot's size
// limits the write amplification of a large state to 1.5.
func (c *Core) getSnapshotInterval() int64 {
	return max(c.config.Limits.SnapshotBytes, 2*int64(c.snapshot.Size))
}

// FinishTask passes in the result of the oldest unfinished task.
func (c *Core) FinishTask(result TaskResult) {
	applier := &c.applier
	applier.pendingCount--
	if result.task.Hash != nil {
		c.finishStateDigest(result.state)
	}
	if result.task.Take != nil && result.Snapshot == nil {
		applier.isSnapshotPending, applier.isSnapshotDeclined = false, true
	}
	previousTerm := applier.applied.Term
	for index, entry := range result.task.Entries {
		applier.applied = entry.Position
		c.finishAppliedProposals(entry.Request, result.verdicts[index])
	}
	if snapshot := result.task.Restore; snapshot != nil {
		applier.applied = snapshot.Position
		c.retryProposals(func(*proposal) bool { return true }) // the snapshot may hide their entries
		c.releaseLog(snapshot.Index)
	}
	c.updateWatermark()
	if term := applier.applied.Term; term > previousTerm {
		// What an earlier leader has not committed by now is lost. Waiting for this moment instead
		// of the election avoids committing the other proposals twice.
		c.retryProposals(func(p *proposal) bool { return p.term < term })
	}
}

// FinishSnapshot tells the Core that the snapshot of a [TaskResult] is durable.
func (c *Core) FinishSnapshot(snapshot Snapshot) {
	c.applier.isSnapshotPending = false
	if snapshot.Index > c.snapshot.Index {
		c.retryWithheldSnapshots()
		c.snapshot = snapshot
		c.snapshot.Data = nil
		c.compactLog()
	}
}

// retryWithheldSnapshots ends the wait of the members that c.snapshot does not list. Only they wait for the next snapshot,
// because the state machine may decline that until it has applied a command, which the other members must commit.
func (c *Core) retryWithheldSnapshots() {
	for _, member := range c.membership.Members {
		if c.raft != nil && !c.snapshot.Membership.HasMember(member.ID) {
			c.raft.ReportSnapshot(member.ID, raft.SnapshotFailure)
		}
	}
}

// compactLog drops the entries that the snapshot covers, unless an active follower lacks some and gets them
// sooner than the snapshot.
func (c *Core) compactLog() {
	index := c.snapshot.Index
	if index <= c.log.getBaseIndex() {
		return
	}
	maxWeight := int64(c.snapshot.Size) + c.config.Limits.InflightBytes // those in flight are sent either way
	c.visitActiveFollowers(func(_ uint64, progress tracker.Progress) {
		neededIndex := progress.Match
		if progress.State != tracker.StateReplicate {
			neededIndex = progress.Next - 1 // after a snapshot in transit, its index
		}
		if neededIndex >= c.log.getBaseIndex() && c.log.sumWeightAfter(neededIndex)-c.log.sumWeightAfter(c.snapshot.Index) <= maxWeight {
			index = min(index, neededIndex)
		}
	})
	if index > c.log.getBaseIndex() {
		c.log.compact(index)
		c.releaseLog(index)
	}
}

// releaseLog lets the disk delete the entries up to index, and all but the newest snapshot.
func (c *Core) releaseLog(index uint64) {
	if index > BootstrapIndex {
		c.queueWrite(Write{CompactIndex: index, SnapshotIndex: c.snapshot.Index}, nil)
	}
}
