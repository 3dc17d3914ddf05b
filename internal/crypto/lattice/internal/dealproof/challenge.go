package dealproof

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/internal/packing"
	"blindcohort/internal/crypto/lattice/internal/shamir"
	"blindcohort/internal/protocol/wire"
)

// Challenge holds the Fiat-Shamir state of one deal, and the memory in which shares are evaluated.
// Call [Challenge.BindShares], [Challenge.Project], [Challenge.BindProjections] and
// [Challenge.CombineShare] in that order. It is not safe for concurrent use.
type Challenge struct {
	scheme *header.Scheme
	layout *header.DealLayout

	// Each digest covers the previous one.
	statement, selectorKey, weightKey wire.Digest

	piece   header.Residues
	targets header.Residues // the negated right-hand sides of the constraints

	// The remaining fields hold secrets.
	share       Share
	entries     header.Residues
	constraints header.Residues // the projections, then the squared norms
	buckets     bucketTables
}

var challengePool = sync.Pool{New: func() any { return new(Challenge) }}

func resize(vector *header.Residues, length int) {
	for primeIndex, residues := range vector {
		vector[primeIndex] = slices.Grow(residues[:0], length)[:length]
	}
}

// NewChallenge starts the proof that a deal matches piece. The caller must call [Challenge.Release].
func NewChallenge(scheme *header.Scheme, context wire.Digest, piece []byte) (*Challenge, error) {
	payload, err := packing.OpenMessage("piece", piece, scheme.PieceFormat.GetMessageSize())
	if err != nil {
		return nil, err
	}
	c, _ := challengePool.Get().(*Challenge)
	c.scheme, c.layout = scheme, &scheme.Deal
	c.statement = wire.Hash("lattice deal statement", &context, new(wire.Digest(sha256.Sum256(piece))))
	constraintCount := len(Projections{}) + len(c.layout.NormBounds)
	resize(&c.piece, header.Degree)
	resize(&c.targets, constraintCount)
	resize(&c.share.Witness, c.layout.WitnessFormat.GetLength())
	resize(&c.share.Masks, c.layout.MaskFormat.GetLength())
	resize(&c.entries, c.layout.Entries.LowDigits.End)
	resize(&c.constraints, constraintCount)
	if err := scheme.PieceFormat.Unpack(c.piece, payload); err != nil {
		c.Release()
		return nil, fmt.Errorf("piece: %w", err)
	}
	return c, nil
}

// Release erases everything that c has computed from a share. c must not be used afterwards.
func (c *Challenge) Release() {
	c.share.Witness.Erase()
	c.share.Masks.Erase()
	c.entries.Erase()
	c.constraints.Erase()
	clear(c.buckets[:])
	challengePool.Put(c)
}

// DecodeShare decodes an untrusted share into memory that belongs to c.
func (c *Challenge) DecodeShare(encoded []byte) (Share, error) {
	return c.share, c.share.Unpack(c.layout, encoded)
}

// BindShares derives the coefficients of the projections.
func (c *Challenge) BindShares(hashes *ShareHashes) {
	c.selectorKey = wire.Hash("lattice deal projections", &c.statement, hashes)
}

// BindProjections derives the weights of the combinations.
func (c *Challenge) BindProjections(projections *Projections) {
	c.weightKey = wire.Hash("lattice deal weights", &c.selectorKey, projections)
	targets := make([]int64, 0, len(c.targets[0]))
	for _, projection := range projections {
		targets = append(targets, -projection)
	}
	for _, bound := range c.layout.NormBounds {
		targets = append(targets, -bound.SquaredNorm)
	}
	c.scheme.SetLarge(c.targets, targets)
}

// computeEntries derives the shares of e and of the low digits, which are linear in the witness.
func (c *Challenge) computeEntries(witness header.Residues) {
	source, target := &c.layout.Witness, &c.layout.Entries
	for _, spans := range [][2]header.Span{
		{target.Key, source.Key}, {target.KeyError, source.Key}, {target.HighDigits, source.HighDigits},
		{target.Roots, source.Roots}, {target.LowDigits, source.Flooding},
	} {
		for primeIndex, residues := range witness.Select(spans[1]) {
			copy(c.entries.Select(spans[0])[primeIndex], residues)
		}
	}
	keyError := c.entries.Select(target.KeyError)
	c.scheme.Transform(keyError)
	c.scheme.Multiply(keyError, keyError, c.scheme.GetPublicFactor())
	c.scheme.Add(keyError, c.piece)
	for _, part := range c.layout.FloodingParts {
		low, high := c.entries.Select(target.LowDigits).Select(part.Span), c.entries.Select(target.HighDigits).Select(part.Span)
		for primeIndex, prime := range c.scheme.Primes {
			shamir.Field(prime).SubtractMultiple(low[primeIndex], high[primeIndex], 1<<part.Shift%prime)
		}
	}
}

// Project returns the masked projections of share. The result is valid until the next call of a method.
func (c *Challenge) Project(share Share) header.Residues {
	c.computeEntries(share.Witness)
	selectors, projections := keystream.New(c.selectorKey), c.constraints.Select(c.layout.Masks.Projections)
	for index, set := range c.layout.ProjectionSets {
		output := projections.Slice(index*header.ProjectionCount, (index+1)*header.ProjectionCount)
		c.buckets.projectEntries(output, c.entries.Select(set.Span), selectors, c.scheme.Primes)
	}
	c.scheme.Add(projections, share.Masks)
	return projections
}

// CombineShare returns a member's masked random combinations of its share, and of the differences
// between the two sides of each constraint.
func (c *Challenge) CombineShare(share Share) (linear, constraint header.Residues) {
	projectionCount := len(c.Project(share)[0])
	for primeIndex, prime := range c.scheme.Primes {
		field, entries := shamir.Field(prime), c.entries[primeIndex]
		for index, bound := range c.layout.NormBounds {
			roots := entries[c.layout.Entries.Roots.Start+index*header.SquareCount:][:header.SquareCount]
			values := entries[bound.Start:bound.End]
			c.constraints[primeIndex][projectionCount+index] = field.Add(field.ComputeInnerProduct(values, values), field.ComputeInnerProduct(roots, roots))
		}
	}
	c.scheme.Add(c.constraints, c.targets)

	weights, masks := keystream.New(c.weightKey), &c.layout.Masks
	linear, constraint = header.NewResidues(c.layout.CombinationCount), header.NewResidues(c.layout.CombinationCount)
	for index := range c.layout.CombinationCount {
		combineEntries(linear.Slice(index, index+1), weights, c.scheme.Primes, share.Witness, share.Masks.Select(masks.Projections))
		combineEntries(constraint.Slice(index, index+1), weights, c.scheme.Primes, c.constraints)
	}
	c.scheme.Add(linear, share.Masks.Select(masks.Linear))
	c.scheme.Add(constraint, share.Masks.Select(masks.Constraint))
	return linear, constraint
}
