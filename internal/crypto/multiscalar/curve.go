package multiscalar

import (
	"filippo.io/edwards25519"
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
	zero, one, two, curveD, twiceD, sqrtM1 vectorfield.Vector
	a, b, c, d, e, f, g, h                 vectorfield.Vector
	addend                                 addend
	kernel                                 *vectorfield.Kernel
}

func (c *curve) setKernel(kernel *vectorfield.Kernel) {
	if c.kernel != kernel {
		c.kernel, c.one, c.two = kernel, *kernel.Broadcast(one), *kernel.Broadcast(new(field.Element).Add(one, one))
		c.curveD, c.twiceD, c.sqrtM1 = *kernel.Broadcast(curveD), *kernel.Broadcast(new(field.Element).Add(curveD, curveD)), *kernel.Broadcast(sqrtM1)
	}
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

// addPoint sets p to p + q.
func (c *curve) addPoint(p, q *point) {
	c.setAddend(&c.addend, q)
	c.add(p, &c.addend)
}

// getLane converts one lane of p.
func (c *curve) getLane(p *point, lane int) (*edwards25519.Point, error) {
	x, y, z, t := c.kernel.GetLane(&p.x, lane), c.kernel.GetLane(&p.y, lane), c.kernel.GetLane(&p.z, lane), c.kernel.GetLane(&p.t, lane)
	return new(edwards25519.Point).SetExtendedCoordinates(&x, &y, &z, &t) // fails only after a hardware fault
}
