package coordinator

import (
	"context"
	"errors"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
)

// leaders runs the real planner twice, as the leader and as a deposed one, against a model of the shards.
type leaders struct {
	now              time.Time
	timeline         timeline
	current, deposed leader
	isProposing      bool // the current leader is waiting for a verdict
	isShardDown      bool
	rounds           map[protocol.RoundID]*shardRound
}

type leader struct {
	planner
	// rosterScale multiplies a full roster in this leader's observations, so that two leaders choose
	// different range counts for one round.
	rosterScale      int
	hasComparedShard bool
}

// shardRound is what all shards together have of one round.
type shardRound struct {
	rosterCount, receiptCount       int
	maxRosterCount, maxReceiptCount int // while there are faults
	hasLostState                    bool
}

func (s *simulation) createLeaders() {
	now := protocoltest.NewTask(1).Policy.GetStartTime()
	s.leaders = leaders{now: now, timeline: timeline{{time: now}}, current: s.newLeader(), deposed: s.newLeader(), rounds: map[protocol.RoundID]*shardRound{}}
}

func (s *simulation) newLeader() leader {
	return leader{planner{random: s.random.Rand, crypto: placeholderCrypto{}}, 1 + s.random.IntN(2)*protocol.TargetRangeSize/protocoltest.RosterSize, false}
}

func (s *simulation) getShardRound(id protocol.RoundID) *shardRound {
	if s.leaders.rounds[id] == nil {
		drawLimit := func() int {
			if s.random.DrawEvent(0.25) {
				return s.random.IntN(protocoltest.RosterSize)
			}
			return protocoltest.RosterSize
		}
		s.leaders.rounds[id] = &shardRound{maxRosterCount: drawLimit(), maxReceiptCount: drawLimit()}
	}
	return s.leaders.rounds[id]
}

// advanceShards lets time pass and meters arrive.
func (s *simulation) advanceShards() {
	l, state := &s.leaders, s.group.GetLeaderState()
	l.now = l.now.Add(time.Duration(s.random.IntN(1000)) * time.Millisecond)
	round := s.getShardRound(state.bundle.Version)
	switch draw := s.random.Float64(); {
	case !s.group.IsFaulty:
		l.isShardDown = false
	case draw < 0.03, draw > 0.8 && state.round.phase == protocol.PhaseUpload: // its window is minutes long
		l.now = l.now.Add(time.Duration(s.random.IntN(120)) * time.Second)
	case draw < 0.04:
		l.isShardDown = true
	case draw < 0.045 && state.round.phase != protocol.PhaseIdle:
		round.hasLostState = true
	case draw < 0.06:
		l.current, l.deposed, l.isProposing = s.newLeader(), l.current, false
		s.coverage["new leaders"]++
	case draw < 0.3:
		l.isShardDown = false
	}
	l.timeline = l.timeline.advance(state.getCursor(), l.now)
	arrivalCount := s.random.IntN(s.random.IntN(protocoltest.RosterSize) + 1)
	maxRosterCount, maxReceiptCount := protocoltest.RosterSize, protocoltest.RosterSize
	if s.group.IsFaulty {
		maxRosterCount, maxReceiptCount = max(round.maxRosterCount, round.rosterCount), round.maxReceiptCount
	}
	switch {
	case l.isShardDown:
	case state.round.phase == protocol.PhaseCheckIn:
		round.rosterCount = min(round.rosterCount+arrivalCount, maxRosterCount)
	case state.round.phase == protocol.PhaseUpload && round.receiptCount < maxReceiptCount && arrivalCount > 0:
		round.receiptCount = min(round.receiptCount+arrivalCount, maxReceiptCount)
	}
}

func (s *simulation) newObservations(state *State, observer *leader) *observations {
	l, round, counts := &s.leaders, s.getShardRound(state.bundle.Version), state.round.countResponses()
	observed := &observations{
		now: l.now, roundAge: l.timeline.getRoundAge(l.now), phaseAge: l.timeline.getPhaseAge(l.now),
		shards:           shardTotals{rosterCount: round.rosterCount, ticketCount: round.rosterCount, receiptCount: round.receiptCount},
		members:          memberActivity{requestCount: counts.DealCount + counts.ReviewCount + counts.SignatureCount + counts.ConfirmationCount},
		shareReports:     s.listShareReports(state),
		hasComparedShard: observer.hasComparedShard,
	}
	if round.rosterCount == protocoltest.RosterSize {
		observed.shards.rosterCount *= observer.rosterScale * state.round.shardCount
	}
	if l.isShardDown {
		observed.shards.unavailable = []string{control.FormatShardGroup(0)}
	}
	if !s.group.IsFaulty { // a replacement or a timeout would hide a committee that is stuck
		observed.roundAge, observer.clock.TimeoutAge, observed.members.openRequestCount = 0, 0, 1
	}
	return observed
}

// stepDriver acts as the leader or, on a lagging replica's state, as a deposed one.
func (s *simulation) stepDriver() {
	s.advanceShards()
	l := &s.leaders
	state, actor := s.group.GetLeaderState(), &l.current
	if s.group.IsFaulty && s.random.DrawEvent(0.2) {
		state, actor = s.group.DrawState(), &l.deposed
	} else if l.isProposing {
		return
	}
	next := resolveTransition(context.Background(), &actor.planner, simulatedShards{s, actor, state}, state, s.newObservations(state, actor))
	if next.command == nil {
		if s.group.IsFaulty && s.random.DrawEvent(0.05) {
			s.group.Propose(&recordClockWithArrivals{recordClock{actor.cursor, actor.clock}}, nil, nil)
		}
		return
	}
	s.checkProposal(state, next.command)
	l.isProposing = true
	s.proposeTransition(next, func(error) { l.isProposing = false })
}

func (s *simulation) proposeTransition(next transition, onVerdict func(error)) {
	if next.version == 0 {
		s.group.Propose(next.command, nil, onVerdict)
	} else {
		s.group.Propose(&numberedCommand{next.version}, s.group.Encode(next.command), onVerdict)
	}
}

// checkProposal checks a command against the shards, of which the replicated state knows too little.
func (s *simulation) checkProposal(state *State, next command) {
	round := s.getShardRound(state.bundle.Version)
	switch next := next.(type) {
	case *closeUpload:
		require(round.receiptCount >= state.round.getMinContributorCount(), "%v is sealed with too few uploads", state.getCursor())
	case *fixSum:
		require(round.receiptCount >= state.round.committeeContext.Parameters.GetMinContributorCount(), "%v continues with too few uploads", state.getCursor())
	case *finishRound:
		if state.round.phase == protocol.PhaseUpload && round.receiptCount < state.round.getMinContributorCount() {
			s.coverage["too few uploads"]++
		}
		if next.Summary.Outcome == control.Refused {
			require(round.receiptCount < state.round.committeeContext.Parameters.GetMinContributorCount(), "%v is refused with enough uploads", state.getCursor())
		}
		require(next.Result == nil || !round.hasLostState, "%v gets a result although a shard has lost state", state.getCursor())
	}
}

// simulatedShards implements [shardAccess] for a leader that has the given state.
type simulatedShards struct {
	*simulation
	caller *leader
	state  *State
}

func (s simulatedShards) getState() *State { return s.state }

func (s simulatedShards) verifyShards(_ context.Context, state *State) error {
	if s.leaders.isShardDown {
		return errors.New("it has no leader")
	}
	if s.getShardRound(state.bundle.Version).hasLostState {
		s.coverage["shard losses"]++
		s.caller.hasComparedShard = true
		if loss, err := state.prepareShardLoss(state.findShardLoss(0, &control.Comparison{MissingReceiptCount: 1}), s.newObservations(state, s.caller)); err == nil {
			s.group.Propose(loss, nil, nil)
		}
		return errLossRecorded
	}
	s.caller.hasComparedShard = true
	return nil
}

// fetch puts all meters on the first shard.
func (s simulatedShards) fetch(ctx context.Context, state *State, kind fetchKind, observed *observations) {
	if err := s.verifyShards(ctx, state); err != nil {
		observed.blockingReason = err.Error()
		return
	}
	r, round := &state.round, *s.getShardRound(state.bundle.Version)
	for index := range r.shardCount {
		switch roster := newRoster(round.rosterCount, r.rangeCount/r.shardCount); kind {
		case fetchTickets:
			observed.tickets = append(observed.tickets, (*control.Tickets)(&roster.Tickets))
		case fetchRosters:
			observed.rosters = append(observed.rosters, roster)
		default:
			observed.sums = append(observed.sums, &control.Sum{ContributorCount: round.receiptCount})
			s.storeSealedCheckpoint(state, index, round.receiptCount)
		}
		round = shardRound{}
	}
}

func newRoster(size, rangeCount int) *control.Roster {
	roster := &control.Roster{Size: size, Digests: make([]wire.Digest, rangeCount), Tickets: make([]protocol.Ticket, min(size, lattice.CommitteeSize))}
	for index := range roster.Tickets {
		roster.Tickets[index].Vote.Credential.MeterID = identity.MeterID(index)
	}
	return roster
}

func (s simulatedShards) storeSealedCheckpoint(state *State, shardIndex, receiptCount int) {
	if state.round.getCheckpoint(shardIndex).Phase == protocol.PhaseSeal {
		return
	}
	checkpoint := control.Checkpoint{Phase: protocol.PhaseSeal, ReceiptBitmap: make([]byte, (receiptCount+7)/8)}
	for index := range receiptCount {
		checkpoint.ReceiptBitmap[index/8] |= 1 << (index % 8)
	}
	s.group.Propose(state.newExtension(shardIndex, checkpoint), nil, nil)
}

// placeholderCrypto implements [roundCrypto].
type placeholderCrypto struct{}

func (placeholderCrypto) combineDeals(r *roundState) (*protocol.RoundKey, error) {
	return &protocol.RoundKey{Certificate: newCertificate(r)}, nil
}

func (placeholderCrypto) addSums(_ *roundState, sums []*control.Sum) (*control.Sum, error) {
	return &control.Sum{ContributorCount: sums[0].ContributorCount, Ciphertext: []byte{1}}, nil
}

func (placeholderCrypto) buildTally(r *roundState) (*protocol.Tally, error) {
	return &protocol.Tally{HeaderSum: r.sum.Ciphertext, Attestations: r.listAttestations()}, nil
}

// decodeTotals gives each slot that passed a total whose count is the round's ID.
func (placeholderCrypto) decodeTotals(r *roundState, verdict *protocol.Verdict, shares map[int][]byte) (control.Totals, error) {
	require(len(shares) >= lattice.AgreementQuorum, "round %v is decoded from %d shares", r.context.ID, len(shares))
	totals := make(control.Totals, len(verdict.Passed))
	for slot, hasPassed := range verdict.Passed {
		if hasPassed {
			totals[slot] = control.Total{Values: make([]int32, r.context.Task.Policy.Recipe.GetDimension()), Count: int64(r.context.ID)}
			totals[slot].Values[0] = 1
		}
	}
	return totals, nil
}
