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

	g            [constraint.CombinationCount][reedsolomon.RowCoefficientCount]uint64 // G
	f            [reedsolomon.ProductCoefficientCount]uint64                          // F
	product      [reedsolomon.ProductCoefficientCount]uint64                          // f - F
	onH, onCoset [reedsolomon.RowLength]uint64                                        // the values of product

	// These belong to one coset at a time.
	remainder [reedsolomon.RowLength]uint64 // of F
	salts     [reedsolomon.RowLength * merkle.SaltSize]byte
	tree      [2 * reedsolomon.RowLength]merkle.Node
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

func acquireWorkspace(s *constraint.System) *workspace {
	w, _ := workspacePool.Get().(*workspace)
	w.Workspace = s.AcquireWorkspace()
	return w
}

// release erases w and returns it to the pool.
func (w *workspace) release() {
	w.Erase()
	w.Release()
	*w = workspace{}
	workspacePool.Put(w)
}
