package validity_test

import (
	"fmt"
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/internal/constraint"
	"blindcohort/internal/crypto/lattice/validity/internal/field"
	"blindcohort/internal/crypto/lattice/validity/internal/reedsolomon"
)

// Each test of this file violates one check of the verifier, and meets all others of its kind.

func TestEachGIsVerifiedAtEveryOpening(t *testing.T) {
	t.Parallel()
	for combination := range constraint.CombinationCount {
		checkCombinationIsVerified(t, combination)
	}
}

func checkCombinationIsVerified(t *testing.T, combination int) {
	u := newFixture(t, newSpec(2, 3, 1000)).Encrypt(t, 0)
	e := startExchange(t, u, strategy{KeepsTrueF: true})
	for e.answerTwoSeeds(); !e.prover.AreProjectionsInRange; e.answerTwoSeeds() {
		e = startExchange(t, u, strategy{KeepsTrueF: true})
	}
	columns, g := e.chooseColumnSeed(false), e.prover.Polynomials.GetG(combination)
	trueG := slices.Clone(g)
	// verifyWithRoots adds to g the polynomial whose roots are the points of trueColumns.
	verifyWithRoots := func(trueColumns []int) error {
		difference := []uint64{1}
		for _, column := range trueColumns {
			shifted, negatedPoint := slices.Concat([]uint64{0}, difference), field.Subtract(0, reedsolomon.GetColumnPoint(column))
			field.MultiplyAdd(shifted[:len(difference)], shifted, difference, field.NewMultiplier(negatedPoint))
			difference = shifted
		}
		copy(g, trueG)
		field.MultiplyAdd(g[:len(difference)], g, difference, field.NewMultiplier(1))
		e.PolynomialHash = e.prover.Polynomials.Hash()
		return e.openAndVerify()
	}
	expectError(t, "g that is correct on the opened columns", verifyWithRoots(columns[:]), nil)
	for opening := range columns {
		err := verifyWithRoots(slices.Delete(slices.Clone(columns[:]), opening, opening+1))
		expectError(t, fmt.Sprint("g that is false only in opening ", opening), err, validity.ErrColumnG)
	}
}

// The lowest bit of a slack or a count has the weight 1, so inverting it makes one constraint false by 1.
func TestEveryNormAndCountHasItsOwnWeight(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newSpec(2, 700, 1000))
	u, system := f.Encrypt(t, 0), f.Statement.GetSystem()
	ranges := slices.Clone(system.CountBits)
	for _, group := range system.NormGroups {
		ranges = append(ranges, group.Slack)
	}
	for index, bits := range ranges {
		t.Run(fmt.Sprint("constraint ", index), func(t *testing.T) {
			expectRefusal(t, u, strategy{EditBits: func(entries []uint64) { entries[bits.Start] ^= 1 }})
		})
	}

	// Errors in two constraints with equal weights could cancel.
	challenge := constraint.Challenge{Seed: validity.GenerateSeed()}
	weights := challenge.DeriveWeights(system.Shape)
	all := slices.Concat([]uint64{0, weights.Bits}, weights.Projections, weights.Norms, weights.Counts, weights.Beta[0], weights.Beta[1])
	slices.Sort(all)
	if distinctCount := len(slices.Compact(slices.Clone(all))); distinctCount != len(all) || slices.Max(all) < field.Modulus/2 {
		t.Errorf("the weights are %d, expected distinct nonzero elements from the whole field", all[1:])
	}
}

// With 64 seeds, a uniform bit has only one value with probability 2^-63.
func TestEveryBitOfASeedAndOfAColumnOffsetVaries(t *testing.T) {
	first := constraint.Challenge{Seed: validity.GenerateSeed()}
	var seedDifference validity.Seed
	var columnDifferences [reedsolomon.OpeningCount]int
	for range 63 {
		next := constraint.Challenge{Seed: validity.GenerateSeed()}
		for index, value := range next.Seed {
			seedDifference[index] |= value ^ first.Seed[index]
		}
		firstColumns := first.DeriveColumns()
		for opening, column := range next.DeriveColumns() {
			columnDifferences[opening] |= column ^ firstColumns[opening]
		}
	}
	if slices.Min(seedDifference[:]) != 0xff {
		t.Errorf("the varying bits of a seed are %x, expected all", seedDifference)
	}
	for opening, difference := range columnDifferences {
		expected := reedsolomon.StratumLength - 1
		if opening == reedsolomon.StratumCount {
			expected = reedsolomon.ColumnCount - 1
		}
		if difference != expected {
			t.Errorf("the varying bits of the column in opening %d are %#x, expected %#x", opening, difference, expected)
		}
	}
}

// chooseColumnSeed draws third seeds until the last column repeats another, or does not, and returns the columns.
func (e *exchange) chooseColumnSeed(isRepeated bool) [reedsolomon.OpeningCount]int {
	for ; ; e.ColumnSeed = validity.GenerateSeed() {
		columns := e.prover.Attempt.NewChallenge(e.ColumnSeed).DeriveColumns()
		if slices.Contains(columns[:reedsolomon.StratumCount], columns[reedsolomon.StratumCount]) == isRepeated {
			return columns
		}
	}
}

func TestRepeatedColumnIsVerifiedLikeAnyOther(t *testing.T) {
	t.Parallel()
	e := startExchange(t, newHalfModulusUpload(t, newFixture(t, newSpec(2, 3, 1000))), strategy{KeepsTrueF: true})
	e.answerTwoSeeds()
	columns, trueF := e.chooseColumnSeed(true), *e.prover.Polynomials
	verifyWithRoots := func(trueColumns []int) error {
		*e.prover.Polynomials = trueF
		requireNoError(t, e.prover.CorrectSum(e.WeightSeed, trueColumns))
		e.PolynomialHash = e.prover.Polynomials.Hash()
		return e.openAndVerify()
	}
	expectError(t, "f that is correct on the 32 distinct columns", verifyWithRoots(columns[:reedsolomon.StratumCount]), nil)
	others := slices.DeleteFunc(slices.Clone(columns[:]), func(column int) bool { return column == columns[reedsolomon.StratumCount] })
	expectError(t, "f that is false only in the repeated column", verifyWithRoots(others), validity.ErrColumnF)
}
