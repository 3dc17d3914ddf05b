package packing

import (
	"bytes"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

// generateValues mixes random values with the extremes, which exercise carries.
func generateValues(random *rand.Rand, format Format) []uint64 {
	values := make([]uint64, format.length)
	for index := range values {
		values[index] = []uint64{random.Uint64(), 0, 1, ^uint64(0)}[random.IntN(4)] & format.getMask()
	}
	return values
}

func encodeReference(format Format, values []uint64) []byte {
	integer := new(big.Int)
	for _, value := range slices.Backward(values) {
		integer.Lsh(integer, uint(format.width)).Or(integer, new(big.Int).SetUint64(value&format.getMask()))
	}
	encoded := integer.FillBytes(make([]byte, format.GetSize()))
	slices.Reverse(encoded)
	return encoded
}

func TestOperationsMatchReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for width := 1; width <= 64; width++ {
		for _, length := range []int{0, 1, 7, 64, 508, maskLength, 1301} {
			format := NewFormat(length, width)
			left, right := generateValues(random, format), generateValues(random, format)
			encoded, decoded := format.Append(nil, left), make([]uint64, length)
			format.Unpack(decoded, encoded)
			if !bytes.Equal(encoded, encodeReference(format, left)) || !slices.Equal(decoded, left) || format.CheckPadding(encoded) != nil {
				t.Fatalf("width %d, length %d: encoding differs from the reference", width, length)
			}

			sentinel := bytes.Repeat([]byte{0xaa}, 64)
			sum, addend := slices.Concat(encoded, sentinel), slices.Concat(format.Append(nil, right), sentinel)
			format.Add(sum, addend)
			for index := range left {
				left[index] += right[index]
			}
			if format.AddUnpacked(decoded, addend[:format.GetSize()]); !slices.Equal(decoded, left) {
				t.Fatalf("width %d, length %d: unpacked sum differs from the reference", width, length)
			}
			expected := encodeReference(format, left)
			if !bytes.Equal(sum, slices.Concat(expected, sentinel)) || !bytes.Equal(format.Append(nil, left), expected) {
				t.Fatalf("width %d, length %d: sum differs from the reference", width, length)
			}
			if length == maskLength {
				if addWordsPortable(encoded, addend, format.topBits); !bytes.Equal(encoded, expected) {
					t.Fatalf("width %d: portable sum differs from the reference", width)
				}
			}
		}
	}
}

func TestAddWideMatchesReference(t *testing.T) {
	const length = 128
	random, wordFormat := rand.New(rand.NewPCG(2, 2)), NewFormat(length, 64)
	for width := 1; width <= 56; width++ {
		format := NewFormat(length, width)
		low, high := generateValues(random, wordFormat), generateValues(random, format)
		data := format.Append(wordFormat.Append(nil, low), high)
		expected := append(generateValues(random, wordFormat), generateValues(random, wordFormat)...)
		optimized, portable := slices.Clone(expected), slices.Clone(expected)
		for index := range length {
			var carry uint64
			expected[index], carry = bits.Add64(expected[index], low[index], 0)
			expected[length+index] += high[index] + carry
		}
		format.AddWide(optimized[:length], optimized[length:], data)
		format.addWidePortable(portable[:length], portable[length:], data[:8*length], data[8*length:])
		if !slices.Equal(optimized, expected) || !slices.Equal(portable, expected) {
			t.Fatalf("width %d: sum differs from the reference", width)
		}
	}
}

func TestCheckPaddingRejectsEveryPaddingBit(t *testing.T) {
	format := NewFormat(5, 20)
	for position := range 8 * format.GetSize() {
		data := make([]byte, format.GetSize())
		data[position/8] = 1 << (position % 8)
		if err := format.CheckPadding(data); (err != nil) != (position >= 100) {
			t.Errorf("bit %d: error is %v", position, err)
		}
	}
}
