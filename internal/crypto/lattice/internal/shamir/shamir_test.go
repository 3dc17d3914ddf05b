package shamir

import (
	"math/rand/v2"
	"reflect"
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

func TestRetreatInvertsAdvance(t *testing.T) {
	differences, expected := generateDifferences(rand.New(rand.NewPCG(2, 2)), 9), generateDifferences(rand.New(rand.NewPCG(2, 2)), 9)
	field.Advance(differences)
	if field.Retreat(differences); !reflect.DeepEqual(differences, expected) {
		t.Fatal("differences changed")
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
