package proving

import (
	"sync"

	"blindcohort/internal/crypto/lattice/validity/internal/constraint"
	"blindcohort/internal/crypto/lattice/validity/internal/merkle"
	"blindcohort/internal/crypto/lattice/validity/internal/reedsolomon"
)

// workspace is the working memory of one step.
type workspace struct {
	*constraint.Workspace

	entries      []uint64 // has the size of the matrix of one coset, as which ComputePolynomials reuses it
	coefficients []uint64 // the matrix of all P_i and G; the lane of F is zero
	*fixedBuffers
}

// fixedBuffers have the same size for all parameters.
type fixedBuffers struct {
	f         [reedsolomon.ProductCoefficientCount]uint64 // F
	remainder [reedsolomon.RowCoefficientCount]uint64
	salts     [reedsolomon.ColumnCount * merkle.SaltSize]byte
	tree      [2 * reedsolomon.ColumnCount]merkle.Node
}

var workspacePool = sync.Pool{New: func() any { return &workspace{fixedBuffers: new(fixedBuffers)} }}

func acquireWorkspace(s *constraint.System) *workspace {
	w, _ := workspacePool.Get().(*workspace)
	w.Workspace = s.AcquireWorkspace()
	constraint.Resize(&w.entries, reedsolomon.RowLength*s.LaneCount)
	constraint.Resize(&w.coefficients, reedsolomon.RowCoefficientCount*s.LaneCount)
	return w
}

// release erases w and returns it to the pool.
func (w *workspace) release() {
	w.Erase()
	w.Release()
	w.Workspace, *w.fixedBuffers = nil, fixedBuffers{}
	clear(w.entries)
	clear(w.coefficients)
	workspacePool.Put(w)
}
