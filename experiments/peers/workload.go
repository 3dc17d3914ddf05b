//go:build amd64 || arm64

package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"blindcohort/experiments/bgv"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
)

const (
	rosterSize         = 40_000
	slotCount          = 8
	missingHolderCount = 30
	// batchSize is the number of contributions after which the contenders alternate.
	batchSize = 16
	// tailFactor is the number of sigmas of summed privacy noise that a total has room for.
	tailFactor = 8.5
)

// plaintext is one noised contribution, in the forms that the contenders take.
type plaintext struct {
	noised *encrypt.Noised
	values []int32 // all slots, concatenated
}

// contender is one scheme during one round. It records the times of setUpKeys and decryptTotals,
// which span several parties, and the caller records those of encrypt and add.
type contender interface {
	setUpKeys(availableHolders []int) error
	encrypt(p plaintext) (upload []byte, err error)
	add(upload []byte) error
	decryptTotals(availableHolders []int) ([]int32, error)
	getRecorder() *recorder
}

func (r *recorder) getRecorder() *recorder { return r }

// workload is what all rounds share.
type workload struct {
	options
	parameters *lattice.Parameters
	totalBound int // the largest magnitude of a total of rosterSize contributions
	bgvScheme  *bgv.Scheme
	manifest   *manifestFixture
}

func newWorkload(o options) (*workload, error) {
	manifest, err := newManifestFixture()
	if err != nil {
		return nil, err
	}
	spec := manifest.round.Task.Policy.GetLatticeSpec(rosterSize)
	spec.Dimension = o.dimension
	p, err := lattice.Derive(spec)
	if err != nil {
		return nil, err
	}
	encrypt.NewEphemeral(p) // builds the tables that a process keeps across rounds

	w := &workload{options: o, parameters: p, manifest: manifest}
	w.totalBound = rosterSize*p.GetCoordinateBound() + int(tailFactor*p.GetNoiseSigma()*math.Sqrt(rosterSize))
	w.bgvScheme, err = bgv.NewScheme(bgv.Config{
		ValueCount: w.getValueCount(), TotalBound: w.totalBound, MaxContributorCount: rosterSize,
		HolderCount: lattice.CommitteeSize, Threshold: lattice.Threshold,
	})
	return w, err
}

func (w *workload) getValueCount() int { return slotCount * w.dimension }

// newContribution returns a random update of nearly the clip norm. Group sizes halve from slot to slot.
func (w *workload) newContribution() encrypt.Contribution {
	p := w.parameters
	values, bound := make([]int32, w.dimension), float64(p.GetCoordinateBound())
	sigma, remainingSquare := float64(p.GetClipNorm())/math.Sqrt(float64(w.dimension)), float64(p.GetClipNorm()*p.GetClipNorm())
	for index := range values {
		value := max(-bound, min(bound, math.Round(sigma*rand.NormFloat64())))
		if remainingSquare -= value * value; remainingSquare < 0 {
			break
		}
		values[index] = int32(value)
	}
	return encrypt.Contribution{Slot: min(int(rand.ExpFloat64()/math.Ln2), slotCount-1), Weight: 1, Values: values}
}

// runRound runs one round of every contender and returns their recorders, the lattice scheme's first.
func (w *workload) runRound() ([]*recorder, error) {
	product := &latticeContender{recorder: newRecorder("lattice"), parameters: w.parameters}
	contenders := []contender{product, &bgvContender{recorder: newRecorder("Lattigo BGV"), scheme: w.bgvScheme}}
	if w.paillierBits != 0 {
		contenders = append(contenders, &paillierContender{recorder: newRecorder("Paillier"), workload: w})
	}
	availableHolders := rand.Perm(lattice.CommitteeSize)[missingHolderCount:]
	if err := runEach(contenders, func(c contender) error { return c.setUpKeys(availableHolders) }); err != nil {
		return nil, err
	}

	// The product's encryption adds rounding errors to its plaintext, so it has its own expected totals.
	expected, expectedRounded, order := make([]int32, w.getValueCount()), make([]int32, w.getValueCount()), slices.Clone(contenders)
	for remaining := w.contributionCount; remaining > 0; remaining -= batchSize {
		batch := make([]plaintext, min(remaining, batchSize))
		for index := range batch {
			noised, err := product.addNoise(w.newContribution())
			if err != nil {
				return nil, err
			}
			batch[index] = plaintext{noised: noised, values: slices.Concat(noised.Values...)}
			addValues(expected, batch[index].values)
		}
		proofPlaintext := batch[0].noised.Clone()
		rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		if err := runEach(order, func(c contender) error { return uploadBatch(c, batch) }); err != nil {
			return nil, err
		}
		for _, p := range batch {
			addValues(expectedRounded, slices.Concat(p.noised.Values...))
		}
		if err := errors.Join(product.checkBatch(), product.measureProof(proofPlaintext)); err != nil {
			return nil, err
		}
	}

	if err := errors.Join(
		runEach(contenders[:1], func(c contender) error { return checkTotals(c, availableHolders, expectedRounded) }),
		runEach(contenders[1:], func(c contender) error { return checkTotals(c, availableHolders, expected) }),
	); err != nil {
		return nil, err
	}
	product.separateHashTime()
	var recorders []*recorder
	for _, c := range contenders {
		recorders = append(recorders, c.getRecorder())
	}
	return recorders, w.manifest.verify(product.recorder)
}

func addValues(sums, values []int32) {
	for index, value := range values {
		sums[index] += value
	}
}

func runEach(contenders []contender, step func(contender) error) error {
	for _, c := range contenders {
		if err := step(c); err != nil {
			return fmt.Errorf("%s: %w", c.getRecorder().name, err)
		}
	}
	return nil
}

// uploadBatch encrypts the batch and then adds it, each upload from a receive buffer that is in cache.
func uploadBatch(c contender, batch []plaintext) error {
	r := c.getRecorder()
	uploads := make([][]byte, len(batch))
	for index, p := range batch {
		stop := r.startTimer(encryptTime)
		upload, err := c.encrypt(p)
		stop()
		if err != nil {
			return err
		}
		r.recordSize(uploadSize, len(upload))
		uploads[index] = upload
	}
	var received []byte
	for _, upload := range uploads {
		received = append(received[:0], upload...)
		stop := r.startTimer(addTime)
		err := c.add(received)
		stop()
		if err != nil {
			return err
		}
	}
	return nil
}

func checkTotals(c contender, availableHolders []int, expected []int32) error {
	totals, err := c.decryptTotals(availableHolders)
	if err != nil {
		return err
	}
	if len(totals) != len(expected) {
		return fmt.Errorf("%d totals, expected %d", len(totals), len(expected))
	}
	for index, total := range totals {
		if total != expected[index] {
			return fmt.Errorf("total %d is %d, expected %d", index, total, expected[index])
		}
	}
	return nil
}
