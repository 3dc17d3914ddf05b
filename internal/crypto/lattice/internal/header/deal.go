package header

import (
	"crypto/sha256"
	"math"
	"math/bits"

	"blindcohort/internal/crypto/lattice/internal/packing"
)

const (
	// ProjectionCount is the size of each of a deal's two sets of projections: 128 bits of soundness,
	// plus 69 for the dealer's choice of Threshold members, rounded up.
	ProjectionCount = 199
	// SquareCount greedily chosen squares add up to any slack below 2^62.
	SquareCount = 9
	// ProductDegree is the degree of a product of two sharing polynomials.
	ProductDegree = 2 * (Threshold - 1)

	// combinationBits is 128 bits of soundness, plus 93 for the choice of ProductDegree + 1 members.
	combinationBits = 128 + 93
	// highDigitBits is the base-2 logarithm of the least sigma of a high digit of the flooding.
	highDigitBits = 17
	// projectionSigmas is the number of sigmas of an honest projection that its mask hides.
	projectionSigmas = 10
	// maskRatio is the least ratio of a projection's range to that bound. Each set of projections is
	// then in range with probability above 0.6.
	maskRatio = 400
)

// Span is the elements [Start, End) of a vector.
type Span struct{ Start, End int }

// GetLength returns the number of elements.
func (s Span) GetLength() int { return s.End - s.Start }

// Select returns the elements of span without copying them.
func (r Residues) Select(span Span) Residues { return r.Slice(span.Start, span.End) }

// FloodingPart is the flooding of the canaries, or that of the other coefficients.
type FloodingPart struct {
	Span  // within the flooding
	Sigma float64
	Shift int // a value is 2^Shift times its high digit, plus its low digit
}

// NormBound is the largest squared norm of some entries.
type NormBound struct {
	Span
	SquaredNorm int64
}

// ProjectionSet describes ProjectionCount projections of some entries.
type ProjectionSet struct {
	Span
	Limit       int64 // a power of two; a masked projection is in [-Limit, Limit)
	HonestBound int64 // a mask is uniform in [-Limit - HonestBound, Limit + HonestBound)
}

// DealLayout holds the dimensions and bounds of a proved deal, which docs/spec/deals.md explains.
//
// A share has a witness and masks. The witness is s, the flooding, its high digits, and the roots of the
// squares that add up to each bound's slack. The proof is about entries: the witness with e in the
// position of the flooding, followed by the low digits.
type DealLayout struct {
	FloodingParts  [2]FloodingPart
	NormBounds     []NormBound
	ProjectionSets [2]ProjectionSet
	// CombinationCount is the number of random combinations of each kind, per prime.
	CombinationCount int

	Witness struct{ Key, Flooding, HighDigits, Roots Span }
	Entries struct{ Key, KeyError, HighDigits, Roots, LowDigits Span }
	Masks   struct{ Projections, Linear, Constraint Span }

	WitnessFormat, MaskFormat ResidueFormat
	// The combinations at the first Threshold and the first ProductDegree members.
	LinearFormat, ConstraintFormat ResidueFormat
}

// newSpanAllocator returns a function that returns consecutive spans from index 0.
func newSpanAllocator() func(length int) Span {
	var last Span
	return func(length int) Span {
		last = Span{last.End, last.End + length}
		return last
	}
}

func (s *Scheme) newDealLayout() (l DealLayout) {
	floodingLength := s.GetUsedLength()
	l.FloodingParts = [2]FloodingPart{
		{Span: Span{0, CanaryCount}, Sigma: CanaryFloodingFactor * s.NoiseSigma},
		{Span: Span{CanaryCount, floodingLength}, Sigma: FloodingFactor * s.NoiseSigma},
	}
	for index := range l.FloodingParts {
		l.FloodingParts[index].Shift = math.Ilogb(l.FloodingParts[index].Sigma) - highDigitBits
	}
	l.CombinationCount = combinationBits/(s.ModulusBits/2) + 1

	// s, e, the canaries' low and high digits, and each block of the other high digits have a bound.
	rootCount := SquareCount * (4 + (l.FloodingParts[1].GetLength()+FloodingBlockLength-1)/FloodingBlockLength)
	next := newSpanAllocator()
	l.Witness.Key, l.Witness.Flooding = next(Degree), next(floodingLength)
	l.Witness.HighDigits, l.Witness.Roots = next(floodingLength), next(rootCount)
	next = newSpanAllocator()
	l.Entries.Key, l.Entries.KeyError = next(Degree), next(Degree)
	l.Entries.HighDigits, l.Entries.Roots, l.Entries.LowDigits = next(floodingLength), next(rootCount), next(floodingLength)
	next = newSpanAllocator()
	l.Masks.Projections = next(len(l.ProjectionSets) * ProjectionCount)
	l.Masks.Linear, l.Masks.Constraint = next(l.CombinationCount), next(l.CombinationCount)
	l.setBounds()

	l.WitnessFormat, l.MaskFormat = s.NewResidueFormat(l.Witness.Roots.End), s.NewResidueFormat(l.Masks.Constraint.End)
	l.LinearFormat = s.NewResidueFormat(Threshold * l.CombinationCount)
	l.ConstraintFormat = s.NewResidueFormat(ProductDegree * l.CombinationCount)
	return l
}

func (l *DealLayout) setBounds() {
	var boundSum int64
	addBound := func(span Span, squaredNorm float64) {
		l.NormBounds = append(l.NormBounds, NormBound{span, int64(squaredNorm)})
		boundSum += int64(squaredNorm)
	}
	keyBound := ComputeSquaredNormBound(Degree, SecretSigma*SecretSigma)
	addBound(l.Entries.Key, keyBound)
	addBound(l.Entries.KeyError, keyBound)
	canaryLowDigits := Span{l.Entries.LowDigits.Start, l.Entries.LowDigits.Start + CanaryCount}
	addBound(canaryLowDigits, math.Ldexp(CanaryCount, 2*(l.FloodingParts[0].Shift-1)))
	for _, part := range l.FloodingParts {
		digitSigma := math.Ldexp(part.Sigma, -part.Shift) + 1 // the 1 covers the rounding
		for start := part.Start; start < part.End; start += FloodingBlockLength {
			length, offset := min(FloodingBlockLength, part.End-start), l.Entries.HighDigits.Start+start
			addBound(Span{offset, offset + length}, ComputeSquaredNormBound(length, digitSigma*digitSigma))
		}
	}

	lowDigitBound := ComputeSquaredNormBound(Degree, math.Ldexp(1.0/12, 2*l.FloodingParts[1].Shift))
	l.ProjectionSets = [2]ProjectionSet{
		newProjectionSet(Span{0, canaryLowDigits.End}, float64(boundSum)),
		newProjectionSet(Span{canaryLowDigits.End, l.Entries.LowDigits.End}, lowDigitBound),
	}
}

// newProjectionSet sizes the projections of entries with the given squared norm. A coefficient has
// variance 1/2.
func newProjectionSet(span Span, squaredNorm float64) ProjectionSet {
	honestBound := int64(projectionSigmas * math.Sqrt(squaredNorm/2))
	return ProjectionSet{Span: span, Limit: 1 << bits.Len64(uint64(maskRatio*honestBound)), HonestBound: honestBound}
}

// GetShareSize returns the size of an encoded share.
func (l *DealLayout) GetShareSize() int {
	return packing.VersionSize + l.WitnessFormat.GetSize() + l.MaskFormat.GetSize()
}

// GetCommitmentSize returns the size of an encoded commitment.
func (l *DealLayout) GetCommitmentSize() int {
	return packing.VersionSize + CommitteeSize*sha256.Size + 8*l.Masks.Projections.GetLength() + l.LinearFormat.GetSize() + l.ConstraintFormat.GetSize()
}
