package prover_test

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/prover"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/protocol/wire"
)

var binding = wire.Digest{1}

func requireError(tb testing.TB, err, expected error) {
	tb.Helper()
	if !errors.Is(err, expected) {
		tb.Fatalf("the error is %v, expected %v", err, expected)
	}
}

func newWitness(tb testing.TB, slotCount, dimension int) (*validitytest.Upload, *prover.Witness) {
	p := latticetest.Derive(tb, latticetest.NewSpec(slotCount, dimension, 40_000))
	u := validitytest.NewFixture(tb, p, validitytest.NewPublicKey(p, binding)).Encrypt(tb, 0)
	witness, err := prover.NewWitness(u.Statement, u.Ciphertext, u.Noised, u.Opening)
	requireError(tb, err, nil)
	return u, witness
}

func sendSeed(p *prover.Prover, step int, seed validity.Seed) (answer []byte, err error) {
	switch step {
	case 0:
		projections, err := p.ComputeProjections(seed)
		return projections[:], err
	case 1:
		hash, err := p.ComputePolynomialHash(seed)
		return hash[:], err
	default:
		return p.OpenColumns(seed)
	}
}

// startProver returns a prover that has answered the zero seed in each of its first stepCount steps.
func startProver(t *testing.T, u *validitytest.Upload, witness *prover.Witness, stepCount int) (p *prover.Prover, answers [][]byte) {
	p, err := prover.New(u.Statement, binding, u.Ciphertext, witness)
	requireError(t, err, nil)
	for step := range stepCount {
		answer, err := sendSeed(p, step, validity.Seed{})
		if errors.Is(err, prover.ErrRestart) {
			return startProver(t, u, witness, stepCount)
		}
		requireError(t, err, nil)
		answers = append(answers, answer)
	}
	return p, answers
}

func TestProverAnswersOneSeedPerStep(t *testing.T) {
	u, witness := newWitness(t, 2, 3)
	for stepCount := range 4 {
		for step := range 3 {
			if step == stepCount {
				continue
			}
			p, answers := startProver(t, u, witness, stepCount)
			if p.IsErased() != (stepCount == 3) {
				t.Errorf("after %d steps, IsErased is %t", stepCount, p.IsErased())
			}
			expected := prover.ErrStepOrder
			if step < stepCount {
				expected = prover.ErrSecondSeed
				repeated, err := sendSeed(p, step, validity.Seed{})
				if err != nil || !bytes.Equal(repeated, answers[step]) || p.IsErased() != (stepCount == 3) {
					t.Errorf("after %d steps, step %d does not repeat its answer: error %v", stepCount, step, err)
				}
			}
			answer, err := sendSeed(p, step, validity.Seed{1})
			requireError(t, err, expected)
			if !p.IsErased() || bytes.Count(answer, []byte{0}) != len(answer) {
				t.Errorf("after %d steps, a refusal in step %d left secrets or gave an answer", stepCount, step)
			}
			if stepCount < 3 {
				_, err = sendSeed(p, stepCount, validity.Seed{})
				requireError(t, err, prover.ErrStepOrder)
			}
		}
	}
}

func TestRestartDisclosesNothingAndErases(t *testing.T) {
	u, _ := newWitness(t, 2, 3)
	u.AddToBody(0, 0, 1<<15) // no projection can be in range
	witness, err := prover.NewWitness(u.Statement, u.Ciphertext, u.Noised, u.Opening)
	requireError(t, err, nil)
	p, _ := startProver(t, u, witness, 0)
	projections, err := p.ComputeProjections(validity.GenerateSeed())
	requireError(t, err, prover.ErrRestart)
	if projections != (validity.Projections{}) || !p.IsErased() {
		t.Error("a restart returned projections or left secrets")
	}
}

func TestEraseClearsTheCopyOfTheWitness(t *testing.T) {
	u, witness := newWitness(t, 2, 3)
	p, _ := startProver(t, u, witness, 1)
	packed := p.GetPackedEntries()
	if p.Erase(); !p.IsErased() || len(packed) == 0 || slices.Max(packed) != 0 {
		t.Error("Erase left secrets")
	}
}

func TestSavedWitnessProvesAgainAndIsErased(t *testing.T) {
	u, witness := newWitness(t, 8, 4100)
	saved := wire.Marshal(witness)
	if len(saved) > 72_000 {
		t.Errorf("the witness has %d bytes, expected at most 72,000", len(saved))
	}
	first, _ := startProver(t, u, witness, 0)
	witness.Erase()
	u.Noised.Erase()
	u.Opening.Erase()
	if _, err := prover.New(u.Statement, binding, u.Ciphertext, witness); err == nil {
		t.Error("New accepted an erased witness")
	}

	requireError(t, wire.Unmarshal(saved, witness), nil)
	if text := fmt.Sprintf("%v %+v", witness, witness); strings.Contains(text, "[") {
		t.Errorf("a formatted witness has its contents: %.60s", text)
	}
	second, _ := startProver(t, u, witness, 0)
	if witness.Erase(); slices.Max(saved[4:]) != 0 {
		t.Error("Erase left the witness in the buffer from which it was decoded")
	}
	if first.GetCommitment() == second.GetCommitment() {
		t.Error("two attempts have one commitment, expected fresh randomness")
	}
	for _, p := range []*prover.Prover{first, second} {
		if transcript, proof, err := validitytest.RunExchange(p, binding, u.Ciphertext); !errors.Is(err, prover.ErrRestart) {
			requireError(t, errors.Join(err, u.Statement.Verify(transcript, u.Ciphertext, proof)), nil)
		}
	}
}

func TestMismatchedArgumentsAreRefused(t *testing.T) {
	u, witness := newWitness(t, 2, 3)
	other, _ := newWitness(t, 2, 3)
	if _, err := prover.New(u.Statement, binding, other.Ciphertext, witness); err == nil {
		t.Error("New accepted the witness of another ciphertext")
	}
	_, err := prover.NewWitness(u.Statement, other.Ciphertext, u.Noised, u.Opening)
	requireError(t, err, prover.ErrWitnessRange)
	for name, edit := range map[string]func(*validitytest.Upload){
		"ciphertext": func(u *validitytest.Upload) { u.Ciphertext = nil },
		"noised":     func(u *validitytest.Upload) { u.Noised = new(encrypt.Noised) },
		"opening":    func(u *validitytest.Upload) { u.Opening = new(encrypt.Opening) },
	} {
		edited := *u
		edit(&edited)
		if _, _, err := edited.Prove(binding); err == nil || errors.Is(err, prover.ErrWitnessRange) {
			t.Errorf("empty %s: the error is %v, expected one about its shape", name, err)
		}
	}
}

func measureLiveHeap() int {
	runtime.GC()
	runtime.GC() // the second collection empties the pools
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestWaitingProverHoldsLittleMemory(t *testing.T) {
	const proverCount = 10
	u, witness := newWitness(t, 8, 4100)
	before := measureLiveHeap()
	var provers []*prover.Prover
	for range proverCount {
		p, _ := startProver(t, u, witness, 2)
		provers = append(provers, p)
	}
	waitingSize := (measureLiveHeap() - before) / proverCount
	if waitingSize > 320<<10 {
		t.Errorf("a waiting prover holds %d bytes, expected at most 320 KiB", waitingSize)
	}
	runtime.KeepAlive(provers)
}

// FuzzWitness checks that a damaged witness never yields a proof that is evidence against its meter.
func FuzzWitness(f *testing.F) {
	u, witness := newWitness(f, 2, 3)
	saved := wire.Marshal(witness)
	f.Add([]byte{}, uint16(0))
	f.Add([]byte{1}, uint16(3))
	f.Add([]byte{1}, uint16(37))
	f.Add(bytes.Repeat([]byte{0xff}, 100), uint16(1000))
	f.Add([]byte{0x7f}, uint16(len(saved)-8))
	f.Fuzz(func(t *testing.T, difference []byte, offset uint16) {
		damaged, decoded := bytes.Clone(saved), new(prover.Witness)
		for index, value := range difference {
			damaged[(int(offset)+index)%len(damaged)] ^= value
		}
		if wire.Unmarshal(damaged, decoded) != nil {
			return
		}
		p, err := prover.New(u.Statement, binding, u.Ciphertext, decoded)
		if err != nil {
			return
		}
		if transcript, proof, err := validitytest.RunExchange(p, binding, u.Ciphertext); err == nil {
			requireError(t, u.Statement.Verify(transcript, u.Ciphertext, proof), nil)
		}
	})
}
