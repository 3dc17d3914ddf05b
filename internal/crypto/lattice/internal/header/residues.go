package header

import (
	"fmt"
	"math/bits"

	"github.com/tuneinsight/lattigo/v6/ring"

	"blindcohort/internal/crypto/lattice/internal/packing"
	"blindcohort/internal/crypto/lattice/internal/polynomial"
	"blindcohort/internal/crypto/lattice/internal/shamir"
)

// Residues is a vector modulo q, as one vector of residues per prime.
type Residues [PrimeCount][]uint64

// NewResidues returns a vector of length zeros.
func NewResidues(length int) Residues {
	return Residues{make([]uint64, length), make([]uint64, length)}
}

// Slice returns the elements [start, end) without copying them.
func (r Residues) Slice(start, end int) Residues { return Residues{r[0][start:end], r[1][start:end]} }

// Erase sets every element to zero.
func (r Residues) Erase() {
	clear(r[0])
	clear(r[1])
}

// Add adds the first len(sum) elements of addend to sum, in constant time.
func (s *Scheme) Add(sum, addend Residues) {
	for index, prime := range s.Primes {
		shamir.Field(prime).AddVector(sum[index], addend[index])
	}
}

// AddSmall adds addend to the first len(addend) elements of sum, in constant time.
func (s *Scheme) AddSmall(sum Residues, addend []int32) {
	for primeIndex, prime := range s.Primes {
		residues := sum[primeIndex][:len(addend)]
		for index, value := range addend {
			residues[index] = polynomial.Add(residues[index], polynomial.Reduce(int64(value), prime), prime)
		}
	}
}

// SetLarge sets the first len(values) elements of target, in constant time.
func (s *Scheme) SetLarge(target Residues, values []int64) {
	for primeIndex, prime := range s.Primes {
		constants := &s.constants[primeIndex]
		for index, value := range values {
			unsigned := ring.BRedAdd(uint64(value), prime, constants.barrett)
			target[primeIndex][index] = polynomial.Reduce(int64(unsigned-constants.wordRadix&uint64(value>>63)), prime)
		}
	}
}

// ResidueFormat encodes [Residues] of one length as one packed vector per prime.
type ResidueFormat struct {
	primes  [PrimeCount]uint64
	formats [PrimeCount]packing.Format
}

// NewResidueFormat returns the format of vectors of length elements.
func (s *Scheme) NewResidueFormat(length int) ResidueFormat {
	format := ResidueFormat{primes: s.Primes}
	for index, prime := range s.Primes {
		format.formats[index] = packing.NewFormat(length, bits.Len64(prime))
	}
	return format
}

// Length returns the number of elements.
func (f *ResidueFormat) Length() int { return f.formats[0].Length() }

// Size returns the number of bytes of an encoded vector.
func (f *ResidueFormat) Size() int { return f.formats[0].Size() + f.formats[1].Size() }

// MessageSize returns the size of the result of Marshal.
func (f *ResidueFormat) MessageSize() int { return packing.VersionSize + f.Size() }

// Append appends the encoding of the first Length elements of values to buffer.
func (f *ResidueFormat) Append(buffer []byte, values Residues) []byte {
	return f.formats[1].Append(f.formats[0].Append(buffer, values[0]), values[1])
}

// Unpack decodes the vector at the start of data into values and checks its range and padding.
func (f *ResidueFormat) Unpack(values Residues, data []byte) error {
	for primeIndex, format := range f.formats {
		if err := format.CheckPadding(data); err != nil {
			return err
		}
		format.Unpack(values[primeIndex], data)
		for index, value := range values[primeIndex][:format.Length()] {
			if value >= f.primes[primeIndex] {
				return fmt.Errorf("residue %d is not below the modulus %d", index, f.primes[primeIndex])
			}
		}
		data = data[format.Size():]
	}
	return nil
}

// Marshal returns a message that holds the first Length elements of values.
func (f *ResidueFormat) Marshal(values Residues) []byte {
	return f.Append(packing.NewMessage(f.MessageSize()), values)
}

// Parse decodes an untrusted message from Marshal. Errors call the message name.
func (f *ResidueFormat) Parse(name string, message []byte) (Residues, error) {
	payload, err := packing.OpenMessage(name, message, f.MessageSize())
	if err != nil {
		return Residues{}, err
	}
	values := NewResidues(f.Length())
	if err := f.Unpack(values, payload); err != nil {
		return Residues{}, fmt.Errorf("%s: %w", name, err)
	}
	return values, nil
}
