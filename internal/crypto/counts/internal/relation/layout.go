// Package relation has what the prover and the verifier of the count proof share: the digits of a count, the
// encoding and the challenges. Symbols are those of docs/spec/wire/counts.md.
package relation

import (
	"fmt"

	"blindcohort/internal/crypto/counts/internal/group"
	"blindcohort/internal/crypto/lattice"
)

const (
	// MaxRadix bounds the degree of the digit check. A false digit passes for at most that many challenges.
	MaxRadix = 8
	// MaxDigitCount bounds the digits of one count.
	MaxDigitCount = 10
	// ChallengeBits is the size of the challenge c, for an error of MaxRadix / 2^131 = 2^-128.
	ChallengeBits = 131
	// ResponseSize is the size in bytes of a digit's mask and response.
	ResponseSize = 18
)

// Layout writes a count as Min plus the sum of DigitWeights[k] times a digit below Radix. The sums are
// exactly the integers from Min to Max.
type Layout struct {
	SlotCount, Radix int
	Min, Max         int64
	DigitWeights     []int64
}

// ChooseRoundLayout returns the layout for the bounds that the upload proof enforces on a count.
func ChooseRoundLayout(p *lattice.Parameters) (Layout, error) {
	margin := int64(p.GetCountMargin())
	return ChooseLayout(p.GetSpec().SlotCount, -margin, int64(p.GetClipNorm())+margin)
}

// ChooseLayout returns the layout with the smallest encoding, and then the smallest radix. Its Max is upper,
// and its Min is less than Radix - 1 below lower.
func ChooseLayout(slotCount int, lower, upper int64) (Layout, error) {
	var best Layout
	for radix := int64(2); radix <= MaxRadix; radix++ {
		weightSum := (upper - lower + radix - 2) / (radix - 1)
		layout := Layout{SlotCount: slotCount, Radix: int(radix), Min: upper - weightSum*(radix-1), Max: upper}
		for power := int64(1); weightSum > 0; power, weightSum = power*radix, weightSum-power {
			layout.DigitWeights = append(layout.DigitWeights, min(power, weightSum))
		}
		if len(layout.DigitWeights) <= MaxDigitCount && (best.Radix == 0 || layout.GetSize() < best.GetSize()) {
			best = layout
		}
	}
	if best.Radix == 0 {
		return Layout{}, fmt.Errorf("counts from %d to %d need more than %d digits of radix %d", lower, upper, MaxDigitCount, MaxRadix)
	}
	return best, nil
}

// CountDigits returns the number of digits of all slots.
func (l *Layout) CountDigits() int { return l.SlotCount * len(l.DigitWeights) }

// GetSize returns the size of encrypted counts, with their proof.
func (l *Layout) GetSize() int {
	return group.ElementSize*(l.SlotCount+l.Radix+6) + ResponseSize*l.CountDigits()
}

// Fields are the parts of encrypted counts, in the order of the encoding.
type Fields struct {
	Ciphertext           []byte // R, and V for each slot
	DigitCommitment      []byte // B
	MaskCommitment       []byte // A
	PolynomialCommitment []byte // T
	DigitResponses       []byte // z for each digit
	RandomnessResponse   []byte // z_r
	OpeningCommitment    []byte // U
	OpeningResponses     []byte // f_1 to f_Radix
}

// SplitFields returns the parts of encrypted, which must have the layout's size. They alias it.
func (l *Layout) SplitFields(encrypted []byte) Fields {
	cutPrefix := func(size int) (prefix []byte) {
		prefix, encrypted = encrypted[:size:size], encrypted[size:]
		return prefix
	}
	const size = group.ElementSize
	return Fields{
		Ciphertext: cutPrefix(size * (l.SlotCount + 1)), DigitCommitment: cutPrefix(size),
		MaskCommitment: cutPrefix(size), PolynomialCommitment: cutPrefix(size),
		DigitResponses: cutPrefix(ResponseSize * l.CountDigits()), RandomnessResponse: cutPrefix(size),
		OpeningCommitment: cutPrefix(size), OpeningResponses: cutPrefix(size * l.Radix),
	}
}
