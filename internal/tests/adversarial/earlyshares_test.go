package adversarial

import (
	"bytes"
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// This file holds the attacks on shares that are sent before the roster exists.

// collectShares announces the members during check-in, and returns the shares of the running members below
// dealerCount, by dealer index.
func (s *script) collectShares(dealerCount int) map[int]protocol.Sealed {
	s.progress.HasMembers, s.progress.DealerCount = true, dealerCount
	s.enterPhase(protocol.PhaseCheckIn)
	shares := map[int]protocol.Sealed{}
	s.progress.HasShares = make([]bool, lattice.CommitteeSize)
	for dealerIndex, message := range s.takeMessages(protocol.KindShares) {
		shares[dealerIndex], s.progress.HasShares[dealerIndex] = decode[protocol.Sealed](s.t, message), true
	}
	return shares
}

// A server that had the key before the roster could admit a c1 that depends on it.
func TestDealerRevealsNoPieceBeforeTheRoster(t *testing.T) {
	t.Parallel()
	recorded := getRecording(t)
	recorded.checkedIn.resume(t, func(s *script) {
		s.bootMeters(s.listMembers(0, 1)...)
		shares, deal := s.collectShares(lattice.CommitteeSize)[0], recorded.dealt.dealings[0].Deal
		if encoded := wire.Marshal(&shares); len(shares) != lattice.CommitteeSize ||
			bytes.Contains(encoded, deal.Piece[:64]) || bytes.Contains(encoded, deal.Commitment[:64]) {
			s.t.Fatalf("member 0 sent %d shares, expected %d without its piece and its commitment", len(shares), lattice.CommitteeSize)
		}
		for _, phase := range []protocol.Phase{protocol.PhaseIdle, protocol.PhaseCheckIn, protocol.PhaseRoster} {
			if s.enterPhase(phase); len(s.messages) > 0 {
				s.t.Errorf("member 0 sent %d messages in phase %v, expected none", len(s.messages), phase)
			}
		}
		s.committee.RosterDigests = nil
		isObtained, err := probeDeal(s)
		if isObtained {
			s.t.Error("member 0 revealed its piece for a committee without a roster")
		}
		s.checkRefusal(err, "roster has 0 ranges")
	})
}

func TestEarlyDealerServesOneCommittee(t *testing.T) {
	t.Parallel()
	var sent *snapshot
	getRecording(t).checkedIn.resume(t, func(s *script) {
		s.bootMeters(s.listMembers(0, 1)...)
		s.collectShares(1)
		sent = s.takeSnapshot()
	})
	attacks := []attack{
		{"members reordered", func(s *script) { slices.Reverse(s.committee.Tickets[1:]) }, "as the committee's members"},
		{"another bundle", func(s *script) { s.committee.BundleDigest[0]++ }, "as the committee's members"},
	}
	t.Run("shares", func(t *testing.T) {
		sent.runAttacks(t, func(s *script) (bool, error) {
			s.progress.HasShares = nil
			return newMemberProbe(protocol.PhaseCheckIn, protocol.KindShares)(s)
		}, attacks...)
	})
	t.Run("piece", func(t *testing.T) {
		sent.runAttacks(t, probeDeal, append(attacks, attack{"second roster", func(s *script) {
			if isObtained, err := probeDeal(s); !isObtained || err != nil {
				s.t.Fatalf("member 0 revealed its piece for the first roster: %v, with error %v", isObtained, err)
			}
			s.committee.RosterDigests[0][0]++
		}, "as the committee of round"})...)
	})
}

// The members are the same, but the server has changed the roster after it has seen the pieces.
func TestMemberRefusesDealsOfAnotherRoster(t *testing.T) {
	t.Parallel()
	recorded := getRecording(t)
	recorded.dealt.runAttacks(t, func(s *script) (bool, error) {
		member := s.listMembers(0, 1)[0]
		s.disks[member] = recorded.checkedIn.disks[member].Clone()
		return probeSignature(s)
	}, attack{"one commitment replaced", func(s *script) { s.committee.RosterDigests[0][0]++ }, "signature of member 0"})
}

// The reviewer gets a committee with a stolen ticket at an honest dealer's index. The stolen key signs a
// malformed commitment for that dealer's early share. A complaint with the share would give 19 stolen
// members the 20th.
func TestImpostorCannotObtainAnEarlyShare(t *testing.T) {
	t.Parallel()
	const dealerIndex, stolenIndex, reviewerIndex = lattice.Threshold - 1, 50, 99
	for _, test := range []struct {
		name                       string
		hasSeenMembers, isRebooted bool
	}{
		{"the reviewer has the true members", true, false},
		{"the reviewer has rebooted since", true, true},
		{"the reviewer has only the false committee", false, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			getRecording(t).checkedIn.resume(t, func(s *script) {
				dealer, reviewer := s.listMembers(dealerIndex, dealerIndex+1)[0], s.listMembers(reviewerIndex, reviewerIndex+1)[0]
				if s.bootMeters(dealer); test.hasSeenMembers {
					s.bootMeters(reviewer)
				}
				earlyShares := s.collectShares(dealerIndex + 1)[dealerIndex]
				s.stopMeters(dealer)

				tickets := s.committee.Tickets
				tickets[dealerIndex], tickets[stolenIndex] = tickets[stolenIndex], tickets[dealerIndex]
				var err error
				s.session, err = s.round.NewCommitteeContext(new(cloneMessage(s.t, &s.committee)))
				requireNoError(s.t, err)
				s.bootMeters(s.listMembers(0, lattice.Threshold)...)
				s.progress.HasShares = nil
				s.dealings = s.requestDealings()
				s.stopMeters(s.listMembers(0, lattice.Threshold)...)
				forged := &s.dealings[dealerIndex]
				forged.Deal.Commitment, forged.Shares = []byte{0}, earlyShares
				forged.Deal.Signature = s.meters[tickets[dealerIndex].Vote.Credential.MeterID].keys.Signer.Sign(s.session.HashDeal(&forged.Deal))
				s.proposeKey()

				if test.isRebooted || !test.hasSeenMembers {
					s.bootMeters(reviewer)
				}
				s.enterPhase(protocol.PhaseReview)
				encoded := s.takeMessages(protocol.KindComplain)[reviewerIndex]
				if encoded != nil && len(decode[protocol.Complaint](s.t, encoded).Share) > 0 {
					s.t.Fatal("the reviewer disclosed a share of an honest deal")
				}
				if test.hasSeenMembers {
					s.checkRefusal(s.homes[reviewer].Err, "as the committee's members")
				} else if encoded == nil {
					s.t.Errorf("the reviewer did not complain; its error is %v", s.homes[reviewer].Err)
				}
			})
		})
	}
}
