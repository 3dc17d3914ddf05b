package vectorfield

import "filippo.io/edwards25519/field"

// PackedPoint has the four coordinates of one point of edwards25519: word [limb][coordinate] is a limb. A sum is
// (X, Y, Z, T), all of them products. An addend is (x - y, y + x, 2*z, 2*d*t), each the result of any function.
type PackedPoint [6][4]uint64

// Pack sets p to one lane of four vectors.
func (k *Kernel) Pack(p *PackedPoint, lane int, first, second, third, fourth *Vector) {
	for limb := range k.limbCount {
		index := limb*k.LaneCount + lane
		p[limb][0], p[limb][1], p[limb][2], p[limb][3] = first[index], second[index], third[index], fourth[index]
	}
}

// Unpack is the inverse of Pack.
func (k *Kernel) Unpack(p *PackedPoint, lane int, first, second, third, fourth *Vector) {
	for limb := range k.limbCount {
		index := limb*k.LaneCount + lane
		first[index], second[index], third[index], fourth[index] = p[limb][0], p[limb][1], p[limb][2], p[limb][3]
	}
}

// Step is twice the index of a sum, plus the index of the addend that is added to it.
type Step uint32

// StepPadding is the capacity beyond its length that a slice of steps needs.
const StepPadding = 6

// AddPoints runs steps, whose sums must be distinct and not the first. It may change the first sum, and the
// representation of the addends. It does not check that the indexes are within sums.
func (k *Kernel) AddPoints(sums []PackedPoint, addends *[2]PackedPoint, steps []Step) {
	if len(steps) > 0 {
		steps[:len(steps)+StepPadding][len(steps)] = 0 // completes the last pair
		k.addPoints(&sums[0], addends, &steps[0], len(steps))
	}
}

// NewPackedPoint encodes four coordinates. The result is an addend, or a sum if each is 0 or 1.
func (k *Kernel) NewPackedPoint(coordinates *[4]field.Element) (p PackedPoint) {
	v := new(Vector)
	for index := range coordinates {
		k.SetLane(v, index, (*[32]byte)(coordinates[index].Bytes()))
	}
	for limb := range k.limbCount {
		p[limb] = [4]uint64(v[limb*k.LaneCount:])
	}
	return p
}

// GetCoordinates decodes a sum. It overwrites scratch.
func (k *Kernel) GetCoordinates(p *PackedPoint, scratch *Vector) (x, y, z, t field.Element) {
	for limb := range k.limbCount {
		copy(scratch[limb*k.LaneCount:], p[limb][:])
	}
	return k.GetLane(scratch, 0), k.GetLane(scratch, 1), k.GetLane(scratch, 2), k.GetLane(scratch, 3)
}

// Multiples holds the addends of 1 to 8 times a point, as results of [Kernel.NewPackedPoint].
type Multiples [8]PackedPoint

type selectionConstants struct{ identity, negationMask, negationSummand PackedPoint }

// Selector looks up secret multiples of points.
type Selector struct{ constants selectionConstants }

// NewSelector returns the selector for the encoding of k.
func (k *Kernel) NewSelector() *Selector {
	one := new(field.Element).One()
	c := selectionConstants{identity: k.NewPackedPoint(&[4]field.Element{*new(field.Element).Negate(one), *one, *new(field.Element).Add(one, one)})}
	for limb := range k.limbCount {
		c.negationMask[limb][2], c.negationSummand[limb][2] = k.negation[0], k.negation[1+min(limb, 1)]
	}
	return &Selector{c}
}

// SelectAddend sets addend to digit times the point of multiples. digit is from -8 to 8. It reads all multiples.
func (s *Selector) SelectAddend(addend *PackedPoint, multiples *Multiples, digit int8) {
	selectAddendAVX2(addend, multiples, int64(digit), &s.constants)
}
