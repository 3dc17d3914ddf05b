package vectorfield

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
