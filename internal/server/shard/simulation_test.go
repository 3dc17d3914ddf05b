package shard

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"sync"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/crypto/merkle"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/machine/machinetest"
)

const (
	meterCount     = 12
	variantCount   = 2 // different check-ins or uploads that one meter sends in one round
	truncatedIndex = 6 // of the ciphertext that must never be accepted
)

var (
	require        = machinetest.Require
	requireNoError = machinetest.RequireNoError
	recordCounts   = []byte{1, 2, 3}
)

// material holds real ciphertexts, which all schedules share.
type material struct {
	parameters  *lattice.Parameters
	ciphertexts [truncatedIndex + 1][]byte
	hashes      [truncatedIndex + 1]wire.Digest
}

var getMaterial = sync.OnceValue(func() *material {
	parameters, err := lattice.Derive(protocoltest.NewTask(1).Policy.GetLatticeSpec(protocoltest.RosterSize))
	requireNoError(err)
	encodedKey, err := parameters.CombinePieces(slices.Repeat([][]byte{keyshare.NewPiece(parameters, keyshare.Seed{})}, lattice.Threshold))
	requireNoError(err)
	key, err := encrypt.ParsePublicKey(parameters, encodedKey)
	requireNoError(err)
	m := &material{parameters: parameters}
	for index := range m.ciphertexts {
		noised, err := encrypt.AddNoise(parameters, encrypt.Contribution{Values: make([]int32, parameters.GetSpec().Dimension)})
		requireNoError(err)
		ephemeral, _ := encrypt.NewEphemeral(parameters)
		m.ciphertexts[index], err = ephemeral.Encrypt(parameters, key, noised)
		requireNoError(err)
		m.hashes[index] = sha256.Sum256(m.ciphertexts[index])
	}
	m.ciphertexts[truncatedIndex] = m.ciphertexts[truncatedIndex][:parameters.GetCiphertextSize()-1]
	return m
})

// request identifies a check-in or an upload.
type request struct {
	isUpload bool
	round    protocol.RoundID
	meterID  identity.MeterID
	variant  int
}

func (r request) getCiphertextIndex() int { return (int(r.meterID) + r.variant) % (truncatedIndex + 1) }

func (r request) newRecord() protocol.Record {
	return protocol.Record{MeterID: r.meterID, Counts: recordCounts, CiphertextHash: getMaterial().hashes[r.getCiphertextIndex()]}
}

// simulation drives shard 0 with a model of the coordinator and with meters that retry, conflict and
// replay. The requests bypass the service's signature checks.
type simulation struct {
	random   machinetest.Random
	coverage machinetest.Coverage
	group    *machinetest.Group[*State]

	directives []control.Directive // all that the coordinator has issued
	cursor     protocol.Cursor     // of the leader
	isAccepted map[request]bool    // the first final answer to each request
	rosters    map[protocol.RoundID]*control.Roster
	sums       map[protocol.RoundID]*control.Sum
	rangeCount map[protocol.RoundID]int

	checkpoints map[protocol.RoundID]control.Checkpoint // that the coordinator has stored
	// isPublishable says that the sealed round has no unconfirmed upload, which the coordinator waits for.
	isPublishable map[protocol.RoundID]bool
	// sealed describes the last publishable round, and published the last one that the coordinator has ended in that state.
	sealed, published control.Publication

	// oldDisk is the leader's state when the directive with the index oldDirectiveIndex was issued.
	oldDisk           []byte
	oldDirectiveIndex int
}

func TestSimulation(t *testing.T) {
	machinetest.RunSeeds(t, func(random machinetest.Random, coverage machinetest.Coverage) { runSchedule(random, coverage) },
		"restores", "batches of several uploads", "receipts", "refusals", "sealed rounds", "published rounds", "inclusion proofs", "lost receipts")
}

func FuzzEntriesAndSnapshots(f *testing.F) {
	runSchedule(machinetest.NewRandom(1), machinetest.Coverage{}).group.Fuzz(f, newDefinition(0, identity.PublicKey{}))
}

func runSchedule(random machinetest.Random, coverage machinetest.Coverage) *simulation {
	s := &simulation{
		random: random, coverage: coverage,
		isAccepted: map[request]bool{}, rosters: map[protocol.RoundID]*control.Roster{},
		sums: map[protocol.RoundID]*control.Sum{}, rangeCount: map[protocol.RoundID]int{},
		checkpoints: map[protocol.RoundID]control.Checkpoint{}, isPublishable: map[protocol.RoundID]bool{},
	}
	s.group = machinetest.NewGroup(random, coverage, newDefinition(0, identity.PublicKey{}), s.observeLeader)
	s.issueDirective(protocol.Cursor{Round: protocol.NewRoundID(1, 1)})
	stepCount := 100 + random.IntN(300)
	s.oldDirectiveIndex = 1 + stepCount%10
	for range stepCount {
		switch draw := random.Float64(); {
		case draw < 0.05:
			s.advanceCoordinator()
		case draw < 0.08: // the directive of a deposed leader, or a retry
			s.sendDirective(&s.directives[random.IntN(len(s.directives))])
		case draw < 0.1:
			s.recordSummaries(s.group.DrawState())
		case draw < 0.2:
			s.exchangeCheckpoint(s.group.DrawState())
		case draw < 0.7:
			s.sendRequest(s.drawRequest(), s.group.DrawState())
		}
		s.group.Step()
	}
	s.checkProgress()
	s.checkRounds()
	s.checkRollback()
	return s
}

func (s *simulation) getAnnouncement() *protocol.Announcement {
	return &s.directives[len(s.directives)-1].Announcement
}

func (s *simulation) sendDirective(directive *control.Directive) {
	s.group.Propose(&followPublication{directive.Publication}, wire.Marshal(wire.Func(directive.CodeStored)), nil)
}

// issueDirective moves the coordinator to cursor. It may add a shard between rounds.
func (s *simulation) issueDirective(cursor protocol.Cursor) {
	next := control.Directive{Revision: 1, Publication: s.published, Task: wire.Marshal(protocoltest.NewTask(cursor.Round.GetSequence()))}
	shardCount := 1
	if len(s.directives) > 0 {
		previous := &s.directives[len(s.directives)-1]
		shardCount = len(previous.Announcement.Directory.Shards)
		if previous.Announcement.Round.GetSequence() == cursor.Round.GetSequence() { // a restore from a backup restarts revisions
			next.Revision = previous.Revision + 1
		}
	}
	if cursor.Phase == protocol.PhaseIdle && s.random.DrawEvent(0.2) {
		shardCount = 2
	}
	next.Announcement.Cursor = cursor
	next.Announcement.Directory = protocol.Directory{Coordinator: []string{"c"}, Shards: slices.Repeat([][]string{{"s"}}, shardCount)}
	if cursor.Phase >= protocol.PhaseRoster {
		next.Announcement.RangeCount, s.rangeCount[cursor.Round] = 2*shardCount, 2*shardCount
	}
	if cursor.Phase >= protocol.PhaseUpload {
		next.RoundKey = wire.Marshal(&protocol.RoundKey{Certificate: protocol.Certificate{RosterSize: protocoltest.RosterSize}})
	}
	if len(s.directives) == s.oldDirectiveIndex {
		s.oldDisk = wire.Marshal(s.group.GetLeaderState())
	}
	s.directives = append(s.directives, next)
	s.sendDirective(&next)
}

func (s *simulation) advanceCoordinator() {
	nextPhases := map[protocol.Phase]protocol.Phase{
		protocol.PhaseIdle: protocol.PhaseCheckIn, protocol.PhaseCheckIn: protocol.PhaseRoster,
		protocol.PhaseRoster: protocol.PhaseUpload, protocol.PhaseUpload: protocol.PhaseSeal,
	}
	cursor := s.getAnnouncement().Cursor
	switch draw := s.random.Float64(); {
	case draw < 0.1: // a change of members
	case draw < 0.13: // a new task
		cursor = protocol.Cursor{Round: protocol.NewRoundID(cursor.Round.GetSequence()+1, 1)}
	case draw < 0.18 || cursor.Phase == protocol.PhaseSeal:
		if s.sealed.Round == cursor.Round {
			s.published = s.sealed
			s.coverage["published rounds"]++
		}
		cursor = protocol.Cursor{Round: cursor.Round + protocol.RoundID(len(s.directives))}
	default:
		cursor.Phase = nextPhases[cursor.Phase]
	}
	s.issueDirective(cursor)
}

// drawRequest mostly suits the current phase, and otherwise any phase of any round so far.
func (s *simulation) drawRequest() request {
	cursor := s.getAnnouncement().Cursor
	if s.random.DrawEvent(0.2) {
		cursor = s.directives[s.random.IntN(len(s.directives))].Announcement.Cursor
	}
	return request{cursor.Phase > protocol.PhaseCheckIn, cursor.Round, identity.MeterID(s.random.IntN(meterCount)), s.random.IntN(variantCount)}
}

// sendRequest does what the service does: it answers from the replica's state if it can, and otherwise proposes.
func (s *simulation) sendRequest(r request, state *State) {
	onAnswer := func(err error) { s.recordAnswer(r, err) }
	if r.isUpload {
		if isCommitted, isConfirmed, err := state.checkReceipt(new(r.newRecord()).NewReceipt(r.round)); isConfirmed || err != nil {
			onAnswer(err)
		} else if !isCommitted {
			s.proposeBatch(r)
		}
		return
	}
	command := &addCheckIn{r.round, protocol.CheckIn{Credential: identity.Credential{MeterID: r.meterID}, Commitment: wire.Digest{byte(r.variant)}}}
	if r.meterID%3 == 0 {
		command.CheckIn.Ticket = &protocol.Ticket{Vote: protocol.Vote{Credential: command.CheckIn.Credential}}
	}
	if isPresent, err := state.checkCheckIn(r.round, &command.CheckIn); isPresent || err != nil {
		onAnswer(err)
	} else if s.random.DrawEvent(0.2) {
		s.group.Propose(command, nil, onAnswer)
	} else { // the meter learns the verdict from a later request
		conflicting := command.CheckIn
		conflicting.Commitment[0] ^= 1
		s.group.Propose(&addCheckIns{r.round, []protocol.CheckIn{command.CheckIn, conflicting}}, nil, nil)
	}
}

// proposeBatch adds r, with up to two other uploads that may be duplicates. It may corrupt the sum. The
// verdict answers no request, since a meter learns its own from the state.
func (s *simulation) proposeBatch(r request) {
	requests := []request{r}
	for s.group.IsFaulty && len(requests) < 3 && s.random.DrawEvent(0.4) {
		requests = append(requests, request{true, r.round, identity.MeterID(s.random.IntN(meterCount)), s.random.IntN(variantCount)})
	}
	slices.SortFunc(requests, func(a, b request) int { return cmp.Compare(a.meterID, b.meterID) })
	command, sum := &addBatch{Round: r.round}, getMaterial().parameters.NewSum()
	for _, member := range requests {
		if sum.Add(getMaterial().ciphertexts[member.getCiphertextIndex()]) != nil {
			return
		}
		command.Records = append(command.Records, member.newRecord())
	}
	payload := sum.Marshal()
	if command.Digest = command.hash(payload); s.group.IsFaulty && s.random.DrawEvent(0.05) {
		payload[s.random.IntN(len(payload))] ^= 1
	}
	s.group.Propose(command, payload, func(verdict error) {
		if verdict == nil && len(requests) > 1 {
			s.coverage["batches of several uploads"]++
		}
	})
}

// exchangeCheckpoint confirms the stored checkpoint through a replica, and stores that replica's.
func (s *simulation) exchangeCheckpoint(state *State) {
	round := state.getCursor().Round
	stored := s.checkpoints[round]
	s.group.Propose(&confirmUploads{meterList{round, slices.Sorted(slices.Values(state.listConfirmable(round, &stored)))}}, nil, nil)
	if next := state.newCheckpoint(); stored.CountReceiptsAbsentFrom(&next) == 0 {
		s.checkpoints[round] = next
	}
}

func (s *simulation) recordAnswer(r request, err error) {
	isForgotten := !r.isUpload && r.round < s.cursor.Round // a roster is not kept after its round
	if err != nil && (!protocol.IsFinal(err) || isForgotten) {
		return
	}
	wasAccepted, wasAnswered := s.isAccepted[r]
	require(!wasAnswered || wasAccepted == (err == nil), "answer %v to %+v contradicts an earlier one", err, r)
	s.isAccepted[r] = err == nil
	if err != nil {
		s.coverage["refusals"]++
	} else if r.isUpload && !wasAnswered {
		s.coverage["receipts"]++
	}
}

func (s *simulation) observeLeader(state *State) {
	previous := s.cursor
	s.cursor = state.getCursor()
	require(!s.cursor.IsBefore(previous), "the shard moved back from %v to %v", previous, s.cursor)
	if s.cursor.Phase == protocol.PhaseSeal && len(state.unconfirmed) == 0 {
		s.isPublishable[s.cursor.Round] = true
		s.sealed = control.Publication{Round: s.cursor.Round, CheckpointDigests: []wire.Digest{new(state.newCheckpoint()).ComputeDigest()}}
	}
	firstLost, hasLoss := state.findFirstLostRound(&s.published)
	require(!hasLoss, "the shard reports a loss from round %v, although it has lost nothing", firstLost)
	stored := s.checkpoints[s.cursor.Round]
	for index, entry := range state.roster {
		require(entry.Record == nil || state.unconfirmed[entry.Record.MeterID] || stored.HasReceipt(index),
			"the upload of meter %d is confirmed, but in no stored checkpoint", entry.Credential.MeterID)
		require(entry.Record == nil || bytes.Equal(entry.Record.Counts, recordCounts), "the record of meter %d aliases its log entry", entry.Credential.MeterID)
	}
	if s.cursor != previous {
		s.recordSummaries(state)
	}
}

// recordSummaries checks that a round has one roster and one sum, on every replica and at all times.
func (s *simulation) recordSummaries(state *State) {
	round := state.getCursor().Round
	if roster, err := state.summarizeRoster(round); err == nil {
		s.rosters[round] = cmp.Or(s.rosters[round], roster)
		require(bytes.Equal(wire.Marshal(roster), wire.Marshal(s.rosters[round])), "round %v has two rosters", round)
	}
	if sum, err := state.summarizeSum(round); err == nil {
		s.sums[round] = cmp.Or(s.sums[round], sum)
		require(bytes.Equal(wire.Marshal(sum), wire.Marshal(s.sums[round])), "round %v has two sums", round)
	}
}

// checkProgress runs a round without faults, in which a meter of this shard must get a receipt.
func (s *simulation) checkProgress() {
	s.group.StopFaults()
	round, meterID := s.getAnnouncement().Round+1, identity.MeterID(0)
	for protocol.AssignPartition(meterID, 2) != 0 || (request{meterID: meterID}).getCiphertextIndex() == truncatedIndex {
		meterID++
	}
	for _, phase := range []protocol.Phase{protocol.PhaseCheckIn, protocol.PhaseUpload} {
		s.issueDirective(protocol.Cursor{Round: round, Phase: phase})
		s.group.Step()
		r := request{isUpload: phase == protocol.PhaseUpload, round: round, meterID: meterID}
		s.sendRequest(r, s.group.DrawState())
		for range 2 {
			s.group.Step()
			s.exchangeCheckpoint(s.group.DrawState())
		}
		s.group.Step()
		s.sendRequest(r, s.group.DrawState())
		require(s.isAccepted[r], "%+v is not accepted after the faults have stopped", r)
	}
	s.issueDirective(protocol.Cursor{Round: round + 1})
	s.group.StopFaults()
}

// checkRounds lets every meter ask for its receipts, and compares them with the rounds' sums.
func (s *simulation) checkRounds() {
	for index := range s.directives {
		if round := s.directives[index].Announcement.Round; index > 0 && round != s.directives[index-1].Announcement.Round {
			s.checkRound(s.directives[index-1].Announcement.Round)
		}
	}
}

func (s *simulation) checkRound(round protocol.RoundID) {
	var (
		expected     = getMaterial().parameters.NewSum()
		receipts     []*protocol.Receipt
		checkInCount int
	)
	for meterID := range identity.MeterID(meterCount) {
		for variant := range variantCount {
			if s.isAccepted[request{false, round, meterID, variant}] {
				checkInCount++
			}
			r := request{true, round, meterID, variant}
			s.sendRequest(r, s.group.DrawState())
			if s.isAccepted[r] {
				require(len(receipts) == 0 || receipts[len(receipts)-1].MeterID != meterID, "meter %d has two receipts in round %v", meterID, round)
				requireNoError(expected.Add(getMaterial().ciphertexts[r.getCiphertextIndex()]))
				receipts = append(receipts, new(r.newRecord()).NewReceipt(round))
			}
		}
	}
	if roster := s.rosters[round]; roster != nil {
		require(checkInCount <= roster.Size && len(receipts) <= roster.Size,
			"round %v has %d check-ins, %d receipts and a roster of %d", round, checkInCount, len(receipts), roster.Size)
	}
	if sum := s.sums[round]; s.isPublishable[round] {
		require(sum.ContributorCount == len(receipts) && bytes.Equal(sum.Ciphertext, expected.Marshal()),
			"the sum of round %v, with %d contributors, is not the sum of its %d receipted uploads", round, sum.ContributorCount, len(receipts))
		s.coverage["sealed rounds"]++
	}
	if len(receipts) > 0 {
		s.checkInclusion(receipts[s.random.IntN(len(receipts))], receipts)
	}
}

func (s *simulation) checkInclusion(receipt *protocol.Receipt, receipts []*protocol.Receipt) {
	var leaves []wire.Digest
	rangeCount := s.rangeCount[receipt.Round]
	for _, other := range receipts {
		if protocol.AssignPartition(other.MeterID, rangeCount) == protocol.AssignPartition(receipt.MeterID, rangeCount) {
			leaves = append(leaves, other.ComputeDigest())
		}
	}
	archived, err := s.group.DrawState().archive.findReceipt(receipt)
	requireNoError(err)
	require(archived.proveInclusion(receipt.MeterID).Verify(merkle.ComputeRoot(leaves), receipt.ComputeDigest(), len(leaves)),
		"the inclusion proof of %+v is invalid", receipt)
	s.coverage["inclusion proofs"]++
}
