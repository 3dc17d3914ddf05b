package coordinator

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/identity"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/machine/machinetest"
	"blindcohort/internal/wire"
)

// The simulation runs the real state, commands and key holder state. Commands verify no cryptography, so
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
	driver      driver
	isDriving   bool   // the driver is waiting for a verdict
	taskVersion uint32 // of the authority's latest policy or revocation list
}

func TestSimulation(t *testing.T) {
	machinetest.RunSeeds(t, func(random machinetest.Random, coverage machinetest.Coverage) { runSchedule(random, coverage) },
		"restores", "complaints", "reboots", "failed saves", "outages", "added shards", "task changes", "published", "abandoned")
}

func FuzzEntriesAndSnapshots(f *testing.F) {
	runSchedule(machinetest.NewRandom(1), machinetest.Coverage{}).group.Fuzz(f, newDefinition(identity.PublicKey{}))
}

func runSchedule(random machinetest.Random, coverage machinetest.Coverage) *simulation {
	s := &simulation{random: random, coverage: coverage, checker: newChecker(random, coverage), taskVersion: 1}
	s.group = machinetest.NewGroup(random, coverage, newDefinition(identity.PublicKey{}), s.checker.observeLeader)
	s.group.SnapshotRate = 0.004
	s.driver.phaseAge = math.MaxInt64 // every round interval has passed
	s.driver.monitor = &monitor{groups: map[string]*monitoredGroup{}}
	for index := range maxShardCount {
		leader := control.MemberStatus{ReplicaStatus: control.ReplicaStatus{IsLeader: true, IsServing: true}}
		s.driver.monitor.groups[control.FormatShardGroup(index)] = &monitoredGroup{replicas: []monitoredReplica{{status: leader}}}
	}
	s.createMembers()

	s.configureCluster()
	for range random.IntN(1500) {
		s.step()
	}

	// Lost and dishonest members stay so. The round that is open, or else the next, must get its result.
	s.group.StopFaults()
	s.configureCluster()
	s.group.StopFaults()
	resultCount := s.checker.resultCount
	for stepCount := 0; s.checker.resultCount == resultCount; stepCount++ {
		if stepCount == maxStepCount {
			state := s.group.GetLeaderState()
			panic(fmt.Sprintf("no progress at %v with responses %+v %s", state.getCursor(), state.round.countResponses(), state.findObstacle()))
		}
		s.step()
	}
	s.group.StopFaults()
	s.checker.checkPublishedCopy()
	return s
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
	for range 3 {
		s.stepMember(s.random.IntN(len(s.members)))
	}
	s.group.Step()
}

func (s *simulation) drawReplicas() []replica.Member {
	return []replica.Member{{ID: s.random.Uint64(), PublicAddress: fmt.Sprint(s.random.Uint32())}}
}

func (s *simulation) configureCluster() {
	s.group.Propose(&setMembers{control.CoordinatorGroup, s.drawReplicas()}, nil, nil)
	s.group.Propose(&setMembers{control.FormatShardGroup(0), s.drawReplicas()}, nil, nil)
	s.group.Propose(&queueTask{control.TaskChange{Task: *protocoltest.NewTask(1)}}, nil, nil)
	s.group.Propose(&setAllowance{Count: control.Unlimited}, nil, nil)
}

func (s *simulation) stepOperator() {
	state := s.group.DrawState()
	var next command
	switch s.random.IntN(8) {
	case 0:
		next = &setAllowance{state.getCursor(), []int{0, 1, control.Unlimited, control.Unlimited}[s.random.IntN(4)]}
	case 1:
		schedule := control.DefaultSchedule
		schedule.UploadWindow += time.Duration(s.random.IntN(3))
		next = &setSchedule{schedule}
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
		finish := state.newFinish(control.Abandoned, "by an operator or a timeout")
		finish.ByOperator = s.random.DrawEvent(0.5)
		next = finish
	}
	s.group.Propose(next, nil, nil)
}

// drawTaskChange returns a revocation, a new policy, a restore from a backup or a restart of training.
func (s *simulation) drawTaskChange(state *State) command {
	s.taskVersion++
	change := control.TaskChange{Task: *protocoltest.NewTask(s.taskVersion)}
	switch kind := s.random.IntN(4); {
	case kind == 0 && state.task != nil:
		change.Task.Policy = state.task.Policy
	case kind == 1 && state.task != nil:
		change.Backup = &control.Backup{Version: state.bundle.Version, Optimizer: *state.optimizer}
	case kind == 2:
		change.DiscardModels = true
	}
	change.Task.Revocations.Sequence = s.taskVersion
	return &queueTask{change}
}

// stepDriver acts as the leader or, on a lagging replica's state, as a deposed one.
func (s *simulation) stepDriver() {
	state := s.group.GetLeaderState()
	if s.group.IsFaulty && s.random.DrawEvent(0.2) {
		state = s.group.DrawState()
	} else if s.isDriving {
		return
	}
	if next := s.decideTransition(state); next != nil {
		s.isDriving = true
		s.group.Propose(next, nil, func(error) { s.isDriving = false })
	}
}

// decideTransition is driver.decide with random timing, and with placeholders for the shards' answers and
// the key. Two leaders choose different range counts and committees for the same round.
func (s *simulation) decideTransition(state *State) (next command) {
	r, id := &state.round, inRound{state.bundle.Version}
	switch r.phase {
	case protocol.PhaseIdle:
		next, _ = s.driver.decideIdle(state)
	case protocol.PhaseCheckIn:
		next = &closeCheckIn{id, r.shardCount * min(1+s.random.IntN(2), state.task.Policy.RangeLimit()/r.shardCount)}
	case protocol.PhaseRoster:
		committee := protocol.Committee{
			BundleDigest:  state.bundle.Digest(),
			RosterSize:    protocoltest.RosterSize,
			RosterDigests: make([]wire.Digest, r.rangeCount),
			Tickets:       make([]protocol.Ticket, lattice.CommitteeSize),
		}
		for index, meterID := range s.random.Perm(lattice.CommitteeSize) {
			committee.Tickets[index].Vote.Credential.MeterID = identity.MeterID(meterID)
		}
		next = &fixCommittee{id, committee, verifierCount}
	case protocol.PhaseDeal:
		if len(r.dealings) == lattice.Threshold {
			next = newKeyProposal(state)
		} else if s.random.DrawEvent(0.2) {
			// No deal has arrived for dealerTimeout.
			s.driver.askCount, s.driver.arrivals = 0, arrivalTracker{openTime: dealerTimeout, samples: []arrivalSample{{count: len(r.dealings)}}}
			next, _ = s.driver.decideDeal(state)
		}
	case protocol.PhaseUpload:
		next = &closeUpload{id}
	case protocol.PhaseSeal:
		next = &fixSum{id, control.Sum{ContributorCount: protocoltest.RosterSize, Ciphertext: []byte{1}}}
	case protocol.PhaseAttest:
		if r.countResponses().AttestedRangeCount == r.rangeCount {
			tally := protocol.Tally{HeaderSum: r.sum.Ciphertext}
			for index := range r.attestations {
				tally.Attestations = append(tally.Attestations, *r.findQuorum(index))
			}
			next = &fixTally{id, tally}
		}
	case protocol.PhaseDecrypt:
		// Honest members pass no slot, which prepareResult handles without real shares.
		next = state.prepareResult()
		if finish, ok := next.(*finishRound); ok && finish.Result != nil {
			finish.Summary.Outcome, finish.Result.Models = control.Published, wire.Marshal(&id)
		}
	default: // the members advance the other phases
	}
	return next
}

func newKeyProposal(state *State) *proposeKey {
	proposal := &proposeKey{inRound: inRound{state.bundle.Version}}
	for _, deal := range state.round.listDeals() {
		proposal.Dealers = append(proposal.Dealers, deal.DealerIndex)
	}
	proposal.Key.Certificate = newCertificate(&state.round)
	return proposal
}

// newCertificate returns the certificate that a member derives from the stored deals.
func newCertificate(r *roundState) protocol.Certificate {
	certificate := protocol.Certificate{CommitteeDigest: r.session.Digest, RosterSize: r.committee.RosterSize}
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
