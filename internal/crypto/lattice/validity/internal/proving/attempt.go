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

const (
	// subtreeWidth is the number of leaves below a node of the lowest level that an attempt retains.
	subtreeWidth = 16
	// productCosetCount cosets determine a product of two row polynomials.
	productCosetCount = 4
)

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

func (a *Attempt) loadEntries(w *workspace) []uint64 {
	entries := w.entries[:a.System.EntryCount]
	clear(entries)
	fillMasks(a.System.Shape, entries, a.Randomness.Masks)
	a.LoadEntries(entries)
	return entries
}

// loadPolynomials sets w.coefficients and w.f.
func (a *Attempt) loadPolynomials(w *workspace) {
	s, stream := a.System, keystream.New(a.Randomness.Polynomials)
	defer stream.Erase()
	reedsolomon.InterpolateRows(w.coefficients, a.loadEntries(w), s.LaneCount)

	// Adding (X^512 - 1) times a random polynomial keeps the values on H and hides the opened columns.
	for index := range reedsolomon.CosetCount {
		low := w.coefficients[index*s.LaneCount:][:s.WitnessRowCount]
		high := w.coefficients[(reedsolomon.RowLength+index)*s.LaneCount:][:s.WitnessRowCount]
		stream.FillUniform(high, field.Modulus)
		field.MultiplyAdd(low, low, high, field.NewMultiplier(field.Modulus-1))
	}
	stream.FillUniform(w.remainder[:], field.Modulus)
	setLane(w.coefficients, s.LaneCount, s.WitnessRowCount, w.remainder[:]) // G

	stream.FillUniform(w.f[1:], field.Modulus)
	w.f[0] = field.Subtract(0, field.Add(w.f[reedsolomon.RowLength], w.f[2*reedsolomon.RowLength])) // the sum over H is zero
}

func setLane(matrix []uint64, laneCount, lane int, values []uint64) {
	for index, value := range values {
		matrix[index*laneCount+lane] = value
	}
}

func (a *Attempt) loadSalts(w *workspace) {
	stream := keystream.New(a.Randomness.Salts)
	defer stream.Erase()
	for chunk := range slices.Chunk(w.salts[:], keystream.MaxReadSize) {
		copy(chunk, stream.Next(len(chunk)))
	}
}

// encodeColumns returns the matrix of the committed values on columns. It aliases w.Scratch.
func (a *Attempt) encodeColumns(w *workspace, columns reedsolomon.Range) []uint64 {
	s := a.System
	matrix, remainder := w.Scratch[:columns.Length*s.LaneCount], w.remainder[:columns.Length]
	columns.Reduce(matrix, w.coefficients)
	columns.Reduce(remainder, w.f[:])
	setLane(matrix, s.LaneCount, s.WitnessRowCount+1, remainder)
	columns.Evaluate(matrix)
	return matrix
}

// hashColumns sets leaves to those of columns, and returns the result of encodeColumns.
func (a *Attempt) hashColumns(w *workspace, leaves []merkle.Node, columns reedsolomon.Range) []uint64 {
	matrix, salts := a.encodeColumns(w, columns), w.salts[columns.First*merkle.SaltSize:]
	merkle.HashLeaves(leaves[:columns.Length], matrix, a.System.LaneCount, a.System.GetColumnLength(), salts)
	return matrix
}

// Commit sets a.Commitment.
func (a *Attempt) Commit() {
	w := acquireWorkspace(a.System)
	defer w.release()
	a.loadPolynomials(w)
	a.loadSalts(w)
	tree := merkle.Tree(w.tree[:])
	for coset := range reedsolomon.CosetCount {
		columns := reedsolomon.GetCoset(coset)
		a.hashColumns(w, tree.GetLevel(reedsolomon.ColumnCount)[columns.First:], columns)
	}
	tree.FillParents(reedsolomon.CosetCount)
	a.upperTree = slices.Clone(tree[:len(tree)/subtreeWidth])
	a.Commitment = merkle.HashRoots(tree.GetLevel(reedsolomon.CosetCount))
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
	entries := a.loadEntries(w)
	w.ComputeResiduals(entries)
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

// ComputePolynomials returns g and f for the first two seeds and the announced candidate.
func (a *Attempt) ComputePolynomials(firstSeed [32]byte, candidate int, secondSeed [32]byte) *constraint.Polynomials {
	s, w, polynomials := a.System, acquireWorkspace(a.System), new(constraint.Polynomials)
	defer w.release()
	a.loadPolynomials(w)
	weights := a.NewChallenge(secondSeed).DeriveWeights(s.Shape)
	w.Combine(a.NewChallenge(firstSeed), candidate, weights)

	for index := range reedsolomon.RowCoefficientCount {
		coefficients := w.coefficients[index*s.LaneCount:]
		polynomials.GetG()[index] = weights.ComputeG(coefficients)
		w.AddAlphaTerms(w.L[index*s.LaneCount:], coefficients)
	}

	// w.L now holds alpha_i*P_i + L_i. f is interpolated from its values on the first cosets.
	values, factors := make([]uint64, productCosetCount*reedsolomon.RowLength), w.entries
	for coset := range productCosetCount {
		columns := reedsolomon.GetCoset(coset)
		matrix := a.encodeColumns(w, columns)
		columns.Reduce(factors, w.L)
		columns.Evaluate(factors)
		for offset := range columns.Length {
			values[columns.First+offset] = s.ComputeF(matrix[offset*s.LaneCount:], factors[offset*s.LaneCount:])
		}
	}
	reedsolomon.Range{Length: len(values)}.Interpolate(values)
	copy(polynomials.GetF(), values)
	return polynomials
}

// OpenColumns returns the encoded proof for the third seed.
func (a *Attempt) OpenColumns(polynomials *constraint.Polynomials, seed [32]byte) []byte {
	s, w := a.System, acquireWorkspace(a.System)
	defer w.release()
	a.loadPolynomials(w)
	a.loadSalts(w)
	proof, subtree := &constraint.Proof{Polynomials: *polynomials}, merkle.Tree(w.tree[:2*subtreeWidth])
	for coset, column := range a.NewChallenge(seed).DeriveColumns() {
		matrix := a.hashColumns(w, subtree.GetLevel(subtreeWidth), reedsolomon.GetEnclosingRange(column, subtreeWidth))
		subtree.FillParents(1)
		offset := column % subtreeWidth
		proof.Openings[coset] = constraint.Opening{
			Values: slices.Clone(matrix[offset*s.LaneCount:][:s.GetColumnLength()]),
			Salt:   w.salts[column*merkle.SaltSize:][:merkle.SaltSize],
			Path:   a.upperTree.AppendPath(subtree.AppendPath(nil, offset, 1), column/subtreeWidth, reedsolomon.CosetCount),
		}
	}
	return s.EncodeProof(proof)
}
