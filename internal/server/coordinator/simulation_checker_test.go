package coordinator

import (
	"bytes"
	"reflect"
	"strings"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/machine/machinetest"
)

// checker compares each state of the leader with the previous one.
type checker struct {
	random   machinetest.Random
	coverage machinetest.Coverage

	previous    State
	directive   *control.Directive // of the previous revision
	resultCount int

	published         State // a shallow copy, as the service publishes it
	publishedEncoding []byte
}

func newChecker(random machinetest.Random, coverage machinetest.Coverage) checker {
	empty := newState(identity.PublicKey{})
	return checker{random: random, coverage: coverage, previous: *empty, directive: empty.newDirective()}
}

func (c *checker) observeLeader(state *State) {
	if state.bundle.Version == c.previous.bundle.Version {
		c.checkSameVersion(&c.previous, state)
	} else {
		c.checkNewVersion(&c.previous, state)
	}
	if state.round.phase != c.previous.round.phase {
		c.checkNewPhase(&c.previous, state)
	}
	if state.revision != c.previous.revision || c.random.DrawEvent(0.005) {
		c.checkDirective(state.newDirective())
	}
	if c.random.DrawEvent(0.005) {
		c.checkPublishedCopy()
		c.published, c.publishedEncoding = *state, wire.Marshal(state)
	}
	if len(state.shards) > max(len(c.previous.shards), 1) {
		c.coverage["added shards"]++
	}
	c.previous = *state
}

func (c *checker) checkPublishedCopy() {
	require(c.publishedEncoding == nil || bytes.Equal(wire.Marshal(&c.published), c.publishedEncoding),
		"the copy published at %v has changed", c.published.getCursor())
}

func (c *checker) checkSameVersion(previous, state *State) {
	before, after, cursor := &previous.round, &state.round, state.getCursor()
	require(state.task == previous.task && state.bundle.Step == previous.bundle.Step && bytes.Equal(state.bundle.Models, previous.bundle.Models) &&
		bytes.Equal(state.bundle.PublicData, previous.bundle.PublicData), "version %v has two contents", cursor.Round)
	if before.phase == protocol.PhaseReview && after.phase == protocol.PhaseDeal {
		c.coverage["complaints"]++
	} else {
		require(after.phase == before.phase || after.phase == before.phase+1, "%v follows phase %v", cursor, before.phase)
	}
	require(before.phase == protocol.PhaseIdle || len(state.listActiveShards()) == len(previous.listActiveShards()), "the shard count changed in %v", cursor)
	require(before.memberList == nil || before.memberList == after.memberList, "%v has a second list of members", cursor)
	require(after.countShareSets() <= maxShareSetCount, "%v has the shares of %d dealers", cursor, after.countShareSets())
	require(after.committee != nil || len(after.dealings) == 0, "%v has a deal before its roster", cursor)
	require(before.committee == nil || before.committee == after.committee, "%v has a second committee", cursor)
	require(before.phase < protocol.PhaseCertify || before.key.Certificate == after.key.Certificate, "%v has a second certificate", cursor)
	require(before.sum == nil || before.sum == after.sum, "%v has a second sum", cursor)
	require(before.tally == nil || before.tally == after.tally, "%v has a second manifest", cursor)
}

func (c *checker) checkNewVersion(previous, state *State) {
	cursor := previous.getCursor()
	require(state.bundle.Version > cursor.Round && state.round.phase == protocol.PhaseIdle, "%v follows %v", state.getCursor(), cursor)
	if cursor.Phase == protocol.PhaseIdle {
		require(len(state.history) == len(previous.history), "round %v has a summary although it never opened", cursor.Round)
		if previous.task != nil && previous.task.ComputeDigest() != state.task.ComputeDigest() {
			requireNoError(protocol.CheckTaskSuccession(previous.task, state.task))
			c.coverage["task changes"]++
		}
		return
	}
	summary := &state.history[len(state.history)-1]
	require(summary.Round == cursor.Round && state.task == previous.task, "%v ended with the summary of round %v, or with another task", cursor, summary.Round)
	c.coverage[string(summary.Outcome)]++
	if summary.Outcome != control.Published {
		isShardsFault := strings.Contains(summary.Reason, "lost committed state") || strings.Contains(summary.Reason, "meters uploaded")
		require(summary.Outcome == control.Abandoned || isShardsFault, "a minority's verdict decided %v: %s", cursor, summary.Reason)
		if summary.IsCommitteeReplaced() {
			c.coverage["replaced committees"]++
			require(cursor.Phase < protocol.PhaseUpload && state.failureCount == previous.failureCount, "the committee of %v is replaced at a cost", cursor)
		}
		require(state.optimizer == previous.optimizer && state.bundle.Step == previous.bundle.Step && state.totals == nil, "abandoned %v has a result", cursor)
		return
	}
	c.resultCount++
	releaseCount := previous.round.countMembers(func(m *memberState) bool { return hasReleased(m) && !m.release.Verdict.CanariesFailed })
	require(releaseCount >= lattice.AgreementQuorum, "%v has a result from %d honest releases", cursor, releaseCount)
	require(state.bundle.Step == previous.bundle.Step+1 && bytes.Equal(state.bundle.Models, state.optimizer.EncodeModels()), "%v published other models than the optimizer's", cursor)
	require(state.totals[0].Count == int64(cursor.Round) && summary.Slots[0].Released, "%v published another round's totals", cursor)
	require(state.totals[1].Values == nil && !summary.Slots[1].Released, "%v released a slot that did not pass the gate", cursor)
	c.coverage["released slots"]++
	evidence := &state.evidence[len(state.evidence)-1].evidence
	checkQuorum(evidence.Endorsements, policy.Quorum, previous.round.context.HashManifest(&evidence.Manifest))
}

func (c *checker) checkNewPhase(previous, state *State) {
	r := &state.round
	switch r.phase {
	case protocol.PhaseCheckIn:
		require(previous.remainingRoundCount > 0 && previous.haltReason == "", "%v opened while training was paused", state.getCursor())
	case protocol.PhaseReview:
		require(len(r.dealings) == lattice.Threshold && r.countMembers(hasAccepted) == 0, "review starts with responses %+v", r.countResponses())
		for _, deal := range r.listDeals() {
			require(!r.members[deal.DealerIndex].isDealDiscarded, "the discarded deal of member %d is under review", deal.DealerIndex)
		}
	case protocol.PhaseUpload:
		checkCertification(r, r.signatures)
		checkQuorum(r.key.Confirmations, policy.ConfirmationQuorum, r.context.HashConfirmation(r.hashCertificate()))
	case protocol.PhaseEndorse:
		for _, attestation := range r.tally.Attestations {
			require(attestation.Summary.ContributorCount == 0, "a false summary has a quorum in %v", state.getCursor())
			checkQuorum(attestation.Votes, policy.AttestationQuorum, r.context.HashRangeSummary(&attestation.Summary))
		}
	case protocol.PhaseDecrypt:
		checkQuorum(r.endorsements, policy.Quorum, hashManifest(r))
	default:
	}
}

// checkQuorum requires that the votes are of at least quorum distinct meters, and all for digest.
func checkQuorum(votes []protocol.Vote, quorum int, digest wire.Digest) {
	signers := map[identity.MeterID]bool{}
	for _, vote := range votes {
		require(vote.Signature == newSignature(digest), "a vote signs another digest")
		signers[vote.Credential.MeterID] = true
	}
	require(len(signers) == len(votes) && len(votes) >= quorum, "%d votes have %d signers, expected at least %d", len(votes), len(signers), quorum)
}

// checkCertification requires that signatures are a quorum for the round's certificate.
func checkCertification(r *roundState, signatures []protocol.MemberSignature) {
	var votes []protocol.Vote
	for _, signed := range signatures {
		votes = append(votes, r.committee.NewVote(signed.MemberIndex, signed.Signature))
	}
	checkQuorum(votes, policy.Quorum, r.hashCertificate())
}

// checkDirective checks what shards rely on: a revision has one directive, and cursors never move back.
func (c *checker) checkDirective(directive *control.Directive) {
	previous := c.directive
	c.directive = directive
	require(directive.Revision > previous.Revision || reflect.DeepEqual(directive, previous), "revision %d has two directives", directive.Revision)
	require(!directive.Announcement.IsBefore(previous.Announcement.Cursor), "directive %v follows %v", directive.Announcement.Cursor, previous.Announcement.Cursor)
}
