package coordinator

import (
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
)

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
		TaskDigest: s.task.ComputeDigest(),
		Directory:  directory,
		RangeCount: s.round.rangeCount,
		UploadTime: s.schedule.UploadWindow,
	}
	directive.Task, directive.Bundle = wire.Marshal(s.task), wire.Marshal(&s.bundle)
	if s.round.phase >= protocol.PhaseUpload {
		directive.RoundKey, directive.KeyDeadlineUnixNano = wire.Marshal(s.round.key), s.computeKeyDeadline()
	}
	return directive
}

func (s *State) newProgress() protocol.Progress {
	r := &s.round
	progress := protocol.Progress{
		Phase:      r.phase,
		Revision:   r.progress,
		HasMembers: r.memberList != nil,
		HasShares:  r.listShareSets(),
		GateCount:  r.countMembers(hasSentGate),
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
