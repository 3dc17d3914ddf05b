package countkey

import (
	"fmt"
	"maps"
	"slices"

	"blindcohort/internal/crypto/counts"
	"blindcohort/internal/crypto/counts/internal/group"
	"blindcohort/internal/crypto/counts/internal/relation"
	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/multiscalar"
	"blindcohort/internal/protocol/wire"
)

// decryption is the public input of the members' decryption shares of one sum. A share is each slot's key share
// times base. A Chaum-Pedersen proof for a random combination of the slots follows, as its challenge and response.
type decryption struct {
	slotCount  int
	commitment []byte
	digest     wire.Digest
	base       group.Point   // the cofactor times R
	values     []group.Point // V, by slot
}

func (k *KeyShare) newDecryption(sum []byte) (*decryption, error) {
	points, err := group.ParsePoints(sum, len(k.values)+1)
	if err != nil {
		return nil, fmt.Errorf("sum of the encrypted counts: %w", err)
	}
	commitment := group.AppendPoints(nil, k.commitment)
	return &decryption{
		slotCount: len(k.values), commitment: commitment, digest: group.Hash("count decryption", commitment, sum),
		base: *points[0].MultByCofactor(&points[0]), values: points[1:],
	}, nil
}

func (d *decryption) deriveWeights(memberIndex int, points []byte) (wire.Digest, []group.Scalar) {
	digest, weights := group.Hash("count decryption share", d.digest[:], []byte{byte(memberIndex)}, points), make([]group.Scalar, d.slotCount)
	for slot := range weights {
		weights[slot] = group.DeriveChallenge(digest, slot)
	}
	return digest, weights
}

// deriveChallenge takes the proof's two commitments, each multiplied by the cofactor.
func deriveChallenge(digest wire.Digest, first, second *group.Point) group.Scalar {
	return group.DeriveChallenge(group.Hash("count decryption proof", digest[:], first.Bytes(), second.Bytes()), 0)
}

// ComputeDecryptionShare returns the decryption share of sum, for the other members only. It is deterministic, so it may
// be sent any number of times. A key share must decrypt one sum only.
func (k *KeyShare) ComputeDecryptionShare(sum []byte) ([]byte, error) {
	d, err := k.newDecryption(sum)
	if err != nil {
		return nil, err
	}
	share := make([]byte, 0, counts.GetDecryptionShareSize(d.slotCount))
	for slot := range k.values {
		share = append(share, new(group.Point).ScalarMult(&k.values[slot], &d.base).Bytes()...)
	}
	digest, weights := d.deriveWeights(k.memberIndex, share)

	secret := group.AppendScalars(make([]byte, 0, counts.GetDealShareSize(d.slotCount)), k.values...)
	defer clear(secret)
	stream := keystream.New(group.Hash("count decryption nonce", secret, digest[:]))
	defer stream.Erase()
	var nonce [1]group.Scalar
	defer clear(nonce[:])
	group.DrawScalars(stream, nonce[:])

	first, second := new(group.Point).ScalarBaseMult(&nonce[0]), new(group.Point).ScalarMult(&nonce[0], &d.base)
	challenge := deriveChallenge(digest, first.MultByCofactor(first), second.MultByCofactor(second))
	response := group.ComputeInnerProduct(weights, k.values)
	response.Subtract(&nonce[0], response.Multiply(&response, &challenge))
	return group.AppendScalars(share, challenge, response), nil
}

func (d *decryption) isShareValid(memberIndex int, share []byte) bool {
	var proof [2]group.Scalar
	pointsSize := d.slotCount * group.ElementSize
	if memberIndex < 0 || memberIndex >= lattice.CommitteeSize || len(share) < pointsSize || group.ParseScalars(proof[:], share[pointsSize:]) != nil {
		return false
	}
	challenge, response := proof[0], proof[1]
	digest, weights := d.deriveWeights(memberIndex, share[:pointsSize])
	terms := []multiscalar.Term{{Scalar: response, Point: group.GetElement(d.base.Bytes(), 0)}}
	for slot := range weights {
		terms = append(terms, multiscalar.Term{Scalar: *weights[slot].Multiply(&weights[slot], &challenge), Point: group.GetElement(share, slot)})
	}
	second, err := group.SumTerms(terms)
	if err != nil {
		return false
	}
	first, err := group.SumTerms(append(group.ListShareTerms(d.commitment, memberIndex, weights), multiscalar.Term{Scalar: response, Point: group.Base}))
	return err == nil && deriveChallenge(digest, first, second) == challenge
}

// DecryptCounts returns the noised counts in sum, which must be a sum of contributorCount encrypted counts with valid
// proofs under p; otherwise the error may be [ErrOutOfRange]. shares maps a member index to its decryption share, which may be
// arbitrary bytes. The error is [lattice.ErrNeedMoreShares] until lattice.Threshold of them are valid.
func (k *KeyShare) DecryptCounts(p *lattice.Parameters, sum []byte, contributorCount int, shares map[int][]byte) ([]int64, error) {
	layout, err := relation.ChooseRoundLayout(p)
	if err != nil {
		return nil, err
	}
	d, err := k.newDecryption(sum)
	if err != nil {
		return nil, err
	}
	var members []int
	for _, memberIndex := range slices.Sorted(maps.Keys(shares)) {
		if len(members) < lattice.Threshold && d.isShareValid(memberIndex, shares[memberIndex]) {
			members = append(members, memberIndex)
		}
	}
	if len(members) < lattice.Threshold {
		return nil, fmt.Errorf("%w: %d valid shares of the encrypted counts, expected %d", lattice.ErrNeedMoreShares, len(members), lattice.Threshold)
	}

	terms, solver, totals := listLagrangeTerms(members), newLogarithmSolver(), make([]int64, d.slotCount)
	for slot := range totals {
		for index, memberIndex := range members {
			terms[index].Point = group.GetElement(shares[memberIndex], slot)
		}
		mask, err := multiscalar.SumTerms(terms)
		if err != nil {
			return nil, err
		}
		totals[slot], err = solver.findLogarithm(mask.Subtract(&d.values[slot], mask), int64(contributorCount)*layout.Min, int64(contributorCount)*layout.Max)
		if err != nil {
			return nil, fmt.Errorf("slot %d, contributorCount %d: %w", slot, contributorCount, err)
		}
	}
	return totals, nil
}

// listLagrangeTerms returns terms whose scalars interpolate the shares of members at zero.
func listLagrangeTerms(members []int) []multiscalar.Term {
	terms := make([]multiscalar.Term, len(members))
	for index, member := range members {
		numerator, denominator := group.ConvertInteger(1), group.ConvertInteger(1)
		for _, other := range members {
			if other != member {
				numerator.Multiply(&numerator, new(group.GetMemberPoint(other)))
				denominator.Multiply(&denominator, new(group.ConvertInteger(int64(other-member))))
			}
		}
		terms[index].Scalar.Multiply(&numerator, denominator.Invert(&denominator))
	}
	return terms
}
