// Package proving computes the prover's messages for any witness and any seeds. It checks no bound
// and no order of steps: package prover does, and package validitytest deliberately does not.
package proving

import (
	"slices"

	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice/validity/internal/constraint"
	"blindcohort/internal/crypto/lattice/validity/internal/field"
	"blindcohort/internal/crypto/lattice/validity/internal/merkle"
	"blindcohort/internal/crypto/lattice/validity/internal/reedsolomon"
	"blindcohort/internal/wire"
)

// subtreeWidth is the number of leaves below a node of the lowest level that an attempt retains.
const subtreeWidth = 16

// Randomness holds the keys of the three streams from which an attempt draws its random values.
type Randomness struct{ Masks, Polynomials, Salts [32]byte }

// GenerateRandomness returns keys from the operating system's generator.
func GenerateRandomness() Randomness {
	return Randomness{keystream.GenerateKey(), keystream.GenerateKey(), keystream.GenerateKey()}
}

// Attempt is one commitment. An attempt spends most of its life waiting for seeds, and a process may
// hold thousands, so it retains only the upper levels of its Merkle tree. Each step borrows pooled
// memory, and recomputes the entries and polynomials in it.
type Attempt struct {
	System     *constraint.System
	Binding    wire.Digest
	Ciphertext []byte
	Randomness Randomness
	// LoadEntries receives entries that are zero except for the masks, and sets the rest. Every call
	// must set the same values.
	LoadEntries func(entries []uint64)

	// Commit sets these.
	Commitment wire.Digest
	upperTree  merkle.Tree
}

// NewChallenge binds seed to the attempt.
func (a *Attempt) NewChallenge(seed [32]byte) constraint.Challenge {
	return constraint.Challenge{Binding: a.Binding, Commitment: a.Commitment, Seed: seed}
}

// loadEntries returns the entries, which alias matrix.
func (a *Attempt) loadEntries(matrix []uint64) []uint64 {
	entries := matrix[:a.System.EntryCount]
	clear(entries)
	fillMasks(a.System.Shape, entries, a.Randomness.Masks)
	a.LoadEntries(entries)
	return entries
}

// loadPolynomials returns the result of interpolateRows, and a second matrix for any use.
func (a *Attempt) loadPolynomials(w *workspace) (coefficients, scratch []uint64) {
	scratch, coefficients = w.AcquireMatrix(), w.AcquireMatrix()
	reedsolomon.TransposeRows(coefficients, a.loadEntries(scratch), a.System.LaneCount)
	a.interpolateRows(w, coefficients)
	return coefficients, scratch
}

// interpolateRows replaces the transposed entries in matrix with the coefficients of all P_i and of
// G, and sets w.f. The lane of F stays zero.
func (a *Attempt) interpolateRows(w *workspace, matrix []uint64) {
	s, stream := a.System, keystream.New(a.Randomness.Polynomials)
	defer stream.Erase()
	reedsolomon.InterpolateOnH(matrix[:reedsolomon.RowLength*s.LaneCount])
	for index := reedsolomon.RowLength; index < reedsolomon.RowCoefficientCount; index++ {
		stream.FillUniform(matrix[index*s.LaneCount:][:s.WitnessRowCount], field.Modulus)
	}
	completeBlinding(matrix, s.LaneCount)
	stream.FillUniform(w.remainder[:], field.Modulus)
	setLane(matrix, s.LaneCount, s.WitnessRowCount, w.remainder[:]) // G

	stream.FillUniform(w.f[1:], field.Modulus)
	w.f[0] = field.Subtract(0, field.Add(w.f[reedsolomon.RowLength], w.f[2*reedsolomon.RowLength])) // the sum over H is zero
}

// completeBlinding turns the term X^512 * b of each polynomial into (X^512 - 1) * b. A random b then
// keeps the values on H and hides the opened columns.
func completeBlinding(matrix []uint64, laneCount int) {
	high := matrix[reedsolomon.RowLength*laneCount:]
	field.MultiplyAdd(matrix[:len(high)], matrix, high, field.NewMultiplier(field.Modulus-1))
}

func setLane(matrix []uint64, laneCount, lane int, values []uint64) {
	for index, value := range values {
		matrix[index*laneCount+lane] = value
	}
}

// loadSalts sets w.salts to those of the next coset.
func (w *workspace) loadSalts(stream *keystream.Stream) {
	for chunk := range slices.Chunk(w.salts[:], keystream.MaxReadSize) {
		copy(chunk, stream.Next(len(chunk)))
	}
}

// setLaneOfF completes matrix, a result of [reedsolomon.Range.Reduce] for columns.
func (a *Attempt) setLaneOfF(w *workspace, matrix []uint64, columns reedsolomon.Range) {
	remainder := w.remainder[:columns.Length]
	columns.Reduce(remainder, w.f[:])
	setLane(matrix, a.System.LaneCount, a.System.WitnessRowCount+1, remainder)
}

// hashLeaves sets the leaves of columns in tree, whose leaves are an enclosing range, from the matrix
// of their values. w.salts must be those of their coset.
func (a *Attempt) hashLeaves(w *workspace, tree merkle.Tree, columns reedsolomon.Range, values []uint64) {
	leaves, salts := tree.GetLevel(len(tree)/2), w.salts[columns.First%reedsolomon.RowLength*merkle.SaltSize:]
	leaves = leaves[columns.First%len(leaves):][:columns.Length]
	merkle.HashLeaves(leaves, values, a.System.LaneCount, a.System.GetColumnLength(), salts)
}

// Commit sets a.Commitment.
func (a *Attempt) Commit() {
	const subtreeCount = reedsolomon.RowLength / subtreeWidth // of one coset
	w, salts := acquireWorkspace(a.System), keystream.New(a.Randomness.Salts)
	defer w.release()
	defer salts.Erase()
	coefficients, scratch := a.loadPolynomials(w)
	encoder, tree := reedsolomon.Encoder{Coefficients: coefficients}, merkle.Tree(w.tree[:])
	a.upperTree = make(merkle.Tree, 2*reedsolomon.CosetCount*subtreeCount)
	subtreeRoots := a.upperTree.GetLevel(reedsolomon.CosetCount * subtreeCount)
	for coset := range reedsolomon.CosetCount {
		w.loadSalts(salts)
		a.setLaneOfF(w, encoder.SelectCoset(coset), reedsolomon.GetCoset(coset))
		encoder.VisitValues(scratch, func(columns reedsolomon.Range, values []uint64) { a.hashLeaves(w, tree, columns, values) })
		tree.FillParents(subtreeCount)
		copy(subtreeRoots[coset*subtreeCount:], tree.GetLevel(subtreeCount))
	}
	a.upperTree.FillParents(reedsolomon.CosetCount)
	a.Commitment = merkle.HashRoots(a.upperTree.GetLevel(reedsolomon.CosetCount))
}

// ComputeProjections returns the projections for the first seed with the first candidate mask that
// brings all of them into range. If there is none, it returns those with the last candidate, which
// are secret. The error is that of a malformed ciphertext.
func (a *Attempt) ComputeProjections(seed [32]byte) (masked constraint.Projections, isInRange bool, err error) {
	w := acquireWorkspace(a.System)
	defer w.release()
	if err := w.DecodeCiphertext(a.Ciphertext); err != nil {
		return masked, false, err
	}
	entries := a.loadEntries(w.AcquireMatrix())
	projections := w.Project(a.NewChallenge(seed), entries)
	defer clear(projections[:])
	for masked.Candidate = range a.System.CandidateCount {
		masks := a.System.Masks.Slice(entries)[masked.Candidate*constraint.ProjectionCount:]
		for index, projection := range &projections {
			masked.Z[index] = field.Add(projection, masks[index])
		}
		if _, isInRange = masked.Encode(); isInRange {
			break
		}
	}
	return masked, isInRange, nil
}

// OpenColumns returns the encoded proof for the third seed.
func (a *Attempt) OpenColumns(polynomials *constraint.Polynomials, seed [32]byte) []byte {
	s, w, salts := a.System, acquireWorkspace(a.System), keystream.New(a.Randomness.Salts)
	defer w.release()
	defer salts.Erase()
	coefficients, scratch := a.loadPolynomials(w)
	proof := &constraint.Proof{Polynomials: *polynomials}
	subtree, values := merkle.Tree(w.tree[:2*subtreeWidth]), scratch[:subtreeWidth*s.LaneCount]
	for coset, column := range a.NewChallenge(seed).DeriveColumns() {
		w.loadSalts(salts)
		columns := reedsolomon.GetEnclosingRange(column, subtreeWidth)
		columns.Reduce(values, coefficients)
		a.setLaneOfF(w, values, columns)
		columns.Evaluate(values)
		a.hashLeaves(w, subtree, columns, values)
		subtree.FillParents(1)
		offset := column % subtreeWidth
		proof.Openings[coset] = constraint.Opening{
			Values: slices.Clone(values[offset*s.LaneCount:][:s.GetColumnLength()]),
			Salt:   slices.Clone(w.salts[column%reedsolomon.RowLength*merkle.SaltSize:][:merkle.SaltSize]),
			Path:   a.upperTree.AppendPath(subtree.AppendPath(nil, offset, 1), column/subtreeWidth, reedsolomon.CosetCount),
		}
	}
	return s.EncodeProof(proof)
}
