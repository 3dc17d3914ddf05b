package kernel

import (
	"go/ast"
	"go/parser"
	"go/token"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// drawIntegers returns small integers, whose sums and products are exact in any order.
func drawIntegers(count int) []float32 {
	values := make([]float32, count)
	for index := range values {
		values[index] = float32(rand.IntN(19) - 9)
	}
	return values
}

// compareVersions applies both functions to copies of one random vector.
func compareVersions(t *testing.T, name string, length int, selected, portable func(output []float32)) {
	t.Helper()
	actual := drawIntegers(length + 1) // the last value detects an overrun
	expected := slices.Clone(actual)
	selected(actual[:length])
	portable(expected[:length])
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s of length %d is %v, expected %v", name, length, actual, expected)
	}
}

func TestAddProductMatchesDefinition(t *testing.T) {
	for rowCount := range 10 {
		for innerCount := range 10 {
			left, right := drawIntegers(rowCount*innerCount), drawIntegers(innerCount*Width)
			definition := func(output []float32) {
				for index := range output {
					for inner := range innerCount {
						output[index] += left[index/Width*innerCount+inner] * right[inner*Width+index%Width]
					}
				}
			}
			compareVersions(t, "AddProduct", rowCount*Width, func(o []float32) { AddProduct(o, left, right) }, definition)
			compareVersions(t, "addProductPortable", rowCount*Width, func(o []float32) { addProductPortable(o, left, right, rowCount, innerCount) }, definition)
		}
	}
}

func TestVectorFunctionsMatchPortable(t *testing.T) {
	for length := range 50 {
		input, matrix := drawIntegers(length), drawIntegers(5*length)
		compareVersions(t, "AddDots", 5, func(o []float32) { AddDots(o, matrix, input) }, func(o []float32) { addDotsPortable(o, matrix, input) })
		compareVersions(t, "AddScaled", length, func(o []float32) { AddScaled(o, 3, input) }, func(o []float32) { addScaledPortable(o, 3, input) })
		factors := drawIntegers(3)
		compareVersions(t, "AddOuterProduct", 3*length, func(o []float32) { AddOuterProduct(o, factors, input) }, func(o []float32) {
			for index := range o {
				o[index] += factors[index/length] * input[index%length]
			}
		})
		compareVersions(t, "Clamp", length, func(o []float32) { Clamp(o, -2, 5) }, func(o []float32) { clampPortable(o, -2, 5) })
		compareVersions(t, "MaskPositive", length, func(o []float32) { MaskPositive(o, input) }, func(o []float32) { maskPositivePortable(o, input) })
	}
}

func TestRowFunctionsMatchPortable(t *testing.T) {
	square, a, b, c := (*Square)(drawIntegers(Width*Width)), (*Row)(drawIntegers(Width)), (*Row)(drawIntegers(Width)), (*Row)(drawIntegers(Width))
	compareVersions(t, "Transpose", len(square), func(o []float32) { Transpose((*Square)(o), square) }, func(o []float32) { transposePortable((*Square)(o), square) })
	compareVersions(t, "ScaleDifference", Width, func(o []float32) { ScaleDifference((*Row)(o), 3, a, b) }, func(o []float32) { scaleDifferencePortable((*Row)(o), 3, a, b) })
	compareVersions(t, "FillGaps", Width, func(o []float32) { FillGaps((*Row)(o), a, b, c) }, func(o []float32) { fillGapsPortable((*Row)(o), a, b, c) })
}

func TestSelectValidKeepsMagnitudesUpToTheLimit(t *testing.T) {
	const limit = 5
	source := (*Row)(drawIntegers(Width))
	copy(source[5:], []float32{float32(math.NaN()), float32(math.Inf(-1)), -limit, limit, math.Nextafter32(limit, limit+1)})
	var expectedValues, expectedValid Row
	expectedCount := 0
	for column, value := range source {
		if value >= -limit && value <= limit {
			expectedValues[column], expectedValid[column] = value, 1
			expectedCount++
		}
	}
	for _, selectValues := range []func(_, _, _ *Row, _ float32) int{SelectValid, selectValidPortable} {
		values, valid := *source, *source
		if count := selectValues(&values, &valid, source, limit); count != expectedCount || values != expectedValues || valid != expectedValid {
			t.Errorf("%v gives %v, %v and the count %d, expected %v, %v and %d", *source, values, valid, count, expectedValues, expectedValid, expectedCount)
		}
	}
}

func TestClampRemovesNonFiniteValues(t *testing.T) {
	values := slices.Repeat([]float32{float32(math.NaN()), float32(math.Inf(1)), float32(math.Inf(-1))}, 4)
	if Clamp(values, -1, 2); !slices.Equal(values, slices.Repeat([]float32{-1, 2, -1}, 4)) {
		t.Errorf("values are %v", values)
	}
}

func TestPortableKernelsMatchComparisons(t *testing.T) {
	var values []float32
	for _, bits := range []uint32{0, 1, 0x3f800000, 0x40400000, infinityBits - 1, infinityBits, infinityBits + 1, math.MaxInt32} {
		values = append(values, math.Float32frombits(bits), math.Float32frombits(bits|1<<31))
	}
	for _, value := range values {
		expectedClamped, expectedMasked := float32(-1), float32(0)
		if value > -1 {
			expectedClamped = min(value, 2)
		}
		if value > 0 {
			expectedMasked = 7
		}
		clamped, masked := []float32{value}, []float32{7}
		clampPortable(clamped, -1, 2)
		maskPositivePortable(masked, []float32{value})
		if clamped[0] != expectedClamped || masked[0] != expectedMasked {
			t.Errorf("%v is clamped to %v and masks 7 to %v, expected %v and %v", value, clamped[0], masked[0], expectedClamped, expectedMasked)
		}
	}
}

// Loops over lengths are the only control flow that the portable kernels may have.
func TestPortableKernelsDoNotBranch(t *testing.T) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, "portable.go", nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	for node := range ast.Preorder(file) {
		var isBranch bool
		switch node := node.(type) {
		case *ast.IfStmt, *ast.SwitchStmt, *ast.BranchStmt:
			isBranch = true
		case *ast.BinaryExpr:
			isBranch = node.Op == token.LAND || node.Op == token.LOR
		case *ast.Ident:
			isBranch = node.Name == "min" || node.Name == "max"
		}
		if isBranch {
			t.Errorf("%v: a conditional, min or max may compile to a branch on data", files.Position(node.Pos()))
		}
	}
}

func TestSortColumns(t *testing.T) {
	for rowCount := 2; rowCount <= 40; rowCount++ {
		network := NewSortingNetwork(rowCount)
		definition := func(matrix []float32) {
			for column := range Width {
				values := make([]float32, rowCount)
				for row := range values {
					values[row] = matrix[row*Width+column]
				}
				slices.Sort(values)
				for row, value := range values {
					matrix[row*Width+column] = value
				}
			}
		}
		for range 20 {
			compareVersions(t, "SortColumns", rowCount*Width, network.SortColumns, definition)
			compareVersions(t, "compareRowsPortable", rowCount*Width, func(m []float32) { compareRowsPortable(m, network.pairs) }, definition)
		}
	}
}

func TestLengthMismatchPanics(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("AddScaled accepted a short input")
		}
	}()
	AddScaled(make([]float32, 16), 1, make([]float32, 8))
}
