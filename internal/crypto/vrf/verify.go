package vrf

import (
	"bytes"
	"fmt"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"blindcohort/internal/crypto/multiscalar"
)

// Claim is a proof with its key.
type Claim struct {
	Key   PublicKey
	Proof Proof
}

// Verdict is the result of [Verify] for a [Claim].
type Verdict struct {
	Output Output
	Err    error
}

// Verify returns the output that proof establishes for key and input. Its error wraps
// [ErrInvalidKey] or [ErrInvalidProof].
func Verify(key PublicKey, input []byte, proof Proof) (Output, error) {
	verdict := VerifyClaims(input, []Claim{{key, proof}})[0]
	return verdict.Output, verdict.Err
}

// VerifyClaims verifies each claim on its own, by section 5.3. The claims share only vector registers and one inversion.
func VerifyClaims(input []byte, claims []Claim) []Verdict {
	verdicts := make([]Verdict, len(claims))
	var (
		indexes      []int                     // of the well-formed claims
		combinations []multiscalar.Combination // U and V of each
		points       []edwards25519.Point      // H and the cofactor times Gamma of each, and then the combinations' values
	)
	for index := range claims {
		y, gamma, s, err := claims[index].decode()
		if verdicts[index].Err = err; err != nil {
			continue
		}
		// The points are negated, not c: they may lie outside the prime-order subgroup, where
		// multiplying by the scalar -c is not the same as subtracting c times the point.
		h, scalars := encodeToCurve(claims[index].Key, input), [2]*edwards25519.Scalar{s, decodeChallenge(claims[index].getChallenge())}
		indexes, points = append(indexes, index), append(points, *h, *new(edwards25519.Point).MultByCofactor(gamma))
		combinations = append(combinations,
			multiscalar.Combination{Scalars: scalars, Points: [2]*edwards25519.Point{nil, y.Negate(y)}},
			multiscalar.Combination{Scalars: scalars, Points: [2]*edwards25519.Point{h, gamma.Negate(gamma)}})
	}
	values, err := multiscalar.ComputeCombinations(combinations)
	if err != nil {
		panic(fmt.Sprintf("vrf: a sum of curve points is not on the curve, which is a hardware fault: %v", err))
	}
	encodings := encodePoints(append(points, values...))
	for position, index := range indexes {
		claim, hAndGamma, uAndV := &claims[index], encodings[2*position:], encodings[len(points)+2*position:]
		if bytes.Equal(claim.getChallenge(), computeChallenge(claim.Key, hAndGamma[0], claim.Proof[:pointSize], uAndV[0], uAndV[1])) {
			verdicts[index].Output = hashGamma(hAndGamma[1])
		} else {
			verdicts[index].Err = fmt.Errorf("%w: challenge mismatch for key %x", ErrInvalidProof, claim.Key)
		}
	}
	return verdicts
}

func (c *Claim) getChallenge() []byte { return c.Proof[pointSize : pointSize+challengeSize] }

func (c *Claim) decode() (y, gamma *edwards25519.Point, s *edwards25519.Scalar, err error) {
	y, ok := decodePoint(c.Key[:])
	if !ok {
		return nil, nil, nil, fmt.Errorf("%w: %x is not a canonical point encoding", ErrInvalidKey, c.Key)
	}
	if isIdentity(new(edwards25519.Point).MultByCofactor(y)) {
		return nil, nil, nil, fmt.Errorf("%w: %x has small order", ErrInvalidKey, c.Key)
	}
	gammaString, sString := c.Proof[:pointSize], c.Proof[pointSize+challengeSize:]
	if gamma, ok = decodePoint(gammaString); !ok {
		return nil, nil, nil, fmt.Errorf("%w: Gamma %x is not a canonical point encoding", ErrInvalidProof, gammaString)
	}
	if s, err = edwards25519.NewScalar().SetCanonicalBytes(sString); err != nil {
		return nil, nil, nil, fmt.Errorf("%w: s %x is not below the group order", ErrInvalidProof, sString)
	}
	return y, gamma, s, nil
}

// encodePoints returns the result of Point.Bytes for each point, with Montgomery's simultaneous inversion. No curve point has z = 0.
func encodePoints(points []edwards25519.Point) [][]byte {
	prefixProducts, product := make([]field.Element, len(points)), new(field.Element).One()
	for index := range points {
		_, _, z, _ := points[index].ExtendedCoordinates()
		prefixProducts[index].Set(product)
		product.Multiply(product, z)
	}
	encodings, inverse := make([][]byte, len(points)), product.Invert(product)
	for index := len(points) - 1; index >= 0; index-- {
		x, y, z, _ := points[index].ExtendedCoordinates()
		zInverse := new(field.Element).Multiply(inverse, &prefixProducts[index])
		inverse.Multiply(inverse, z)
		encodings[index] = encodeAffine(x.Multiply(x, zInverse), y.Multiply(y, zInverse))
	}
	return encodings
}
