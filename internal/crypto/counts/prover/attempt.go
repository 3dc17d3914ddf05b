package prover

import (
	"encoding/binary"
	"math/bits"

	"blindcohort/internal/crypto/counts/internal/group"
	"blindcohort/internal/crypto/counts/internal/relation"
	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice"
)

const (
	digitBits = 3
	maskBits  = 8 * relation.ResponseSize
)

// attempt is the secret state of one run of the protocol. Its methods are the steps, in order.
type attempt struct {
	*Prover
	*witness
	fields     relation.Fields
	transcript relation.Transcript

	randomness, randomnessMask group.Scalar   // r; m_r
	masks                      []group.Scalar // m, by digit
	// Index Radix holds the blinding factor of the commitment.
	polynomial, polynomialMask [relation.MaxRadix + 1]group.Scalar // t; u
}

func (a *attempt) erase() {
	clear(a.masks)
	*a = attempt{}
}

func (a *attempt) drawRandomness(stream *keystream.Stream) {
	radix := a.relation.Radix
	var scalars [3]group.Scalar
	defer clear(scalars[:])
	group.DrawScalars(stream, scalars[:])
	clear(a.polynomial[:])
	a.randomness, a.randomnessMask, a.polynomial[radix] = scalars[0], scalars[1], scalars[2]
	a.polynomialMask[0] = group.Scalar{}
	group.DrawScalars(stream, a.polynomialMask[1:radix+1])
	for index := range a.masks {
		a.masks[index] = group.DecodeShort(stream.Next(relation.ResponseSize))
	}
}

// listTerms returns blinding times H, and values times the first digit generators.
func (a *attempt) listTerms(blinding *group.Scalar, values []group.Scalar, bitCount int) []term {
	terms := append(make([]term, 0, len(a.tables)), term{a.tables[relation.BlindingIndex], blinding, scalarBits})
	for index := range values {
		terms = append(terms, term{a.tables[relation.FirstDigitIndex+index], &values[index], bitCount})
	}
	return terms
}

func (a *attempt) writeCiphertext() {
	r, base, one := a.relation, a.tables[relation.BaseIndex], group.ConvertInteger(1)
	points := append(make([]accumulator, 0, 1+r.SlotCount), sumTerms(term{base, &a.randomness, scalarBits}))
	for slot := range r.SlotCount {
		points = append(points, sumTerms(term{a.minTable, &one, 1},
			term{base, &a.offsets[slot], bits.Len64(uint64(r.Max - r.Min))}, term{a.tables[r.FirstKeyIndex+slot], &a.randomness, scalarBits}))
	}
	encodePoints(a.fields.Ciphertext, points)
	writeSum(a.fields.DigitCommitment, a.listTerms(&a.randomness, a.digits, digitBits)...)
}

func (a *attempt) commitToMasks() {
	r := a.relation
	base := r.ComputeBaseCoefficient(&a.transcript, &a.randomnessMask, new(group.Scalar), a.masks)
	terms := append(a.listTerms(&a.randomnessMask, a.masks, maskBits), term{a.tables[relation.BaseIndex], &base, scalarBits})
	var keyCoefficients [lattice.MaxSlotCount]group.Scalar
	for slot := range r.SlotCount {
		keyCoefficients[slot].Multiply(&a.transcript.PointWeights[1+slot], &a.randomnessMask)
		terms = append(terms, term{a.tables[r.FirstKeyIndex+slot], &keyCoefficients[slot], scalarBits})
	}
	writeSum(a.fields.MaskCommitment, terms...)
	clear(keyCoefficients[:])
	base = group.Scalar{}
}

// commitToPolynomial computes the weighted sum, over the digits, of the product of mask + (digit - i)*X for all i
// below the radix. One factor is constant, so the coefficient of X^Radix is zero.
func (a *attempt) commitToPolynomial() {
	radix, one := a.relation.Radix, group.ConvertInteger(1)
	for index := len(a.masks) - 1; index >= 0; index-- {
		mask, slope, product := &a.masks[index], a.digits[index], [relation.MaxRadix]group.Scalar{one}
		for factorIndex := range radix {
			for degree := min(factorIndex+1, radix-1); degree > 0; degree-- {
				product[degree].MultiplyAdd(&product[degree-1], &slope, product[degree].Multiply(&product[degree], mask))
			}
			product[0].Multiply(&product[0], mask)
			slope.Subtract(&slope, &one)
		}
		for degree := range radix {
			a.polynomial[degree].MultiplyAdd(&a.polynomial[degree], &a.transcript.ConstraintWeight, &product[degree])
		}
	}
	writeSum(a.fields.PolynomialCommitment, a.listTerms(&a.polynomial[radix], a.polynomial[:radix], scalarBits)...)
}

// writeResponses reports whether every digit's response is from (Radix - 1) * 2^ChallengeBits to below 2^maskBits. Exactly
// one mask leads to each such response, whatever the digit. Otherwise the responses must not be disclosed.
func (a *attempt) writeResponses() bool {
	var (
		response group.Scalar
		slack    int64 // negative if any response is out of range
	)
	for index := range a.masks {
		encoding := response.MultiplyAdd(&a.transcript.Challenge, &a.digits[index], &a.masks[index]).Bytes()
		copy(a.fields.DigitResponses[index*relation.ResponseSize:], encoding[:relation.ResponseSize])
		quotient := int64(binary.LittleEndian.Uint32(encoding[relation.ChallengeBits/8:]) >> (relation.ChallengeBits % 8))
		slack |= (quotient - int64(a.relation.Radix-1)) | (1<<(maskBits-relation.ChallengeBits) - 1 - quotient)
		clear(encoding)
	}
	copy(a.fields.RandomnessResponse, response.MultiplyAdd(&a.transcript.Challenge, &a.randomness, &a.randomnessMask).Bytes())
	return slack >= 0
}

// openPolynomial proves the polynomial's value at the challenge, with a mask polynomial that is zero there.
func (a *attempt) openPolynomial() {
	radix := a.relation.Radix
	higherTerms := group.EvaluatePolynomial(a.polynomialMask[:radix], &a.transcript.Challenge)
	a.polynomialMask[0].Negate(&higherTerms)
	writeSum(a.fields.OpeningCommitment, a.listTerms(&a.polynomialMask[radix], a.polynomialMask[:radix], scalarBits)...)
	a.transcript.DeriveOpeningChallenge(&a.fields)
	for index := 1; index <= radix; index++ {
		response := new(group.Scalar).MultiplyAdd(&a.transcript.OpeningChallenge, &a.polynomial[index], &a.polynomialMask[index])
		copy(a.fields.OpeningResponses[(index-1)*group.ElementSize:], response.Bytes())
	}
}
