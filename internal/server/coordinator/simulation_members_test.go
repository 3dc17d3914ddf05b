package coordinator

import (
	"errors"
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/meter/keyholder"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
)

var errSaveFailed = errors.New("injected save failure")

// member is a simulated key holder. Like the real one, it acts only when the progress revision rises,
// so a transition that omits the increment shows as a lack of progress.
type member struct {
	store.Memory
	failsNextSave bool
	isDishonest   bool // it complains about valid deals and releases a false verdict
	isLost        bool
	isOffline     bool // until the faults stop
	// isLostAfterEndorsing members take no part in decryption.
	isLostAfterEndorsing bool

	state *keyholder.State
	run   *memberRun
}

// memberRun is what a reboot loses.
type memberRun struct {
	round    protocol.RoundID
	revision uint64
	isBusy   bool // it is waiting for a verdict
	hasDealt bool
	hasGated bool
	isDone   bool
}

// Save implements [store.Store].
func (m *member) Save(name string, value []byte) error {
	if m.failsNextSave {
		m.failsNextSave = false
		return errSaveFailed
	}
	return m.Memory.Save(name, value)
}

func (m *member) reboot() {
	var err error
	m.state, err = keyholder.LoadState(m)
	requireNoError(err)
	m.run = new(memberRun)
}

// createMembers often loses exactly as many members as a round tolerates.
func (s *simulation) createMembers() {
	const maxLostCount = lattice.CommitteeSize - policy.Quorum
	lostCount := min(s.random.IntN(2*maxLostCount), maxLostCount)
	dishonestCount, lateLossCount := 0, 0
	switch s.random.IntN(3) {
	case 0:
		dishonestCount = 1 + s.random.IntN(s.random.IntN(lattice.Threshold-1)+1)
	case 1:
		lateLossCount = lattice.CommitteeSize - lattice.AgreementQuorum - lostCount
	}
	for rank, index := range s.random.Perm(len(s.members)) {
		m := &s.members[index]
		m.isLost, m.isLostAfterEndorsing = rank < lostCount, rank < lostCount+lateLossCount
		m.isDishonest = rank >= len(s.members)-dishonestCount
		m.reboot()
	}
}

func (s *simulation) disturbMembers() {
	m := &s.members[s.random.IntN(len(s.members))]
	switch draw := s.random.Float64(); {
	case draw < 0.02: // a power cut
		for index := range s.members {
			s.members[index].reboot()
		}
	case draw < 0.04:
		for index := range s.members {
			s.members[index].isOffline = s.random.DrawEvent(0.4)
		}
		s.coverage["outages"]++
	case draw < 0.15:
		for index := range s.members {
			s.members[index].isOffline = false
		}
	case draw < 0.5:
		m.failsNextSave = true
	default:
		m.reboot()
		s.coverage["reboots"]++
	}
}

// stepMember polls one replica on behalf of a meter, which has a different member index in each round.
func (s *simulation) stepMember(meterID int) {
	m := &s.members[meterID]
	if m.isLost || m.isOffline && s.group.IsFaulty || m.run.isBusy {
		return
	}
	state := s.group.DrawState()
	round := state.bundle.Version
	if round > m.run.round {
		m.run = &memberRun{round: round}
	}
	if round < m.run.round || m.run.isDone || state.round.progress <= m.run.revision || state.round.phase < protocol.PhaseDeal {
		return
	}
	m.run.revision = state.round.progress
	err := m.state.Begin(round, keyshare.Seed{1}, policy.DefaultShareLifetime)
	if err == nil && m.state.IsActive(round) {
		index := slices.IndexFunc(state.round.committee.Tickets, func(ticket protocol.Ticket) bool {
			return int(ticket.Vote.Credential.MeterID) == meterID
		})
		err = s.serveProgress(m, fromMember{inRound{round}, index}, state)
	}
	if errors.Is(err, errSaveFailed) {
		s.coverage["failed saves"]++
		m.reboot()
		return
	}
	requireNoError(err) // an honest coordinator never asks for a second decision
}

// serveProgress follows holder.step.
func (s *simulation) serveProgress(m *member, sender fromMember, state *State) error {
	run, r, progress := m.run, &state.round, state.newProgress()
	if err := m.state.Decide(keyholder.DecisionCommittee, r.session.Digest); err != nil {
		return err
	}
	if progress.Phase > protocol.PhaseDeal {
		require(progress.Certificate == r.context.HashCertificate(new(newCertificate(r))), "the key of %v is not that of its deals", state.getCursor())
	}
	switch progress.Phase {
	case protocol.PhaseDeal:
		if sender.MemberIndex < progress.DealerCount && !run.hasDealt {
			dealing := wire.Marshal(&protocol.Dealing{Deal: protocol.Deal{DealerIndex: sender.MemberIndex, Piece: []byte{1}}})
			s.sendMessage(run, &addDealing{sender}, dealing, func() { run.hasDealt = true })
		}
	case protocol.PhaseReview:
		s.reviewDeals(m, sender, r)
	case protocol.PhaseCertify:
		if err := m.state.Decide(keyholder.DecisionCertificate, progress.Certificate); err != nil {
			return err
		}
		s.sendMessage(run, &addSignature{signedByMember{sender, newSignature(progress.Certificate)}}, nil, nil)
	case protocol.PhaseEndorse:
		if err := m.state.Decide(keyholder.DecisionEndorsement, hashManifest(r)); err != nil {
			return err
		}
		s.sendMessage(run, &addEndorsement{signedByMember{sender, newSignature(hashManifest(r))}}, nil, nil)
	case protocol.PhaseDecrypt:
		return s.decryptTotals(m, sender, r)
	default: // nothing is needed from a member
	}
	return nil
}

func (s *simulation) reviewDeals(m *member, sender fromMember, r *roundState) {
	if m.isDishonest && s.random.DrawEvent(0.3) {
		for range 1 + s.random.IntN(2*maxComplaintCount) {
			s.group.Propose(newComplaint(sender, r.dealings[s.random.IntN(len(r.dealings))].Deal.DealerIndex, false), nil, nil)
		}
	}
	s.sendMessage(m.run, &addReview{fromMember: sender, Certificate: r.hashCertificate()}, nil, nil)
}

func (s *simulation) decryptTotals(m *member, sender fromMember, r *roundState) error {
	run, hasEnoughGates := m.run, r.countMembers(hasSentGate) >= lattice.AgreementQuorum
	if m.isLostAfterEndorsing {
		return nil
	}
	sendRelease := func() {
		if hasEnoughGates {
			verdict := protocol.Verdict{CanariesFailed: m.isDishonest, Passed: []bool{true, false}, Counts: make([]int64, 2)}
			s.sendMessage(run, &addRelease{sender, protocol.Release{Verdict: verdict}}, nil, func() { run.isDone = true })
		}
	}
	if run.hasGated {
		sendRelease()
		return nil
	}
	if err := m.state.Decide(keyholder.DecisionDecryption, hashManifest(r)); err != nil {
		return err
	}
	s.sendMessage(run, &addGate{sender, protocol.Sealed{{1}}}, nil, func() { run.hasGated = true; sendRelease() })
	return nil
}

// sendMessage retries until the verdict is final, and calls onStored, unless nil, if that is a success.
func (s *simulation) sendMessage(run *memberRun, message command, payload []byte, onStored func()) {
	run.isBusy = true
	s.group.Propose(message, payload, func(err error) {
		if run.isBusy = false; err == nil && onStored != nil {
			onStored()
		} else if err != nil && !protocol.IsFinal(err) {
			require(s.group.IsFaulty, "a %T of a phase that has started is refused with %q", message, err)
			s.sendMessage(run, message, payload, onStored)
		}
	})
}

func hashManifest(r *roundState) wire.Digest {
	return r.context.HashManifest(r.tally.NewManifest(r.hashCertificate()))
}
