// Package replica runs one replica of a state machine that Raft replicates.
//
// Call [Bootstrap] once for each member of a new group. Then call [Open] at every start, pass inbound
// peer connections to [Node.ServeConn], and submit commands to any replica with [Node.Propose].
// A replica may come back with an old, empty or damaged disk: it catches up before it counts.
// docs/spec/replication.md states what is tolerated.
package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"blindcohort/internal/replica/core"
	"blindcohort/internal/replica/queue"
	"blindcohort/internal/replica/transport"
	"blindcohort/internal/replica/wal"
)

type (
	// Member is one replica of a group.
	Member = core.Member
	// StateMachine is the replicated state.
	StateMachine interface {
		core.StateMachine
		// EncodeStateLoss returns the command that records loss. The group commits it, possibly more
		// than once, before any member serves again. It may be called concurrently with the other methods.
		EncodeStateLoss(loss StateLoss) []byte
		// CheckCommand returns an error if command is corrupted; see integrity.go. It must not depend on
		// the state, and may be called concurrently with the other methods.
		CheckCommand(command []byte) error
		// IsJoinable reports whether proposals of command are retries of each other. Such a proposal gets the verdict
		// of an equal command that its replica has not applied yet, even if the leader has committed it before the
		// call. IsJoinable must not depend on the state, and may be called concurrently with the other methods.
		IsJoinable(command []byte) bool
	}
	// StateLoss says that a majority of the group had lost state, so acknowledged commands may be lost.
	StateLoss = core.StateLoss
	// Status describes a replica.
	Status = core.Status
)

// MaxCommandSize is the size limit of one command in bytes.
const MaxCommandSize = core.MaxCommandSize

var (
	// ErrUnavailable is wrapped by the error of a request to a replica that is recovering, has
	// stopped, lags behind its leader, or has had no leader for three seconds.
	ErrUnavailable = core.ErrUnavailable
	// ErrOverloaded is wrapped by the error of a proposal that exceeds Config.MaxPendingBytes.
	ErrOverloaded = core.ErrOverloaded

	errClosed = errors.New("closed")
)

// handoverTimeout limits how long Close waits for another member to become the leader.
const handoverTimeout = time.Second

// Node is a running replica. It is safe for concurrent use.
type Node struct {
	config    Config
	log       *wal.Log
	transport *transport.Transport

	// Only the event loop uses these.
	core    *core.Core
	waiters map[uint64]chan<- error // by sequence number

	events    *queue.Queue[func()] // run by the event loop
	writes    *queue.Queue[core.Write]
	tasks     *queue.Queue[core.Task]
	snapshots *queue.Queue[*core.Snapshot]
	releases  *queue.Queue[struct{}]

	status       atomic.Pointer[Status]
	availability atomic.Pointer[availability]
	pendingBytes atomic.Int64

	ctx  context.Context // ends when the replica starts to stop
	stop context.CancelCauseFunc
	done chan struct{}
	err  error // set before done is closed
}

// availability is one period in which the replica accepts requests.
type availability struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func newAvailability(parent context.Context) *availability {
	ctx, cancel := context.WithCancel(parent)
	return &availability{ctx, cancel}
}

// Bootstrap writes the initial state of a new group, whose members are config.Members. It refuses a
// directory that is not empty. The group first serves when all its members have been started.
func Bootstrap(config Config) error {
	config, err := config.resolve()
	if err != nil {
		return err
	}
	if membership := (core.Membership{Members: config.Members}); !membership.HasMember(config.ID) {
		return fmt.Errorf("replica: ID %d is not in Members", config.ID)
	}
	return wal.Bootstrap(config.getLogOptions(), config.Members)
}

// Open starts a replica. It returns before the replica serves; see [Node.GetStatus]. The state machine,
// which must be in its initial state, may be called before Open returns.
func Open(config Config) (*Node, error) {
	config, err := config.resolve()
	if err != nil {
		return nil, err
	}
	if config.StateMachine == nil || config.Dial == nil {
		return nil, errors.New("replica: StateMachine or Dial is nil")
	}
	options := config.getLogOptions()
	if options.Witness, err = config.prepareWitness(); err != nil {
		return nil, err
	}
	options.Incarnation = 1 + rand.Uint64N(math.MaxUint64)
	options.CheckCommand, options.CheckState = config.StateMachine.CheckCommand, config.checkDiskState
	log, state, err := wal.Open(options)
	if err != nil {
		return nil, err
	}
	config.Logger.Info("opened the log", "snapshot_index", state.Snapshot.Index,
		"entries", len(state.Entries), "term", state.Term, "witnessed", state.IsWitnessed, "history", state.History.ConfirmedIDs)

	n := &Node{
		config: config, log: log, waiters: map[uint64]chan<- error{}, done: make(chan struct{}),
		events: queue.New[func()](), writes: queue.New[core.Write](),
		tasks: queue.New[core.Task](), snapshots: queue.New[*core.Snapshot](), releases: queue.New[struct{}](),
	}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	n.availability.Store(newAvailability(n.ctx))
	n.availability.Load().cancel() // until the replica has caught up
	n.core = core.New(core.Config{
		ID: config.ID, Incarnation: options.Incarnation, Contacts: config.Members,
		Limits: config.getLimits(), Logger: config.Logger, EncodeStateLoss: config.StateMachine.EncodeStateLoss,
		IsJoinable: config.StateMachine.IsJoinable,
	}, state)
	n.transport = n.newTransport()
	n.flush()
	go n.run()
	return n, nil
}

// ServeConn receives from an authenticated inbound peer connection. It blocks until the connection
// fails or the replica stops, and closes the connection.
func (n *Node) ServeConn(connection net.Conn) { n.transport.Serve(connection) }

// Propose replicates the concatenation of parts. It retains a single part, which the caller must not modify
// afterwards, and copies several. It returns the verdict of
// StateMachine.Apply once the command is durable on a majority and applied on this replica. After
// ErrUnavailable, ErrOverloaded or the end of ctx, the command may or may not take effect later. After an
// error of StateMachine.CheckCommand it does not.
func (n *Node) Propose(ctx context.Context, parts ...[]byte) error {
	var size int64
	for _, part := range parts {
		size += int64(len(part))
	}
	if size > MaxCommandSize {
		return fmt.Errorf("replica: command size %d exceeds %d", size, MaxCommandSize)
	}
	defer n.pendingBytes.Add(-size)
	if total := n.pendingBytes.Add(size); total > n.config.MaxPendingBytes && total > size {
		return fmt.Errorf("%w: %d bytes of proposals are pending", ErrOverloaded, total-size)
	}
	checksum := core.ChecksumCommand(parts...)
	command := joinParts(parts)
	if err := n.config.StateMachine.CheckCommand(command); err != nil {
		return err
	}
	return n.runRequest(ctx, func() uint64 { return n.core.Propose(command, checksum) })
}

func joinParts(parts [][]byte) []byte {
	if len(parts) == 1 {
		return parts[0]
	}
	return bytes.Join(parts, nil)
}

// Barrier returns once this replica has applied every command that was committed before the call.
func (n *Node) Barrier(ctx context.Context) error { return n.runRequest(ctx, n.core.Read) }

// ReplaceMember replaces the member oldID, which may be down, and returns when replacement is a voter.
// The new replica is opened on an empty directory, before or after this call, with an ID that the
// group has never used. The replacement continues if ctx ends; repeating the call is harmless. Until
// the new replica has caught up, a call that changes either oldID or replacement supersedes the pending one,
// unless that has begun after the call. A call that changes both is refused.
func (n *Node) ReplaceMember(ctx context.Context, oldID uint64, replacement Member) error {
	if err := n.Barrier(ctx); err != nil { // an outdated membership could cause a refusal
		return err
	}
	return n.runRequest(ctx, func() uint64 { return n.core.Replace(core.Replacement{OldID: oldID, New: replacement}) })
}

// runRequest calls start in the event loop and waits for the result with the returned sequence number.
func (n *Node) runRequest(ctx context.Context, start func() uint64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	result := make(chan error, 1)
	var sequence uint64
	n.post(func() {
		sequence = start()
		n.waiters[sequence] = result
	})
	select {
	case err := <-result:
		return err
	case <-n.ctx.Done():
		return fmt.Errorf("%w: %s", ErrUnavailable, n.explainStop())
	case <-ctx.Done():
		n.post(func() {
			n.core.Cancel(sequence)
			delete(n.waiters, sequence)
		})
		return ctx.Err()
	}
}

// RequestSnapshot takes a snapshot soon and then frees the log before it. It does not block, and may
// be called from StateMachine.Apply.
func (n *Node) RequestSnapshot() { n.post(n.core.RequestSnapshot) }

// AdvanceWatermark declares that the current call of StateMachine.Apply or Restore, from which it must be
// called, has made all earlier states unfit for clients. A follower that has not applied the same command
// a second after its leader stops serving until it has.
func (n *Node) AdvanceWatermark() { n.post(n.core.AdvanceWatermark) }

// ClientCounts describes a sample of a replica's clients.
type ClientCounts = core.ClientCounts

// ReportClients sets the counts by which the other members judge this one's link to its clients.
func (n *Node) ReportClients(counts ClientCounts) { n.post(func() { n.core.ReportClients(counts) }) }

// ReportSaturation says that clients wait because their transfers fill this replica's link; see [core.Core.ReportSaturation].
func (n *Node) ReportSaturation() { n.post(n.core.ReportSaturation) }

// WatchAvailability returns a context that is done as soon as requests fail with ErrUnavailable or this
// replica is a degraded follower, which may be already. Whatever answers clients from the local state must stop then.
func (n *Node) WatchAvailability() context.Context { return n.availability.Load().ctx }

// GetStatus returns the replica's current status without waiting for it.
func (n *Node) GetStatus() Status {
	status := *n.status.Load()
	status.LogBytes = n.log.GetSize()
	if n.ctx.Err() != nil {
		status.Serving, status.IsLeader, status.LeaderID, status.Reason = false, false, 0, n.explainStop()
	}
	return status
}

func (n *Node) explainStop() string { return "stopped: " + context.Cause(n.ctx).Error() }

// Close hands over the leadership, if this replica has it, and stops the replica. It returns Err.
func (n *Node) Close() error {
	ctx, cancel := context.WithTimeout(n.ctx, handoverTimeout)
	defer cancel()
	n.post(func() {
		if !n.core.TransferLeadership() {
			cancel()
		}
	})
	ticker := time.NewTicker(core.TickInterval / 10)
	defer ticker.Stop()
	for ctx.Err() == nil {
		<-ticker.C
		if status := n.GetStatus(); !status.IsLeader && status.LeaderID != 0 {
			break
		}
	}
	n.stop(errClosed)
	<-n.done
	return n.err
}

// Done returns a channel that is closed when the replica has stopped and released its directory,
// after Close or a failure.
func (n *Node) Done() <-chan struct{} { return n.done }

// Err returns the failure that stopped the replica. It is nil before Done and after a clean Close.
func (n *Node) Err() error {
	select {
	case <-n.done:
		return n.err
	default:
		return nil
	}
}

// run starts the replica's goroutines and cleans up after them.
func (n *Node) run() {
	var group sync.WaitGroup
	for _, work := range []func() error{n.runEventLoop, n.runLogWriter, n.runStateMachine, n.runSnapshotWriter, n.runFileRemover} {
		group.Go(func() {
			if err := work(); err != nil {
				n.stop(err)
			}
		})
	}
	<-n.ctx.Done()
	n.transport.Close()
	group.Wait()
	if cause := context.Cause(n.ctx); !errors.Is(cause, errClosed) {
		n.config.Logger.Error("the replica has stopped", "error", cause)
		n.err = cause
	}
	if errors.Is(n.err, core.ErrStateLost) {
		n.err = errors.Join(n.err, n.log.DiscardWitness())
	}
	n.err = errors.Join(n.err, n.log.Close())
	close(n.done)
}
