package faults

import (
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/simulate/load"
	"blindcohort/internal/simulate/scenario"
	"blindcohort/internal/simulate/servers"
)

// keyGenerationMessageCount is the fewest deals, reviews and signatures that produce a key.
const keyGenerationMessageCount = lattice.Threshold + 2*policy.Quorum

// answerKinds holds the message with which a key holder completes a phase.
var answerKinds = map[scenario.Phase]protocol.MessageKind{
	scenario.PhaseKeyRotation: protocol.KindCertify,
	scenario.PhaseClose:       protocol.KindEndorse,
	scenario.PhaseDecrypt:     protocol.KindRelease,
	scenario.PhasePublish:     protocol.KindRelease,
}

// roundState is what the injector knows about the current round.
type roundState struct {
	number int
	id     protocol.RoundID

	requestCounts map[*servers.Server]uint64 // when the round opened
	replicas      []*servers.Server          // what replica:N refers to; nil until first needed

	committee   []identity.MeterID // nil until it is drawn
	senders     map[protocol.MessageKind]map[identity.MeterID]bool
	storedCount int // releases that the coordinator confirmed
	// heldMessages are those of members that a fault has cut off. They reach the coordinator once it ends.
	heldMessages []load.Event
}

func newRoundState(number int, id protocol.RoundID, cluster *servers.Cluster) roundState {
	r := roundState{number: number, id: id, requestCounts: map[*servers.Server]uint64{}, senders: map[protocol.MessageKind]map[identity.MeterID]bool{}}
	for _, s := range cluster.ListServers() {
		r.requestCounts[s] = s.GetObservation().TotalRequestCount
	}
	return r
}

// HandleEvent starts the faults that are due at a step of the committee, whose meter is waiting.
func (i *Injector) HandleEvent(event load.Event) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch event.Kind {
	case load.EventCommittee:
		i.round.committee = event.Committee
		for _, f := range i.faults {
			if f.state == stateDue {
				i.startFault(f)
			}
		}
		i.triggerFaults(scenario.PhaseKeyRotation, 0)
	case load.EventMessage:
		i.handleMessage(event.MeterID, event.MessageKind)
	case load.EventReleaseStored:
		if i.round.storedCount++; i.round.storedCount >= lattice.AgreementQuorum {
			i.triggerFaults(scenario.PhasePublish, 0)
		}
	case load.EventAttestation:
		i.triggerFaults(scenario.PhaseClose, 1)
	}
}

func (i *Injector) handleMessage(sender identity.MeterID, kind protocol.MessageKind) {
	if kind == protocol.KindFetchQuorum {
		i.triggerFaults(scenario.PhaseDecrypt, 0)
	}
	if i.isCutOff(sender) {
		// The event was already on its way when the fault started.
		i.round.heldMessages = append(i.round.heldMessages, load.Event{MeterID: sender, MessageKind: kind})
		return
	}
	senders := i.round.senders
	if senders[kind] == nil {
		senders[kind] = map[identity.MeterID]bool{}
	}
	senders[kind][sender] = true
	switch kind {
	case protocol.KindDeal, protocol.KindReview, protocol.KindCertify:
		messageCount := min(len(senders[protocol.KindDeal]), lattice.Threshold) +
			min(len(senders[protocol.KindReview]), policy.Quorum) + len(senders[protocol.KindCertify])
		i.triggerFaults(scenario.PhaseKeyRotation, float64(messageCount)/keyGenerationMessageCount)
	case protocol.KindRelease:
		i.triggerFaults(scenario.PhaseDecrypt, float64(len(senders[kind]))/lattice.AgreementQuorum)
	default:
	}
}

func (i *Injector) handleHeldMessages() {
	held := i.round.heldMessages
	i.round.heldMessages = nil
	for _, event := range held {
		i.handleMessage(event.MeterID, event.MessageKind)
	}
}

func (i *Injector) isCutOff(id identity.MeterID) bool {
	return slices.ContainsFunc(i.faults, func(f *fault) bool {
		return f.state == stateActive && f.Action != scenario.ActionSlowDisk && f.Peer != scenario.PeerMeters && slices.Contains(f.meterIDs, id)
	})
}

// selectKeyHolders draws the fault's members from those that no other fault has cut off. It prefers
// members that have not answered in the phase, and committee_loss takes no others.
func (i *Injector) selectKeyHolders(f *fault) []identity.MeterID {
	var unanswered, answered []identity.MeterID
	for _, index := range i.random.Perm(len(i.round.committee)) {
		switch id := i.round.committee[index]; {
		case i.isCutOff(id):
		case i.round.senders[answerKinds[f.Phase]][id]:
			answered = append(answered, id)
		default:
			unanswered = append(unanswered, id)
		}
	}
	quorum, committeeSize := policy.Quorum, len(i.round.committee)
	if f.Phase == scenario.PhaseDecrypt || f.Phase == scenario.PhasePublish {
		quorum = lattice.AgreementQuorum
	}
	if f.Target.QuorumMinusOne {
		committeeSize = len(unanswered) + len(answered)
	}
	candidates := unanswered
	if f.Action != scenario.ActionCommitteeLoss {
		candidates = append(candidates, answered...)
	}
	return candidates[:min(max(f.Target.CountKeyHolders(committeeSize, quorum), 0), len(candidates))]
}
