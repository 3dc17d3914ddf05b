package keystream

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"testing"
)

func TestStreamIsAES256InCounterMode(t *testing.T) {
	// The encryptions of the blocks 0 and 1 under the zero key.
	const expected = "dc95c078a2408989ad48a21492842087" + "530f8afbc74536b9a963b4f1c4cb738b"
	stream := New([32]byte{})
	actual := hex.EncodeToString(stream.Next(5))
	if actual += hex.EncodeToString(stream.Next(27)); actual != expected {
		t.Fatalf("stream starts with %s, expected %s", actual, expected)
	}
}

func runWithEachImplementation(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if hasVectorKernel {
		t.Run("vector", test)
		hasVectorKernel = false
		defer func() { hasVectorKernel = true }()
	}
	t.Run("library", test)
}

func TestReadsOfAnySizeMatchTheStandardLibrary(t *testing.T) {
	runWithEachImplementation(t, func(t *testing.T) {
		key := GenerateKey()
		block, err := aes.NewCipher(key[:])
		if err != nil {
			t.Fatal(err)
		}
		stream, reference := New(key), cipher.NewCTR(block, make([]byte, aes.BlockSize))
		for index := range 2000 {
			expected := make([]byte, []int{0, MaxReadSize, rand.IntN(40), rand.IntN(MaxReadSize)}[index%4])
			if reference.XORKeyStream(expected, expected); !bytes.Equal(stream.Next(len(expected)), expected) {
				t.Fatalf("read %d of %d bytes differs from AES-256 in counter mode", index, len(expected))
			}
		}
	})
}

func TestResetRestartsAUsedStream(t *testing.T) {
	runWithEachImplementation(t, func(t *testing.T) {
		key, stream := [32]byte{1}, New([32]byte{2})
		stream.Next(21)
		if stream.Reset(&key); !bytes.Equal(stream.Next(100), New(key).Next(100)) {
			t.Error("the stream differs from a new one with the same key")
		}
	})
}

func TestRandomStreamsDiffer(t *testing.T) {
	first, second := NewRandom(), NewRandom()
	if bytes.Equal(first.Next(32), second.Next(32)) {
		t.Fatal("two random streams are equal")
	}
}

func TestFillUniformIsUniform(t *testing.T) {
	const modulus, expectedCount = 5, 10_000
	values := make([]uint64, modulus*expectedCount)
	New([32]byte{1}).FillUniform(values, modulus)
	var counts [modulus]float64
	for _, value := range values {
		counts[value]++
	}
	for value, count := range counts {
		if math.Abs(count-expectedCount) > 5*math.Sqrt(expectedCount) {
			t.Errorf("value %d occurs %g times, expected about %d", value, count, expectedCount)
		}
	}
}
