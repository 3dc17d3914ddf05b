package shamir

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

const (
	field       Field = 1<<55 - 55
	threshold         = 20
	memberCount       = 100
)

func generateDifferences(random *rand.Rand, length int) Differences {
	differences := make(Differences, threshold)
	for order := range differences {
		for range length {
			differences[order] = append(differences[order], random.Uint64N(uint64(field)))
		}
	}
	return differences
}

func dealShares(random *rand.Rand, length int) (secret []uint64, shares [][]uint64) {
	differences := generateDifferences(random, length)
	secret = slices.Clone(differences[0])
	for range memberCount {
		shares = append(shares, slices.Clone(field.Advance(differences)))
	}
	return secret, shares
}

func TestThresholdSharesAreNecessaryAndSufficient(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	secret, shares := dealShares(random, 11)
	for count := threshold - 1; count <= memberCount; count++ {
		memberIndexes := random.Perm(memberCount)[:count]
		var selected [][]uint64
		for _, memberIndex := range memberIndexes {
			selected = append(selected, shares[memberIndex])
		}
		if isRecovered := slices.Equal(field.Interpolate(memberIndexes, selected), secret); isRecovered != (count >= threshold) {
			t.Fatalf("%d shares: recovered is %t", count, isRecovered)
		}
	}
}

func TestExtrapolateGivesTheOtherShares(t *testing.T) {
	const width = 9
	_, shares := dealShares(rand.New(rand.NewPCG(2, 2)), width)
	for x, expected := range shares {
		if actual := field.Extrapolate(slices.Concat(shares[:threshold]...), width, x); !slices.Equal(actual, expected) {
			t.Fatalf("values at %d are %d, expected %d", x, actual, expected)
		}
	}
}

func TestConstantTimeReductionMatchesDivision(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	for _, f := range []Field{field, 1<<40 - 87} {
		prime := uint64(f)
		values := []uint64{0, 1, prime - 1, prime, prime + 1, 1 << 63, math.MaxUint64, math.MaxUint64 / prime * prime}
		for range 200 {
			values = append(values, random.Uint64())
		}
		for _, left := range values {
			for _, right := range values {
				if actual, expected := f.ReduceWide(left, right), bits.Rem64(left, right, prime); actual != expected {
					t.Fatalf("%d * 2^64 + %d modulo %d is %d, expected %d", left, right, prime, actual, expected)
				}
				if actual, expected := f.NewMultiplier(left%prime).Multiply(right), f.Multiply(left, right); actual != expected {
					t.Fatalf("%d * %d modulo %d is %d, expected %d", left, right, prime, actual, expected)
				}
			}
		}
	}
}

func TestFindConsistentCorrectsUpToHalfTheRedundancy(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	_, shares := dealShares(random, 1)
	for _, count := range []int{20, 21, 22, 39, 58, 70, 99, 100} {
		capacity := (count - threshold) / 2
		for errorCount := 0; errorCount <= capacity+min(1, count-threshold); errorCount++ {
			memberIndexes := random.Perm(memberCount)[:count]
			var values []uint64
			var expected []int
			for position, memberIndex := range memberIndexes {
				values = append(values, shares[memberIndex][0])
				if position < errorCount {
					values[position] = random.Uint64N(uint64(field))
				} else if errorCount <= capacity {
					expected = append(expected, position)
				}
			}
			if actual := field.FindConsistent(memberIndexes, values, threshold); !slices.Equal(actual, expected) {
				t.Fatalf("%d shares, %d errors: consistent positions are %d, expected %d", count, errorCount, actual, expected)
			}
		}
	}
}

func TestFindConsistentAcceptsZeroPolynomial(t *testing.T) {
	values := make([]uint64, 40)
	values[3], values[17] = 1, 2
	if positions := field.FindConsistent(rand.New(rand.NewPCG(4, 4)).Perm(40), values, threshold); len(positions) != 38 {
		t.Fatalf("%d positions are consistent, expected 38", len(positions))
	}
}
