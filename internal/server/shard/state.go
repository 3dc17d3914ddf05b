// Package shard is one replica of an aggregator shard. It admits meters to the roster, verifies their
// uploads, commits sums of them to the replicated log, and issues receipts.
//
// [State] and its commands are the replicated state machine, free of I/O. [Service] verifies
// requests before it proposes them, so that applying an entry needs no signature check.
package shard

import (
	"fmt"
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
)

// SnapshotBytes is the log growth after which a replica takes a snapshot by itself. It exceeds the log of a round
// of 400,000 meters. A snapshot during the uploads would hold all their records in memory, and free little.
const SnapshotBytes = 3 << 29

// maxSnapshotRosterCount keeps a snapshot with records of 2.5 KB, those of 16 slots, below the limit of the log. A larger
// roster stays in the log until its round ends.
const maxSnapshotRosterCount = 400_000

// State is a shard's replicated state. Its size is proportional to the roster, and independent of the
// ciphertext volume.
type State struct {
	index     int
	authority identity.PublicKey

	directive       *control.Directive
	roundParameters roundParameters
	roster          []protocol.RosterEntry // in order of arrival; see [State.loadRecord]
	counts          countFile
	tickets         []protocol.Ticket
	sum             *lattice.Sum // nil before the upload phase
	archive         archive
	losses          []replica.StateLoss

	unconfirmed    meterSet // uploads in the sum whose receipts wait for the coordinator; see receipts.go
	pendingTurns   meterSet // meters that take a turn, and whose uploads are not in the sum
	participations participationTable

	// firstEvidenceRound is the first version that can have had the current task and shards. It is 0 in a released task,
	// whose commands replay without the rules that depend on it.
	firstEvidenceRound  protocol.RoundID
	missingReceiptRound protocol.RoundID // see [control.Comparison]

	duplicateSum *lattice.Sum // see integrity.go

	rosterIndex
}

// rosterIndex is derived from the roster, so that no frequent request has to iterate over it.
type rosterIndex struct {
	rosterHasher
	rosterIndexes map[identity.MeterID]int
	receiptBitmap protocol.Bitmap // see [control.Checkpoint]
	receiptCount  int             // of the uploads in the sum, confirmed or not
	// ineligibleReceiptCount of those are from meters that cannot be key holders.
	ineligibleReceiptCount int
}

func newRosterIndex() rosterIndex { return rosterIndex{rosterIndexes: map[identity.MeterID]int{}} }

func (r *rosterIndex) indexMeter(meterID identity.MeterID, index int) {
	r.rosterIndexes[meterID] = index
	r.addMeterID(meterID)
}

func (r *rosterIndex) indexRecord(index int) {
	r.receiptBitmap = r.receiptBitmap.Add(index)
	r.receiptCount++
}

// roundParameters is what a directive implies for checking requests. It is immutable.
type roundParameters struct {
	round             *protocol.Round // nil while idle
	certificateDigest wire.Digest     // from the upload phase on
	parameters        *lattice.Parameters
	key               protocol.RoundKey // without its confirmations
	// measurementVersion is [protocol.Bundle.GetMeasurementVersion].
	measurementVersion int
}

func newState(index int, authority identity.PublicKey) *State {
	return &State{
		index: index, authority: authority, directive: new(control.Directive),
		unconfirmed: meterSet{}, pendingTurns: meterSet{}, participations: participationTable{}, rosterIndex: newRosterIndex(),
	}
}

func deriveRoundParameters(directive *control.Directive, authority identity.PublicKey) (derived roundParameters, err error) {
	announcement := &directive.Announcement
	if announcement.Phase == protocol.PhaseIdle {
		return derived, nil
	}
	task := new(policy.Task)
	if err := wire.Unmarshal(directive.Task, task); err != nil {
		return derived, err
	}
	if bundle := new(protocol.Bundle); wire.Unmarshal(directive.Bundle, bundle) == nil {
		derived.measurementVersion = bundle.GetMeasurementVersion()
	}
	if derived.round, err = protocol.NewRound(announcement.Round, task, authority); err != nil || announcement.Phase < protocol.PhaseUpload {
		return derived, err
	}
	var key protocol.RoundKey
	if err := wire.Unmarshal(directive.RoundKey, &key); err != nil {
		return derived, err
	}
	derived.certificateDigest, derived.key = derived.round.HashCertificate(&key.Certificate), protocol.RoundKey{Certificate: key.Certificate, PublicKey: key.PublicKey}
	derived.parameters, err = derived.round.DeriveParameters(key.Certificate.RosterSize)
	return derived, err
}

// Code implements [wire.Message].
func (s *State) Code(c *wire.Codec) {
	s.codeVersion3(c)
	s.firstEvidenceRound.Code(c)
	s.missingReceiptRound.Code(c)
	wire.Uint64(c, &s.directive.KeyDeadlineUnixNano)
	s.pendingTurns.Code(c)
	if s.roundParameters.round != nil && s.roundParameters.round.Task.Policy.IsSampled() {
		for index := range s.roster {
			wire.Optional(c, &s.roster[index].SampleProof)
		}
	}
}

// codeVersion3 codes the fields of snapshot format version 3, with which version 4 starts.
func (s *State) codeVersion3(c *wire.Codec) {
	s.codeVersion2(c)
	s.unconfirmed.Code(c)
	s.participations.Code(c)
}

// codeVersion2 codes the fields of snapshot format version 2, with which version 3 starts.
func (s *State) codeVersion2(c *wire.Codec) {
	s.codeVersion1(c)
	wire.List(c, &s.losses)
	wire.List(c, &s.archive.gaps)
}

// codeVersion1 codes the fields of snapshot format version 1, with which version 2 starts.
func (s *State) codeVersion1(c *wire.Codec) {
	var sum []byte
	if s.sum != nil {
		sum = s.sum.Marshal()
	}
	s.directive.CodeStored(c)
	wire.ListFunc(c, &s.roster, func(c *wire.Codec, entry *protocol.RosterEntry) {
		entry.Credential.Code(c)
		entry.Commitment.Code(c)
		if c.IsDecoding() {
			wire.Optional(c, &entry.Record)
		} else if record, err := s.loadRecord(entry.Record); err == nil {
			wire.Optional(c, &record)
		} else {
			panic(fmt.Sprintf("cannot take a snapshot; restart the replica, which rebuilds its state from the log: %v", err))
		}
	})
	wire.List(c, &s.tickets)
	c.Bytes(&sum)
	s.archive.Code(c)
	if c.IsDecoding() {
		if err := s.rebuild(sum); err != nil {
			c.Failf("%w", err)
		}
	}
}

// rebuild derives the fields that a snapshot omits.
func (s *State) rebuild(sum []byte) (err error) {
	for index, entry := range s.roster {
		s.indexMeter(entry.Credential.MeterID, index)
		if entry.Record != nil {
			s.addRecord(*entry.Record)
		}
	}
	s.directive.Announcement.BundleDigest = protocol.HashEncodedBundle(s.directive.Bundle)
	// Like the records, the directive must not keep the snapshot in memory.
	if err := wire.Unmarshal(wire.Marshal(s.directive), s.directive); err != nil {
		return err
	}
	if s.roundParameters, err = deriveRoundParameters(s.directive, s.authority); err == nil && s.roundParameters.parameters != nil {
		if s.sum, err = s.roundParameters.parameters.ParseSum(sum); err == nil {
			s.duplicateSum, err = s.roundParameters.parameters.ParseSum(sum)
		}
	} else if err == nil && len(sum) > 0 {
		err = fmt.Errorf("%v has a sum", s.getCursor())
	}
	if err == nil {
		s.requireIntact()
	}
	return err
}

func (s *State) getCursor() protocol.Cursor { return s.directive.Announcement.Cursor }

// findEntry returns the meter's roster entry, or nil.
func (s *State) findEntry(meterID identity.MeterID) *protocol.RosterEntry {
	if index, ok := s.rosterIndexes[meterID]; ok {
		return &s.roster[index]
	}
	return nil
}

func (s *State) addRosterEntry(entry protocol.RosterEntry) {
	s.indexMeter(entry.Credential.MeterID, len(s.roster))
	s.roster = append(s.roster, entry)
}

// addRecord stores a copy of the record of an upload that has been added to the sum.
func (s *State) addRecord(record protocol.Record) {
	record.Counts = slices.Clone(record.Counts)
	index := s.rosterIndexes[record.MeterID]
	s.roster[index].Record = &record
	delete(s.pendingTurns, record.MeterID)
	s.indexRecord(index)
	// A snapshot has its records before the parsed policy.
	if taskPolicy := (policy.Policy{Sequence: s.getCursor().Round.GetSequence()}); !taskPolicy.IsEligible(&s.roster[index].Credential) {
		s.ineligibleReceiptCount++
	}
	s.counts.addRecord(s.roster, index, s.directive.Announcement.RangeCount)
}

// checkCheckIn reports whether checkIn is already in the roster, or returns why it cannot be added.
func (s *State) checkCheckIn(round protocol.RoundID, checkIn *protocol.CheckIn) (isPresent bool, err error) {
	meterID := checkIn.Credential.MeterID
	if entry := s.findEntry(meterID); entry != nil && s.getCursor().Round == round {
		if entry.Commitment != checkIn.Commitment || entry.Credential != checkIn.Credential {
			return false, protocol.Errorf(protocol.Conflict, "meter %d has checked in to round %v with another commitment", meterID, round)
		}
		return true, nil
	}
	if err := s.getCursor().Require(protocol.Cursor{Round: round, Phase: protocol.PhaseCheckIn}); err != nil {
		return false, err
	}
	shardCount := len(s.directive.Announcement.Directory.Shards)
	if owner := protocol.AssignPartition(meterID, shardCount); owner != s.index {
		return false, protocol.Errorf(protocol.Misdirected, "meter %d belongs to shard %d, not %d", meterID, owner, s.index)
	}
	if limit := s.roundParameters.round.Task.Policy.MaxParticipations; s.participations[meterID].count >= limit {
		return false, protocol.Errorf(protocol.LimitReached, "meter %d has taken part in max_participations %d rounds of this task", meterID, limit)
	}
	if capacity := computeRosterCapacity(&s.roundParameters.round.Task.Policy, shardCount); len(s.roster) >= capacity {
		return false, protocol.Errorf(protocol.Closed, "the roster of shard %d is full at %d meters", s.index, capacity)
	}
	return false, nil
}

// computeRosterCapacity returns the most meters that one of shardCount shards admits. Released logs replay with their own limits.
func computeRosterCapacity(taskPolicy *policy.Policy, shardCount int) int {
	capacity := taskPolicy.MaxRosterSize / shardCount
	switch version := taskPolicy.GetFormatVersion(); {
	case version < 4:
		return capacity
	case version == 4:
		return min(capacity, maxSnapshotRosterCount)
	}
	return min(capacity, policy.ShardRosterLimit)
}

// checkUpload reports whether the upload that receipt describes is committed, or returns why it
// cannot be. A final refusal rests only on facts that no later entry changes, so a lagging replica
// never contradicts its leader.
func (s *State) checkUpload(receipt *protocol.Receipt) (isCommitted bool, err error) {
	cursor := s.getCursor()
	if receipt.Round < cursor.Round {
		_, err := s.archive.findReceipt(receipt)
		return err == nil, err
	}
	uploading := protocol.Cursor{Round: receipt.Round, Phase: protocol.PhaseUpload}
	if err := cursor.RequireReached(uploading); err != nil {
		return false, err
	}
	switch entry := s.findEntry(receipt.MeterID); {
	case s.archive.isInGap(receipt.Round): // the round may have been published with the upload
		return false, protocol.Errorf(protocol.NotFound, "shard %d has lost state in round %v and accepts no further upload in it", s.index, receipt.Round)
	case entry == nil:
		return false, protocol.Errorf(protocol.NotFound, "meter %d is not in this shard's roster of round %v", receipt.MeterID, receipt.Round)
	case entry.Record == nil:
		return false, cursor.Require(uploading)
	case entry.Record.CiphertextHash != receipt.CiphertextHash:
		return false, protocol.Errorf(protocol.Conflict, "meter %d has a different upload in round %v", receipt.MeterID, receipt.Round)
	}
	return true, nil
}

// summarizeRoster returns the closed roster of round.
func (s *State) summarizeRoster(round protocol.RoundID) (*control.Roster, error) {
	if err := s.getCursor().RequireReached(protocol.Cursor{Round: round, Phase: protocol.PhaseRoster}); err != nil {
		return nil, err
	}
	announcement := &s.directive.Announcement
	roster := &control.Roster{Size: len(s.roster), Tickets: s.tickets}
	if announcement.RangeCount == 0 {
		return roster, nil
	}
	ranges := s.newRangeTable().members
	for rangeIndex := s.index; rangeIndex < len(ranges); rangeIndex += len(announcement.Directory.Shards) {
		entries := make([]protocol.RosterEntry, len(ranges[rangeIndex]))
		for index, member := range ranges[rangeIndex] {
			entries[index] = s.roster[member.rosterIndex]
		}
		roster.Digests = append(roster.Digests, s.roundParameters.round.HashRoster(entries))
	}
	return roster, nil
}

// summarizeSum returns the sealed sum of round.
func (s *State) summarizeSum(round protocol.RoundID) (*control.Sum, error) {
	if err := s.getCursor().Require(protocol.Cursor{Round: round, Phase: protocol.PhaseSeal}); err != nil {
		return nil, err
	}
	return &control.Sum{ContributorCount: s.receiptCount, Ciphertext: s.sum.Marshal()}, nil
}
