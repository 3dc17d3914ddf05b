// Package coordinator is one replica of the coordinator. It runs the rounds, relays the committee's
// messages, applies the optimizer and publishes the bundle. It holds nothing about a meter that is
// not a key holder or verifier of the current round, except for proved faults.
//
// [State] and its commands are the replicated state machine, free of I/O and of clocks. [Service]
// verifies requests before it proposes them. On the leader, a planner that is equally free of I/O chooses the
// transitions that depend on time or on the shards, and a driver observes and proposes for it.
package coordinator

import (
	"slices"

	"blindcohort/internal/control"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/identity"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
	"blindcohort/internal/replica"
	"blindcohort/internal/wire"
)

const (
	maxHistoryCount  = 4096
	maxEvidenceCount = 256
	maxRequestCount  = 1024
)

// State is the coordinator's replicated state. Commands replace what pointers and slices refer to, or
// append to them, but never modify them in place. A shallow copy is therefore a consistent snapshot.
type State struct {
	authority identity.PublicKey
	digest    *stateDigest // derived; see integrity.go

	revision     uint64 // rises with every change that meters or shards can observe
	schedule     control.Schedule
	allowance    int
	failureCount int // consecutive rounds without a result
	haltReason   string
	coordinator  []replica.Member
	shards       [][]replica.Member

	task      *policy.Task // nil until an operator sets one
	optimizer *optimizer.State
	bundle    protocol.Bundle // its version is the ID of the current round
	pending   pendingChanges
	round     roundState

	history  []control.RoundSummary
	evidence []roundEvidence
	totals   control.Totals // of the last round in history
	losses   lossLedger
	faults   control.MeterFaults

	requestIDs       []uint64 // of the latest operator requests that took effect
	isScheduleChosen bool     // see [chooseSchedule]

	spending         control.Spending
	hasVersion4Rules bool          // see [adoptVersion4Rules]
	ancestors        []wire.Digest // of the models; see [control.Backup]
	minTaskSequence  uint32        // see [recordLossOfVersions]
	lossUnixNano     int64         // likewise
	publication      control.Publication

	sleepingForNextTask sleepRecord
}

// pendingChanges holds an operator's changes until no round is open.
type pendingChanges struct {
	revision   uint64
	task       *control.TaskChange
	hasWeather bool
	weather    []byte
}

type roundEvidence struct {
	round    protocol.RoundID
	evidence protocol.Evidence
}

// roundState is dropped when its round ends.
type roundState struct {
	phase       protocol.Phase
	progress    uint64 // the revision of protocol.Progress
	shardCount  int    // fixed when the round opens
	rangeCount  int
	checkpoints []shardCheckpoint // by shard, or empty; coded by [State.Code]

	openingUnixNano int64 // zero until it is recorded; coded by [State.Code]
	// idleStartUnixNano is zero until it is recorded, and while a round is open; coded by [State.Code], like the next.
	idleStartUnixNano int64
	hasUsedAllowance  bool        // the round has lowered the current allowance
	sleeping          sleepRecord // while the round is idle; coded by [State.Code]

	memberList      *protocol.Members // coded by [roundState.codeShares], like the next
	isDealingPaused bool              // enough shares are stored, until their dealers turn out to be lost

	committee     *protocol.Committee
	verifierCount int
	dealerCount   int
	dealings      []protocol.Dealing // by ascending dealer index; at most lattice.Threshold
	disputes      []dispute          // coded by [State.Code]
	members       [lattice.CommitteeSize]memberState
	signatures    []protocol.MemberSignature // of the certificate; coded by [State.Code]
	key           *protocol.RoundKey         // from PhaseReview on; complete from PhaseUpload on

	sum          *control.Sum             // from PhaseAttest on
	attestations [][]protocol.Attestation // by range: one entry per distinct summary
	tally        *protocol.Tally          // from PhaseEndorse on
	endorsements protocol.Endorsements

	context    *protocol.Round      // derived; nil while idle
	membership *protocol.Membership // derived; nil without memberList
	session    *protocol.Session    // derived; nil before PhaseDeal
}

// memberState is what one key holder has sent.
type memberState struct {
	shares          protocol.Sealed // until its deal follows; coded by [roundState.codeShares]
	isDealDiscarded bool
	complaintCount  int
	hasAccepted     bool // the deals of the proposed key
	gate            protocol.Sealed
	release         *protocol.Release
}

func newState(authority identity.PublicKey) *State {
	return &State{authority: authority, schedule: releasedSchedule, allowance: control.Unlimited}
}

// Code implements [wire.Message].
func (s *State) Code(c *wire.Codec) {
	s.codeVersion3(c)
	c.Bool(&s.hasVersion4Rules)
	wire.List(c, &s.ancestors)
	wire.Uint32(c, &s.minTaskSequence)
	wire.Uint64(c, &s.round.idleStartUnixNano)
	c.Bool(&s.round.hasUsedAllowance)
	s.spending.Code(c)
	s.publication.Code(c)
	wire.Uint64(c, &s.lossUnixNano)
	s.round.sleeping.Code(c)
	s.sleepingForNextTask.Code(c)
}

// codeVersion3 codes the fields of snapshot format version 3, with which version 4 starts.
func (s *State) codeVersion3(c *wire.Codec) {
	s.codeVersion2(c)
	wire.Uint64(c, &s.round.openingUnixNano)
	c.Bool(&s.isScheduleChosen)
	s.round.codeShares(c)
	wire.List(c, &s.round.signatures)
}

// codeVersion2 codes the fields of snapshot format version 2, with which version 3 starts.
func (s *State) codeVersion2(c *wire.Codec) {
	s.codeVersion1(c)
	wire.List(c, &s.round.checkpoints)
	s.losses.Code(c)
	s.faults.Code(c)
	wire.ListFunc(c, &s.requestIDs, wire.Uint64)
	wire.List(c, &s.round.disputes)
}

// codeVersion1 codes the fields of snapshot format version 1, with which version 2 starts.
func (s *State) codeVersion1(c *wire.Codec) {
	wire.Uint64(c, &s.revision)
	s.schedule.Code(c)
	c.Int(&s.allowance)
	c.Int(&s.failureCount)
	c.String(&s.haltReason)
	wire.List(c, &s.coordinator)
	wire.ListFunc(c, &s.shards, wire.List)
	wire.Optional(c, &s.task)
	wire.Optional(c, &s.optimizer)
	s.bundle.Code(c)
	s.pending.Code(c)
	s.round.Code(c)
	wire.List(c, &s.history)
	wire.ListFunc(c, &s.evidence, func(c *wire.Codec, entry *roundEvidence) {
		entry.round.Code(c)
		entry.evidence.Code(c)
	})
	s.totals.Code(c)
	if c.IsDecoding() && s.task != nil && s.round.phase != protocol.PhaseIdle {
		var err error
		if s.round.context, err = protocol.NewRound(s.bundle.Version, s.task, s.authority); err == nil && s.round.committee != nil {
			s.round.session, err = s.round.context.NewSession(s.round.committee)
		}
		if err != nil {
			c.Failf("%w", err)
		}
	}
}

// Code implements [wire.Message].
func (p *pendingChanges) Code(c *wire.Codec) {
	wire.Uint64(c, &p.revision)
	wire.Optional(c, &p.task)
	c.Bool(&p.hasWeather)
	c.Bytes(&p.weather)
}

// Code implements [wire.Message].
func (r *roundState) Code(c *wire.Codec) {
	wire.Uint8(c, &r.phase)
	wire.Uint64(c, &r.progress)
	c.Int(&r.shardCount)
	c.Int(&r.rangeCount)
	wire.Optional(c, &r.committee)
	c.Int(&r.verifierCount)
	c.Int(&r.dealerCount)
	wire.List(c, &r.dealings)
	for index := range r.members {
		member := &r.members[index]
		c.Bool(&member.isDealDiscarded)
		c.Int(&member.complaintCount)
		c.Bool(&member.hasAccepted)
		member.gate.Code(c)
		wire.Optional(c, &member.release)
	}
	wire.Optional(c, &r.key)
	wire.Optional(c, &r.sum)
	wire.ListFunc(c, &r.attestations, wire.List)
	wire.Optional(c, &r.tally)
	r.endorsements.Code(c)
}

func (s *State) getCursor() protocol.Cursor {
	return protocol.Cursor{Round: s.bundle.Version, Phase: s.round.phase}
}

// require returns an error unless the state is at the given round and phase.
func (s *State) require(round protocol.RoundID, phase protocol.Phase) error {
	return s.getCursor().Require(protocol.Cursor{Round: round, Phase: phase})
}

func (s *State) enterPhase(phase protocol.Phase) {
	if simplifyPhase(phase) != simplifyPhase(s.round.phase) {
		s.revision++
	}
	s.round.phase = phase
	s.round.progress++
}

// simplifyPhase returns the phase that shards and ordinary meters see.
func simplifyPhase(phase protocol.Phase) protocol.Phase {
	if phase > protocol.PhaseRoster && phase < protocol.PhaseUpload {
		return protocol.PhaseRoster
	}
	return min(phase, protocol.PhaseSeal)
}

// listActiveShards returns the shards that meters use now. One that is added during a round waits
// for the next.
func (s *State) listActiveShards() [][]replica.Member {
	if s.round.phase == protocol.PhaseIdle {
		return s.shards
	}
	return s.shards[:s.round.shardCount]
}

func (s *State) newDirectory(shards [][]replica.Member) protocol.Directory {
	listAddresses := func(members []replica.Member) (addresses []string) {
		for _, member := range members {
			addresses = append(addresses, member.PublicAddress)
		}
		return addresses
	}
	directory := protocol.Directory{Coordinator: listAddresses(s.coordinator)}
	for _, members := range shards {
		directory.Shards = append(directory.Shards, listAddresses(members))
	}
	return directory
}

// newDirective returns what shards and meters need to know. It is empty until there is a task and a
// complete directory, and while the version may have been published with other content.
func (s *State) newDirective() *control.Directive {
	directive, directory := &control.Directive{Revision: s.revision, Publication: s.publication}, s.newDirectory(s.listActiveShards())
	if s.task == nil || !s.mayPublishTask(s.task) || !directory.IsComplete() {
		return directive
	}
	directive.Announcement = protocol.Announcement{
		Cursor:     protocol.Cursor{Round: s.bundle.Version, Phase: simplifyPhase(s.round.phase)},
		TaskDigest: s.task.Digest(),
		Directory:  directory,
		RangeCount: s.round.rangeCount,
		UploadTime: s.schedule.UploadWindow,
	}
	directive.Task, directive.Bundle = wire.Marshal(s.task), wire.Marshal(&s.bundle)
	if s.round.phase >= protocol.PhaseUpload {
		directive.RoundKey = wire.Marshal(s.round.key)
	}
	return directive
}

func (s *State) newProgress() protocol.Progress {
	r := &s.round
	progress := protocol.Progress{
		Phase:         r.phase,
		Revision:      r.progress,
		HasMembers:    r.memberList != nil,
		HasShares:     r.listShareSets(),
		GateCount:     r.countMembers(hasSentGate),
		VerifierCount: r.verifierCount,
	}
	if !r.isDealingPaused {
		progress.DealerCount = r.dealerCount
	}
	if r.key != nil {
		progress.Certificate = r.hashCertificate()
	}
	if r.phase == protocol.PhaseCertify && r.isCertified() {
		progress.Signatures = r.signatures
	}
	for rangeIndex := range r.attestations {
		progress.Attested = append(progress.Attested, r.findQuorum(rangeIndex) != nil)
	}
	return progress
}

func hasAccepted(member *memberState) bool { return member.hasAccepted }
func hasSentGate(member *memberState) bool { return member.gate != nil }
func hasReleased(member *memberState) bool { return member.release != nil }

func (r *roundState) countMembers(predicate func(*memberState) bool) int {
	count := 0
	for index := range r.members {
		if predicate(&r.members[index]) {
			count++
		}
	}
	return count
}

func (r *roundState) hashCertificate() wire.Digest {
	return r.context.HashCertificate(&r.key.Certificate)
}

// findQuorum returns the range's attestation that has a quorum of votes, or nil.
func (r *roundState) findQuorum(rangeIndex int) *protocol.Attestation {
	candidates := r.attestations[rangeIndex]
	index := slices.IndexFunc(candidates, func(a protocol.Attestation) bool { return len(a.Votes) >= policy.AttestationQuorum })
	if index < 0 {
		return nil
	}
	return &candidates[index]
}

func (r *roundState) listDeals() []*protocol.Deal {
	deals := make([]*protocol.Deal, len(r.dealings))
	for index := range r.dealings {
		deals[index] = &r.dealings[index].Deal
	}
	return deals
}

// appendBounded returns the last maxCount elements of list followed by element.
func appendBounded[T any](list []T, element T, maxCount int) []T {
	return append(list[max(len(list)+1-maxCount, 0):], element)
}
