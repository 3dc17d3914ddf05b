package constraint

import (
	"blindcohort/internal/crypto/lattice/internal/polynomial"
	"blindcohort/internal/crypto/lattice/validity/internal/field"
)

// The residuals are A*entries - t, for a public matrix A and the lifted ciphertext t. The prover
// applies that map. The verifier applies the transpose of A to the residuals' weights instead.

// ComputeResiduals sets w.Residuals from entries and the decoded ciphertext, in constant time.
func (w *Workspace) ComputeResiduals(entries []uint64) {
	var transformedSecret Span
	minusOne := field.NewMultiplier(field.Modulus - 1)
	for index := range w.system.relations {
		r := &w.system.relations[index]
		transformed, buffer := w.transformed[:r.product.degree], w.buffer[:r.product.degree]
		if r.secret != transformedSecret {
			clear(transformed[copy(transformed, r.secret.Slice(entries)):])
			r.product.ring.Transform(transformed)
			transformedSecret = r.secret
		}
		residuals := r.residuals.Slice(w.Residuals)
		w.liftSection(residuals, r, w.system.Parameters)
		r.product.ring.Multiply(buffer, transformed, r.product.factor)
		field.MultiplyAdd(residuals, buffer[r.firstCoefficient:], residuals, minusOne)
		for _, t := range r.terms {
			target := residuals[t.offset:][:t.source.Length]
			field.MultiplyAdd(target, target, t.source.Slice(entries), t.coefficient)
		}
	}
}

// substituteResiduals adds the transpose of A times the weights in w.Residuals to linear.
func (w *Workspace) substituteResiduals(linear []uint64) {
	for index := range w.system.relations {
		r := &w.system.relations[index]
		weights, buffer := r.residuals.Slice(w.Residuals), w.buffer[:r.product.degree]
		clear(buffer)
		copy(buffer[r.firstCoefficient:], weights)
		r.product.ring.Transform(buffer)
		r.product.ring.Multiply(buffer, buffer, r.product.transposedFactor)
		polynomial.AddVector(r.secret.Slice(linear), buffer, field.Modulus)
		for _, t := range r.terms {
			target := t.source.Slice(linear)
			field.MultiplyAdd(target, target, weights[t.offset:], t.coefficient)
		}
	}
}

// weighCiphertext returns the inner product of t and the weights in w.Residuals.
func (w *Workspace) weighCiphertext() (total uint64) {
	for index := range w.system.relations {
		r := &w.system.relations[index]
		lifted := w.buffer[:r.residuals.Length]
		w.liftSection(lifted, r, w.system.Parameters)
		total = field.Add(total, field.ComputeInnerProduct(lifted, r.residuals.Slice(w.Residuals)))
	}
	return total
}
