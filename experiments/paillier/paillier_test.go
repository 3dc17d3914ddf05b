package paillier

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// testConfig has a short modulus to keep the tests fast, and a last residue that is partly used.
var testConfig = Config{ModulusBits: 512, ValueCount: 50, TotalBound: 340_000, HolderCount: 100, Threshold: 20}

func generateTestKey(t testing.TB) (*PublicKey, []KeyShare) {
	t.Helper()
	key, keyShares, err := GenerateKey(testConfig)
	if err != nil {
		t.Fatal(err)
	}
	return key, keyShares
}

func encryptValues(t testing.TB, encryptor *Encryptor, values []int32) []byte {
	t.Helper()
	ciphertext, err := encryptor.Encrypt(values)
	if err != nil {
		t.Fatal(err)
	}
	return ciphertext
}

func TestTotalsAreExactWithMissingHolders(t *testing.T) {
	key, keyShares := generateTestKey(t)
	encryptor, sum := NewEncryptor(key), NewSum(key)
	random := rand.New(rand.NewPCG(1, 2))
	expected := make([]int32, testConfig.ValueCount)
	addValues := func(getValue func(index int) int32) {
		values := make([]int32, len(expected))
		for index := range values {
			values[index] = getValue(index)
			expected[index] += values[index]
		}
		if err := sum.Add(encryptValues(t, encryptor, values)); err != nil {
			t.Fatal(err)
		}
	}
	for range 200 {
		addValues(func(int) int32 { return random.Int32N(2001) - 1000 })
	}
	// The last contribution moves neighboring totals to both ends of their range.
	limit := int32(testConfig.TotalBound)
	addValues(func(index int) int32 {
		return []int32{-limit, limit, expected[index]}[index%3] - expected[index]
	})

	var shares []DecryptionShare
	for _, holder := range random.Perm(testConfig.HolderCount)[:70] {
		shares = append(shares, keyShares[holder].Decrypt(sum))
	}
	for _, subset := range [][]DecryptionShare{shares, shares[50:]} {
		if totals, err := key.CombineShares(subset); err != nil || !slices.Equal(totals, expected) {
			t.Errorf("totals are %v, %v, expected %v", totals, err, expected)
		}
	}

	for name, subset := range map[string][]DecryptionShare{
		"too few":   shares[:testConfig.Threshold-1],
		"duplicate": append([]DecryptionShare{shares[0]}, shares...),
		"other sum": append([]DecryptionShare{keyShares[shares[69].coordinate-1].Decrypt(NewSum(key))}, shares...),
	} {
		if _, err := key.CombineShares(subset); err == nil {
			t.Errorf("%s: CombineShares succeeded, expected an error", name)
		}
	}
}

func TestEncryptionIsRandomized(t *testing.T) {
	key, _ := generateTestKey(t)
	encryptor, values := NewEncryptor(key), make([]int32, testConfig.ValueCount)
	if bytes.Equal(encryptValues(t, encryptor, values), encryptValues(t, encryptor, values)) {
		t.Error("two encryptions of the same values are equal")
	}
}

// FuzzSumAdd checks that a rejected ciphertext leaves the sum empty.
func FuzzSumAdd(f *testing.F) {
	key, _ := generateTestKey(f)
	valid := encryptValues(f, NewEncryptor(key), make([]int32, testConfig.ValueCount))
	f.Add(valid[1:])
	f.Add(slices.Concat(valid[:len(valid)-64], bytes.Repeat([]byte{0xff}, 64)))
	f.Fuzz(func(t *testing.T, ciphertext []byte) {
		sum := NewSum(key)
		if err := sum.Add(ciphertext); err != nil && sum.residues[0].toInteger(key.n).BitLen() != 1 {
			t.Errorf("Add returned %q but changed the sum", err)
		}
	})
}
