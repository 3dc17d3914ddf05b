package reedsolomon

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice/validity/internal/field"
)

const laneCount = 11 // one vector and a remainder

func sampleElements(length int) []uint64 {
	elements := make([]uint64, length)
	keystream.NewRandom().FillUniform(elements, field.Modulus)
	return elements
}

// evaluateLanes applies Horner's rule to each lane.
func evaluateLanes(matrix []uint64, point uint64) []uint64 {
	values := make([]uint64, laneCount)
	for index, coefficient := range slices.Backward(matrix) {
		values[index%laneCount] = field.Add(field.Multiply(values[index%laneCount], point), coefficient)
	}
	return values
}

func raisePsi(exponent uint64) uint64 {
	return field.Raise(nonResidue, (field.Modulus-1)/rootOrder*exponent)
}

// A column in H would disclose the witness.
func TestColumnsAreDistinctAndOutsideH(t *testing.T) {
	points := map[uint64]bool{}
	for column := range ColumnCount {
		point := GetColumnPoint(column)
		if expected := raisePsi(2*(bits.Reverse64(uint64(column))>>51) + 1); point != expected {
			t.Fatalf("column %d has the point %d, expected %d", column, point, expected)
		}
		if points[point] || field.Raise(point, RowLength) == 1 {
			t.Fatalf("the point of column %d is repeated or in H", column)
		}
		points[point] = true
	}
}

func TestEncodingMatchesHornersRule(t *testing.T) {
	for _, coefficientCount := range []int{RowCoefficientCount, ProductCoefficientCount} {
		coefficients, scratch := sampleElements(coefficientCount*laneCount), make([]uint64, RowLength*laneCount)
		for coset := range CosetCount {
			column := coset*RowLength + rand.IntN(RowLength)
			expected := evaluateLanes(coefficients, GetColumnPoint(column))
			if !slices.Equal(EvaluateColumn(scratch, coefficients, laneCount, column), expected) {
				t.Errorf("EvaluateColumn is wrong at column %d", column)
			}
			for _, columns := range []Range{GetCoset(coset), GetEnclosingRange(column, 16)} {
				values := scratch[:columns.Length*laneCount]
				columns.Reduce(values, coefficients)
				remainder := slices.Clone(values)
				if columns.Evaluate(values); !slices.Equal(values[(column-columns.First)*laneCount:][:laneCount], expected) {
					t.Errorf("Evaluate on %+v is wrong at column %d", columns, column)
				}
				if columns.Interpolate(values); !slices.Equal(values, remainder) {
					t.Errorf("Interpolate on %+v does not invert Evaluate", columns)
				}
			}
		}
	}
}

func TestRowsAreTheValuesOnH(t *testing.T) {
	entries, matrix := sampleElements((laneCount-1)*RowLength), sampleElements(RowCoefficientCount*laneCount)
	InterpolateRows(matrix, entries, laneCount)
	polynomial, sum := sampleElements(ProductCoefficientCount), uint64(0)
	for index := range RowLength {
		point, expected := raisePsi(32*(bits.Reverse64(uint64(index))>>55)), make([]uint64, laneCount)
		for row := range laneCount - 1 {
			expected[row] = entries[row*RowLength+index]
		}
		if !slices.Equal(evaluateLanes(matrix, point), expected) {
			t.Fatalf("the polynomials differ from the rows at index %d", index)
		}
		sum = field.Add(sum, field.EvaluatePolynomial(polynomial, point))
	}
	if actual := SumOverH(polynomial); actual != sum {
		t.Errorf("SumOverH is %d, expected %d", actual, sum)
	}
}
