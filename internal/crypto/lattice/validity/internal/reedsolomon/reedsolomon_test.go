package reedsolomon

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice/validity/internal/field"
)

const laneCount = 16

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
			ReduceForCoset(scratch, coefficients, coset)
			if EvaluateOnCoset(scratch, coset); !slices.Equal(scratch[column%RowLength*laneCount:][:laneCount], expected) {
				t.Errorf("%d coefficients: the values of column %d are wrong", coefficientCount, column)
			}
		}
	}
}

func TestRowsAreTheValuesOnH(t *testing.T) {
	entries, matrix := sampleElements((laneCount-1)*RowLength), sampleElements(RowCoefficientCount*laneCount)
	TransposeRows(matrix, entries, laneCount)
	InterpolateOnH(matrix[:RowLength*laneCount])
	polynomial, sum := sampleElements(ProductCoefficientCount), uint64(0)
	for index := range RowLength {
		point, expected := raisePsi(32*(bits.Reverse64(uint64(index))>>55)), make([]uint64, laneCount)
		for row := range laneCount - 1 {
			expected[row] = entries[row*RowLength+index]
		}
		if !slices.Equal(evaluateLanes(matrix, point), expected) {
			t.Fatalf("the polynomials differ from the rows at index %d", index)
		}
		sum = field.Add(sum, evaluatePolynomial(polynomial, point))
	}
	if actual := SumOverH(polynomial); actual != sum {
		t.Errorf("SumOverH is %d, expected %d", actual, sum)
	}
}

func TestEvaluateRowsMatchesInterpolation(t *testing.T) {
	evaluator := new(RowEvaluator)
	for rowCount := laneCount / 2; rowCount <= laneCount; rowCount++ {
		entries, matrix := sampleElements(rowCount*RowLength), make([]uint64, RowLength*laneCount)
		TransposeRows(matrix, entries, laneCount)
		InterpolateOnH(matrix)
		var columns [OpeningCount]int
		var values [OpeningCount][]uint64
		for index := range columns {
			columns[index], values[index] = rand.IntN(ColumnCount), sampleElements(rowCount)
		}
		columns[0], columns[CosetCount-1] = 0, ColumnCount-1
		columns[StratumCount] = columns[rowCount] ^ rowCount%2 // a repeated column, or the negative of another's point
		evaluator.EvaluateRows(&values, entries, &columns)
		for index, column := range columns {
			if expected := evaluateLanes(matrix, GetColumnPoint(column))[:rowCount]; !slices.Equal(values[index], expected) {
				t.Errorf("the values at column %d are %d, expected %d", column, values[index], expected)
			}
		}
		if evaluator.tile != (rowTile{}) {
			t.Error("the evaluator retains values that depend on the rows")
		}
	}
}

func TestInterpolateProductRestoresTheCoefficients(t *testing.T) {
	expected := [ProductCoefficientCount]uint64(sampleElements(ProductCoefficientCount))
	var onH, onCoset [RowLength]uint64
	for index := range RowLength {
		onH[index] = evaluatePolynomial(expected[:], getMessageTree().constants[RowLength+index])
		onCoset[index] = evaluatePolynomial(expected[:], GetColumnPoint(index))
	}
	actual := expected
	clear(actual[:2*RowLength])
	if InterpolateProduct(&actual, &onH, &onCoset); actual != expected {
		t.Error("the interpolated polynomial differs from the one that was evaluated")
	}
}

func TestEncoderMatchesHornersRuleOnEveryCoset(t *testing.T) {
	coefficients := sampleElements(RowCoefficientCount * laneCount)
	encoder, scratch, nextColumn := Encoder{Coefficients: slices.Clone(coefficients)}, make([]uint64, RowLength*laneCount), 0
	for coset := range CosetCount {
		encoder.SelectCoset(coset)
		encoder.VisitValues(scratch, func(firstOffset int, values []uint64) {
			offset := rand.IntN(len(values) / laneCount)
			if !slices.Equal(values[offset*laneCount:][:laneCount], evaluateLanes(coefficients, GetColumnPoint(nextColumn+offset))) {
				t.Errorf("the values of column %d are wrong", nextColumn+offset)
			}
			nextColumn = coset*RowLength + firstOffset + len(values)/laneCount
		})
	}
	if nextColumn != ColumnCount {
		t.Errorf("the last part ends at column %d, expected %d", nextColumn, ColumnCount)
	}
}

func evaluatePolynomial(coefficients []uint64, point uint64) (value uint64) {
	for _, coefficient := range slices.Backward(coefficients) {
		value = field.Add(field.Multiply(value, point), coefficient)
	}
	return value
}
