// Package bgv sums contributions with Lattigo's stock multiparty BGV, a peer that the lattice
// scheme is measured against (see journal/peers.md). It is not part of the product: a decryption
// share depends on the set of responders, and a retry with another set can disclose the key.
//
// Sampling, encoding, encryption, serialization and addition are Lattigo's. This package chooses
// the parameters and packs two values into each plaintext coefficient.
package bgv

import (
	"fmt"
	"math/big"

	"github.com/tuneinsight/lattigo/v6/core/rlwe"
	"github.com/tuneinsight/lattigo/v6/schemes/bgv"
	"github.com/tuneinsight/lattigo/v6/utils/buffer"
)

const (
	// logDegree is the smallest that leaves room for noise flooding. It allows a modulus of 109
	// bits at 128-bit security.
	logDegree = 12
	degree    = 1 << logDegree
	// valuesPerCoefficient is limited by Lattigo's plaintext modulus, which is a single word.
	valuesPerCoefficient = 2
	valuesPerCiphertext  = degree * valuesPerCoefficient
)

// Config fixes the packing and the committee.
type Config struct {
	ValueCount  int // values per contribution, a multiple of 8,192
	SumBits     int // the magnitude of a total is below 2^(SumBits-1); at most 26
	HolderCount int
	Threshold   int // number of key holders needed to decrypt, and number of dealers
}

// Scheme is a validated [Config].
type Scheme struct {
	config     Config
	parameters bgv.Parameters
}

// NewScheme derives the BGV parameters for config.
func NewScheme(config Config) (*Scheme, error) {
	if config.ValueCount%valuesPerCiphertext != 0 {
		return nil, fmt.Errorf("ValueCount %d is not a multiple of %d", config.ValueCount, valuesPerCiphertext)
	}
	// Lattigo's encoder requires a prime that is 1 modulo 2*degree.
	plaintextModulus := uint64(1)<<(valuesPerCoefficient*config.SumBits) + 1
	for !new(big.Int).SetUint64(plaintextModulus).ProbablyPrime(0) {
		plaintextModulus += 2 * degree
	}
	parameters, err := bgv.NewParametersFromLiteral(bgv.ParametersLiteral{
		LogN: logDegree, LogQ: []int{55, 54}, PlaintextModulus: plaintextModulus,
	})
	if err != nil {
		return nil, fmt.Errorf("BGV parameters for SumBits %d: %w", config.SumBits, err)
	}
	return &Scheme{config: config, parameters: parameters}, nil
}

// newPlaintext selects the cheapest representation: values are coefficients, not evaluation slots,
// and ciphertexts stay outside the NTT domain, which saves one transform per prime.
func (s *Scheme) newPlaintext() *rlwe.Plaintext {
	plaintext := bgv.NewPlaintext(s.parameters, s.parameters.MaxLevel())
	plaintext.IsBatched, plaintext.IsNTT = false, false
	return plaintext
}

func (s *Scheme) newCiphertext() *rlwe.Ciphertext {
	ciphertext := bgv.NewCiphertext(s.parameters, 1, s.parameters.MaxLevel())
	*ciphertext.MetaData = *s.newPlaintext().MetaData
	return ciphertext
}

// getUploadSize returns the size of a contribution: its polynomials, without Lattigo's metadata.
func (s *Scheme) getUploadSize() int {
	return s.config.ValueCount / valuesPerCiphertext * s.newCiphertext().Value.BinarySize()
}

// Encryptor encrypts under one key and reuses its buffers. It is not safe for concurrent use.
type Encryptor struct {
	config       Config
	uploadSize   int
	encoder      *bgv.Encoder
	encryptor    *rlwe.Encryptor
	coefficients []int64
	plaintext    *rlwe.Plaintext
	ciphertext   *rlwe.Ciphertext
}

// NewEncryptor returns an encryptor for the committee's collective key.
func (s *Scheme) NewEncryptor(key *rlwe.PublicKey) *Encryptor {
	return &Encryptor{
		config:       s.config,
		uploadSize:   s.getUploadSize(),
		encoder:      bgv.NewEncoder(s.parameters),
		encryptor:    rlwe.NewEncryptor(s.parameters, key),
		coefficients: make([]int64, degree),
		plaintext:    s.newPlaintext(),
		ciphertext:   s.newCiphertext(),
	}
}

// Encrypt returns the serialized ciphertexts of values.
func (e *Encryptor) Encrypt(values []int32) ([]byte, error) {
	if len(values) != e.config.ValueCount {
		return nil, fmt.Errorf("contribution has %d values, expected %d", len(values), e.config.ValueCount)
	}
	upload := buffer.NewBufferSize(e.uploadSize)
	for ; len(values) > 0; values = values[valuesPerCiphertext:] {
		for index := range e.coefficients {
			e.coefficients[index] = int64(values[2*index]) + int64(values[2*index+1])<<e.config.SumBits
		}
		if err := e.encoder.Encode(e.coefficients, e.plaintext); err != nil {
			return nil, fmt.Errorf("encoding: %w", err)
		}
		if err := e.encryptor.Encrypt(e.plaintext, e.ciphertext); err != nil {
			return nil, fmt.Errorf("encrypting: %w", err)
		}
		if _, err := e.ciphertext.Value.WriteTo(upload); err != nil {
			return nil, fmt.Errorf("serializing: %w", err)
		}
	}
	return upload.Bytes(), nil
}

// Sum is the encrypted sum of contributions.
type Sum struct {
	scheme      *Scheme
	uploadSize  int
	ciphertexts []*rlwe.Ciphertext
	addend      *rlwe.Ciphertext
}

// NewSum returns the empty sum.
func (s *Scheme) NewSum() *Sum {
	sum := &Sum{scheme: s, uploadSize: s.getUploadSize(), addend: s.newCiphertext()}
	for range s.config.ValueCount / valuesPerCiphertext {
		sum.ciphertexts = append(sum.ciphertexts, s.newCiphertext())
	}
	return sum
}

// Add decodes an output of [Encryptor.Encrypt] and adds it. Like Lattigo's decoder, it trusts the
// lengths and the coefficient ranges inside upload.
func (s *Sum) Add(upload []byte) error {
	if len(upload) != s.uploadSize {
		return fmt.Errorf("upload has %d bytes, expected %d", len(upload), s.uploadSize)
	}
	reader := buffer.NewBuffer(upload)
	for index, ciphertext := range s.ciphertexts {
		if _, err := s.addend.Value.ReadFrom(reader); err != nil {
			return fmt.Errorf("decoding ciphertext %d: %w", index, err)
		}
		for part, polynomial := range ciphertext.Value {
			s.scheme.parameters.RingQ().Add(polynomial, s.addend.Value[part], polynomial)
		}
	}
	return nil
}
