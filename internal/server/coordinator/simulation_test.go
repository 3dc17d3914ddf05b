package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/machine/machinetest"
)

// The simulation runs the real state, commands, planner and key holder state. Commands verify no cryptography, so
// a signature is the digest that it signs, deals and sums are placeholders, and the shards are modelled.

const (
	maxShardCount = 3
	verifierCount = 26 // per range
	// maxStepCount bounds the time in which a round must finish without faults.
	maxStepCount = 20_000
)

var (
	require        = machinetest.Require
	requireNoError = machinetest.RequireNoError
)

type simulation struct {
	random   machinetest.Random
	coverage machinetest.Coverage
	group    *machinetest.Group[*State]
	checker  checker

	members     [lattice.CommitteeSize]member
	dealer      selectiveDealer
	shares      shareMemory
	leaders     leaders
	taskVersion uint32 // of the authority's latest policy or revocation list
}

func TestSimulation(t *testing.T) {
	machinetest.RunSeeds(t, func(random machinetest.Random, coverage machinetest.Coverage) { runSchedule(random, coverage) },
		"restores", "complaints", "reboots", "failed saves", "outages", "added shards", "task changes", "published", "abandoned", "refused",
		"results under faults", "released slots", "replaced committees", "shard losses", "too few uploads", "new leaders", "early shares", "cheated members",
		"confirmations without a share", "lost shares", "late shares")
}

func FuzzEntriesAndSnapshots(f *testing.F) {
	runSchedule(machinetest.NewRandom(1), machinetest.Coverage{}).group.Fuzz(f, newDefinition(identity.PublicKey{}))
}

func runSchedule(random machinetest.Random, coverage machinetest.Coverage) *simulation {
	s := &simulation{random: random, coverage: coverage, checker: newChecker(random, coverage), taskVersion: 1}
	s.group = machinetest.NewGroup(random, coverage, newDefinition(identity.PublicKey{}), s.checker.observeLeader)
	s.group.SnapshotRate = 0.004
	s.createLeaders()
	s.createMembers()

	s.configureCluster()
	// Faults end most rounds early, so they start in a random phase of the first one.
	if firstPhase := protocol.Phase(random.IntN(int(protocol.PhaseDecrypt) + 1)); firstPhase > protocol.PhaseIdle {
		s.group.StopFaults()
		s.runUntil(func(state *State) bool { return state.round.phase >= firstPhase })
		s.group.IsFaulty = true
	}
	for range random.IntN(1000) {
		s.step()
	}
	s.coverage["results under faults"] += s.checker.resultCount

	// Lost and dishonest members stay so. The round that is open must get its result, unless it has lost a
	// shard's state or closed with too few meters; then the next one must.
	s.group.StopFaults()
	s.configureCluster()
	s.group.StopFaults()
	resultCount := s.checker.resultCount
	s.runUntil(func(*State) bool { return s.checker.resultCount > resultCount })
	s.group.StopFaults()
	s.checker.checkPublishedCopy()
	return s
}

// runUntil steps without faults, and resumes training if earlier ones have halted it.
func (s *simulation) runUntil(isDone func(*State) bool) {
	for stepCount := 0; !isDone(s.group.GetLeaderState()); stepCount++ {
		if stepCount == maxStepCount {
			state := s.group.GetLeaderState()
			panic(fmt.Sprintf("no progress at %v with responses %+v %s", state.getCursor(), state.round.countResponses(), state.findBlockingReason()))
		}
		if s.step(); s.group.GetLeaderState().haltReason != "" {
			s.group.Propose(&setRemainingRoundCount{Count: control.Unlimited}, nil, nil)
		}
	}
}

func (s *simulation) step() {
	if s.group.IsFaulty && s.random.DrawEvent(0.01) {
		s.stepOperator()
	}
	if s.group.IsFaulty && s.random.DrawEvent(0.02) {
		s.disturbMembers()
	}
	if s.random.DrawEvent(0.2) {
		s.stepDriver()
	}
	s.stepVerifier()
	s.stepShares()
	for range 3 {
		s.stepMember(s.random.IntN(len(s.members)))
	}
	s.group.Step()
}

func (s *simulation) drawReplicas() []replica.Member {
	return []replica.Member{{ID: s.random.Uint64(), PublicAddress: fmt.Sprint(s.random.Uint32())}}
}

func (s *simulation) configureCluster() {
	s.group.Propose(new(adoptVersion4Rules), nil, nil)
	s.group.Propose(&setMembers{control.CoordinatorGroup, s.drawReplicas()}, nil, nil)
	s.group.Propose(&setMembers{control.FormatShardGroup(0), s.drawReplicas()}, nil, nil)
	s.group.Propose(&queueTask{*newTaskChange(protocoltest.NewTask(1))}, nil, nil)
	s.group.Propose(&setRemainingRoundCount{Count: control.Unlimited}, nil, nil)
	if !s.group.IsFaulty {
		s.group.Propose(&chooseSchedule{Schedule: control.DefaultSchedule}, nil, nil)
	}
}

func (s *simulation) stepOperator() {
	state := s.group.DrawState()
	var next command
	switch s.random.IntN(8) {
	case 0:
		next = &setRemainingRoundCount{state.getCursor(), []int{0, 1, control.Unlimited, control.Unlimited}[s.random.IntN(4)]}
	case 1:
		window := time.Duration(1+s.random.IntN(10)) * time.Second
		next = &chooseSchedule{Schedule: control.Schedule{CheckInWindow: window, UploadWindow: window, StallTimeout: time.Second, RoundTimeout: 30 * window}}
	case 2:
		next = &setMembers{control.CoordinatorGroup, s.drawReplicas()}
	case 3, 4:
		next = &setMembers{control.FormatShardGroup(s.random.IntN(maxShardCount)), s.drawReplicas()}
	case 5:
		next = &queueWeather{[]byte{byte(s.random.IntN(3))}}
	case 6:
		next = s.drawTaskChange(state)
	default:
		if state.round.phase == protocol.PhaseIdle {
			return
		}
		finish := state.newFinish(control.Abandoned, control.OperatorReason)
		finish.ByOperator = true
		if abandonment := state.numberTransition(transition{command: finish}, s.newObservations(state, &s.leaders.current)); abandonment.command != nil {
			s.proposeTransition(abandonment, nil)
		}
		return
	}
	s.group.Propose(next, nil, nil)
}

// drawTaskChange returns a revocation, a new policy, a restore from a backup or a restart of training.
func (s *simulation) drawTaskChange(state *State) command {
	s.taskVersion++
	change := *newTaskChange(protocoltest.NewTask(s.taskVersion))
	switch kind := s.random.IntN(4); {
	case kind == 0 && state.task != nil:
		change.Task.Policy = state.task.Policy
	case kind == 1 && state.task != nil:
		change.Backup = &control.Backup{Version: state.bundle.Version, Optimizer: *state.optimizer}
	case kind == 2:
		change.DiscardModels = true
	}
	change.Task.Revocations.Sequence = s.taskVersion
	if parent := state.getNewestTask(); parent != nil { // that of a lagging replica gives a fork, which is refused
		change.Task.Chain = policy.NewChain(time.Unix(int64(s.taskVersion), 0), parent)
	}
	return &queueTask{change}
}

// newCertificate returns the certificate that a member derives from the stored deals.
func newCertificate(r *roundState) protocol.Certificate {
	certificate := protocol.Certificate{CommitteeDigest: r.committeeContext.Digest, RosterSize: r.committee.RosterSize}
	for _, deal := range r.listDeals() {
		certificate.DealsDigest[deal.DealerIndex/8] |= 1 << (deal.DealerIndex % 8)
	}
	return certificate
}

// stepVerifier sends one attestation. The first few verifiers of a range sometimes sign a false summary.
func (s *simulation) stepVerifier() {
	state := s.group.DrawState()
	if state.round.phase != protocol.PhaseAttest {
		return
	}
	attested := state.newProgress().Attested
	rangeIndex, meterID := slices.Index(attested, false), s.random.IntN(verifierCount)
	if rangeIndex < 0 || !s.random.DrawEvent(0.8) {
		return
	}
	next := &addAttestation{inRound: inRound{state.bundle.Version}, Summary: protocol.RangeSummary{RangeIndex: rangeIndex}}
	next.Vote.Credential.MeterID = identity.MeterID(meterID)
	if meterID < verifierCount-policy.AttestationQuorum && s.random.DrawEvent(0.5) {
		next.Summary.ContributorCount = 1
	}
	next.Vote.Signature = newSignature(state.round.context.HashRangeSummary(&next.Summary))
	s.group.Propose(next, nil, nil)
}

func newSignature(digest wire.Digest) (signature identity.Signature) {
	copy(signature[:], digest[:])
	return signature
}
