package profiles

import (
	"math"
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/learning/measurement"
)

// The checks in this file find the results that must not be printed as the fleet's demand.
// journal/profiles-that-are-refused.md says where the constants come from.

const (
	// maxMeanNorm is the largest norm of a slot's mean profile, as a fraction of the clip norm, at which few homes are clipped.
	maxMeanNorm = 0.75
	// maxRefusedShare is the largest part of the homes that may be in refused slots, and be counted among the other groups.
	// refusedShareSigmas standard deviations of the noise are added to it.
	maxRefusedShare, refusedShareSigmas = 0.05, 3
	// The release threshold is at most about thresholdSigmas standard deviations of the noise above [lattice.MinGroupSize].
	thresholdSigmas = 15
	// maxHarmonicsNorm is the largest plausible norm of a fleet's annual harmonics, as a fraction of that of its mean day.
	maxHarmonicsNorm = 0.25
)

// isMeanClipped reports whether the mean of slot is so near to the clip norm that it understates the homes' load.
func isMeanClipped(slot measurement.Slot, noiseSigma float64) bool {
	squaredNorm, share := -coefficientCount*noiseSigma*noiseSigma/(slot.Size*slot.Size), profileShare
	for _, value := range slot.Mean[:coefficientCount] {
		squaredNorm += float64(value) * float64(value)
	}
	if len(slot.Mean) == ValueCount {
		for _, value := range slot.Mean[gapOffset:probeOffset] {
			share -= min(float64(value)*float64(value), gapAmplitude*gapAmplitude)
		}
	}
	return squaredNorm > maxMeanNorm*maxMeanNorm*share
}

// estimateRefusedShare returns the part of the uploading homes that can be in slots which no round has released, or 0 if it
// is negligible. The other uploads outside the released groups are those of homes without readings.
func (e *Estimate) estimateRefusedShare(rounds []measurement.Round) float64 {
	maxSlotShare := 1.0
	for _, round := range rounds {
		maxSlotShare = min(maxSlotShare, (lattice.MinGroupSize+thresholdSigmas*round.NoiseSigma)/float64(max(round.ReceiptCount, 1)))
	}
	var maxShare, variance float64
	for index := range e.groups {
		if g := &e.groups[index]; g.sizeSum == 0 {
			maxShare += maxSlotShare
		} else {
			variance += g.varianceSum / max(g.receiptSum*g.receiptSum, 1)
		}
	}
	if share := min(1-e.ComputeMeasuredShare(), maxShare); share > maxRefusedShare+refusedShareSigmas*math.Sqrt(variance) {
		return share
	}
	return 0
}

// ListClippedGroups returns the slots that are omitted from all results, because their load is far above [Parameters.MeanLoadKW].
func (e *Estimate) ListClippedGroups() (slotIndexes []int) {
	for index := range e.groups {
		if e.groups[index].isClipped {
			slotIndexes = append(slotIndexes, index)
		}
	}
	return slotIndexes
}

// CoversFleet reports whether the groups add up to HomeCount. Otherwise each has only its own homes.
func (e *Estimate) CoversFleet() bool {
	return e.refusedShare == 0 && !slices.ContainsFunc(e.groups, func(g group) bool { return g.isClipped })
}

// CountCoveredHomes returns the sum of the groups' homes.
func (e *Estimate) CountCoveredHomes() int {
	var sum float64
	for _, homeCount := range e.listReleasedGroups {
		sum += homeCount
	}
	return int(math.Round(sum))
}

// HasImplausibleSeasons reports whether the fleet's load varies far more with the season than the weather explains. In a
// [measurement.Record.IsVersion1], that is the effect of short histories.
func (e *Estimate) HasImplausibleSeasons() bool {
	var fleet coefficients
	for slotIndex, homeCount := range e.listReleasedGroups {
		fleet.addScaled(&e.groups[slotIndex].profile, homeCount)
	}
	var constantSquare, harmonicsSquare float64
	for _, values := range fleet {
		constantSquare += values[0] * values[0]
		for _, value := range values[seasonIndex:] {
			harmonicsSquare += value * value
		}
	}
	return harmonicsSquare > maxHarmonicsNorm*maxHarmonicsNorm*constantSquare
}
