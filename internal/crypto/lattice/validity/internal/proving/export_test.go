package proving

import (
	"slices"

	"blindcohort/internal/crypto/keystream"
)

var EncodeBits = encodeBits

// CountUsedBuffers fills a workspace as the steps of a do, releases it, and returns the
// number of buffers that held data before that and after it.
func (a *Attempt) CountUsedBuffers() (before, after int) {
	w := acquireWorkspace(a.System)
	coefficients, scratch := a.loadPolynomials(w)
	copy(w.remainder[:], w.f[:])
	w.loadSalts(keystream.New(a.Randomness.Salts))
	countBuffers := func() (count int) {
		for _, buffer := range [][]uint64{scratch, coefficients, w.f[:], w.g[len(w.g)-1][:], w.remainder[:]} {
			count += int(min(slices.Max(buffer), 1))
		}
		return count + int(min(slices.Max(w.salts[:]), 1))
	}
	var residuals []uint64
	_ = w.DecodeCiphertext(a.Ciphertext) // the residuals show a failure
	w.VisitResiduals(scratch, func(chunk []uint64) { residuals = chunk })
	before = countBuffers() + int(min(slices.Max(residuals), 1))
	w.release()
	return before, countBuffers() + int(min(slices.Max(residuals), 1))
}
