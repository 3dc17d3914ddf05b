package proving

import (
	"blindcohort/internal/crypto/lattice/internal/polynomial"
	"blindcohort/internal/crypto/lattice/validity/internal/constraint"
	"blindcohort/internal/crypto/lattice/validity/internal/field"
	"blindcohort/internal/crypto/lattice/validity/internal/reedsolomon"
)

// ComputePolynomials returns g and f for the first two seeds and the announced candidates.
//
// f - F is the sum of P_i * M_i, where M_i = alpha_i*P_i + L_i. It is interpolated from its values
// on H, which need no transform, from those on coset 0, and from its highest coefficients.
func (a *Attempt) ComputePolynomials(firstSeed [32]byte, candidates constraint.Candidates, secondSeed [32]byte) *constraint.Polynomials {
	s, w, polynomials := a.System, acquireWorkspace(a.System), new(constraint.Polynomials)
	defer w.release()
	scratch, linear, rows := w.AcquireMatrix(), w.AcquireMatrix()[:s.EntryCount], w.AcquireMatrix()
	entries, weights := a.loadEntries(scratch), a.NewChallenge(secondSeed).DeriveWeights(s.Shape)
	w.Combine(linear, a.NewChallenge(firstSeed), candidates, weights)
	for row, alpha := range w.Alpha {
		values := linear[row*reedsolomon.RowLength:][:reedsolomon.RowLength]
		field.MultiplyAdd(values, values, entries[row*reedsolomon.RowLength:], alpha)
	}
	reedsolomon.TransposeRows(rows, entries, s.LaneCount)
	factors := scratch // rows holds all P_i, and factors all M_i
	reedsolomon.TransposeRows(factors, linear, s.LaneCount)

	sumProducts := func(rowIndex, factorIndex int) uint64 {
		return field.ComputeInnerProduct(rows[rowIndex*s.LaneCount:][:s.WitnessRowCount], factors[factorIndex*s.LaneCount:])
	}
	for index := range w.onH {
		w.onH[index] = sumProducts(index, index)
	}

	a.interpolateRows(w, rows)
	for index := range reedsolomon.RowCoefficientCount {
		for combination := range constraint.CombinationCount {
			polynomials.GetG(combination)[index] = weights.ComputeG(combination, rows[index*s.LaneCount:])
		}
	}
	reedsolomon.InterpolateOnH(factors[:reedsolomon.RowLength*s.LaneCount])
	for index := reedsolomon.RowLength; index < reedsolomon.RowCoefficientCount; index++ {
		w.MultiplyByAlpha(factors[index*s.LaneCount:], rows[index*s.LaneCount:])
	}
	completeBlinding(factors, s.LaneCount)
	for degree := 2 * reedsolomon.RowLength; degree < len(w.product); degree++ {
		for index := degree - (reedsolomon.RowCoefficientCount - 1); index < reedsolomon.RowCoefficientCount; index++ {
			w.product[degree] = field.Add(w.product[degree], sumProducts(index, degree-index))
		}
	}

	for _, matrix := range [][]uint64{rows, factors} {
		values := matrix[:reedsolomon.RowLength*s.LaneCount]
		reedsolomon.ReduceForCoset(values, matrix, 0)
		reedsolomon.EvaluateOnCoset(values, 0)
	}
	for index := range w.onCoset {
		w.onCoset[index] = sumProducts(index, index)
	}

	reedsolomon.InterpolateProduct(&w.product, &w.onH, &w.onCoset)
	polynomial.AddVector(w.product[:], w.f[:], field.Modulus)
	copy(polynomials.GetF(), w.product[:])
	return polynomials
}
