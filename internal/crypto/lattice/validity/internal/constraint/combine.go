package constraint

import (
	"blindcohort/internal/crypto/lattice/validity/internal/field"
	"blindcohort/internal/crypto/lattice/validity/internal/reedsolomon"
)

// The constraints are
//
//	for each projection   projection + mask of the candidate = z
//	for each norm group   sum of entry^2 + value of the slack bits = bound
//	for each count        value of its bits - count = margin
//	once                  sum over the bit rows of bit^2 - bit = 0
//
// With the residuals substituted, their weighted sum is
//
//	sum over the rows i and over H of P_i * (alpha_i*P_i + L_i) = constant

// Combine sets w.Alpha and w.L, the left side of the weighted sum. It reads no secret.
func (w *Workspace) Combine(first Challenge, candidate int, weights *Weights) {
	s := w.system
	linear := w.Scratch[:s.EntryCount] // the values of L_i on H
	projected := s.GetProjected().Slice(linear)
	clear(linear[len(projected):])
	clear(w.Alpha)

	w.weighProjected(first, weights.Projections, projected)
	w.substituteResiduals(linear)
	copy(s.Masks.Slice(linear)[candidate*ProjectionCount:], weights.Projections)

	setAlpha := func(rows Span, weight uint64) {
		for row := rows.Start / rowLength; row < (rows.Start+rows.Length)/rowLength; row++ {
			w.Alpha[row] = weight
		}
	}
	addBitValues := func(r RangeBits, weight uint64) {
		for index, coefficient := range r.Slice(linear) {
			linear[r.Start+index] = field.Add(coefficient, field.Multiply(weight, r.GetWeight(index)))
		}
	}
	for index, group := range s.NormGroups {
		setAlpha(group.Span, weights.Norms[index])
		addBitValues(group.Slack, weights.Norms[index])
	}
	for slot, countBits := range s.CountBits {
		addBitValues(countBits, weights.Counts[slot])
		linear[s.Counts.Start+slot] = field.Subtract(linear[s.Counts.Start+slot], weights.Counts[slot])
	}
	// Over the integers, the sum of bit^2 - bit is zero only if every term is.
	setAlpha(s.BitRows, weights.Bits)
	for index, coefficient := range s.BitRows.Slice(linear) {
		linear[s.BitRows.Start+index] = field.Subtract(coefficient, weights.Bits)
	}
	reedsolomon.InterpolateRows(w.L, linear, s.LaneCount)
}

// ComputeConstant returns the right side of the weighted sum. It follows DecodeCiphertext and Combine.
func (w *Workspace) ComputeConstant(projections *Projections, weights *Weights) uint64 {
	constant := field.Add(w.weighCiphertext(), field.ComputeInnerProduct(weights.Projections, projections.Z[:]))
	for index, group := range w.system.NormGroups {
		constant = field.Add(constant, field.Multiply(weights.Norms[index], group.Slack.Maximum))
	}
	for _, weight := range weights.Counts {
		constant = field.Add(constant, field.Multiply(weight, uint64(w.system.Parameters.GetCountMargin())))
	}
	return constant
}

// ComputeG returns G + sum(beta_i * P_i), from one value or one coefficient of each polynomial.
func (weights *Weights) ComputeG(column []uint64) uint64 {
	return field.Add(field.ComputeInnerProduct(weights.Beta, column), column[len(weights.Beta)])
}

// AddAlphaTerms turns one value or one coefficient of each L_i into that of alpha_i*P_i + L_i, below 2p.
func (w *Workspace) AddAlphaTerms(factors, column []uint64) {
	for row, alpha := range w.Alpha[:w.system.WitnessRowCount] {
		factors[row] += field.Multiply(alpha, column[row])
	}
}

// ComputeF returns F + sum(P_i * factors_i) at one column.
func (s *Shape) ComputeF(column, factors []uint64) uint64 {
	return field.Add(field.ComputeInnerProduct(column[:s.WitnessRowCount], factors), column[s.WitnessRowCount+1])
}
