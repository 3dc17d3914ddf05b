package vectors

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"

	"github.com/gtank/ristretto255"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol/wire"
)

// This file is a direct transcription of docs/spec/wire/encryption.md. It takes the parameters from the
// product and shares none of its arithmetic.

const (
	headerDegree  = 4096
	bodyDegree    = 1024
	keyLength     = 1016
	canaryCount   = 16
	slotKeyStride = 4
)

func getPowerOfTwo(exponent int) *big.Int { return new(big.Int).Lsh(big.NewInt(1), uint(exponent)) }

func mapValues[T, R any](values []T, convert func(T) R) []R {
	converted := make([]R, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}

func reduceValues(values []*big.Int, modulus *big.Int) []*big.Int {
	return mapValues(values, func(value *big.Int) *big.Int { return new(big.Int).Mod(value, modulus) })
}

func packValues(values []*big.Int, width int) []byte {
	packed := make([]byte, (len(values)*width+63)/64*8)
	for index, value := range reduceValues(values, getPowerOfTwo(width)) {
		for bit := range width {
			position := index*width + bit
			packed[position/8] |= byte(value.Bit(bit)) << (position % 8)
		}
	}
	return packed
}

func packWideValues(values []*big.Int, width int) []byte {
	highBits := mapValues(values, func(value *big.Int) *big.Int { return new(big.Int).Rsh(value, 64) })
	return append(packValues(values, 64), packValues(highBits, width-64)...)
}

func unpackWideValues(data []byte, width int) []*big.Int {
	values := make([]*big.Int, headerDegree)
	for index := range values {
		values[index] = new(big.Int).SetUint64(binary.LittleEndian.Uint64(data[8*index:]))
		for bit := range width - 64 {
			position := 64*headerDegree + index*(width-64) + bit
			values[index].SetBit(values[index], 64+bit, uint(data[position/8]>>(position%8)&1))
		}
	}
	return values
}

// newUniformSampler returns the function uniform of the stream for label and seed.
func newUniformSampler(label string, seed wire.Digest) func(count int, modulus int64) []int64 {
	key := wire.Hash(label, &seed)
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // unreachable: the key has 32 bytes
	}
	stream := cipher.NewCTR(block, make([]byte, aes.BlockSize))
	return func(count int, modulus int64) (values []int64) {
		for len(values) < count {
			word := make([]byte, 8)
			stream.XORKeyStream(word, word)
			if value := int64(binary.LittleEndian.Uint64(word) % (1 << bits.Len64(uint64(modulus-1)))); value < modulus {
				values = append(values, value)
			}
		}
		return values
	}
}

// multiplyNegacyclic returns left*right over the integers. The coefficients must fit in 64 bits.
func multiplyNegacyclic(left []int64, right []int32) []int64 {
	product := make([]int64, len(left))
	for shift, factor := range right {
		split := len(left) - shift
		for index, value := range left[:split] {
			product[shift+index] += value * int64(factor)
		}
		for index, value := range left[split:] {
			product[index] -= value * int64(factor)
		}
	}
	return product
}

func deriveGenerator(index int) *ristretto255.Element {
	seed := sha512.Sum512(binary.BigEndian.AppendUint32([]byte("blindcohort/1/pedersen\x00"), uint32(index)))
	generator, err := ristretto255.NewIdentityElement().SetUniformBytes(seed[:])
	if err != nil {
		panic(err) // unreachable: the seed has 64 bytes
	}
	return generator
}

func hashCoefficients(coefficients []*big.Int) []byte {
	scalars, generators := make([]*ristretto255.Scalar, len(coefficients)), make([]*ristretto255.Element, len(coefficients))
	for index, coefficient := range coefficients {
		encoded := coefficient.FillBytes(make([]byte, 32))
		slices.Reverse(encoded)
		scalar, err := ristretto255.NewScalar().SetCanonicalBytes(encoded)
		if err != nil {
			panic(err) // unreachable: a coefficient is below 2^128
		}
		scalars[index], generators[index] = scalar, deriveGenerator(index)
	}
	return ristretto255.NewIdentityElement().VarTimeMultiScalarMult(scalars, generators).Bytes()
}

// reference holds the modulus and the public polynomials of one parameter set.
type reference struct {
	*lattice.Parameters
	primes                           [2]*big.Int
	q                                *big.Int
	bodyBits, droppedBits, extraBits int
	hasCommonKey                     bool
	a                                [2][]int64  // by prime
	bodyPolynomials                  [][][]int64 // by slot and block
}

func newReference(p *lattice.Parameters) *reference {
	r := &reference{
		Parameters: p, bodyBits: p.GetBodyScheme().ModulusBits, droppedBits: p.GetBodyScheme().DroppedBits,
		extraBits: p.GetHeaderScheme().ExtraDroppedBits, hasCommonKey: p.GetHeaderScheme().GetCommonLength() > 0,
	}
	drawUniform := newUniformSampler("lattice header polynomial", p.GetSpec().Seed)
	for index, prime := range p.GetHeaderScheme().Primes {
		r.primes[index], r.a[index] = big.NewInt(int64(prime)), drawUniform(headerDegree, int64(prime))
	}
	r.q = new(big.Int).Mul(r.primes[0], r.primes[1])
	drawUniform = newUniformSampler("lattice body polynomials", p.GetSpec().Seed)
	var polynomials [][]int64
	for range p.GetSpec().SlotCount {
		if r.hasCommonKey {
			polynomials = nil
		}
		for len(polynomials)*bodyDegree < p.GetSpec().Dimension {
			center := func(value int64) int64 { return value - 1<<(r.bodyBits-1) }
			polynomials = append(polynomials, mapValues(drawUniform(bodyDegree, 1<<r.bodyBits), center))
		}
		r.bodyPolynomials = append(r.bodyPolynomials, polynomials)
	}
	return r
}

// computeSample returns (factor*u + e) mod q, for primes of at most 50 bits.
func (r *reference) computeSample(factor [2][]int64, u, e []int32) []*big.Int {
	first, second := multiplyNegacyclic(factor[0], u), multiplyNegacyclic(factor[1], u)
	// weight is 0 modulo the first prime and 1 modulo the second.
	weight := new(big.Int).ModInverse(r.primes[0], r.primes[1])
	weight.Mul(weight, r.primes[0])
	sample := make([]*big.Int, headerDegree)
	for index := range sample {
		value := new(big.Int).Mul(weight, big.NewInt(second[index]-first[index]))
		sample[index] = value.Add(value, big.NewInt(first[index]+int64(e[index])))
	}
	return reduceValues(sample, r.q)
}

// encryption is the input, the intermediate values and the result of one encryption.
type encryption struct {
	slot, weight         int
	values               []int32
	u, e0, e1, commonKey []int32
	keys, noisedValues   [][]int32
	noisedCounts         []int32

	b, c1, mask      []*big.Int
	counts, commonC0 []*big.Int
	roundedValues    [][]int32
	keyMessages      [][]int64
	keyC0, body      [][]*big.Int
	ciphertext       []byte
}

// shiftRounded returns value / 2^bitCount, rounded to the nearest integer with ties to even. bitCount is positive.
func shiftRounded(value *big.Int, bitCount int) *big.Int {
	rounded := new(big.Int).Add(value, big.NewInt(1<<(bitCount-1)-1+int64(value.Bit(bitCount))))
	return rounded.Rsh(rounded, uint(bitCount))
}

func widenValues(values []int32) []int64 {
	return mapValues(values, func(value int32) int64 { return int64(value) })
}

func (r *reference) encrypt(e *encryption, publicKey []byte) {
	header := r.GetHeaderScheme()
	e.c1 = mapValues(r.computeSample(r.a, e.u, e.e1), func(x *big.Int) *big.Int {
		return shiftRounded(x, 4+r.extraBits)
	})
	e.b = reduceValues(mapValues(unpackWideValues(publicKey[1:], header.ModulusBits-9-r.extraBits), func(x *big.Int) *big.Int {
		return x.Lsh(x, uint(9+r.extraBits))
	}), r.q)
	getResidues := func(prime *big.Int) []int64 { return mapValues(reduceValues(e.b, prime), (*big.Int).Int64) }
	e.mask = r.computeSample([2][]int64{getResidues(r.primes[0]), getResidues(r.primes[1])}, e.u, e.e0)

	e.ciphertext = append([]byte{1}, packWideValues(e.c1, header.ModulusBits-4-r.extraBits)...)
	for _, prime := range r.primes {
		e.ciphertext = append(e.ciphertext, packValues(reduceValues(e.mask[:canaryCount], prime), prime.BitLen())...)
	}
	e.counts = r.encodeMessage(e.mask[canaryCount:], widenValues(e.noisedCounts), header.MessageScale)
	if r.hasCommonKey {
		e.counts = append(e.counts, r.encodeMessage(e.mask[canaryCount+len(e.counts):], widenValues(e.noisedCounts), header.CoarseScale)...)
	}
	e.commonC0 = r.encodeMessage(e.mask[canaryCount+len(e.counts):], widenValues(e.commonKey), header.MessageScale)
	e.ciphertext = slices.Concat(e.ciphertext, packValues(e.counts, header.C0Bits), packValues(e.commonC0, header.C0Bits))
	for slot, key := range e.keys {
		message := r.packKey(key)
		keyC0 := r.encodeMessage(e.mask[canaryCount+len(e.counts)+len(e.commonC0)+slot*len(message):], message, header.MessageScale)
		body, roundedValues := r.encryptBody(e, slot)
		e.keyMessages, e.keyC0 = append(e.keyMessages, message), append(e.keyC0, keyC0)
		e.body, e.roundedValues = append(e.body, body), append(e.roundedValues, roundedValues)
		e.ciphertext = slices.Concat(e.ciphertext, packValues(keyC0, header.C0Bits), packValues(body, r.bodyBits-r.droppedBits))
	}
}

func (r *reference) encodeMessage(mask []*big.Int, message []int64, scale int64) []*big.Int {
	header, c0 := r.GetHeaderScheme(), make([]*big.Int, len(message))
	for index, value := range message {
		rounded := new(big.Int).Lsh(mask[index], uint(header.C0Bits))
		rounded.Add(rounded, new(big.Int).Rsh(r.q, 1)).Div(rounded, r.q)
		c0[index] = rounded.Add(rounded, big.NewInt(value*scale))
	}
	return reduceValues(c0, getPowerOfTwo(header.C0Bits))
}

func (r *reference) packKey(key []int32) []int64 {
	header := r.GetHeaderScheme()
	message, weight := make([]int64, header.GetSlotLength()), int64(1)
	for lane := range slices.Chunk(key, len(message)) {
		for index, value := range lane {
			message[index] += weight * int64(value)
		}
		weight *= header.LaneRadix
	}
	return message
}

func (r *reference) encryptBody(e *encryption, slot int) (body []*big.Int, roundedValues []int32) {
	key := e.keys[slot]
	if r.hasCommonKey {
		key = make([]int32, bodyDegree)
		copy(key, e.commonKey)
		for index, value := range e.keys[slot] {
			key[slotKeyStride*index] += value
		}
	}
	var mask []int64
	for _, polynomial := range r.bodyPolynomials[slot] {
		mask = append(mask, multiplyNegacyclic(polynomial, key)...)
	}
	for index, value := range e.noisedValues[slot] {
		rounded := shiftRounded(big.NewInt(mask[index]+int64(value)), r.droppedBits)
		body, roundedValues = append(body, rounded), append(roundedValues, int32(rounded.Int64()<<r.droppedBits-mask[index]))
	}
	return reduceValues(body, getPowerOfTwo(r.bodyBits-r.droppedBits)), roundedValues
}
