package constraint

import "blindcohort/internal/crypto/lattice/validity/internal/field"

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

// Combine computes the left side of the weighted sum. It sets w.Alpha, and sets the EntryCount
// elements of linear to the values of all L_i on H. It reads no secret.
func (w *Workspace) Combine(linear []uint64, first Challenge, candidates Candidates, weights *Weights) {
	w.combine(linear, first, candidates, weights, false)
}

// CombineWithConstant is Combine, and also returns the right side. It follows DecodeCiphertext.
func (w *Workspace) CombineWithConstant(linear []uint64, first Challenge, projections *Projections, weights *Weights) uint64 {
	constant := w.combine(linear, first, projections.Candidates, weights, true)
	constant = field.Add(constant, field.ComputeInnerProduct(weights.Projections, projections.Z[:]))
	for index, group := range w.system.NormGroups {
		constant = field.Add(constant, field.Multiply(weights.Norms[index], group.Slack.Maximum))
	}
	for _, weight := range weights.Counts {
		constant = field.Add(constant, field.Multiply(weight, uint64(w.system.Parameters.GetCountMargin())))
	}
	return constant
}

// combine returns the result of substituteResiduals.
func (w *Workspace) combine(linear []uint64, first Challenge, candidates Candidates, weights *Weights, weighsCiphertext bool) uint64 {
	s, source := w.system, &w.weights
	source.reset(first, weights.Projections)
	projected := s.GetProjected().Slice(linear)
	source.fillWeights(projected)
	clear(linear[len(projected):])
	clear(w.Alpha)

	ciphertextTerm := w.substituteResiduals(linear, source, weighsCiphertext)
	for index, weight := range weights.Projections {
		s.Masks.Slice(linear)[candidates.GetMaskIndex(index)] = weight
	}

	setAlpha := func(rows Span, weight uint64) {
		alpha := field.NewMultiplier(weight)
		for row := rows.Start / rowLength; row < (rows.Start+rows.Length)/rowLength; row++ {
			w.Alpha[row] = alpha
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
	return ciphertextTerm
}

// ComputeG returns G + sum(beta_i * P_i), from one value or one coefficient of each polynomial.
func (weights *Weights) ComputeG(combination int, column []uint64) uint64 {
	beta := weights.Beta[combination]
	return field.Add(field.ComputeInnerProduct(beta, column), column[len(beta)+combination])
}

// MultiplyByAlpha sets products[i] to alpha_i times column[i], a value or a coefficient of P_i.
func (w *Workspace) MultiplyByAlpha(products, column []uint64) {
	for row := range w.Alpha {
		products[row] = field.MultiplyBy(&w.Alpha[row], column[row])
	}
}

// ComputeF returns F + sum(P_i * (alpha_i*P_i + L_i)) at one column, given the values of all L_i there.
// It overwrites linearValues.
func (w *Workspace) ComputeF(column, linearValues []uint64) uint64 {
	value := column[len(w.Alpha)+CombinationCount]
	for row := range w.Alpha {
		linearValues[row] += field.MultiplyBy(&w.Alpha[row], column[row])
	}
	return field.Add(value, field.ComputeInnerProduct(column[:len(w.Alpha)], linearValues))
}
