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

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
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

	revision            uint64 // rises with every change that meters or shards can observe
	schedule            control.Schedule
	window              control.Window
	remainingRoundCount int
	failureCount        int // consecutive rounds without a result
	haltReason          string
	coordinator         []replica.Member
	shards              [][]replica.Member

	task      *policy.Task // nil until an operator sets one
	optimizer *optimizer.State
	bundle    protocol.Bundle // its version is the ID of the current round
	pending   pendingChanges
	round     roundState

	history     []control.RoundSummary
	evidence    []roundEvidence
	measurement measurementState
	plots       *control.Plots
	totals      control.Totals // of the last round in history
	losses      lossLedger
	faults      control.MeterFaults

	requestIDs       []uint64 // of the latest operator requests that took effect
	isScheduleChosen bool     // see [chooseSchedule]

	spending         control.Spending
	earlierBudgetRho float64          // see [control.Status]
	hasVersion4Rules bool             // see [adoptVersion4Rules]
	hasVersion5Rules bool             // see [adoptVersion5Rules]
	hasVersion6Rules bool             // see [adoptVersion6Rules]
	ancestors        []wire.Digest    // of the models; see [control.Backup]
	lastOpenedRound  protocol.RoundID // 0 until a task with clock numbers has had one
	minTaskSequence  uint32           // see [recordForgottenRounds]
	lossUnixNano     int64            // likewise
	publication      control.Publication

	refreshStartVersion protocol.RoundID // the first version of the last task that followed a sampled one, or 0
	sleepingForNextTask sleepRecord
	lossUnixNanos       []int64 // of losses.records, and 0 for those of an earlier release; see [recordLossTime]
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
	checkpoints []shardCheckpoint // by shard, or empty; coded by [State.Code], like the next
	chain       checkpointChain

	openingUnixNano int64      // zero until it is recorded; coded by [State.Code]
	clock           roundClock // likewise
	// idleStartUnixNano is zero until it is recorded, and while a round is open; coded by [State.Code], like the next.
	idleStartUnixNano int64
	isCounted         bool        // the round has lowered remainingRoundCount
	sleeping          sleepRecord // while the round is idle; coded by [State.Code]

	trainingEndUnixNano int64 // see [recordTrainingEnd]; coded by [State.Code]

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
	verifiers    [][]identity.MeterID     // by range and rank; nil before the first registration
	attestations [][]protocol.Attestation // by range: one entry per distinct summary
	tally        *protocol.Tally          // from PhaseEndorse on
	endorsements protocol.Endorsements

	context          *protocol.Round            // derived; nil while idle
	membership       *protocol.Membership       // derived; nil without memberList
	committeeContext *protocol.CommitteeContext // derived; nil before PhaseDeal
}

// memberState is what one key holder has sent.
type memberState struct {
	shares          protocol.Sealed // until its deal follows; coded by [roundState.codeShares]
	shareReference  shareReference  // of the last shares that were stored; coded by [roundState.codeShareReferences]
	isDealDiscarded bool
	complaintCount  int
	hasAccepted     bool // the deals of the proposed key
	gate            protocol.Sealed
	release         *protocol.Release
}

func newState(authority identity.PublicKey) *State {
	return &State{authority: authority, schedule: releasedSchedule, remainingRoundCount: control.Unlimited}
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
	s.round.clock.changePhase(s.round.phase, phase)
	s.round.phase = phase
	s.round.progress++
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
