package adversarial

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/forecasting/models/modelstest"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// This file holds the steps of an honest server. Attacks edit the server's state between them.

const (
	serverAddress  = "scripted.invalid:1"
	retiredAddress = "retired.invalid:1" // the task allows it, and no server is there
)

var stolenForgeries = map[identity.MeterID]forgery{zeroMeter: forgeZero, constantMeter: forgeConstant, countsMeter: forgeCounts}

// recording holds the snapshots of one honest round, in which the stolen meters check in and do not
// upload.
type recording struct {
	checkedIn *snapshot // the committee is fixed, and no member has seen it
	dealt     *snapshot // the key is proposed, and no member has seen its deals
	attested  *snapshot // the tally is ready, and no member has seen it
	endorsed  *snapshot // members 0 to 59 have endorsed
	finished  *snapshot // members 0 to 38 have released their shares
	result    result
}

var (
	recordOnce      sync.Once
	honestRecording *recording
)

func getRecording(t *testing.T) *recording {
	t.Helper()
	recordOnce.Do(func() {
		var r recording
		start := &snapshot{fleet: newFleet(t), transcript: newTranscript(), plaintexts: map[identity.MeterID]plaintext{}}
		for range honestCount {
			start.disks = append(start.disks, new(store.Memory))
		}
		start.resume(t, func(s *script) {
			s.openRound(s.signTask(s.t, 2), 5)
			s.collectCheckIns()
			r.checkedIn = s.takeSnapshot()
			s.collectDeals()
			r.dealt = s.takeSnapshot()
			s.certifyKey()
			s.collectUploads()
			s.attestRanges()
			r.attested = s.takeSnapshot()
			s.stopMeters(s.listMembers(policy.Quorum, lattice.CommitteeSize)...)
			s.endorsements = s.collectEndorsements()
			r.endorsed = s.takeSnapshot()
			s.stopMeters(s.listMembers(lattice.AgreementQuorum, policy.Quorum)...)
			r.result = s.decrypt()
			s.checkExactTotal(r.result)
			r.finished = s.takeSnapshot()
			honestRecording = &r
		})
	})
	if honestRecording == nil {
		t.Fatal("the honest round failed; see the first failed test")
	}
	return honestRecording
}

// openRound announces the check-in of a round.
func (s *script) openRound(task *policy.Task, number uint32) {
	s.t.Helper()
	var err error
	s.round, err = protocol.NewRound(protocol.NewRoundID(task.Policy.Sequence, number), task, s.authority.GetTrust().GetKey())
	requireNoError(s.t, err)
	addresses := []string{serverAddress}
	s.transcript, s.responses = newTranscript(), responses{
		task:   *task,
		bundle: protocol.Bundle{Version: s.round.ID, Step: 1, Models: modelstest.EncodeUntrainedModels(task.Policy.Recipe)},
		announcement: protocol.Announcement{
			Cursor:     protocol.Cursor{Round: s.round.ID, Phase: protocol.PhaseCheckIn},
			Directory:  protocol.Directory{Coordinator: addresses, Shards: [][]string{addresses}},
			RangeCount: rangeCount,
			UploadTime: time.Hour,
		},
	}
}

// enterPhase asks the running key holders and verifiers for the work of phase, and waits for it.
func (s *script) enterPhase(phase protocol.Phase) {
	s.progress.Phase = phase
	s.progress.Revision++
	s.waitUntilIdle()
}

// collectCheckIns runs all meters and fixes the roster and the committee.
func (s *script) collectCheckIns() {
	s.t.Helper()
	s.bootMeters(listHonestMeters()...)
	s.waitUntilIdle()
	parameters, err := s.round.DeriveParameters(rosterSize)
	requireNoError(s.t, err)
	for meterID, forge := range stolenForgeries {
		s.checkIns[meterID] = s.meters[meterID].newCheckIn(s.round, parameters, forge(parameters))
	}
	s.committee = protocol.Committee{BundleDigest: s.bundle.ComputeDigest(), RosterSize: len(s.checkIns)}
	for _, checkIn := range s.checkIns {
		if checkIn.Ticket != nil && len(s.committee.Tickets) < lattice.CommitteeSize {
			s.committee.Tickets = append(s.committee.Tickets, *checkIn.Ticket)
		}
	}
	s.buildRanges()
	for _, content := range s.ranges {
		s.committee.RosterDigests = append(s.committee.RosterDigests, s.round.HashRoster(content.Entries))
	}
	s.session, err = s.round.NewCommitteeContext(new(cloneMessage(s.t, &s.committee)))
	requireNoError(s.t, err)
	s.announcement.Phase = protocol.PhaseRoster
}

// listMembers returns the meters with the member indexes in [start, end).
func (s *script) listMembers(start, end int) (meterIDs []identity.MeterID) {
	for _, ticket := range s.session.Committee.Tickets[start:end] {
		meterIDs = append(meterIDs, ticket.Vote.Credential.MeterID)
	}
	return meterIDs
}

// collectDeals asks the first members to deal, half of them with early shares, and proposes their key.
func (s *script) collectDeals() {
	s.t.Helper()
	earlyShares := s.collectShares(lattice.Threshold / 2)
	s.dealings = s.requestDealings()
	for dealerIndex, shares := range earlyShares {
		if s.dealings[dealerIndex].Shares != nil {
			s.t.Fatalf("member %d sent its shares twice", dealerIndex)
		}
		s.dealings[dealerIndex].Shares = shares
	}
	s.progress.HasShares = nil
	s.proposeKey()
}

// requestDealings returns what the first members send in the deal phase.
func (s *script) requestDealings() (dealings []protocol.Dealing) {
	s.t.Helper()
	s.progress.DealerCount = lattice.Threshold
	s.enterPhase(protocol.PhaseDeal)
	messages := s.takeMessages(protocol.KindDeal)
	for _, dealerIndex := range slices.Sorted(maps.Keys(messages)) {
		dealings = append(dealings, decode[protocol.Dealing](s.t, messages[dealerIndex]))
	}
	return dealings
}

func (s *script) proposeKey() {
	s.t.Helper()
	var deals []*protocol.Deal
	for index := range s.dealings {
		deals = append(deals, &s.dealings[index].Deal)
	}
	key, err := s.session.NewRoundKey(deals)
	requireNoError(s.t, err)
	s.key, s.progress.Certificate = *key, s.round.HashCertificate(&key.Certificate)
}

// takeVotes returns the signatures that the members have sent.
func (s *script) takeVotes(kind protocol.MessageKind) (votes []protocol.Vote) {
	s.t.Helper()
	for memberIndex, message := range s.takeMessages(kind) {
		votes = append(votes, s.session.Committee.NewVote(memberIndex, decode[identity.Signature](s.t, message)))
	}
	return votes
}

// collectSignatures puts a quorum of the members' signatures of the certificate into the progress.
func (s *script) collectSignatures() {
	s.t.Helper()
	s.enterPhase(protocol.PhaseCertify)
	var signatures []protocol.MemberSignature
	for memberIndex, message := range s.takeMessages(protocol.KindCertify) {
		signatures = append(signatures, protocol.MemberSignature{MemberIndex: memberIndex, Signature: decode[identity.Signature](s.t, message)})
	}
	if len(signatures) < policy.Quorum {
		s.t.Fatalf("%d members signed the certificate, expected at least %d", len(signatures), policy.Quorum)
	}
	s.progress.Signatures = signatures[:policy.Quorum]
}

// certifyKey collects the signatures of the certificate, and then the confirmations.
func (s *script) certifyKey() {
	s.t.Helper()
	s.collectSignatures()
	s.enterPhase(protocol.PhaseCertify)
	confirmations := s.takeVotes(protocol.KindConfirm)
	if len(confirmations) < policy.ConfirmationQuorum {
		s.t.Fatalf("%d members confirmed the certificate, expected at least %d", len(confirmations), policy.ConfirmationQuorum)
	}
	s.key.Confirmations, s.progress.Signatures = confirmations[:policy.ConfirmationQuorum], nil
}

// newConfirmation lets a meter whose key is stolen confirm the server's certificate.
func (s *script) newConfirmation(signer enrollee) protocol.Vote {
	return signer.newVote(s.round, s.round.HashConfirmation(s.round.HashCertificate(&s.key.Certificate)))
}

// collectUploads opens the upload phase, seals it, and leaves only the members running.
func (s *script) collectUploads() {
	s.announcement.Phase = protocol.PhaseUpload
	s.enterPhase(protocol.PhaseUpload)
	s.announcement.Phase = protocol.PhaseSeal
	members := s.listMembers(0, lattice.CommitteeSize)
	s.stopMeters(slices.DeleteFunc(listHonestMeters(), func(meterID identity.MeterID) bool { return slices.Contains(members, meterID) })...)
	s.buildRanges()
}

// addUpload lets a stolen meter upload ciphertext with a correctly signed record.
func (s *script) addUpload(meterID identity.MeterID, ciphertext []byte) {
	s.records[meterID] = s.meters[meterID].newRecord(s.round, &s.key, ciphertext)
	s.ciphertexts[meterID] = ciphertext
}

// dropUploads removes the uploads of the meters from the round.
func (s *script) dropUploads(meterIDs ...identity.MeterID) {
	for _, meterID := range meterIDs {
		delete(s.records, meterID)
		delete(s.ciphertexts, meterID)
	}
}

// buildRanges derives the ranges from the check-ins and the records.
func (s *script) buildRanges() {
	for index := range s.ranges {
		s.ranges[index] = rangeContent{CertificateDigest: s.progress.Certificate, Key: s.key}
	}
	for _, meterID := range slices.Sorted(maps.Keys(s.checkIns)) {
		entry := protocol.RosterEntry{Credential: s.checkIns[meterID].Credential, Commitment: s.checkIns[meterID].Commitment}
		if record, hasRecord := s.records[meterID]; hasRecord {
			entry.Record = &record
		}
		content := &s.ranges[protocol.AssignPartition(meterID, rangeCount)]
		content.Entries = append(content.Entries, entry)
	}
}

func (s *script) sumCiphertexts(ciphertexts ...[]byte) *lattice.Sum {
	s.t.Helper()
	sum := s.session.Parameters.NewSum()
	for _, ciphertext := range ciphertexts {
		requireNoError(s.t, sum.Add(ciphertext))
	}
	return sum
}

func (s *script) sumUploads() *lattice.Sum {
	s.t.Helper()
	return s.sumCiphertexts(slices.Collect(maps.Values(s.ciphertexts))...)
}

// attestRanges has a quorum of real verifiers attest to the current uploads, and builds their tally.
func (s *script) attestRanges() {
	s.t.Helper()
	s.buildRanges()
	for rangeIndex := range rangeCount {
		s.bootMeters(s.listMeters(s.round, protocol.NewVerifierRole(rangeIndex))[:policy.AttestationQuorum]...)
	}
	s.attestations, s.progress.Attested = nil, make([]bool, rangeCount)
	s.enterPhase(protocol.PhaseAttest)
	if expected := rangeCount * policy.AttestationQuorum; len(s.attestations) != expected {
		s.t.Fatalf("%d verifiers attested, expected %d", len(s.attestations), expected)
	}
	s.tally = protocol.Tally{HeaderSum: s.sumUploads().GetHeader(), Attestations: make([]protocol.Attestation, rangeCount)}
	for _, attestation := range s.attestations {
		merged := &s.tally.Attestations[attestation.Summary.RangeIndex]
		merged.Summary, merged.Votes = attestation.Summary, append(merged.Votes, attestation.Votes...)
	}
}

func (s *script) collectEndorsements() protocol.Endorsements {
	s.t.Helper()
	s.enterPhase(protocol.PhaseEndorse)
	return s.takeVotes(protocol.KindEndorse)
}

// collectGates asks the running members for their gate shares.
func (s *script) collectGates() {
	s.t.Helper()
	s.progress.GateCount, s.gates = 0, map[int]protocol.Sealed{}
	s.enterPhase(protocol.PhaseDecrypt)
	for memberIndex, message := range s.takeMessages(protocol.KindGate) {
		s.gates[memberIndex] = decode[protocol.Sealed](s.t, message)
	}
}

// result is what the members released.
type result struct {
	verdict protocol.Verdict
	shares  map[int][]byte // by member index
}

// collectReleases relays the gate shares and claims that they are enough.
func (s *script) collectReleases() result {
	s.t.Helper()
	s.progress.GateCount = lattice.AgreementQuorum
	s.enterPhase(protocol.PhaseDecrypt)
	released := result{shares: map[int][]byte{}}
	for memberIndex, message := range s.takeMessages(protocol.KindRelease) {
		release := decode[protocol.Release](s.t, message)
		if len(released.shares) > 0 && !slices.Equal(wire.Marshal(&release.Verdict), wire.Marshal(&released.verdict)) {
			s.t.Fatalf("members disagree: verdicts %+v and %+v", release.Verdict, released.verdict)
		}
		released.verdict, released.shares[memberIndex] = release.Verdict, release.Share
	}
	return released
}

func (s *script) decrypt() result {
	s.t.Helper()
	s.collectGates()
	return s.collectReleases()
}

// checkExactTotal checks that only the large group was released, and that its total and its count are
// the sums of the honest uploads' plaintexts.
func (s *script) checkExactTotal(released result) {
	s.t.Helper()
	if expected := []bool{true, false, false}; !slices.Equal(released.verdict.Passed, expected) {
		s.t.Fatalf("verdict is %+v, expected Passed %v", released.verdict, expected)
	}
	totals, err := s.session.Parameters.DecodeTotals(s.sumUploads(), released.verdict.Passed, released.shares)
	requireNoError(s.t, err)
	expected, expectedCount := make([]int32, len(totals[largeSlot])), int64(0)
	for meterID := range s.ciphertexts {
		if meterID >= honestCount {
			continue
		}
		noised := s.plaintexts[meterID].noised
		expectedCount += int64(noised.Counts[largeSlot])
		for index, value := range noised.Values[largeSlot] {
			expected[index] += value
		}
	}
	if !slices.Equal(totals[largeSlot], expected) || released.verdict.Counts[largeSlot] != expectedCount {
		s.t.Fatal("the released total is not the sum of the uploads' plaintexts")
	}
}
