package validitytest

import (
	"slices"
	"sync"

	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/internal/constraint"
	"blindcohort/internal/crypto/lattice/validity/internal/field"
	"blindcohort/internal/crypto/lattice/validity/internal/proving"
	"blindcohort/internal/crypto/lattice/validity/internal/reedsolomon"
	"blindcohort/internal/protocol/wire"
)

// Strategy varies a [Prover]. The zero value is the strongest one for an arbitrary invalid upload.
type Strategy struct {
	// KeepsTrueF sends f as an honest prover computes it. Otherwise the prover corrects the sum of f,
	// in such a way that f stays correct on as many columns as its degree allows.
	KeepsTrueF bool
	// EditEntries changes the witness before its bits are computed, and EditBits after that and after
	// the masks are drawn. Each may be nil, and is called once per step.
	EditEntries, EditBits func(entries []uint64)
	// Randomness, unless nil, replaces the fresh keys of the attempt.
	Randomness *Randomness
}

// Randomness holds the keys from which a prover draws its random values.
type Randomness = proving.Randomness

// Prover has the methods of prover.Prover, but checks no bound and answers any seed. If no candidate
// mask fits, it sends the low bits of its projections. It is not safe for concurrent use.
type Prover struct {
	// Attempt and Polynomials let the tests of package validity deviate between steps.
	Attempt     proving.Attempt
	Polynomials *constraint.Polynomials
	// AreProjectionsInRange reports whether the answer to the first seed was true.
	AreProjectionsInRange bool

	strategy    Strategy
	firstSeed   validity.Seed
	projections *constraint.Projections // as the verifier decodes them
}

// NewProver commits to the claimed secrets of upload. It retains only upload.Ciphertext.
func NewProver(upload *Upload, binding wire.Digest, strategy Strategy) (*Prover, error) {
	system := upload.Statement.GetSystem()
	var witness []uint64
	err := proving.VisitEntries(system, upload.Ciphertext, upload.Noised, upload.Opening, func(entries []uint64) {
		witness = slices.Clone(entries[:system.Masks.Start])
	})
	if err != nil {
		return nil, err
	}
	p := &Prover{strategy: strategy, Attempt: proving.Attempt{
		System: system, Binding: binding, Ciphertext: upload.Ciphertext, Randomness: proving.GenerateRandomness(),
		LoadEntries: func(entries []uint64) {
			copy(entries, witness)
			if strategy.EditEntries != nil {
				strategy.EditEntries(entries)
			}
			proving.FillBits(system.Shape, entries)
			if strategy.EditBits != nil {
				strategy.EditBits(entries)
			}
		},
	}}
	if strategy.Randomness != nil {
		p.Attempt.Randomness = *strategy.Randomness
	}
	p.Attempt.Commit()
	return p, nil
}

// GetCommitment returns the first message.
func (p *Prover) GetCommitment() wire.Digest { return p.Attempt.Commitment }

// ComputeProjections answers the first seed.
func (p *Prover) ComputeProjections(seed validity.Seed) (validity.Projections, error) {
	masked, isInRange, err := p.Attempt.ComputeProjections(seed)
	if err != nil {
		return validity.Projections{}, err
	}
	message, _ := masked.Encode()
	p.firstSeed, p.AreProjectionsInRange = seed, isInRange
	p.projections, err = p.Attempt.System.ParseProjections(&message)
	return message, err
}

// ComputePolynomialHash answers the second seed.
func (p *Prover) ComputePolynomialHash(seed validity.Seed) (wire.Digest, error) {
	p.Polynomials = p.Attempt.ComputePolynomials(p.firstSeed, p.projections.Candidates, seed)
	if !p.strategy.KeepsTrueF {
		if err := p.correctSum(seed, getSpreadVanishingPolynomial()); err != nil {
			return wire.Digest{}, err
		}
	}
	return p.Polynomials.Hash(), nil
}

// OpenColumns answers the third seed.
func (p *Prover) OpenColumns(seed validity.Seed) ([]byte, error) {
	return p.Attempt.OpenColumns(p.Polynomials, seed), nil
}

// Erase does nothing: a dishonest prover has no privacy to protect.
func (p *Prover) Erase() {}

// CorrectSum gives f the sum that the verifier expects for the second seed, and keeps its values at
// columns, of which there may be one fewer than f has coefficients.
func (p *Prover) CorrectSum(seed validity.Seed, columns []int) error {
	return p.correctSum(seed, newVanishingPolynomial(columns))
}

func (p *Prover) correctSum(seed validity.Seed, vanishing []uint64) error {
	system := p.Attempt.System
	w := system.AcquireWorkspace()
	defer w.Release()
	if err := w.DecodeCiphertext(p.Attempt.Ciphertext); err != nil {
		return err
	}
	weights, f := p.Attempt.NewChallenge(seed).DeriveWeights(system.Shape), p.Polynomials.GetF()
	constant := w.CombineWithConstant(w.AcquireMatrix()[:system.EntryCount], p.Attempt.NewChallenge(p.firstSeed), p.projections, weights)
	deficit := field.Subtract(constant, reedsolomon.SumOverH(f))
	scale := field.Multiply(deficit, field.Invert(reedsolomon.SumOverH(vanishing)))
	field.MultiplyAdd(f[:len(vanishing)], f, vanishing, field.NewMultiplier(scale))
	return nil
}

// getSpreadVanishingPolynomial vanishes on the same number of columns in each stratum, within one.
var getSpreadVanishingPolynomial = sync.OnceValue(func() []uint64 {
	columns := make([]int, reedsolomon.ProductCoefficientCount-1)
	for index := range columns {
		columns[index] = index%reedsolomon.StratumCount*reedsolomon.StratumLength + index/reedsolomon.StratumCount
	}
	return newVanishingPolynomial(columns)
})

func newVanishingPolynomial(columns []int) []uint64 {
	product := []uint64{1}
	for _, column := range columns {
		shifted, negatedPoint := slices.Concat([]uint64{0}, product), field.Subtract(0, reedsolomon.GetColumnPoint(column))
		field.MultiplyAdd(shifted[:len(product)], shifted, product, field.NewMultiplier(negatedPoint))
		product = shifted
	}
	return product
}
