package keyholder

import (
	"errors"
	"slices"

	"blindcohort/internal/crypto/counts"
	"blindcohort/internal/crypto/counts/countkey"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// This file pairs the secrets of a round's two keys; see [protocol.CutCountPart].

// joinSecrets returns the concatenation of two secrets, and clears them.
func joinSecrets(first, second []byte) []byte {
	defer clear(first)
	defer clear(second)
	return slices.Concat(first, second)
}

// newCountDeal returns the count part of a member's deal, which the caller must erase. It depends on the seed
// alone, so the ticket can commit to it.
func newCountDeal(round *protocol.Round, seed *keyshare.Seed) *countkey.Deal {
	countSeed := wire.Hash("key-holder-count-deal", (*wire.Digest)(seed))
	defer clear(countSeed[:])
	return countkey.NewDeal(round.GetSlotCount(), countSeed)
}

// dealPair is a member's deal of both keys.
type dealPair struct {
	lattice *keyshare.Deal
	counts  *countkey.Deal
}

// encodeShare returns the plaintext that a member is sent, which the caller must clear.
func (d *dealPair) encodeShare(memberIndex int) []byte {
	return joinSecrets(d.lattice.EncodeCompactShare(memberIndex), d.counts.ComputeShare(memberIndex))
}

func (d *dealPair) erase() {
	d.lattice.Erase()
	d.counts.Erase()
}

// sharePair is a member's share of both keys.
type sharePair struct {
	lattice *keyshare.KeyShare
	counts  *countkey.KeyShare
}

// marshal puts the count share first. The store's hash function buffers the last bytes of a value, which would be
// a slot's whole share.
func (s *sharePair) marshal() []byte { return joinSecrets(s.counts.Marshal(), s.lattice.Marshal()) }

// computeGateShare returns the decryption share of both sums, which the caller must clear.
func (s *sharePair) computeGateShare(headerSum, countSum []byte) ([]byte, error) {
	latticeShare, latticeErr := s.lattice.ComputeGateShare(headerSum)
	countShare, countErr := s.counts.ComputeDecryptionShare(countSum)
	share := joinSecrets(latticeShare, countShare)
	if err := errors.Join(latticeErr, countErr); err != nil {
		clear(share)
		return nil, err
	}
	return share, nil
}

func (s *sharePair) erase() {
	s.lattice.Erase()
	s.counts.Erase()
}

// parseKeyShare returns the stored share, which the caller must erase.
func (h *holder) parseKeyShare() (*sharePair, error) {
	stored := h.state.keyShare
	countSize := max(len(stored)-keyshare.GetEncodedSize(h.committeeContext.Parameters), 0)
	latticeShare, err := keyshare.Parse(h.committeeContext.Parameters, stored[countSize:])
	if err != nil {
		return nil, err
	}
	countShare, err := countkey.Parse(h.committeeContext.GetSlotCount(), stored[:countSize])
	if err != nil {
		latticeShare.Erase()
		return nil, err
	}
	return &sharePair{latticeShare, countShare}, nil
}

// addDeals adds this member's shares of the deals to sum, or returns complaints, after which sum is unusable.
func (h *holder) addDeals(sum *sharePair, inbox protocol.DealInbox) (complaints []protocol.Complaint, err error) {
	decryptionKey, err := deriveDecryptionKey(h.state.seed)
	if err != nil {
		return nil, err
	}
	var (
		slotCount                     = h.committeeContext.GetSlotCount()
		deals                         []*protocol.Deal // those with a valid lattice share
		countCommitments, countShares [][]byte
	)
	defer func() {
		for _, share := range countShares {
			clear(share)
		}
	}()
	for index := range inbox {
		deal, plaintext := &inbox[index].Deal, []byte(nil) // nil leads to a complaint
		if shares := inbox[index].Shares; len(shares) == 1 {
			plaintext, _ = h.openFromMember(decryptionKey, protocol.KindDeal, deal.DealerIndex, shares[0])
		}
		compact, countShare := protocol.CutCountPart(plaintext, counts.GetDealShareSize(slotCount))
		if complaint := h.addLatticeShare(sum.lattice, deal, compact); complaint != nil {
			complaints = append(complaints, *complaint)
		} else {
			_, commitment := h.committeeContext.SplitPiece(deal.Piece)
			deals, countCommitments, countShares = append(deals, deal), append(countCommitments, commitment), append(countShares, slices.Clone(countShare))
		}
		clear(plaintext)
	}
	if err = sum.counts.AddDeals(countCommitments, countShares); err == nil {
		return complaints, nil
	}
	// The dealer has not signed a hash of the count share, so disclosing that would prove nothing.
	for index, deal := range deals {
		if counts.VerifyDealShare(slotCount, countCommitments[index], h.MemberIndex, countShares[index]) != nil {
			complaints, err = append(complaints, protocol.Complaint{Deal: *deal}), nil
		}
	}
	return complaints, err
}

// addLatticeShare adds this member's share of deal to keyShare, or returns a complaint. Only a share that
// proves its dealer faulty is disclosed, so no server can obtain a share of an honest deal this way.
func (h *holder) addLatticeShare(keyShare *keyshare.KeyShare, deal *protocol.Deal, compact []byte) *protocol.Complaint {
	piece, _ := h.committeeContext.SplitPiece(deal.Piece)
	share := keyshare.ExpandShare(h.committeeContext.Parameters, h.MemberIndex, compact)
	err := keyShare.AddDeal(h.committeeContext.HashDealContext(deal.DealerIndex), piece, deal.Commitment, h.MemberIndex, share)
	if errors.Is(err, lattice.ErrInvalidDeal) && share != nil {
		return &protocol.Complaint{Deal: *deal, Share: share}
	}
	if clear(share); err != nil {
		return &protocol.Complaint{Deal: *deal}
	}
	return nil
}
