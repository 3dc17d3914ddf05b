package keystream

import (
	"bytes"
	"encoding/hex"
	"math"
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
