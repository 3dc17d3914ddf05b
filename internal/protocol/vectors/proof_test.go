package vectors

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/protocol/wire"
)

// newReferenceProof proves the fixture's ciphertext with the reference implementation.
func (f *fixture) newReferenceProof() *referenceProof {
	r := &referenceProof{
		reference: newReference(f.parameters), encryption: f.encryption,
		Transcript: validity.Transcript{
			Binding: f.round.HashRecord(f.hashCertificate(), f.record), CiphertextHash: f.record.CiphertextHash,
			ProjectionSeed: deriveSeed("proof seed", 1), WeightSeed: deriveSeed("proof seed", 2), ColumnSeed: deriveSeed("proof seed", 3),
		},
		randomness: validitytest.Randomness{Masks: deriveSeed("masks", 0), Polynomials: deriveSeed("polynomials", 0), Salts: deriveSeed("salts", 0)},
	}
	r.deriveMaskParameters()
	r.buildWitness()
	r.buildResiduals()
	r.commitWitness()
	r.computeProjections()
	r.computePolynomials()
	r.openColumns()
	return r
}

func (r *referenceProof) newUpload(statement *validity.Statement) *validitytest.Upload {
	padKey := func(key []int32) (padded [keyLength]int32) {
		copy(padded[:], key)
		return padded
	}
	return &validitytest.Upload{
		Statement: statement, Ciphertext: r.ciphertext, Noised: &encrypt.Noised{Values: r.roundedValues, Counts: r.noisedCounts},
		Opening: &encrypt.Opening{U: [headerDegree]int32(r.u), CommonKey: padKey(r.commonKey), Keys: mapValues(r.keys, padKey)},
	}
}

// checkProductProver expects the reference's messages from the product, with the same randomness.
// That covers the random values on which only zero knowledge depends.
func (r *referenceProof) checkProductProver(t *testing.T, statement *validity.Statement) {
	prover, err := validitytest.NewProver(r.newUpload(statement), r.Binding, validitytest.Strategy{KeepsTrueF: true, Randomness: &r.randomness})
	requireNoError(t, err)
	projections, projectionsErr := prover.ComputeProjections(r.ProjectionSeed)
	hash, hashErr := prover.ComputePolynomialHash(r.WeightSeed)
	proof, err := prover.OpenColumns(r.ColumnSeed)
	requireNoError(t, errors.Join(projectionsErr, hashErr, err))
	if prover.GetCommitment() != r.Commitment || projections != r.Projections || hash != r.PolynomialHash || !bytes.Equal(proof, r.proof) {
		t.Error("the product's messages differ from the reference's")
	}
}

// generateRepeatedColumn answers another third seed, whose last column repeats an earlier one.
func (r *referenceProof) generateRepeatedColumn(t *testing.T, statement *validity.Statement) object {
	other := *r
	for index := 0; ; index++ {
		other.ColumnSeed = deriveSeed("column seed", index)
		if columns := other.drawColumns(); slices.Index(columns, columns[openingCount-1]) < openingCount-1 {
			break
		}
	}
	other.openColumns()
	requireNoError(t, statement.Verify(&other.Transcript, other.ciphertext, other.proof))
	other.checkProductProver(t, statement)
	return object{"column_seed": other.ColumnSeed, "columns": other.openedColumns, "proof": other.proof}
}

func (f *fixture) generateProof(t *testing.T) object {
	r := f.newReferenceProof()
	statement, err := validity.NewStatement(f.parameters, f.committee.EncodedPublicKey)
	requireNoError(t, err)
	requireNoError(t, statement.Verify(&r.Transcript, r.ciphertext, r.proof))
	r.checkProductProver(t, statement)

	if expected := wire.Hash("validity transcript", wire.Func(func(c *wire.Codec) {
		c.Fixed(slices.Concat(r.Binding[:], r.Commitment[:], r.ProjectionSeed[:], r.Projections[:], r.WeightSeed[:], r.PolynomialHash[:]))
	})); r.Hash() != expected {
		t.Errorf("the transcript hash is %v, expected %v", r.Hash(), expected)
	}

	flipBit := func(data []byte, offset int, bit byte) []byte { return replaceByte(data, offset, data[offset]^bit) }
	var invalid []object
	for _, c := range []struct {
		name, cause, message string
		modified             []byte
	}{
		{"candidate out of range", "candidate", "projections", replaceByte(r.Projections[:], 1, byte(r.candidateCount))},
		{"second candidate out of range", "candidate", "projections", replaceByte(r.Projections[:], 2, byte(r.candidateCount))},
		{"nonzero padding after z", "padding", "projections", flipBit(r.Projections[:], validity.ProjectionsSize-1, 0x80)},
		{"another z", "sum of f", "projections", flipBit(r.Projections[:], 3, 1)},
		{"truncated", "bytes", "proof", r.proof[:len(r.proof)-1]},
		{"unknown version", "version", "proof", replaceByte(r.proof, 0, 2)},
		{"element not below p", "expected less than", "proof", slices.Concat(r.proof[:1], bytes.Repeat([]byte{0xff}, 7), r.proof[8:])},
		{"another g", "PolynomialHash", "proof", flipBit(r.proof, 1, 1)},
		{"another path", "Commitment", "proof", flipBit(r.proof, len(r.proof)-1, 1)},
	} {
		transcript, proof, original := r.Transcript, c.modified, r.proof
		if c.message == "projections" {
			transcript.Projections, proof, original = validity.Projections(c.modified), r.proof, r.Projections[:]
		}
		fields := object{"message": c.message, "edit": describeEdit(original, c.modified)}
		invalid = append(invalid, declareInvalid(t, c.name, statement.Verify(&transcript, r.ciphertext, proof), c.cause, fields))
	}
	return object{
		"parameters": object{
			"psi": psi, "projection_bound": r.projectionBound, "candidate_count": r.candidateCount, "row_count": len(r.rows),
			"bounds": mapValues(r.blocks, func(b block) int { return b.bound }), "residual_count": len(r.residuals),
		},
		"randomness": r.randomness, "transcript": r.Transcript, "proof": r.proof, "transcript_hash": r.Hash(),
		"repeated_column": r.generateRepeatedColumn(t, statement),
		"intermediate": object{
			"rounded_key": summarizeVector(r.roundedKey), "entries": summarizeVector(r.entries), "residuals": summarizeVector(r.projected[r.countStart:]),
			"p": summarizeVector(slices.Concat(r.rows...)), "mask_g": summarizeVector(slices.Concat(r.maskG[:]...)), "mask_f": summarizeVector(r.maskF),
			"first_column": r.columns[0], "first_leaf": r.tree[columnCount], "roots": r.tree[32:64],
			"selectors": summarizeVector(r.selectors), "candidates": r.candidates, "z": r.z,
			"weights": summarizeVector(r.weights), "alpha": summarizeVector(r.alpha), "linear": summarizeVector(r.linear),
			"l": summarizeVector(slices.Concat(r.linearRows...)), "g": summarizeVector(slices.Concat(r.g[:]...)), "f": summarizeVector(r.f), "columns": r.openedColumns,
		},
		"invalid_cases": invalid,
	}
}
