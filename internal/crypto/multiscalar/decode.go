package multiscalar

import (
	"math/bits"

	"blindcohort/internal/crypto/vectorfield"
)

// pair is two vectors, whose squarings overlap.
type pair = [2]vectorfield.Vector

// decoder decodes two points per lane, by section 5.1.3 of RFC 8032 without its two checks for canonical encodings.
type decoder struct {
	y, u, v, uv3, uv7, power, factor pair
	// addends holds each decoded point and its negative.
	addends [2 * vectorfield.MaxLaneCount][2]vectorfield.PackedPoint
	curve
}

// decodePoints sets d.addends to the points of terms. It returns false if one is invalid.
func (d *decoder) decodePoints(terms []Term) bool {
	k := d.kernel
	d.y = pair{d.one, d.one}
	for index := range terms {
		k.SetLane(&d.y[index/k.LaneCount], index%k.LaneCount, &terms[index].Point)
	}
	for half := range d.y {
		y, u, v, uv3 := &d.y[half], &d.u[half], &d.v[half], &d.uv3[half]
		k.Multiply(y, y, &d.one)
		k.Multiply(&d.a, y, y)
		k.Multiply(&d.b, &d.a, &d.curveD)
		k.AddAndSubtract(&d.c, u, &d.a, &d.one)
		k.AddAndSubtract(v, &d.c, &d.b, &d.one)
		k.Multiply(u, u, &d.one)
		k.Multiply(&d.a, v, v)
		k.Multiply(uv3, u, v)
		k.Multiply(uv3, uv3, &d.a)
		k.Multiply(&d.a, &d.a, &d.a)
		k.Multiply(&d.uv7[half], uv3, &d.a)
	}
	d.raiseToRootExponent()
	split := min(len(terms), k.LaneCount)
	return d.finishHalf(0, terms[:split]) && d.finishHalf(1, terms[split:])
}

// finishHalf selects the square root of u/v in each lane of one vector.
func (d *decoder) finishHalf(half int, terms []Term) bool {
	k, x, y := d.kernel, &d.power[half], &d.y[half]
	k.Multiply(x, x, &d.uv3[half])
	k.Multiply(&d.c, x, &d.sqrtM1)
	k.Multiply(&d.a, x, x)
	k.Multiply(&d.a, &d.a, &d.v[half])
	k.AddAndSubtract(&d.a, &d.b, &d.a, &d.u[half])
	for lane := range terms {
		if isRoot, _ := k.ClassifyLane(&d.b, lane); !isRoot {
			if isRoot, _ = k.ClassifyLane(&d.a, lane); !isRoot {
				return false
			}
			k.CopyLane(x, &d.c, lane)
		}
	}
	k.Multiply(&d.e, x, y)
	k.Multiply(&d.e, &d.e, &d.twiceD)
	k.AddAndSubtract(&d.h, &d.f, &d.zero, &d.e)
	k.AddAndSubtract(&d.a, &d.b, x, y)
	// The negative has the factors -x - y and y - x.
	k.AddAndSubtract(&d.h, &d.g, &d.zero, x)
	k.Multiply(&d.g, &d.g, &d.one)
	k.AddAndSubtract(&d.c, &d.d, &d.g, y)
	for lane := range terms {
		addends, sign := &d.addends[half*k.LaneCount+lane], terms[lane].Point[31]>>7
		if _, isOdd := k.ClassifyLane(x, lane); isOdd {
			sign ^= 1
		}
		k.Pack(&addends[sign], lane, &d.b, &d.a, &d.two, &d.e)
		k.Pack(&addends[sign^1], lane, &d.d, &d.c, &d.two, &d.f)
	}
	return true
}

// raiseToRootExponent sets d.power to d.uv7^(2^252 - 3), which is the exponent (p - 5)/8.
func (d *decoder) raiseToRootExponent() {
	// d.power has the exponent 2^n - 1, and n follows the bits of 250 from the highest.
	const onesCount = 250
	d.power = d.uv7
	for bit := bits.Len(onesCount) - 2; bit >= 0; bit-- {
		d.factor = d.power
		d.squareAndMultiply(onesCount>>(bit+1), &d.factor)
		if onesCount>>bit&1 == 1 {
			d.squareAndMultiply(1, &d.uv7)
		}
	}
	d.squareAndMultiply(2, &d.uv7)
}

// squareAndMultiply sets d.power to d.power^(2^squareCount) * factor.
func (d *decoder) squareAndMultiply(squareCount int, factor *pair) {
	d.kernel.SquarePair(&d.power, squareCount)
	for half := range d.power {
		d.kernel.Multiply(&d.power[half], &d.power[half], &factor[half])
	}
}
