package coordinator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/protocol"
	"blindcohort/internal/replica"
)

const stepInterval = 20 * time.Millisecond

// Run drives the rounds whenever this replica is the leader, until ctx is done.
func (s *Service) Run(ctx context.Context) {
	for ctx.Err() == nil {
		if status := s.getLog().Status(); status.IsLeader && status.Serving {
			s.lead(ctx, status.Term)
		}
		waitForChange(ctx, nil, stepInterval)
	}
}

// driver proposes the transitions that depend on time or on the shards. Everything that it remembers
// is timing, so a new leader starts the current phase's window again and loses nothing else.
type driver struct {
	*Service
	monitor           *monitor
	watchedShardCount int

	cursor             protocol.Cursor
	roundAge, phaseAge time.Duration
	arrivals           arrivalTracker
	askCount           int // times that more dealers were asked in this phase
	releaseCount       int // releases at the last attempt to decode

	mutex      sync.Mutex // guards what the status reads
	waitingFor string
}

// lead drives the rounds for one term.
func (s *Service) lead(ctx context.Context, term uint64) {
	d := &driver{Service: s, monitor: &monitor{peers: s.peers, board: s.board, groups: map[string]*monitoredGroup{}}}
	ctx, cancel := context.WithCancel(ctx)
	defer d.monitor.tasks.Wait()
	defer cancel()
	defer s.driver.Store(nil)
	if s.getLog().Barrier(ctx) != nil {
		return
	}
	s.logger.Info("leading the coordinator", "term", term)
	for ctx.Err() == nil {
		status := s.getLog().Status()
		if !status.IsLeader || status.Term != term {
			return
		}
		state, superseded := s.state.Get()
		d.observeCursor(state.getCursor())
		next, waitingFor := d.trackMembers(ctx, state, status.Members), ""
		if next == nil {
			next, waitingFor = d.decide(ctx, state)
		}
		if next != nil {
			waitingFor = d.commit(ctx, next)
		}
		d.mutex.Lock()
		d.waitingFor = waitingFor
		d.mutex.Unlock()
		s.driver.Store(d)
		waitForChange(ctx, superseded, stepInterval)
	}
}

// commit proposes a command, and says what the round is waiting for if that fails.
func (d *driver) commit(ctx context.Context, next command) (waitingFor string) {
	finish, isFinish := next.(*finishRound)
	if isFinish {
		finish.Summary.Phases = d.getTimeline().listDurations(time.Now())
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if err := d.propose(ctx, next, nil); err != nil {
		return fmt.Sprintf("the coordinator to commit its next step: %v", err)
	}
	if isFinish {
		summary := &finish.Summary
		d.logger.Info("round finished", "round", summary.Round.String(), "outcome", summary.Outcome, "reason", summary.Reason,
			"roster_count", summary.RosterCount, "receipt_count", summary.ReceiptCount)
	}
	return ""
}

// observeCursor reads the clocks, and restarts the windows when the phase or the round has changed.
func (d *driver) observeCursor(cursor protocol.Cursor) {
	clock, now := d.getTimeline(), time.Now()
	d.roundAge, d.phaseAge = clock.getRoundAge(now), clock.getPhaseAge(now)
	if cursor != d.cursor {
		d.cursor, d.arrivals, d.askCount, d.releaseCount = cursor, arrivalTracker{}, 0, 0
		d.logger.Info("phase started", "round", cursor.Round.String(), "phase", cursor.Phase.String())
	}
}

// trackMembers keeps the monitor on the known replicas, and returns a command if a group's leader
// reports others.
func (d *driver) trackMembers(ctx context.Context, state *State, coordinator []replica.Member) command {
	d.monitor.trackGroup(ctx, control.CoordinatorGroup, coordinator)
	if !slices.Equal(coordinator, state.coordinator) {
		return &setMembers{control.CoordinatorGroup, coordinator}
	}
	for index, members := range state.shards {
		name := control.FormatShardGroup(index)
		d.monitor.trackGroup(ctx, name, members)
		if index == d.watchedShardCount {
			d.watchedShardCount++
			d.monitor.tasks.Go(func() { d.watchShard(ctx, index) })
			d.monitor.tasks.Go(func() { d.collectFaults(ctx, index) })
		}
		group := d.monitor.getGroup(name)
		// The leader may be a new member that the coordinator does not poll yet.
		var furthest control.ReplicaStatus
		for _, member := range group.Replicas {
			if member.IsServing && member.AppliedIndex > furthest.AppliedIndex {
				furthest = member.ReplicaStatus
			}
		}
		if len(furthest.Members) > 0 && !slices.Equal(furthest.Members, members) {
			return &setMembers{name, furthest.Members}
		}
	}
	return nil
}

// newStatus describes the cluster.
func (d *driver) newStatus(historyCount int) *control.Status {
	state := d.getState()
	shards := d.monitor.addShards(state.round.shardCount, state.bundle.Version)
	status := &control.Status{
		Round:           state.bundle.Version,
		Phase:           state.round.phase.String(),
		Step:            state.bundle.Step,
		Allowance:       state.allowance,
		HaltReason:      state.haltReason,
		Schedule:        state.schedule,
		RosterCount:     shards.rosterCount,
		TicketCount:     shards.ticketCount,
		ReceiptCount:    state.round.countReceipts(),
		Committee:       state.round.countResponses(),
		Groups:          []control.GroupStatus{d.monitor.getGroup(control.CoordinatorGroup)},
		StateLosses:     state.losses.records,
		MeterFaults:     state.listFaults().SelectKinds(control.ProvenKinds...),
		MeterSuspicions: state.listFaults().SelectKinds(control.SuspicionKinds...),
		History:         state.history[max(len(state.history)-historyCount, 0):],
	}
	if state.task != nil {
		status.Policy, status.Lease = &state.task.Policy, state.newLeaseStatus()
	}
	for index := range state.shards {
		status.Groups = append(status.Groups, d.monitor.getGroup(control.FormatShardGroup(index)))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	status.WaitingFor, status.PhaseSeconds = d.waitingFor, d.getTimeline().getPhaseAge(time.Now()).Seconds()
	return status
}

func (r *roundState) countResponses() control.CommitteeStatus {
	counts := control.CommitteeStatus{
		DealCount:        len(r.dealings),
		ReviewCount:      r.countMembers(hasAccepted),
		RangeCount:       r.rangeCount,
		EndorsementCount: len(r.endorsements),
		GateCount:        r.countMembers(hasSentGate),
		ReleaseCount:     r.countMembers(hasReleased),
	}
	if r.key != nil {
		counts.SignatureCount = len(r.key.Votes)
	}
	for index := range r.attestations {
		if r.findQuorum(index) != nil {
			counts.AttestedRangeCount++
		}
	}
	return counts
}
