//go:build amd64 || arm64

// Package bgv sums contributions with Lattigo's stock multiparty BGV, a peer that the lattice
// scheme is measured against (see journal/peers.md). It is not part of the product: a decryption
// share depends on the set of responders, and a retry with another set can disclose the key.
//
// Sampling, encoding, encryption, serialization and addition are Lattigo's. This package chooses
// the parameters and packs several values into each plaintext coefficient. It needs a 64-bit platform,
// because Lattigo's rlwe package does not compile on others.
package bgv

import (
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/tuneinsight/lattigo/v6/core/rlwe"
	"github.com/tuneinsight/lattigo/v6/schemes/bgv"
	"github.com/tuneinsight/lattigo/v6/utils/buffer"
)

const (
	// logDegree is the smallest that leaves room for noise flooding. It allows a modulus of 109
	// bits at 128-bit security.
	logDegree = 12
	degree    = 1 << logDegree
	// The plaintext modulus must be below the first prime, so that prime is as large as Lattigo allows.
	firstPrimeBits, secondPrimeBits = 60, 49

	// floodingFactor is the ratio of a responder's flooding sigma to the sigma of the
	// decryption noise, and tailFactor is the number of sigmas that decryption tolerates. Both are
	// the values of the lattice scheme.
	floodingFactor = 1 << 26
	tailFactor     = 8.5
)

// Config fixes the packing and the committee.
type Config struct {
	ValueCount          int // values per contribution
	TotalBound          int // the largest magnitude of a total
	MaxContributorCount int
	HolderCount         int
	Threshold           int // number of key holders needed to decrypt, and number of dealers
}

// Scheme is a validated [Config].
type Scheme struct {
	config               Config
	parameters           bgv.Parameters
	radix                int64 // a coefficient's values are its balanced digits in this radix
	valuesPerCoefficient int
	floodingSigma        float64
}

// NewScheme derives the parameters that pack the most values into a coefficient.
func NewScheme(config Config) (*Scheme, error) {
	// The noise is u*e + e1*s, where u is ternary and e and s are sums over the dealers.
	const ternaryVariance = 2.0 / 3
	noiseSigma := rlwe.DefaultNoise * math.Sqrt(2*degree*ternaryVariance*float64(config.Threshold)*float64(config.MaxContributorCount))
	floodingSigma := floodingFactor * noiseSigma
	noiseBits := math.Log2(2 * tailFactor * math.Hypot(noiseSigma, floodingSigma*math.Sqrt(float64(config.Threshold))))
	plaintextBits := min(firstPrimeBits+secondPrimeBits-noiseBits, firstPrimeBits-1)

	s := &Scheme{config: config, radix: 2*int64(config.TotalBound) + 1, floodingSigma: floodingSigma}
	s.valuesPerCoefficient = int(plaintextBits / math.Log2(float64(s.radix)))
	if s.valuesPerCoefficient < 1 {
		return nil, fmt.Errorf("TotalBound %d does not fit a plaintext of %.1f bits", config.TotalBound, plaintextBits)
	}
	// Lattigo's encoder requires a prime that is 1 modulo 2*degree.
	plaintextModulus := (uint64(s.getPlaintextRange())/(2*degree)+1)*(2*degree) + 1
	for !new(big.Int).SetUint64(plaintextModulus).ProbablyPrime(0) {
		plaintextModulus += 2 * degree
	}
	var err error
	s.parameters, err = bgv.NewParametersFromLiteral(bgv.ParametersLiteral{
		LogN: logDegree, LogQ: []int{firstPrimeBits, secondPrimeBits}, PlaintextModulus: plaintextModulus,
	})
	if err != nil {
		return nil, fmt.Errorf("BGV parameters for TotalBound %d: %w", config.TotalBound, err)
	}
	return s, nil
}

// ValuesPerCoefficient returns the number of values in one plaintext coefficient.
func (s *Scheme) ValuesPerCoefficient() int { return s.valuesPerCoefficient }

func (s *Scheme) getPlaintextRange() int64 {
	return new(big.Int).Exp(big.NewInt(s.radix), big.NewInt(int64(s.valuesPerCoefficient)), nil).Int64()
}

func (s *Scheme) getCiphertextCount() int {
	return (s.config.ValueCount-1)/(degree*s.valuesPerCoefficient) + 1
}

// packValues sets coefficient i to the sum of values[i + j*degree] * radix^j.
func (s *Scheme) packValues(coefficients []int64, values []int32) {
	clear(coefficients)
	weight := int64(1)
	for digits := range slices.Chunk(values, degree) {
		for index, digit := range digits {
			coefficients[index] += weight * int64(digit)
		}
		weight *= s.radix
	}
}

// unpackValues inverts packValues.
func (s *Scheme) unpackValues(coefficients []int64) []int32 {
	values, offset := make([]int32, degree*s.valuesPerCoefficient), s.getPlaintextRange()/2
	for index, coefficient := range coefficients {
		coefficient += offset // adds TotalBound to every digit
		for ; index < len(values); index += degree {
			values[index] = int32(coefficient%s.radix - int64(s.config.TotalBound))
			coefficient /= s.radix
		}
	}
	return values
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
	return s.getCiphertextCount() * s.newCiphertext().Value.BinarySize()
}

// Encryptor encrypts under one key and reuses its buffers. It is not safe for concurrent use.
type Encryptor struct {
	scheme       *Scheme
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
		scheme:       s,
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
	if len(values) != e.scheme.config.ValueCount {
		return nil, fmt.Errorf("contribution has %d values, expected %d", len(values), e.scheme.config.ValueCount)
	}
	upload := buffer.NewBufferSize(e.uploadSize)
	for chunk := range slices.Chunk(values, degree*e.scheme.valuesPerCoefficient) {
		e.scheme.packValues(e.coefficients, chunk)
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
	for range s.getCiphertextCount() {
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
