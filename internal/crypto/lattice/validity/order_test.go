package validity_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/internal/constraint"
	"blindcohort/internal/crypto/lattice/validity/internal/field"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/protocol/wire"
)

// exchange is an attempt of the dishonest prover that a test runs step by step.
type exchange struct {
	*testing.T
	validity.Transcript
	upload *upload
	prover *validitytest.Prover
}

func startExchange(t *testing.T, u *upload, s strategy) *exchange {
	dishonest, err := validitytest.NewProver(u, binding, s)
	requireNoError(t, err)
	return &exchange{T: t, upload: u, prover: dishonest, Transcript: validity.Transcript{
		Binding: binding, CiphertextHash: sha256.Sum256(u.Ciphertext), Commitment: dishonest.GetCommitment(),
		ProjectionSeed: validity.GenerateSeed(), WeightSeed: validity.GenerateSeed(), ColumnSeed: validity.GenerateSeed(),
	}}
}

func (e *exchange) answerTwoSeeds() {
	var err error
	e.Projections, err = e.prover.ComputeProjections(e.ProjectionSeed)
	requireNoError(e, err)
	e.PolynomialHash, err = e.prover.ComputePolynomialHash(e.WeightSeed)
	requireNoError(e, err)
}

func (e *exchange) openAndVerify() error {
	proof, err := e.prover.OpenColumns(e.ColumnSeed)
	requireNoError(e, err)
	return e.upload.Statement.Verify(&e.Transcript, e.upload.Ciphertext, proof)
}

func TestMasksChosenAfterTheFirstSeedAreRefused(t *testing.T) {
	f := newFixture(t, newSmallSpec())
	u, system := newHalfModulusUpload(t, f), f.Statement.GetSystem()
	for _, isTreeRebuilt := range []bool{false, true} {
		var corrections [constraint.ProjectionCount]uint64
		e := startExchange(t, u, strategy{KeepsTrueF: true, EditBits: func(entries []uint64) {
			lastMasks := system.Masks.Slice(entries)[system.Masks.Length-len(corrections):]
			field.MultiplyAdd(lastMasks, lastMasks, corrections[:], field.NewMultiplier(field.Modulus-1))
		}})
		masked, _, err := e.prover.Attempt.ComputeProjections(e.ProjectionSeed)
		requireNoError(t, err)
		corrections = masked.Z // every z becomes zero
		if isTreeRebuilt {
			e.prover.Attempt.Commit()
			e.prover.Attempt.Commitment = e.Commitment
		}
		if e.answerTwoSeeds(); !e.prover.AreProjectionsInRange {
			t.Fatal("the projections are out of range, expected the new masks to cancel them")
		}
		expectError(t, fmt.Sprint("isTreeRebuilt ", isTreeRebuilt), e.openAndVerify(), validity.ErrHashMismatch)
	}
}

// A false f can be correct on any 1,088 columns, so it must be fixed before the third seed.
func TestFChosenAfterTheThirdSeedIsRefused(t *testing.T) {
	e := startExchange(t, newHalfModulusUpload(t, newFixture(t, newSmallSpec())), strategy{})
	e.answerTwoSeeds()
	expectError(t, "f that is correct on 1,088 columns", e.openAndVerify(), validity.ErrColumnF)

	e.prover.Polynomials = e.prover.Attempt.ComputePolynomials(e.ProjectionSeed, constraint.Candidates(e.Projections[1:]), e.WeightSeed)
	columns, trueF := e.chooseColumnSeed(false), *e.prover.Polynomials
	for opening := range columns {
		*e.prover.Polynomials = trueF
		requireNoError(t, e.prover.CorrectSum(e.WeightSeed, slices.Delete(slices.Clone(columns[:]), opening, opening+1)))
		e.PolynomialHash = e.prover.Polynomials.Hash()
		expectError(t, fmt.Sprint("f that is false only in opening ", opening), e.openAndVerify(), validity.ErrColumnF)
	}

	*e.prover.Polynomials = trueF
	requireNoError(t, e.prover.CorrectSum(e.WeightSeed, columns[:]))
	expectError(t, "f that is correct on the opened columns", e.openAndVerify(), validity.ErrHashMismatch)
	e.PolynomialHash = e.prover.Polynomials.Hash()
	expectError(t, "the same f, had the seed been disclosed early", e.openAndVerify(), nil)
}

func TestWrongGIsRefused(t *testing.T) {
	e := startExchange(t, newFixture(t, newSmallSpec()).Encrypt(t, 0), strategy{})
	e.answerTwoSeeds()
	g := e.prover.Polynomials.GetG(0)
	g[len(g)-1] = field.Add(g[len(g)-1], 1)
	e.PolynomialHash = e.prover.Polynomials.Hash()
	expectError(t, "g", e.openAndVerify(), validity.ErrColumnG)
}

// provedUpload is a valid argument list of Verify.
type provedUpload struct {
	statement         *validity.Statement
	transcript        validity.Transcript
	ciphertext, proof []byte
}

func newProvedUpload(tb testing.TB) *provedUpload {
	u := newFixture(tb, newSpec(2, 3, 1000)).Encrypt(tb, 0)
	transcript, proof, err := u.Prove(binding)
	requireNoError(tb, err)
	return &provedUpload{u.Statement, *transcript, u.Ciphertext, proof}
}

func (p *provedUpload) verifyEdited(edit func(*provedUpload)) error {
	edited := &provedUpload{p.statement, p.transcript, bytes.Clone(p.ciphertext), bytes.Clone(p.proof)}
	edit(edited)
	return edited.statement.Verify(&edited.transcript, edited.ciphertext, edited.proof)
}

func TestChangedMessagesAreRefused(t *testing.T) {
	valid := newProvedUpload(t)
	const polynomialsEnd = 1 + (constraint.PolynomialsLength*50+63)/64*8
	setFirstElement := func(data []byte) { // to p
		copy(data, []byte{0x01, 0xc0, 0xff, 0xff, 0xff, 0xff, data[6] | 0x03})
	}
	for _, c := range []struct {
		name     string
		edit     func(*provedUpload)
		expected error
	}{
		{"no change", func(*provedUpload) {}, nil},
		{"replay for a new first seed", func(p *provedUpload) { p.transcript.ProjectionSeed[0]++ }, validity.ErrEquation},
		{"replay for a new second seed", func(p *provedUpload) { p.transcript.WeightSeed[0]++ }, validity.ErrEquation},
		{"replay for a new third seed", func(p *provedUpload) { p.transcript.ColumnSeed[0]++ }, validity.ErrHashMismatch},
		{"record of another meter", func(p *provedUpload) { p.transcript.Binding[0]++ }, validity.ErrHashMismatch},
		{"another projection", func(p *provedUpload) { p.transcript.Projections[1+constraint.MaskGroupCount] ^= 1 }, validity.ErrEquation},
		{"another candidate", func(p *provedUpload) { p.transcript.Projections[1] = 1 - min(p.transcript.Projections[1], 1) }, validity.ErrEquation},
		{"another second candidate", func(p *provedUpload) { p.transcript.Projections[2] = 1 - min(p.transcript.Projections[2], 1) }, validity.ErrEquation},
		{"another public key", func(p *provedUpload) { p.statement = newFixture(t, newSpec(2, 3, 1000)).Statement }, validity.ErrEquation},
		{"corrupted ciphertext", func(p *provedUpload) { p.ciphertext[100] ^= 1 }, validity.ErrHashMismatch},
		{"signed ciphertext with padding", func(p *provedUpload) {
			p.ciphertext[len(p.ciphertext)-1] |= 0x80
			p.transcript.CiphertextHash = sha256.Sum256(p.ciphertext)
		}, validity.ErrMalformed},
		{"truncated proof", func(p *provedUpload) { p.proof = p.proof[:len(p.proof)-1] }, validity.ErrMalformed},
		{"trailing byte", func(p *provedUpload) { p.proof = append(p.proof, 0) }, validity.ErrMalformed},
		{"proof version", func(p *provedUpload) { p.proof[0]++ }, validity.ErrMalformed},
		{"padding after f", func(p *provedUpload) { p.proof[polynomialsEnd-1] |= 0x80 }, validity.ErrMalformed},
		{"coefficient of p", func(p *provedUpload) { setFirstElement(p.proof[1:]) }, validity.ErrMalformed},
		{"column value of p", func(p *provedUpload) { setFirstElement(p.proof[polynomialsEnd:]) }, validity.ErrMalformed},
	} {
		expectError(t, c.name, valid.verifyEdited(c.edit), c.expected)
	}

	for name, edit := range map[string]func(*validity.Projections){
		"projections version":    func(p *validity.Projections) { p[0]++ },
		"candidate out of range": func(p *validity.Projections) { p[1] = byte(valid.statement.GetSizes().CandidateCount) },
		"padding after z":        func(p *validity.Projections) { p[len(p)-1] |= 0x80 },
	} {
		expectError(t, name, valid.verifyEdited(func(p *provedUpload) {
			edit(&p.transcript.Projections)
			expectError(t, name, p.statement.CheckProjections(&p.transcript.Projections), validity.ErrMalformed)
		}), validity.ErrMalformed)
	}
}

// A replica that skipped a step would verify against a seed that the prover knew in advance.
func TestUnsetSeedIsRefused(t *testing.T) {
	u := newFixture(t, newSpec(2, 3, 1000)).Encrypt(t, 0)
	for step := range 3 {
		e := startExchange(t, u, strategy{})
		*[]*validity.Seed{&e.ProjectionSeed, &e.WeightSeed, &e.ColumnSeed}[step] = validity.Seed{}
		e.answerTwoSeeds()
		if err := e.openAndVerify(); err == nil || errors.Is(err, validity.ErrEquation) {
			t.Errorf("step %d: the error is %v, expected a refusal that is no evidence", step, err)
		}
	}
}

func isCorruptionError(err error) bool {
	return errors.Is(err, validity.ErrMalformed) || errors.Is(err, validity.ErrHashMismatch)
}

func TestCorruptedProofIsNeitherAcceptedNorEvidence(t *testing.T) {
	t.Parallel()
	valid, step := newProvedUpload(t), 1
	if testing.Short() {
		step = 13
	}
	for offset := 0; offset < len(valid.proof); offset += step {
		if err := valid.verifyEdited(func(p *provedUpload) { p.proof[offset] ^= 1 << (offset % 8) }); !isCorruptionError(err) {
			t.Fatalf("offset %d: the error is %v, expected ErrMalformed or ErrHashMismatch", offset, err)
		}
	}
}

func TestTranscriptHashCoversWhatTheMeterSent(t *testing.T) {
	var transcript validity.Transcript
	hashes := map[wire.Digest]bool{transcript.Hash(): true}
	for index, first := range []*byte{
		&transcript.Binding[0], &transcript.Commitment[0], &transcript.ProjectionSeed[0],
		&transcript.Projections[len(transcript.Projections)-1], &transcript.WeightSeed[0], &transcript.PolynomialHash[0],
	} {
		*first = 1
		if hashes[transcript.Hash()] = true; len(hashes) != index+2 {
			t.Fatalf("field %d does not change the hash", index)
		}
	}
}

// FuzzVerify applies differences to a valid proof, and removes bytes from its end.
func FuzzVerify(f *testing.F) {
	valid := newProvedUpload(f)
	f.Add([]byte{}, []byte{}, uint16(0), uint16(0))
	f.Add([]byte{0, 0xff}, []byte{}, uint16(0), uint16(0))
	f.Add([]byte{}, []byte{0xff, 0xff, 0xff}, uint16(9900), uint16(1))
	f.Fuzz(func(t *testing.T, projectionsDifference, proofDifference []byte, offset, removedCount uint16) {
		applyDifference := func(data, difference []byte) {
			for index, value := range difference[:min(len(difference), len(data))] {
				data[index] ^= value
			}
		}
		var areProjectionsChanged, isProofChanged bool
		err := valid.verifyEdited(func(p *provedUpload) {
			applyDifference(p.transcript.Projections[:], projectionsDifference)
			applyDifference(p.proof[int(offset)%len(p.proof):], proofDifference)
			p.proof = p.proof[:len(p.proof)-int(removedCount)%len(p.proof)]
			areProjectionsChanged, isProofChanged = p.transcript != valid.transcript, !bytes.Equal(p.proof, valid.proof)
		})
		if (err != nil) != (areProjectionsChanged || isProofChanged) || isProofChanged && !isCorruptionError(err) {
			t.Fatalf("the error is %v with areProjectionsChanged %t and isProofChanged %t", err, areProjectionsChanged, isProofChanged)
		}
	})
}
