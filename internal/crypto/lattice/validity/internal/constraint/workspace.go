package constraint

import (
	"sync"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/validity/internal/reedsolomon"
)

// Workspace is the working memory of one verification or of one step of a prover.
type Workspace struct {
	system *System

	// The ciphertext, as set by DecodeCiphertext. The bodies stay packed, and are decoded one at a time.
	C1       header.Wide
	Canaries header.Residues
	C0       []uint64 // the counts, then the keys
	bodies   [][]byte
	body     []uint64

	// Residuals holds the residuals after ComputeResiduals, and their weights after Combine.
	Residuals []uint64

	// The results of Combine.
	Alpha []uint64 // by lane
	L     []uint64 // a matrix of RowCoefficientCount coefficients

	// Scratch has the size of the matrix of one coset. Combine overwrites it.
	Scratch []uint64

	transformed, buffer [header.Degree]uint64
}

var workspacePool = sync.Pool{New: func() any { return &Workspace{Canaries: header.NewResidues(header.CanaryCount)} }}

// AcquireWorkspace returns pooled memory with unspecified contents.
func (s *System) AcquireWorkspace() *Workspace {
	w, _ := workspacePool.Get().(*Workspace)
	w.system = s
	Resize(&w.C0, s.R.Length-header.CanaryCount)
	Resize(&w.body, s.Parameters.Spec().Dimension)
	Resize(&w.Residuals, s.ResidualCount)
	Resize(&w.Alpha, s.LaneCount)
	Resize(&w.L, reedsolomon.RowCoefficientCount*s.LaneCount)
	Resize(&w.Scratch, rowLength*s.LaneCount)
	return w
}

// Resize sets the length of a pooled buffer, whose contents become unspecified.
func Resize(buffer *[]uint64, length int) {
	if cap(*buffer) < length {
		*buffer = make([]uint64, length)
	}
	*buffer = (*buffer)[:length]
}

// Erase clears every buffer into which a prover writes values that depend on its witness.
func (w *Workspace) Erase() {
	for _, buffer := range [][]uint64{w.Residuals, w.L, w.Scratch, w.transformed[:], w.buffer[:]} {
		clear(buffer)
	}
}

// Release returns w to the pool. A prover calls Erase first.
func (w *Workspace) Release() {
	w.system, w.bodies = nil, nil
	workspacePool.Put(w)
}

// DecodeCiphertext accepts what [lattice.Sum.Add] accepts, and retains ciphertext until Release. A
// bit that the sum reads and the verifier ignores would be unproved, so every section goes through
// the function with which a sum adds or decrypts it.
func (w *Workspace) DecodeCiphertext(ciphertext []byte) error {
	p := w.system.Parameters
	if err := p.CheckCiphertext(ciphertext); err != nil {
		return err
	}
	scheme, sections := p.HeaderScheme(), p.SplitCiphertext(ciphertext)
	w.C1 = header.Wide{}
	scheme.C1Format.Accumulate(&w.C1, sections.C1)
	scheme.CountFormat.Unpack(w.C0, sections.Counts)
	for slot, key := range sections.Keys {
		scheme.KeyFormat.Unpack(w.C0[scheme.KeyOffset(slot)-header.CanaryCount:], key)
	}
	w.bodies = sections.Bodies
	return scheme.CanaryFormat.Unpack(w.Canaries, sections.Canaries)
}

// liftSection sets lifted, which has one element per residual of r, to the left side of its
// equation. It must be called for the relations in order.
func (w *Workspace) liftSection(lifted []uint64, r *relation, p *lattice.Parameters) {
	switch r.section {
	case c1Section:
		for index := range lifted {
			lifted[index] = r.sectionLifter.liftWide(w.C1.High[index], w.C1.Low[index])
		}
	case canarySection:
		for index := range lifted {
			lifted[index] = r.sectionLifter.liftWide(p.HeaderScheme().ComposeInteger(&w.Canaries, index))
		}
	case c0Section:
		r.sectionLifter.liftNarrow(lifted, w.C0)
	case bodySection:
		if r.firstValue == 0 {
			p.BodyScheme().Format.Unpack(w.body, w.bodies[r.slot])
		}
		r.sectionLifter.liftNarrow(lifted, w.body[r.firstValue:])
	}
}
