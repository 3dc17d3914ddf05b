package prover

import (
	"crypto/subtle"

	"filippo.io/edwards25519/field"

	"blindcohort/internal/crypto/counts/internal/group"
)

// The methods of edwards25519.Point check their operands for the zero value, which takes longer for the
// identity. This file therefore has the complete formulas of Hisil, Wong, Carter and Dawson (ePrint 2008/522).

var (
	fieldOne = new(field.Element).One()
	// twiceD is -2 * 121665 / 121666.
	twiceD = new(field.Element).Mult32(new(field.Element).Invert(new(field.Element).Mult32(new(field.Element).Negate(fieldOne), 121666)), 2*121665)
)

// addend is the point (x, y) as y + x, y - x and 2*d*x*y.
type addend struct{ sum, difference, product field.Element }

func newAddend(point *group.Point) (q addend) {
	x, y, z, _ := point.ExtendedCoordinates()
	z.Invert(z)
	q.sum.Add(y.Multiply(y, z), x.Multiply(x, z))
	q.difference.Subtract(y, x)
	q.product.Multiply(x.Multiply(x, y), twiceD)
	return q
}

// selectMultiple sets q to digit times the point whose positive multiples are given. It reads all of them.
func (q *addend) selectMultiple(multiples *[maxDigit]addend, digit int8) {
	sign := digit >> 7
	*q = addend{sum: *fieldOne, difference: *fieldOne}
	for index := range multiples {
		multiple, isSelected := &multiples[index], subtle.ConstantTimeByteEq(uint8((digit+sign)^sign), uint8(index+1))
		q.sum.Select(&multiple.sum, &q.sum, isSelected)
		q.difference.Select(&multiple.difference, &q.difference, isSelected)
		q.product.Select(&multiple.product, &q.product, isSelected)
	}
	q.sum.Swap(&q.difference, int(sign&1))
	q.product.Select(new(field.Element).Negate(&q.product), &q.product, int(sign&1))
}

// accumulator is the point (x/z, y/z), with t = x*y/z.
type accumulator struct{ x, y, z, t field.Element }

func (p *accumulator) add(q *addend) {
	var a, b, c, d, e, f, g, h field.Element
	a.Multiply(a.Subtract(&p.y, &p.x), &q.difference)
	b.Multiply(b.Add(&p.y, &p.x), &q.sum)
	c.Multiply(&p.t, &q.product)
	d.Add(&p.z, &p.z)
	p.setProducts(e.Subtract(&b, &a), f.Subtract(&d, &c), g.Add(&d, &c), h.Add(&b, &a))
}

func (p *accumulator) addAccumulator(other *accumulator) {
	var q addend
	q.sum.Add(&other.y, &other.x)
	q.difference.Subtract(&other.y, &other.x)
	q.product.Multiply(&other.t, twiceD)
	p.z.Multiply(&p.z, &other.z) // add uses p.z only in its product with the other point's z
	p.add(&q)
}

func (p *accumulator) double() {
	var a, b, e, f, g, h field.Element
	h.Add(a.Square(&p.x), b.Square(&p.y))
	g.Subtract(&a, &b)
	f.Square(&p.z)
	p.setProducts(e.Subtract(&h, e.Square(e.Add(&p.x, &p.y))), f.Add(f.Add(&f, &f), &g), &g, &h)
}

func (p *accumulator) setProducts(e, f, g, h *field.Element) {
	p.x.Multiply(e, f)
	p.y.Multiply(g, h)
	p.z.Multiply(f, g)
	p.t.Multiply(e, h)
}

// encodePoints writes the encodings of RFC 8032 to output, with one inversion. It erases points.
func encodePoints(output []byte, points []accumulator) {
	defer clear(points)
	var inverse, x, y field.Element
	product := *fieldOne
	for index := range points {
		points[index].t = product // of the earlier z
		product.Multiply(&product, &points[index].z)
	}
	product.Invert(&product)
	for index := len(points) - 1; index >= 0; index-- {
		p, encoding := &points[index], output[index*group.ElementSize:][:group.ElementSize]
		inverse.Multiply(&product, &p.t)
		product.Multiply(&product, &p.z)
		copy(encoding, y.Multiply(&p.y, &inverse).Bytes())
		encoding[group.ElementSize-1] |= byte(x.Multiply(&p.x, &inverse).IsNegative() << 7)
	}
}
