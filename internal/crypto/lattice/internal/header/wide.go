package header

import (
	"math/bits"
	"sync"

	"github.com/tuneinsight/lattigo/v6/ring"

	"blindcohort/internal/crypto/lattice/internal/packing"
	"blindcohort/internal/crypto/lattice/internal/polynomial"
	"blindcohort/internal/crypto/lattice/internal/shamir"
	"blindcohort/internal/crypto/pedersen"
)

// Wide is a polynomial with unsigned 128-bit integer coefficients.
type Wide struct{ Low, High [Degree]uint64 }

// Add adds addend to w over the integers.
func (w *Wide) Add(addend *Wide) {
	for index := range Degree {
		var carry uint64
		w.Low[index], carry = bits.Add64(w.Low[index], addend.Low[index], 0)
		w.High[index], _ = bits.Add64(w.High[index], addend.High[index], carry)
	}
}

// hashInputPool keeps 64 KiB off the stacks of the many goroutines that hash once each.
var hashInputPool = sync.Pool{New: func() any { return new([pedersen.Length]pedersen.Coefficient) }}

// Hash returns the Pedersen hash of the coefficients.
func (w *Wide) Hash() pedersen.Digest {
	coefficients, _ := hashInputPool.Get().(*[pedersen.Length]pedersen.Coefficient)
	defer hashInputPool.Put(coefficients)
	for index := range coefficients {
		coefficients[index] = pedersen.Coefficient{Low: w.Low[index], High: w.High[index]}
	}
	return pedersen.Hash(coefficients)
}

// WideFormat encodes a [Wide] as the packed low words followed by the packed high words. Every bit
// string of the right size is valid. The value x represents x * 2^droppedBits modulo q.
type WideFormat struct {
	low, high   packing.Format
	droppedBits uint
}

func newWideFormat(width int, droppedBits uint) WideFormat {
	return WideFormat{low: packing.NewFormat(Degree, 64), high: packing.NewFormat(Degree, width-64), droppedBits: droppedBits}
}

// Width returns the number of bits per coefficient.
func (f *WideFormat) Width() int { return 64 + f.high.Width() }

// Size returns the number of bytes of an encoded polynomial.
func (f *WideFormat) Size() int { return f.low.Size() + f.high.Size() }

// Append appends the encoding of w to buffer.
func (f *WideFormat) Append(buffer []byte, w *Wide) []byte {
	return f.high.Append(f.low.Append(buffer, w.Low[:]), w.High[:])
}

// Unpack decodes the polynomial at the start of data into w.
func (f *WideFormat) Unpack(w *Wide, data []byte) {
	f.low.Unpack(w.Low[:], data)
	f.high.Unpack(w.High[:], data[f.low.Size():])
}

// Accumulate adds the polynomial at the start of data to sum over the integers.
func (f *WideFormat) Accumulate(sum *Wide, data []byte) {
	f.high.AddWide(sum.Low[:], sum.High[:], data)
}

// Compress sets w to the representation of coefficients in format, in constant time. It rounds ties
// to even, because a bias would grow linearly in a sum of ciphertexts.
func (s *Scheme) Compress(w *Wide, coefficients Residues, format *WideFormat) {
	shift := format.droppedBits & 63
	for index := range Degree {
		high, low := s.composeInteger(&coefficients, index)
		low, carry := bits.Add64(low, 1<<shift/2-1+low>>shift&1, 0)
		high += carry
		w.Low[index], w.High[index] = low>>shift|high<<(-shift&63), high>>shift
	}
}

// Decompress returns the polynomial modulo q that w represents in format.
func (s *Scheme) Decompress(w *Wide, format *WideFormat) Residues {
	coefficients := NewResidues(Degree)
	for primeIndex, prime := range s.Primes {
		constants, field := &s.constants[primeIndex], shamir.Field(prime)
		lowWeight := field.Multiply(constants.wordRadix, 1<<format.droppedBits) // in Montgomery form
		highWeight := field.Multiply(lowWeight, constants.wordRadix)
		for index := range Degree {
			coefficients[primeIndex][index] = polynomial.Add(
				ring.MRed(w.Low[index], lowWeight, prime, constants.montgomery),
				ring.MRed(w.High[index], highWeight, prime, constants.montgomery), prime)
		}
	}
	return coefficients
}
