package multiscalar

import (
	"math/bits"

	"filippo.io/edwards25519/field"

	"blindcohort/internal/crypto/vectorfield"
)

// This file has the curve -x^2 + y^2 = 1 + d*x^2*y^2 on every lane. The addition formula is that of
// Hisil, Wong, Carter and Dawson (ePrint 2008/522). It is complete, so it also doubles.

var (
	one       = new(field.Element).One()
	minusOne  = new(field.Element).Negate(one)
	curveD    = new(field.Element).Mult32(new(field.Element).Invert(new(field.Element).Mult32(minusOne, 121666)), 121665)
	sqrtM1, _ = new(field.Element).SqrtRatio(minusOne, one)
)

// point is (x/z, y/z) with t = x*y/z. Its coordinates are products.
type point struct{ x, y, z, t vectorfield.Vector }

// addend is a point as y + x, y - x, 2*z and 2*d*t.
type addend struct{ sum, difference, twiceZ, product vectorfield.Vector }

// curve holds the constants and the temporaries of the formulas.
type curve struct {
	one, twiceD            vectorfield.Vector
	zero                   vectorfield.Vector
	a, b, c, d, e, f, g, h vectorfield.Vector
	kernel                 *vectorfield.Kernel
}

func (c *curve) setKernel(kernel *vectorfield.Kernel) {
	if c.kernel != kernel {
		c.kernel, c.one, c.twiceD = kernel, *kernel.Broadcast(one), *kernel.Broadcast(new(field.Element).Add(curveD, curveD))
	}
}

// negate sets result to the negative of a product.
func (c *curve) negate(result, product *vectorfield.Vector) {
	c.kernel.AddAndSubtract(&c.a, result, &c.zero, product)
}

func (c *curve) setAddend(q *addend, p *point) {
	c.kernel.AddAndSubtract(&q.sum, &q.difference, &p.y, &p.x)
	c.kernel.AddAndSubtract(&q.twiceZ, &c.a, &p.z, &p.z)
	c.kernel.Multiply(&q.product, &p.t, &c.twiceD)
}

// add sets p to p + q.
func (c *curve) add(p *point, q *addend) {
	multiply, addAndSubtract := c.kernel.Multiply, c.kernel.AddAndSubtract
	addAndSubtract(&c.b, &c.a, &p.y, &p.x)
	multiply(&c.c, &p.t, &q.product)
	multiply(&c.d, &p.z, &q.twiceZ)
	multiply(&c.a, &c.a, &q.difference)
	multiply(&c.b, &c.b, &q.sum)
	addAndSubtract(&c.g, &c.f, &c.d, &c.c)
	addAndSubtract(&c.h, &c.e, &c.b, &c.a)
	multiply(&p.z, &c.f, &c.g)
	multiply(&p.x, &c.e, &c.f)
	multiply(&p.y, &c.g, &c.h)
	multiply(&p.t, &c.e, &c.h)
}

// decode sets the first lanes of p to the encoded points and the others to the identity, by section 5.1.3 of
// RFC 8032 without its two checks for canonical encodings. It returns false if a point is invalid. Only the
// exponentiation, which is nine tenths of the work, runs on vectors.
func (c *curve) decode(p *point, encodings [][32]byte) bool {
	var lanes [vectorfield.MaxLaneCount]struct{ y, u, v, uv3 field.Element }
	*p = point{y: c.one, z: c.one}
	c.a = c.one
	for lane := range encodings {
		l := &lanes[lane]
		_, _ = l.y.SetBytes(encodings[lane][:]) // fails only for another length
		l.u.Square(&l.y)
		l.v.Add(l.v.Multiply(&l.u, curveD), one)
		l.u.Subtract(&l.u, one)
		v2 := new(field.Element).Square(&l.v)
		l.uv3.Multiply(&l.u, l.uv3.Multiply(v2, &l.v))
		c.kernel.SetLane(&c.a, lane, *v2.Multiply(&l.uv3, v2.Square(v2)))
	}
	c.raiseToRootExponent(&c.h, &c.a)
	for lane, encoding := range encodings {
		l, x := &lanes[lane], c.kernel.GetLane(&c.h, lane)
		x.Multiply(&x, &l.uv3)
		vx2 := new(field.Element).Square(&x)
		if vx2.Multiply(vx2, &l.v).Equal(&l.u) == 0 {
			if vx2.Negate(vx2).Equal(&l.u) == 0 {
				return false
			}
			x.Multiply(&x, sqrtM1)
		}
		if x.IsNegative() != int(encoding[31]>>7) {
			x.Negate(&x)
		}
		c.kernel.SetLane(&p.x, lane, x)
		c.kernel.SetLane(&p.y, lane, l.y)
	}
	c.kernel.Multiply(&p.x, &p.x, &c.one)
	c.kernel.Multiply(&p.y, &p.y, &c.one)
	c.kernel.Multiply(&p.t, &p.x, &p.y)
	return true
}

// raiseToRootExponent sets power to base^(2^252 - 3), which is the exponent (p - 5)/8. It overwrites c.g.
func (c *curve) raiseToRootExponent(power, base *vectorfield.Vector) {
	// power is base^(2^n - 1), and n follows the bits of 250 from the highest.
	const onesCount = 250
	*power = *base
	for bit := bits.Len(onesCount) - 2; bit >= 0; bit-- {
		c.g = *power
		c.squareAndMultiply(power, onesCount>>(bit+1), &c.g)
		if onesCount>>bit&1 == 1 {
			c.squareAndMultiply(power, 1, base)
		}
	}
	c.squareAndMultiply(power, 2, base)
}

// squareAndMultiply sets power to power^(2^squareCount) * factor.
func (c *curve) squareAndMultiply(power *vectorfield.Vector, squareCount int, factor *vectorfield.Vector) {
	for range squareCount {
		c.kernel.Multiply(power, power, power)
	}
	c.kernel.Multiply(power, power, factor)
}
