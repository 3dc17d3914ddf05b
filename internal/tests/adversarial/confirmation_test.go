package adversarial

import (
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

func TestServerForgesConfirmations(t *testing.T) {
	t.Parallel()
	// signCertificate returns the plain votes of the first count members.
	signCertificate := func(s *script, count int) (votes []protocol.Vote) {
		for _, meterID := range s.listMembers(0, count) {
			votes = append(votes, s.meters[meterID].newVote(s.round, s.progress.Certificate))
		}
		return votes
	}
	getRecording(t).attested.runAttacks(t, probeUpload,
		attack{"19 confirmations", func(s *script) { s.key.Confirmations = s.key.Confirmations[1:] }, "vote count is 19"},
		attack{"repeated confirmation", func(s *script) { s.key.Confirmations[0] = s.key.Confirmations[1] }, "listed twice"},
		attack{"signer that was not drawn", func(s *script) { s.key.Confirmations[0] = s.newConfirmation(s.meters[s.findTargetMeter()]) }, "did not draw"},
		attack{"20 plain votes", func(s *script) { s.key.Confirmations = signCertificate(s, policy.ConfirmationQuorum) }, "is invalid"},
		attack{"60 plain votes", func(s *script) { s.key.Confirmations = signCertificate(s, policy.Quorum) }, "is invalid"},
		attack{"19 confirmations and a plain vote", func(s *script) {
			last := &s.key.Confirmations[policy.ConfirmationQuorum-1]
			*last = s.meters[last.Credential.MeterID].newVote(s.round, s.progress.Certificate)
		}, "is invalid"})
}

// The authority has revoked one of 21 ticket holders. The other 20 make the control pass.
func TestRevokedKeyCannotConfirm(t *testing.T) {
	t.Parallel()
	var revokedID identity.MeterID
	var confirmed *snapshot
	getRecording(t).attested.resume(t, func(s *script) {
		holders, key := s.listMembers(0, policy.ConfirmationQuorum+1), s.key
		revokedID = holders[0]
		task, err := s.authority.SignRevocations(&s.task, policy.Revocations{Sequence: 1, MeterIDs: []identity.MeterID{revokedID}})
		requireNoError(s.t, err)
		s.openRound(task, s.round.ID.GetNumber())
		s.key = key
		for index, meterID := range holders[1:] {
			s.key.Confirmations[index] = s.newConfirmation(s.meters[meterID])
		}
		confirmed = s.takeSnapshot()
	})
	confirmed.runAttacks(t, probeUpload,
		attack{"revoked signer", func(s *script) { s.key.Confirmations[0] = s.newConfirmation(s.meters[revokedID]) }, "is revoked"})
}

// Member 0 has seen no deal. It confirms without a key share, but only a quorum of its own committee.
func TestMemberConfirmsOnlyAQuorum(t *testing.T) {
	t.Parallel()
	sign := func(s *script, memberIndex int, digest wire.Digest) protocol.MemberSignature {
		signer := s.meters[s.listMembers(memberIndex, memberIndex+1)[0]].keys.Signer
		return protocol.MemberSignature{MemberIndex: memberIndex, Signature: signer.Sign(digest)}
	}
	var certified *snapshot
	getRecording(t).dealt.resume(t, func(s *script) {
		for memberIndex := lattice.CommitteeSize - policy.Quorum; memberIndex < lattice.CommitteeSize; memberIndex++ {
			s.progress.Signatures = append(s.progress.Signatures, sign(s, memberIndex, s.progress.Certificate))
		}
		s.dealings[1].Shares = protocol.Sealed{nil}
		certified = s.takeSnapshot()
	})
	const last = policy.Quorum - 1
	certified.runAttacks(t, probeConfirmation,
		attack{"59 signatures", func(s *script) { s.progress.Signatures = s.progress.Signatures[1:] }, "signature count is 59"},
		attack{"repeated signature", func(s *script) { s.progress.Signatures[last] = s.progress.Signatures[0] }, "listed twice"},
		attack{"signature of another certificate", func(s *script) { s.progress.Signatures[last] = sign(s, 1, wire.Digest{1}) }, "signature of member 1"},
		attack{"confirmation as a signature", func(s *script) {
			s.progress.Signatures[last] = sign(s, 1, s.round.HashConfirmation(s.progress.Certificate))
		}, "signature of member 1"},
		attack{"signer outside the committee", func(s *script) { s.progress.Signatures[last].MemberIndex = lattice.CommitteeSize }, "member index 100"},
		attack{"another certificate", func(s *script) { s.progress.Certificate[0] ^= 1 }, "signature of member 40"})
}
