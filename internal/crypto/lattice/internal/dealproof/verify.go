// Package dealproof verifies a member's share of a deal, and holds the arithmetic that the dealer has
// in common with the verifier. docs/spec/deals.md specifies the proof.
//
// Shares are secret. No branch and no address depends on a valid one, and every copy is erased.
package dealproof

import (
	"errors"
	"fmt"
	"slices"

	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/internal/shamir"
	"blindcohort/internal/protocol/wire"
)

// ErrInvalid is documented in package lattice.
var ErrInvalid = errors.New("deal is invalid")

// The checks that a share with the committed hash can fail.
var (
	ErrSharing    = errors.New("share is not on the committed polynomials")
	ErrConstraint = errors.New("share does not satisfy the constraints")
)

// Verify is documented in package lattice. It adds the start of a valid share's witness to sum, which
// may be empty.
func Verify(scheme *header.Scheme, context wire.Digest, piece, encodedCommitment []byte, memberIndex int, share []byte, sum header.Residues) error {
	if scheme.ModulusBits < header.MinProvedModulusBits || scheme.ModulusBits > header.MaxProvedModulusBits {
		return fmt.Errorf("ModulusBits is %d, expected %d to %d for the deal proof",
			scheme.ModulusBits, header.MinProvedModulusBits, header.MaxProvedModulusBits)
	}
	if memberIndex < 0 || memberIndex >= header.CommitteeSize {
		return fmt.Errorf("memberIndex is %d, expected 0 to %d", memberIndex, header.CommitteeSize-1)
	}
	commitment, err := ParseCommitment(&scheme.Deal, encodedCommitment)
	if err != nil {
		return fmt.Errorf("%w: commitment: %w", ErrInvalid, err)
	}
	if hashEncodedShare(&scheme.Deal, share) != commitment.ShareHashes[memberIndex] {
		return fmt.Errorf("deal share of member %d does not match its hash in the commitment", memberIndex)
	}
	if err := verifyCommittedShare(scheme, context, piece, commitment, memberIndex, share, sum); err != nil {
		return fmt.Errorf("%w for member %d: %w", ErrInvalid, memberIndex, err)
	}
	return nil
}

func verifyCommittedShare(scheme *header.Scheme, context wire.Digest, piece []byte, commitment *Commitment, memberIndex int, encoded []byte, sum header.Residues) error {
	challenge, err := NewChallenge(scheme, context, piece)
	if err != nil {
		return err
	}
	defer challenge.Release()
	share, err := challenge.DecodeShare(encoded)
	if err != nil {
		return err
	}
	challenge.BindShares(&commitment.ShareHashes)
	challenge.BindProjections(&commitment.Projections)
	linear, constraint := challenge.CombineShare(share)
	for primeIndex, prime := range scheme.Primes {
		field, width := shamir.Field(prime), scheme.Deal.CombinationCount
		if !slices.Equal(linear[primeIndex], field.Extrapolate(commitment.Linear[primeIndex], width, memberIndex)) {
			return fmt.Errorf("%w modulo %d", ErrSharing, prime)
		}
		// The constraints hold if their combinations are zero at point 0.
		fromPointZero := slices.Concat(make([]uint64, width), commitment.Constraint[primeIndex])
		if !slices.Equal(constraint[primeIndex], field.Extrapolate(fromPointZero, width, memberIndex+1)) {
			return fmt.Errorf("%w modulo %d", ErrConstraint, prime)
		}
	}
	scheme.Add(sum, share.Witness)
	return nil
}
