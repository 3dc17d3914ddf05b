package counts

import (
	"errors"
	"fmt"
	"slices"

	"blindcohort/internal/crypto/counts/internal/group"
	"blindcohort/internal/crypto/counts/internal/relation"
	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/multiscalar"
	"blindcohort/internal/protocol/wire"
)

// ErrInvalidProof is wrapped by every error of [Statement.Verify] and [Statement.VerifyBatch].
var ErrInvalidProof = errors.New("invalid proof of the encrypted counts")

const (
	// maxBatchLength limits the memory of a batch to 1 KB per entry. The shared terms and the buckets take 7% of its time.
	maxBatchLength = 256
	// batchWeightSize is the size of the secret weight of one equation.
	batchWeightSize = 16
)

// Entry is one meter's encrypted counts, and the context for which they were proved.
type Entry struct {
	Context   wire.Digest
	Encrypted []byte
}

// Verify returns an error unless encrypted satisfies the statement and was proved for context, which must
// identify the meter, the round and the certificate.
func (s *Statement) Verify(context wire.Digest, encrypted []byte) error {
	return s.VerifyBatch([]Entry{{Context: context, Encrypted: encrypted}})
}

// VerifyBatch returns an error unless every entry passes [Statement.Verify]. The two disagree with probability 2^-127.
func (s *Statement) VerifyBatch(entries []Entry) error { return s.verifyBatch(entries, nil) }

// VerifyAndAdd is [Statement.VerifyBatch], and returns what [Add] returns for sum and all entries.
func (s *Statement) VerifyAndAdd(sum []byte, entries []Entry) ([]byte, error) {
	points, err := group.ParsePoints(sum, s.relation.SlotCount+1)
	if err != nil {
		return nil, fmt.Errorf("sum: %w", err)
	}
	if err := s.verifyBatch(entries, points); err != nil {
		return nil, err
	}
	return group.AppendPoints(nil, points), nil
}

// verifyBatch adds the ciphertexts to sum, unless that is nil.
func (s *Statement) verifyBatch(entries []Entry, sum []group.Point) error {
	r := s.relation
	b := batch{relation: r, weights: keystream.NewRandom(), sum: sum}
	b.terms = make([]multiscalar.Term, 0, len(r.Generators)+min(len(entries), maxBatchLength)*(r.SlotCount+5))
	for chunk := range slices.Chunk(entries, maxBatchLength) {
		if err := b.verifyEntries(chunk); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidProof, err)
		}
	}
	return nil
}

// batch is a random linear combination of verification equations, each in the form "a sum of terms is zero".
type batch struct {
	relation *relation.Relation
	weights  *keystream.Stream
	terms    []multiscalar.Term // the generators, and then the points of the entries
	sum      []group.Point
}

func (b *batch) verifyEntries(entries []Entry) error {
	r := b.relation
	b.terms = b.terms[:0]
	for _, generator := range r.Generators {
		b.terms = append(b.terms, multiscalar.Term{Point: generator})
	}
	for _, entry := range entries {
		if err := b.addEntry(entry); err != nil {
			return err
		}
	}
	for index := range r.Generators {
		b.terms[index].Scalar.Negate(&b.terms[index].Scalar)
	}
	sum, err := multiscalar.SumWithSubtotals(b.terms, b.sum)
	if err == nil && !group.IsIdentity(sum.MultByCofactor(sum)) {
		return errors.New("a verification equation does not hold")
	}
	return err
}

func (b *batch) addEntry(entry Entry) error {
	r := b.relation
	if len(entry.Encrypted) != r.GetSize() {
		return fmt.Errorf("size is %d, expected %d", len(entry.Encrypted), r.GetSize())
	}
	var (
		fields        = r.SplitFields(entry.Encrypted)
		transcript    relation.Transcript
		responseArray [lattice.MaxSlotCount * relation.MaxDigitCount]group.Scalar
	)
	transcript.DeriveWeights(r, entry.Context, &fields)
	transcript.DeriveChallenge(&fields)
	transcript.DeriveOpeningChallenge(&fields)
	responses := responseArray[:r.CountDigits()]
	for index := range responses {
		responses[index] = group.DecodeShort(fields.DigitResponses[index*relation.ResponseSize:][:relation.ResponseSize])
	}
	return errors.Join(b.addCiphertextEquation(&fields, &transcript, responses), b.addDigitEquation(&fields, &transcript, responses))
}

// addCiphertextEquation adds the equation that the responses open the ciphertext and the digit commitment.
func (b *batch) addCiphertextEquation(fields *relation.Fields, t *relation.Transcript, responses []group.Scalar) error {
	r, weight := b.relation, group.DecodeShort(b.weights.Next(batchWeightSize))
	var randomness, scaled group.Scalar
	if _, err := randomness.SetCanonicalBytes(fields.RandomnessResponse); err != nil {
		return fmt.Errorf("randomness response: %w", err)
	}
	b.addPoint(fields.MaskCommitment, &weight)
	b.addPoint(fields.DigitCommitment, scaled.Multiply(&weight, &t.Challenge))
	for index := range r.SlotCount + 1 {
		b.addPoint(fields.Ciphertext[index*group.ElementSize:], new(group.Scalar).Multiply(&scaled, &t.PointWeights[index]))
		if b.sum != nil {
			b.terms[len(b.terms)-1].Subtotal = 1 + index
		}
	}

	offset := group.ConvertInteger(r.Min)
	base := r.ComputeBaseCoefficient(t, &randomness, offset.Multiply(&offset, &t.Challenge), responses)
	b.addToGenerators(relation.BaseIndex, &weight, base)
	b.addToGenerators(relation.BlindingIndex, &weight, randomness)
	b.addToGenerators(relation.FirstDigitIndex, &weight, responses...)
	b.addToGenerators(r.FirstKeyIndex, scaled.Multiply(&weight, &randomness), t.PointWeights[1:][:r.SlotCount]...)
	return nil
}

// addDigitEquation adds the equation that the committed polynomial, whose degree is below the radix, has
// the value F at the challenge.
func (b *batch) addDigitEquation(fields *relation.Fields, t *relation.Transcript, responses []group.Scalar) error {
	radix, weight := b.relation.Radix, group.DecodeShort(b.weights.Next(batchWeightSize))
	var opening [relation.MaxRadix + 1]group.Scalar
	if err := group.ParseScalars(opening[1:radix+1], fields.OpeningResponses); err != nil {
		return fmt.Errorf("opening responses: %w", err)
	}
	value := computeDigitCheck(radix, t, responses)
	higherTerms := group.EvaluatePolynomial(opening[:radix], &t.Challenge)
	opening[0].Subtract(value.Multiply(&value, &t.OpeningChallenge), &higherTerms)

	b.addPoint(fields.OpeningCommitment, &weight)
	b.addPoint(fields.PolynomialCommitment, new(group.Scalar).Multiply(&weight, &t.OpeningChallenge))
	b.addToGenerators(relation.FirstDigitIndex, &weight, opening[:radix]...)
	b.addToGenerators(relation.BlindingIndex, &weight, opening[radix])
	return nil
}

// computeDigitCheck returns F: the weighted sum, over the responses z, of the product of z - i*c for all i below radix.
// The factors of i and radix - 1 - i multiply to z*(z - (radix - 1)*c) + i*(radix - 1 - i)*c^2.
func computeDigitCheck(radix int, t *relation.Transcript, responses []group.Scalar) (value group.Scalar) {
	var (
		multiples    [relation.MaxRadix]group.Scalar // of c
		summands     [relation.MaxRadix / 2]group.Scalar
		base, factor group.Scalar
	)
	for index := 1; index < radix; index++ {
		multiples[index].Add(&multiples[index-1], &t.Challenge)
	}
	for index := 1; index < radix/2; index++ {
		summands[index].Multiply(&multiples[index], &multiples[radix-1-index])
	}
	for index := len(responses) - 1; index >= 0; index-- {
		response := &responses[index]
		product := *base.Multiply(response, factor.Subtract(response, &multiples[radix-1]))
		for pair := 1; pair < radix/2; pair++ {
			product.Multiply(&product, factor.Add(&base, &summands[pair]))
		}
		if radix%2 == 1 {
			product.Multiply(&product, factor.Subtract(response, &multiples[radix/2]))
		}
		value.MultiplyAdd(&value, &t.ConstraintWeight, &product)
	}
	return value
}

// addPoint adds a term to the left side of the combined equation.
func (b *batch) addPoint(encoding []byte, scalar *group.Scalar) {
	b.terms = append(b.terms, multiscalar.Term{Scalar: *scalar, Point: group.GetElement(encoding, 0)})
}

// addToGenerators adds weight times coefficients to the generators from firstIndex on, which are the right side.
func (b *batch) addToGenerators(firstIndex int, weight *group.Scalar, coefficients ...group.Scalar) {
	for index := range coefficients {
		scalar := &b.terms[firstIndex+index].Scalar
		scalar.MultiplyAdd(weight, &coefficients[index], scalar)
	}
}
