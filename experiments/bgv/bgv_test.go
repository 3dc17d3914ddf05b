//go:build amd64 || arm64

package bgv

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// TestTotalsAreExactAtCapacity adds one ciphertext 40,000 times, which gives 200 times the noise of
// as many independent ones, and reaches both ends of the range of totals.
func TestTotalsAreExactAtCapacity(t *testing.T) {
	config := Config{ValueCount: 3*degree + 100, TotalBound: 320_000, MaxContributorCount: 40_000, HolderCount: 100, Threshold: 20}
	contributorCount := int32(40_000)
	if testing.Short() {
		contributorCount = 400
	}
	scheme, err := NewScheme(config)
	requireNoError(t, err)
	deals := make([]Deal, 2)
	for dealer := range deals {
		deals[dealer], err = scheme.NewDeal()
		requireNoError(t, err)
	}
	key, err := scheme.CombinePublicKey(deals)
	requireNoError(t, err)

	random := rand.New(rand.NewPCG(1, 2))
	limit := int32(config.TotalBound) / contributorCount
	values, expected := make([]int32, config.ValueCount), make([]int32, config.ValueCount)
	for index := range values {
		values[index] = random.Int32N(2*limit+1) - limit
		expected[index] = contributorCount * values[index]
	}
	upload, err := scheme.NewEncryptor(key).Encrypt(values)
	requireNoError(t, err)
	sum := scheme.NewSum()
	for range contributorCount {
		requireNoError(t, sum.Add(upload))
	}
	if err := sum.Add(upload[1:]); err == nil {
		t.Error("Add accepted a truncated upload")
	}

	responders := random.Perm(config.HolderCount)[:config.Threshold]
	shares := make([]DecryptionShare, len(responders))
	for index, holder := range responders {
		keyShare, err := scheme.CombineKeyShare(deals, holder)
		requireNoError(t, err)
		shares[index], err = scheme.Decrypt(keyShare, responders, sum)
		requireNoError(t, err)
	}
	totals, err := scheme.CombineShares(sum, shares)
	requireNoError(t, err)
	if !slices.Equal(totals, expected) {
		t.Errorf("totals start with %v, expected %v", totals[:8], expected[:8])
	}

	totals, err = scheme.CombineShares(sum, shares[1:])
	requireNoError(t, err)
	if slices.Equal(totals, expected) {
		t.Error("the totals decrypt without one responder's share")
	}
}
