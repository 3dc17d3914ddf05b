// Package group has the encodings, hashes and generators of edwards25519 that the encrypted counts use.
//
// A decoded point may have a component of small order. Every equation is therefore multiplied by the
// cofactor, and so is every foreign point before it is multiplied by a secret.
package group

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"filippo.io/edwards25519"

	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/multiscalar"
	"blindcohort/internal/protocol/wire"
)

// ElementSize is the size of an encoded point, and of an encoded scalar.
const ElementSize = 32

type (
	// Point is a point of the curve.
	Point = edwards25519.Point
	// Scalar is an integer modulo the prime order.
	Scalar = edwards25519.Scalar
)

// Base is the encoding of the base point G.
var Base = [ElementSize]byte(edwards25519.NewGeneratorPoint().Bytes())

// GetElement returns the encoding at index in a concatenation of points or scalars.
func GetElement(data []byte, index int) [ElementSize]byte {
	return [ElementSize]byte(data[index*ElementSize:])
}

// ParsePoints decodes exactly pointCount points. Like package multiscalar, it accepts non-canonical encodings.
func ParsePoints(data []byte, pointCount int) ([]Point, error) {
	if len(data) != pointCount*ElementSize {
		return nil, fmt.Errorf("size is %d, expected %d", len(data), pointCount*ElementSize)
	}
	points := make([]Point, pointCount)
	for index := range points {
		if _, err := points[index].SetBytes(data[index*ElementSize:][:ElementSize]); err != nil {
			return nil, fmt.Errorf("point %d: %w", index, multiscalar.ErrInvalidPoint)
		}
	}
	return points, nil
}

// ParseScalars decodes exactly len(scalars) canonical scalars.
func ParseScalars(scalars []Scalar, data []byte) error {
	if len(data) != len(scalars)*ElementSize {
		return fmt.Errorf("size is %d, expected %d", len(data), len(scalars)*ElementSize)
	}
	for index := range scalars {
		if _, err := scalars[index].SetCanonicalBytes(data[index*ElementSize:][:ElementSize]); err != nil {
			return fmt.Errorf("scalar %d: %w", index, err)
		}
	}
	return nil
}

// AppendPoints appends the canonical encodings of points to data.
func AppendPoints(data []byte, points []Point) []byte {
	for index := range points {
		data = append(data, points[index].Bytes()...)
	}
	return data
}

// AppendScalars appends the encodings of scalars, which may be secret, to data.
func AppendScalars(data []byte, scalars ...Scalar) []byte {
	for index := range scalars {
		encoding := scalars[index].Bytes()
		data = append(data, encoding...)
		clear(encoding)
	}
	return data
}

// DecodeShort returns the little-endian integer in data, which must be shorter than ElementSize.
func DecodeShort(data []byte) (scalar Scalar) {
	var encoding [ElementSize]byte
	copy(encoding[:ElementSize-1], data)
	_, _ = scalar.SetCanonicalBytes(encoding[:]) // 2^248 is below the order
	return scalar
}

// ConvertInteger returns value as a scalar. Its running time depends on the sign of value only.
func ConvertInteger(value int64) Scalar {
	var encoding [8]byte
	binary.LittleEndian.PutUint64(encoding[:], uint64(max(value, -value)))
	scalar := DecodeShort(encoding[:])
	if value < 0 {
		scalar.Negate(&scalar)
	}
	return scalar
}

// DrawScalars fills scalars with uniform values, from 64 bytes of stream each.
func DrawScalars(stream *keystream.Stream, scalars []Scalar) {
	for index := range scalars {
		_, _ = scalars[index].SetUniformBytes(stream.Next(2 * ElementSize)) // fails only for another length
	}
}

// EvaluatePolynomial returns the sum of coefficients[i] * x^i.
func EvaluatePolynomial(coefficients []Scalar, x *Scalar) (value Scalar) {
	for index := len(coefficients) - 1; index >= 0; index-- {
		value.MultiplyAdd(&value, x, &coefficients[index])
	}
	return value
}

// Hash is [wire.Hash] of the concatenation of parts, whose sizes the label and the earlier parts must determine.
// It does not allocate for the inputs of a typical proof, which has 13 hashes.
func Hash(label string, parts ...[]byte) wire.Digest {
	input := append(append(append(make([]byte, 0, 768), "blindcohort/1/"...), label...), 0) // holds every secret input without growing
	for _, part := range parts {
		input = append(input, part...)
	}
	defer clear(input) // the prover hashes secrets
	return sha256.Sum256(input)
}

// DeriveChallenge returns the challenge of 248 bits that digest determines for index, which must be below 256.
func DeriveChallenge(digest wire.Digest, index int) Scalar {
	challenge := Hash("count challenge", digest[:], []byte{byte(index)})
	return DecodeShort(challenge[:ElementSize-1])
}

// DeriveGenerator returns a point of prime order whose logarithm is unknown. index must be below 256.
func DeriveGenerator(index int) *Point {
	for attempt := byte(0); ; attempt++ {
		candidate := Hash("count generator", []byte{byte(index), attempt})
		if point, err := new(Point).SetBytes(candidate[:]); err == nil {
			return point.MultByCofactor(point)
		}
	}
}

// SumTerms returns the cofactor times the sum of terms, which must be public.
func SumTerms(terms []multiscalar.Term) (*Point, error) {
	sum, err := multiscalar.SumTerms(terms)
	if err != nil {
		return nil, err
	}
	return sum.MultByCofactor(sum), nil
}

// IsIdentity reports whether point is the neutral element.
func IsIdentity(point *Point) bool { return point.Equal(edwards25519.NewIdentityPoint()) == 1 }
