// Package paillier is packed threshold Paillier encryption, a peer that the lattice scheme is
// measured against (see journal/peers.md). It is not constant time and has no proofs of correct
// decryption: do not use it to protect data.
//
// Threshold decryption follows Damgård and Jurik (PKC 2001) with a trusted dealer. Encryption uses
// the fixed-base variant of Damgård, Jurik and Nielsen: (1+n)^m * h^r mod n^2, with a public n-th
// power h and a short exponent r.
//
// A ciphertext is a sequence of residues modulo n^2, each written as its two big-endian digits in
// base n. Each residue packs as many signed values as fit below n.
package paillier

import (
	"crypto/rand"
	"fmt"
	"math"
	"math/big"
	"slices"
)

// exponentSize is the length of r in bytes. One table row serves each byte.
const exponentSize = 32

// Config fixes the key size, the packing and the committee.
type Config struct {
	ModulusBits int // size of n, a multiple of 16
	ValueCount  int // values per contribution
	TotalBound  int // the largest magnitude of a total
	HolderCount int
	Threshold   int // number of key holders needed to decrypt
}

func (c Config) getRadix() *big.Int { return big.NewInt(2*int64(c.TotalBound) + 1) }
func (c Config) getDigitSize() int  { return c.ModulusBits / 8 }

func (c Config) getValuesPerResidue() int {
	return int(float64(c.ModulusBits-1) / math.Log2(2*float64(c.TotalBound)+1))
}

func (c Config) getResidueCount() int {
	return (c.ValueCount + c.getValuesPerResidue() - 1) / c.getValuesPerResidue()
}

// PublicKey is the modulus n and the base h of the encryption randomness.
type PublicKey struct {
	config         Config
	n, nSquared, h *big.Int
}

// Encryptor encrypts under one key. It is not safe for concurrent use.
type Encryptor struct {
	key        *PublicKey
	multiplier multiplier
	powers     [exponentSize][256]residue // powers[row][digit] = h^(digit * 256^row)
}

// NewEncryptor precomputes the powers of h, which take 4 MiB with a 2048-bit modulus.
func NewEncryptor(key *PublicKey) *Encryptor {
	e := &Encryptor{key: key, multiplier: multiplier{n: key.n}}
	var base residue
	base.high.QuoRem(key.h, key.n, &base.low)
	for row := range e.powers {
		powers := &e.powers[row]
		powers[0].low.SetInt64(1)
		for digit := 1; digit < len(powers); digit++ {
			e.multiplier.multiply(&powers[digit], &powers[digit-1], &base)
		}
		e.multiplier.multiply(&base, &powers[len(powers)-1], &base)
	}
	return e
}

// Encrypt returns a ciphertext of values.
func (e *Encryptor) Encrypt(values []int32) ([]byte, error) {
	config := e.key.config
	if len(values) != config.ValueCount {
		return nil, fmt.Errorf("contribution has %d values, expected %d", len(values), config.ValueCount)
	}
	digitSize, valuesPerResidue := config.getDigitSize(), config.getValuesPerResidue()
	ciphertext := make([]byte, 2*digitSize*config.getResidueCount())
	var result residue
	var exponent [exponentSize]byte
	for index := range config.getResidueCount() {
		// (1+n)^m = 1 + m*n modulo n^2.
		result.low.SetInt64(1)
		e.key.packValues(&result.high, values[index*valuesPerResidue:min((index+1)*valuesPerResidue, len(values))])
		rand.Read(exponent[:])
		for row, digit := range exponent {
			e.multiplier.multiply(&result, &result, &e.powers[row][digit])
		}
		result.high.FillBytes(ciphertext[2*index*digitSize:][:digitSize])
		result.low.FillBytes(ciphertext[(2*index+1)*digitSize:][:digitSize])
	}
	return ciphertext, nil
}

// packValues sets plaintext to the sum of values[i] * radix^i modulo n.
func (k *PublicKey) packValues(plaintext *big.Int, values []int32) {
	radix, addend := k.config.getRadix(), new(big.Int)
	plaintext.SetInt64(0)
	for _, value := range slices.Backward(values) {
		plaintext.Mul(plaintext, radix).Add(plaintext, addend.SetInt64(int64(value)))
	}
	plaintext.Mod(plaintext, k.n)
}

// unpackValues inverts packValues.
func (k *PublicKey) unpackValues(plaintext *big.Int) []int32 {
	// With TotalBound added to every value, none is negative and none borrows from the next.
	values := make([]int32, k.config.getValuesPerResidue())
	radix, digit := k.config.getRadix(), new(big.Int)
	shifted := new(big.Int).Exp(radix, big.NewInt(int64(len(values))), nil)
	shifted.Rsh(shifted, 1).Add(shifted, plaintext).Mod(shifted, k.n)
	for index := range values {
		shifted.QuoRem(shifted, radix, digit)
		values[index] = int32(digit.Int64() - int64(k.config.TotalBound))
	}
	return values
}

// Sum is the encrypted sum of contributions.
type Sum struct {
	key        *PublicKey
	multiplier multiplier
	residues   []residue
	addends    []residue // the ciphertext being added
}

// NewSum returns the empty sum.
func NewSum(key *PublicKey) *Sum {
	residueCount := key.config.getResidueCount()
	s := &Sum{
		key:        key,
		multiplier: multiplier{n: key.n},
		residues:   make([]residue, residueCount),
		addends:    make([]residue, residueCount),
	}
	for index := range s.residues {
		s.residues[index].low.SetInt64(1)
	}
	return s
}

// Add decodes ciphertext and adds it. An error leaves the sum unchanged.
func (s *Sum) Add(ciphertext []byte) error {
	digitSize := s.key.config.getDigitSize()
	if expected := 2 * digitSize * len(s.residues); len(ciphertext) != expected {
		return fmt.Errorf("ciphertext has %d bytes, expected %d", len(ciphertext), expected)
	}
	for index := range s.addends {
		addend := &s.addends[index]
		addend.high.SetBytes(ciphertext[2*index*digitSize:][:digitSize])
		addend.low.SetBytes(ciphertext[(2*index+1)*digitSize:][:digitSize])
		if addend.high.Cmp(s.key.n) >= 0 || addend.low.Cmp(s.key.n) >= 0 {
			return fmt.Errorf("residue %d of the ciphertext has a digit that is not below n", index)
		}
	}
	for index := range s.residues {
		s.multiplier.multiply(&s.residues[index], &s.residues[index], &s.addends[index])
	}
	return nil
}
