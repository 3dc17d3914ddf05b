package lattice

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"blindcohort/internal/crypto/lattice/internal/body"
	"blindcohort/internal/crypto/lattice/internal/header"
)

var (
	// ErrNeedMoreShares means that no AgreementQuorum decryption shares were found to agree. The
	// call may be repeated when more shares have arrived.
	ErrNeedMoreShares = header.ErrNeedMoreShares
	// ErrCanary means that a canary did not decrypt to zero: a ciphertext, a deal or the sum is
	// malformed, and no release share may be issued.
	ErrCanary = errors.New("a canary did not decrypt to zero")
	// ErrNorm means that a total is longer than its count allows.
	ErrNorm = errors.New("total exceeds the norm that its count allows")
)

// GateShareSize returns the size of a decryption share of the canaries and counts.
func (p *Parameters) GateShareSize() int { return p.header.GateShareFormat.MessageSize() }

// MaxReleaseShareSize returns the size of a decryption share of all slots.
func (p *Parameters) MaxReleaseShareSize() int {
	format := p.header.NewResidueFormat(p.spec.SlotCount * p.header.SlotLength())
	return format.MessageSize()
}

// DecodeTotals returns the noised total of each slot that passed, and nil for the others. shares
// maps a member index to its release share, which may be arbitrary bytes. Of m well-formed shares,
// (m - Threshold) / 2 may be wrong, as long as AgreementQuorum are correct. If no slot passed, no
// share is needed.
func (p *Parameters) DecodeTotals(sum *Sum, passed []bool, shares map[int][]byte) ([][]int32, error) {
	if sum.parameters.spec != p.spec {
		return nil, fmt.Errorf("sum is for %+v, expected %+v", sum.parameters.spec, p.spec)
	}
	format, err := p.header.NewReleaseShareFormat(passed)
	if err != nil {
		return nil, err
	}
	totals := make([][]int32, p.spec.SlotCount)
	if !slices.Contains(passed, true) {
		return totals, nil
	}
	unmask, err := p.header.Reconstruct(&format, shares)
	if err != nil {
		return nil, err
	}
	offset := 0
	for slot, isPassed := range passed {
		if isPassed {
			totals[slot] = p.decodeSlot(sum, slot, unmask.Slice(offset, offset+p.header.SlotLength()))
			offset += p.header.SlotLength()
		}
	}
	return totals, nil
}

// decodeSlot decrypts the summed key of slot, given its coefficients of c1*s + flooding, and
// decrypts the summed body with it.
func (p *Parameters) decodeSlot(sum *Sum, slot int, unmask header.Residues) []int32 {
	packedKey, packedBody := p.getSlot(sum.slots, slot)
	c0 := make([]uint64, p.header.SlotLength())
	p.header.KeyFormat.Unpack(c0, packedKey)
	var key [body.KeyLength]int32
	p.header.UnpackKey(&key, p.header.DecodeMessage(c0, unmask))

	masked, mask := make([]uint64, p.spec.Dimension), make([]uint64, p.spec.Dimension)
	p.body.Format.Unpack(masked, packedBody)
	p.body.ComputeMask(mask, &key, new(body.Scratch))
	total, unusedBits := make([]int32, p.spec.Dimension), 32-p.body.Format.Width()
	for index := range total {
		total[index] = int32(masked[index]-mask[index]) << unusedBits >> unusedBits
	}
	return total
}

// CheckTotalNorm returns [ErrNorm] if total is longer than the clipped updates of its group and the
// noise of contributorCount meters can explain. noisedCount is in units of 1/ClipNorm. An honest
// total fails with probability below 2^-50.
func (p *Parameters) CheckTotalNorm(total []int32, noisedCount int64, contributorCount int) error {
	if len(total) != p.spec.Dimension {
		return fmt.Errorf("total has %d values, expected Dimension %d", len(total), p.spec.Dimension)
	}
	var squaredNorm int64
	for _, value := range total {
		square := int64(value) * int64(value)
		squaredNorm = min(squaredNorm, math.MaxInt64-square) + square // saturates
	}
	// The true count, in units of 1/ClipNorm, bounds the norm of the updates. The sigmas cover the
	// noise on that count and the norm of the noise on the total.
	sigmaCount := 2*header.TailFactor + math.Sqrt(float64(p.spec.Dimension))
	count := min(noisedCount, int64(contributorCount)*int64(p.ClipNorm()))
	limit := float64(count) + float64(sigmaCount*p.computeTotalSigma(contributorCount))
	if norm := math.Sqrt(float64(squaredNorm)); !(norm <= limit) {
		return fmt.Errorf("%w: norm is %.0f, limit is %.0f for noisedCount %d", ErrNorm, norm, limit, noisedCount)
	}
	return nil
}
