package protocol

import (
	"errors"
	"fmt"

	"blindcohort/internal/crypto/counts"
)

// A round has two keys: the lattice key of the uploads, and the count key of the records' encrypted counts.
// The same deals generate both. Each piece, share and public key is its lattice part followed by its count
// part, so whatever commits to, signs or encrypts the first does the same for the second.

// CutCountPart splits an untrusted value whose count part has countSize bytes. Both results alias it, and both
// are empty if it is too short.
func CutCountPart(value []byte, countSize int) (latticePart, countPart []byte) {
	if len(value) < countSize {
		return nil, nil
	}
	offset := len(value) - countSize
	return value[:offset:offset], value[offset:]
}

// GetSlotCount returns the number of slots, each of which has its own count key.
func (r *Round) GetSlotCount() int { return r.Task.Policy.Recipe.SlotCount }

// SplitPublicKey returns the parts of [RoundKey.PublicKey]. Their parsers check them.
func (r *Round) SplitPublicKey(publicKey []byte) (latticeKey, countKey []byte) {
	return CutCountPart(publicKey, counts.GetPublicKeySize(r.GetSlotCount()))
}

// SplitPiece returns the parts of [Deal.Piece]. The count part is the commitment to the dealer's polynomials.
func (r *Round) SplitPiece(piece []byte) (latticePiece, countCommitment []byte) {
	return CutCountPart(piece, counts.GetCommitmentSize(r.GetSlotCount()))
}

// GetPieceSize returns the size of [Deal.Piece].
func (m *Membership) GetPieceSize() int {
	return m.HeaderParameters.GetPieceSize() + counts.GetCommitmentSize(m.GetSlotCount())
}

func (s *CommitteeContext) checkPiece(piece []byte) error {
	latticePiece, countCommitment := s.SplitPiece(piece)
	return errors.Join(s.Parameters.CheckPiece(latticePiece), counts.CheckCommitment(s.GetSlotCount(), countCommitment))
}

// combinePieces returns [RoundKey.PublicKey].
func (s *CommitteeContext) combinePieces(deals []*Deal) ([]byte, error) {
	latticePieces, countCommitments := make([][]byte, len(deals)), make([][]byte, len(deals))
	for index, deal := range deals {
		latticePieces[index], countCommitments[index] = s.SplitPiece(deal.Piece)
	}
	latticeKey, err := s.Parameters.CombinePieces(latticePieces)
	if err != nil {
		return nil, err
	}
	countKey, err := counts.CombinePublicKey(s.GetSlotCount(), countCommitments)
	if err != nil {
		return nil, fmt.Errorf("count key: %w", err)
	}
	return append(latticeKey, countKey...), nil
}

// GetDealShareSize is the [PlaintextSizes] of a dealer's shares.
func (m *Membership) GetDealShareSize(memberIndex int) int {
	return m.HeaderParameters.CompactShareSize(memberIndex) + counts.GetDealShareSize(m.GetSlotCount())
}
