// Package core is the logic of one replica, free of I/O, goroutines and clocks: Raft, the rejoin
// rule, forwarding of requests, snapshots and member replacement.
//
// A driver passes in ticks, messages, requests and completions, and then calls [Core.Flush] to learn
// what to send, write and apply. Package replica drives it with sockets and disks, and package
// simulation with a seeded schedule. A Core is deterministic and not safe for concurrent use.
package core

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
)

var (
	// ErrUnavailable is wrapped by the error of a request to a replica that is not serving.
	ErrUnavailable = errors.New("replica is unavailable")
	// ErrOverloaded is wrapped by the error of a proposal that would exceed Limits.PendingBytes.
	ErrOverloaded = errors.New("replica is overloaded")
	// ErrStateLost is wrapped by Output.Err if the leader shows that acknowledged entries are missing
	// although the witness matched the disk.
	ErrStateLost = errors.New("the disk lacks entries that this replica has acknowledged")
)

// Limits bound the memory and disk space of a replica.
type Limits struct {
	PendingBytes  int64 // commands that are in the leader's log but not yet applied
	InflightBytes int64 // commands sent to one follower but not yet acknowledged
	BatchBytes    int64 // commands in one message or task; at most InflightBytes
	CacheBytes    int64 // committed commands kept in memory
	SnapshotBytes int64 // log growth that triggers a snapshot
}

// Config configures a [Core].
type Config struct {
	ID          uint64
	Incarnation uint64   // random and not 0; it also seeds the election timer
	Contacts    []Member // queried at start in addition to the members that the disk names
	Limits      Limits
	Logger      *slog.Logger
	// EncodeStateLoss returns the command that tells the state machine of a loss.
	EncodeStateLoss func(StateLoss) []byte
	// IsJoinable, unless nil, reports whether proposals of command are retries of each other; see retries.go.
	IsJoinable func(command []byte) bool
}

// Output is the work that a [Core] passes to its driver.
type Output struct {
	Messages []Message // to send, after loading the commands and snapshots that are only on disk
	Writes   []Write   // to make durable in order, followed by [Core.FinishWrites]
	Tasks    []Task    // to run in order, each followed by [Core.FinishTask]
	Results  []Result  // of finished requests
	Contacts []Member  // newly learned recipients of Messages, which Status.Members may lack
	Err      error     // if not nil, the replica must stop and discard its witness
}

// Core is the state of one incarnation of a replica.
type Core struct {
	config    Config
	output    Output
	tickCount int64

	raft      *raft.RawNode // nil until step 3 of the rejoin rule is done
	role      raft.StateType
	leaderID  uint64
	hardState HardState
	log       memoryLog
	// stableIndex is the last index that is both committed and durable here.
	stableIndex   uint64
	membership    Membership // as of stableIndex
	lineage       Lineage    // ends at stableIndex
	snapshot      Snapshot   // the newest one, without Data
	pendingWrites []pendingWrite
	// writtenCommitIndex is the HardState.CommitIndex of the last queued write.
	writtenCommitIndex uint64

	rejoin    rejoinState
	history   historyState
	starts    startState
	loss      lossState
	election  electionState
	requests  requestState
	applier   applierState
	followers followerState
	lag       lagState
	health    healthState
}

// New returns the Core of a replica that has found state on its disk.
func New(config Config, state DiskState) *Core {
	c := &Core{
		config:      config,
		hardState:   state.HardState,
		log:         newMemoryLog(state.Snapshot.Position),
		stableIndex: state.CommitIndex,
		membership:  state.Snapshot.Membership,
		lineage:     state.Snapshot.getLineage(),
		snapshot:    state.Snapshot,
		election:    electionState{random: rand.New(rand.NewPCG(config.Incarnation, config.ID))},
		rejoin:      rejoinState{fencedCount: len(state.FencedIDs)},
		starts:      startState{durable: state.Starts, reported: map[uint64]Start{}},
		loss:        lossState{hasLostState: state.HasLostState, isBootstrapped: state.Term == bootstrapTerm},
		requests:    requestState{proposals: map[uint64]*proposal{}},
		health:      healthState{peers: map[uint64]*peerHealth{}},
		followers:   followerState{lastHeardTicks: map[uint64]int64{}, lastAppends: map[uint64]appendID{}},
	}
	c.snapshot.Data, c.writtenCommitIndex = nil, state.CommitIndex
	for _, entry := range state.Entries {
		if c.log.append(logEntry{Entry: entry}); entry.Index <= c.stableIndex {
			c.lineage.addEntry(&entry)
		}
	}
	if membership := c.log.findMembership(c.snapshot.Index, c.stableIndex); membership != nil {
		c.membership = *membership
	}
	if !c.hasHistory() {
		c.hardState.History = History{} // a disk without entries can join any history
	}
	c.history.durableIDs = c.hardState.History.StoredIDs
	c.dispatchRestore(state.Snapshot)
	c.requestStateDigest(c.snapshot.Position)
	c.startRejoin(state.IsWitnessed)
	return c
}

// Tick advances the timers by [TickInterval].
func (c *Core) Tick() {
	c.tickCount++
	c.tickRejoin()
	if c.raft == nil {
		return
	}
	c.tickHealth()
	c.tickElection()
	c.tickLag()
	c.tickRequests()
	c.tickReplacement()
	c.compactLog()
	c.storeCommitIndex()
}

// Step handles a message from another replica.
func (c *Core) Step(message Message) {
	c.inheritHistory(message.History)
	for _, state := range message.Lineage.States {
		c.requestStateDigest(state.Position)
	}
	switch {
	case message.Kind == KindQuery:
		c.handleQuery(&message)
	case message.Kind == KindReport:
		message.Report.history, message.Report.lineage = message.History, message.Lineage
		c.handleReport(message.From, message.Request, message.Report)
	case c.raft == nil || c.output.Err != nil: // rejoin rule, step 1
		if message.Kind == KindHeartbeat && !c.rejoin.hasPosition && !c.hardState.History.isCompatible(message.History) && c.hasHistory() {
			c.history.hasForeignLeader = true
		}
	case !c.acceptHistory(&message):
	case message.Kind == KindHealth:
		c.handleHealthReport(message.From, message.Health)
	case message.Kind == KindProbe:
		c.send(Message{Kind: KindProbeEcho, To: message.From, Request: message.Request, PaddingSize: message.PaddingSize})
	case message.Kind == KindProbeEcho:
		c.handleProbeEcho(&message)
	case message.Kind == KindForward:
		c.handleForward(&message)
	case message.Kind == KindNotLeader, message.Kind == KindOverload:
		c.handleRefusal(message.Kind, message.Request)
	case message.Kind == KindReplace:
		c.beginReplacement(*message.Replacement, message.MembershipVersion)
	default:
		c.stepRaft(message)
	}
}

// ReportLoss tells the Core that bulk messages to the member id may have been lost.
func (c *Core) ReportLoss(id uint64) {
	if c.raft == nil {
		return
	}
	c.raft.ReportUnreachable(id)
	c.raft.ReportSnapshot(id, raft.SnapshotFailure)
	if id == c.leaderID {
		c.retryProposals(func(p *proposal) bool { return p.state == proposalForwarded })
	}
}

// ReportSnapshotSent tells the Core that a snapshot for the member id has been written to its connection.
// The leader sends that member no entries between a snapshot and this call or [Core.ReportLoss].
func (c *Core) ReportSnapshotSent(id uint64) { c.raft.ReportSnapshot(id, raft.SnapshotFinish) }

// Flush returns the work that has accumulated since its last call.
func (c *Core) Flush() Output {
	if c.raft != nil {
		c.dispatchRequests()
	}
	c.takeStateLossResult()
	c.dispatchTasks()
	c.log.evict(min(c.stableIndex, c.applier.applied.Index), c.config.Limits.CacheBytes)
	c.log.evict(c.stableIndex, max(c.config.Limits.CacheBytes, c.config.Limits.PendingBytes)) // retries are compared with unapplied commands
	output := c.output
	c.output = Output{Err: output.Err}
	return output
}

func (c *Core) stepRaft(message Message) {
	if message.Kind == KindPreVote && c.membership.isRetired(message.From) {
		c.sendReport(message.From, RequestID{}) // tells the sender of its removal
	}
	if c.isVoteForbidden(&message) || c.isFenced(&message) || c.isIgnoredAsDegraded(&message) || c.isObsoletePreVoteResponse(&message) {
		return
	}
	if message.isVoteRequest() && !message.Lineage.mayContain(&c.lineage) {
		c.resolveRivalry(&message)
		return // within one history, such a candidate cannot win anyway
	}
	if message.Kind == KindHeartbeat && message.Term >= c.hardState.Term && message.CommitIndex > c.log.getLast().Index {
		c.output.Err = fmt.Errorf("%w: leader %d has its acknowledgement of index %d, but the log ends at index %d",
			ErrStateLost, message.From, message.CommitIndex, c.log.getLast().Index)
		return
	}
	c.followers.lastHeardTicks[message.From] = c.tickCount
	if message.Kind == KindReadIndex && c.isReadIndexStale() {
		return // the sender repeats it
	}
	c.adoptLeaderStart(&message)
	c.restoreOwnCommands(&message)
	c.prepareForPreVote(&message)
	// The only possible error is for a response from a former member.
	_ = c.raft.Step(message.toRaft())
	if message.Snapshot != nil {
		message.Snapshot.History = c.hardState.History
	}
	input := readyInput{snapshot: message.Snapshot}
	for _, entry := range message.Entries {
		input.entries = append(input.entries, logEntry{Entry: entry})
	}
	c.handleReady(input)
	c.resetElectionTimer(&message)
	c.recordLeaderState(&message)
	c.resolveRivalry(&message)
}

func (c *Core) send(message Message) {
	switch message.From, message.History = c.config.ID, c.hardState.History; {
	case message.Kind == KindQuery:
		message.History, message.Lineage, message.Start = *c.getQueryHistory(), c.lineage, c.getStartProposal()
	case message.isFromLeader():
		message.Start = c.hardState.Starts.Confirmed
	case message.Kind == KindReport:
		message.Lineage = message.Report.lineage
	case message.isVoteRequest():
		message.Lineage = c.getLogLineage()
	}
	c.output.Messages = append(c.output.Messages, message)
}

func (c *Core) startRaft() {
	const maxInflightMessages = 8192
	limits := c.config.Limits
	node, err := raft.NewRawNode(&raft.Config{
		ID:                 c.config.ID,
		ElectionTick:       electionTicks,
		HeartbeatTick:      heartbeatTicks,
		Storage:            raftStorage{c},
		Applied:            c.stableIndex,
		AsyncStorageWrites: true,
		MaxSizePerMsg:      uint64(limits.BatchBytes / placeholderScale),
		MaxInflightMsgs:    maxInflightMessages,
		MaxInflightBytes:   uint64(limits.InflightBytes / placeholderScale),
		CheckQuorum:        true,
		PreVote:            true,
		StepDownOnRemoval:  true,
		Logger:             raftLogger{c.config.Logger},
	})
	if err != nil {
		c.output.Err = fmt.Errorf("start Raft: %w", err)
		return
	}
	c.raft = node
	c.advanceDiskVersion()
	c.election.lastLeaderTick = c.tickCount
	c.scheduleCampaign(0)
}
