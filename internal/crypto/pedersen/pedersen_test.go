package pedersen

import (
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/gtank/ristretto255"
)

var getReferenceGenerators = sync.OnceValue(func() []*ristretto255.Element {
	generators := make([]*ristretto255.Element, Length)
	for index := range generators {
		seed := sha512.Sum512(binary.BigEndian.AppendUint32([]byte("blindcohort/1/pedersen\x00"), uint32(index)))
		generators[index], _ = ristretto255.NewIdentityElement().SetUniformBytes(seed[:])
	}
	return generators
})

// computeReferenceHash is the definition of the hash, on the ristretto255 package alone.
func computeReferenceHash(coefficients *[Length]Coefficient) Digest {
	scalars := make([]*ristretto255.Scalar, Length)
	for index, coefficient := range coefficients {
		var encoding [32]byte
		binary.LittleEndian.PutUint64(encoding[:], coefficient.Low)
		binary.LittleEndian.PutUint64(encoding[8:], coefficient.High)
		scalars[index], _ = ristretto255.NewScalar().SetCanonicalBytes(encoding[:])
	}
	return Digest(ristretto255.NewIdentityElement().VarTimeMultiScalarMult(scalars, getReferenceGenerators()).Bytes())
}

// truncateBits keeps the low bitCount bits of c.
func truncateBits(c Coefficient, bitCount int) Coefficient {
	return Coefficient{Low: c.Low & (1<<min(bitCount, 64) - 1), High: c.High & (1<<max(bitCount-64, 0) - 1)}
}

func newRandomVector(seed uint64, bitCount int) *[Length]Coefficient {
	random := rand.New(rand.NewPCG(seed, uint64(bitCount)))
	var vector [Length]Coefficient
	for index := range vector {
		vector[index] = truncateBits(Coefficient{Low: random.Uint64(), High: random.Uint64()}, bitCount)
	}
	return &vector
}

func newConstantVector(value Coefficient) *[Length]Coefficient {
	var vector [Length]Coefficient
	for index := range vector {
		vector[index] = value
	}
	return &vector
}

// repeatDigit returns the coefficient that has digit in every window.
func repeatDigit(digit uint64) (c Coefficient) {
	for range windowCount {
		c = Coefficient{Low: c.Low<<windowBits | digit, High: c.High<<windowBits | c.Low>>(64-windowBits)}
	}
	return c
}

func checkAgainstReference(t *testing.T, vector *[Length]Coefficient) {
	t.Helper()
	expected := computeReferenceHash(vector)
	if actual := hashDirectly(vector); actual != expected {
		t.Errorf("without the table, the hash is %x, expected %x", actual, expected)
	}
	for _, e := range getEvaluators() {
		if actual := hashWith(e.evaluate, vector); actual != expected {
			t.Errorf("%s evaluator: hash is %x, expected %x", e.name, actual, expected)
		}
	}
}

func TestHashMatchesReference(t *testing.T) {
	maximum := Coefficient{Low: 1<<64 - 1, High: 1<<64 - 1}
	vectors := map[string]*[Length]Coefficient{
		"zero":                    {},
		"first generator":         {0: {Low: 1}},
		"last generator":          {Length - 1: maximum},
		"maximum":                 newConstantVector(maximum),
		"all in the last bucket":  newConstantVector(repeatDigit(bucketCount + 1)),
		"all in the first bucket": newConstantVector(Coefficient{High: 1 << 63}),
		"all digits negative":     newConstantVector(repeatDigit(1)),
		"all digits zero":         newConstantVector(repeatDigit(bucketCount)),
	}
	for _, bitCount := range []int{1, windowBits - 1, windowBits, 64, 65, 72, 73, 80, 96, 8*windowBits - 1, 8 * windowBits, 109, 128} {
		vectors[fmt.Sprintf("random %d bits", bitCount)] = newRandomVector(1, bitCount)
	}
	for name, vector := range vectors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkAgainstReference(t, vector)
		})
	}
}

// TestHashIsStable pins the generators and the encoding, which are part of the wire format.
func TestHashIsStable(t *testing.T) {
	const expected = "9e497fa9e70c92e9bce70a967d51bff4bdbad955cb64678d37aba1256e4ebe79"
	var vector [Length]Coefficient
	for index := range vector {
		vector[index] = Coefficient{Low: uint64(index), High: uint64(index * index)}
	}
	if digest := Hash(&vector); hex.EncodeToString(digest[:]) != expected {
		t.Errorf("hash is %x, expected %s", digest, expected)
	}
}

func TestSumOfHashesIsHashOfSum(t *testing.T) {
	var sum Sum
	var vectorSum [Length]Coefficient
	for vectorCount := range 40 {
		if actual, expected := sum.ComputeDigest(), Hash(&vectorSum); actual != expected {
			t.Fatalf("after %d vectors: sum is %x, expected %x", vectorCount, actual, expected)
		}
		vector := newRandomVector(2, 3*vectorCount)
		if err := sum.Add(Hash(vector)); err != nil {
			t.Fatal(err)
		}
		for index, addend := range vector {
			low, carry := bits.Add64(vectorSum[index].Low, addend.Low, 0)
			vectorSum[index] = Coefficient{Low: low, High: vectorSum[index].High + addend.High + carry}
		}
	}
}

func TestSumRejectsInvalidEncodings(t *testing.T) {
	valid := Hash(&[Length]Coefficient{{Low: 1}})
	highBitSet := valid
	highBitSet[31] |= 0x80
	for name, digest := range map[string]Digest{"negative": {1}, "not an element": {2}, "non-canonical": highBitSet} {
		var sum Sum
		if err := sum.Add(valid); err != nil {
			t.Fatal(err)
		}
		if err := sum.Add(digest); err == nil {
			t.Errorf("%s: Add accepted %x", name, digest)
		}
		if actual := sum.ComputeDigest(); actual != valid {
			t.Errorf("%s: the sum changed to %x, expected %x", name, actual, valid)
		}
	}
}

// FuzzSumAdd checks that an element has only one accepted encoding.
func FuzzSumAdd(f *testing.F) {
	f.Add(ristretto255.NewGeneratorElement().Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		var digest Digest
		copy(digest[:], data)
		var sum Sum
		if err := sum.Add(digest); err == nil && sum.ComputeDigest() != digest {
			t.Errorf("%x is accepted but encodes as %x", digest, sum.ComputeDigest())
		}
	})
}

// FuzzHash repeats a short pattern over a prefix of the vector, which gives very uneven buckets.
func FuzzHash(f *testing.F) {
	f.Add([]byte("uneven buckets"), uint16(1001), uint8(96))
	f.Fuzz(func(t *testing.T, pattern []byte, prefixLength uint16, bitCount uint8) {
		if len(pattern) == 0 {
			t.Skip("pattern is empty")
		}
		var vector [Length]Coefficient
		for index := range int(prefixLength) % (Length + 1) {
			var encoding [16]byte
			for offset := range encoding {
				encoding[offset] = pattern[(index*len(encoding)+offset)%len(pattern)]
			}
			value := Coefficient{Low: binary.LittleEndian.Uint64(encoding[:]), High: binary.LittleEndian.Uint64(encoding[8:])}
			vector[index] = truncateBits(value, int(bitCount)%129)
		}
		checkAgainstReference(t, &vector)
	})
}

func BenchmarkHash(b *testing.B) {
	for _, bitCount := range []int{72, 80, 96, 128} {
		// The branch predictor would memorize a single vector.
		var vectors [16]*[Length]Coefficient
		for index := range vectors {
			vectors[index] = newRandomVector(uint64(index), bitCount)
		}
		run := func(name string, hash func(*[Length]Coefficient)) {
			b.Run(fmt.Sprintf("%s/bits=%d", name, bitCount), func(b *testing.B) {
				hash(vectors[0])
				for index := 0; b.Loop(); index++ {
					hash(vectors[index%len(vectors)])
				}
			})
		}
		run("reference", func(vector *[Length]Coefficient) { computeReferenceHash(vector) })
		run("direct", func(vector *[Length]Coefficient) { hashDirectly(vector) })
		run("no-table", func(vector *[Length]Coefficient) { hashWithoutTable(vector) })
		run("stored-buckets", func(vector *[Length]Coefficient) { hashWithStoredBuckets(vector) })
		for _, e := range getEvaluators() {
			run(e.name, func(vector *[Length]Coefficient) { hashWith(e.evaluate, vector) })
		}
		run("schedule", new(schedule).build)
	}
}

func BenchmarkBuildTable(b *testing.B) {
	for b.Loop() {
		buildTable(func(entry affinePoint) affinePoint { return entry })
	}
}
