package multiscalar

import (
	"slices"

	"filippo.io/edwards25519"

	"blindcohort/internal/crypto/vectorfield"
)

const (
	digitBits = 4
	// minVectorCombinationCount is the number of combinations from which the vector code repays its unused lanes.
	minVectorCombinationCount = 4
)

// Combination is the sum of two scalars times two points. A first point that is nil is the generator.
type Combination struct {
	Scalars [2]*edwards25519.Scalar
	Points  [2]*edwards25519.Point
}

// ComputeCombinations returns the value of each combination. It is for equations that cannot be added up, because a hash needs their values.
func ComputeCombinations(combinations []Combination) ([]edwards25519.Point, error) {
	if len(kernels) == 0 || len(combinations) < minVectorCombinationCount {
		return combinePortably(combinations), nil
	}
	return combineInLanes(kernels[0], combinations)
}

func combinePortably(combinations []Combination) []edwards25519.Point {
	values := make([]edwards25519.Point, len(combinations))
	for index, c := range combinations {
		if c.Points[0] == nil {
			values[index].VarTimeDoubleScalarBaseMult(c.Scalars[1], c.Points[1], c.Scalars[0])
		} else {
			values[index].VarTimeMultiScalarMult(c.Scalars[:], c.Points[:])
		}
	}
	return values
}

// combiner computes one combination per lane, by Straus's method with unsigned digits.
type combiner struct {
	multiples      [2][1 << digitBits]addend
	digits         [2][vectorfield.MaxLaneCount][32]byte
	selected       addend
	sum, temporary point
	curve
}

func combineInLanes(kernel *vectorfield.Kernel, combinations []Combination) ([]edwards25519.Point, error) {
	c, values := new(combiner), make([]edwards25519.Point, 0, len(combinations))
	c.setKernel(kernel)
	for chunk := range slices.Chunk(combinations, kernel.LaneCount) {
		c.combineChunk(chunk)
		for lane := range chunk {
			value, err := c.getLane(&c.sum, lane)
			if err != nil {
				return nil, err
			}
			values = append(values, *value)
		}
	}
	return values, nil
}

// combineChunk sets c.sum to the values of at most one combination per lane.
func (c *combiner) combineChunk(chunk []Combination) {
	for term := range c.multiples {
		c.prepareTerm(term, chunk)
	}
	c.sum = point{y: c.one, z: c.one}
	for position := 256/digitBits - 1; position >= 0; position-- {
		for range digitBits {
			c.double(&c.sum)
		}
		for term := range c.multiples {
			if c.selectMultiples(term, position, len(chunk)) {
				c.add(&c.sum, &c.selected)
			}
		}
	}
}

// prepareTerm sets the digits and the multiples of the first or the second term of each combination.
func (c *combiner) prepareTerm(term int, chunk []Combination) {
	k, base := c.kernel, &c.temporary
	*base = point{y: c.one, z: c.one}
	for lane, combination := range chunk {
		source := combination.Points[term]
		if source == nil {
			source = edwards25519.NewGeneratorPoint()
		}
		x, y, z, t := source.ExtendedCoordinates()
		k.SetLane(&base.x, lane, (*[32]byte)(x.Bytes()))
		k.SetLane(&base.y, lane, (*[32]byte)(y.Bytes()))
		k.SetLane(&base.z, lane, (*[32]byte)(z.Bytes()))
		k.SetLane(&base.t, lane, (*[32]byte)(t.Bytes()))
		c.digits[term][lane] = [32]byte(combination.Scalars[term].Bytes())
	}
	for _, coordinate := range []*vectorfield.Vector{&base.x, &base.y, &base.z, &base.t} {
		k.Multiply(coordinate, coordinate, &c.one)
	}
	c.setAddend(&c.selected, base)
	c.sum = point{y: c.one, z: c.one}
	for digit := range c.multiples[term] {
		c.setAddend(&c.multiples[term][digit], &c.sum)
		c.add(&c.sum, &c.selected)
	}
}

// selectMultiples sets c.selected to each lane's multiple for one digit, and reports whether any digit is not zero.
func (c *combiner) selectMultiples(term, position, laneCount int) (isNonzero bool) {
	var digits [vectorfield.MaxLaneCount]byte
	for lane := range laneCount {
		digits[lane] = c.digits[term][lane][position/2] >> (digitBits * (position % 2)) % (1 << digitBits)
	}
	if digits == [vectorfield.MaxLaneCount]byte{} {
		return false
	}
	for lane, digit := range digits[:laneCount] {
		multiple := &c.multiples[term][digit]
		c.kernel.CopyLane(&c.selected.sum, &multiple.sum, lane)
		c.kernel.CopyLane(&c.selected.difference, &multiple.difference, lane)
		c.kernel.CopyLane(&c.selected.twiceZ, &multiple.twiceZ, lane)
		c.kernel.CopyLane(&c.selected.product, &multiple.product, lane)
	}
	return true
}

// double sets p to 2p, as (2xy / (y^2 - x^2), (y^2 + x^2) / (2z^2 + x^2 - y^2)).
func (c *curve) double(p *point) {
	multiply, addAndSubtract := c.kernel.Multiply, c.kernel.AddAndSubtract
	addAndSubtract(&c.c, &c.d, &p.z, &p.z)
	addAndSubtract(&c.e, &c.d, &p.x, &p.x)
	addAndSubtract(&c.f, &c.g, &p.y, &p.x)
	multiply(&c.a, &p.x, &p.x)
	multiply(&c.b, &p.y, &p.y)
	multiply(&c.c, &c.c, &p.z)
	multiply(&c.e, &c.e, &p.y)
	multiply(&c.g, &c.f, &c.g)
	addAndSubtract(&c.h, &c.d, &c.b, &c.a)
	addAndSubtract(&c.d, &c.f, &c.c, &c.g)
	multiply(&p.x, &c.e, &c.f)
	multiply(&p.y, &c.g, &c.h)
	multiply(&p.z, &c.f, &c.g)
	multiply(&p.t, &c.e, &c.h)
}
