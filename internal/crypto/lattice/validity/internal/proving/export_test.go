package proving

import (
	"slices"

	"blindcohort/internal/crypto/lattice/validity/internal/constraint"
)

var EncodeBits = encodeBits

// CountUsedBuffers fills a workspace as the steps of a do, releases it, and returns the
// number of buffers that held data before that and after it.
func (a *Attempt) CountUsedBuffers() (before, after int) {
	w := acquireWorkspace(a.System)
	shared := w.Workspace
	a.loadPolynomials(w)
	a.loadSalts(w)
	_ = w.DecodeCiphertext(a.Ciphertext) // the residuals show a failure
	w.ComputeResiduals(w.entries)
	w.Combine(constraint.Challenge{}, 0, constraint.Challenge{}.DeriveWeights(a.System.Shape))
	countBuffers := func() (count int) {
		for _, buffer := range [][]uint64{w.entries, w.coefficients, w.f[:], w.remainder[:], shared.Residuals, shared.L, shared.Scratch} {
			count += int(min(slices.Max(buffer), 1))
		}
		return count + int(min(slices.Max(w.salts[:]), 1))
	}
	before = countBuffers()
	w.release()
	return before, countBuffers()
}
