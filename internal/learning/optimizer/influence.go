package optimizer

import (
	"math"
	"slices"

	"blindcohort/internal/learning/rotation"
)

// A valid upload can add about ten clip norms to every slot, which dominates the mean of a small one. Such a mean has a larger
// norm than its noise and the other slots explain. journal/dishonest-meters.md says where the constants come from.
const (
	// maxHonestNorm is the norm of a mean of equal honest uploads. A small group that is unlike the others comes near it, so only a
	// round in which a slot exceeds it is limited.
	maxHonestNorm = 1
	// A slot then has its full influence up to the larger of minNormLimit and medianNormFactor times the norm of the median meter's slot.
	minNormLimit, medianNormFactor = 0.4, 1.25
	// maxRoundingShare is the most variance that the rounding of an upload adds, as a fraction of that of the privacy noise.
	maxRoundingShare = 0.19
	// noiseNormSigmas is the number of standard deviations by which the squared norm of the noise may exceed its mean.
	noiseNormSigmas = 4
)

// estimateSquaredNorm returns a lower bound on the squared norm that the uploaded gradient in mean has without its noise.
func (s *State) estimateSquaredNorm(mean []float32, size float64, m Mechanism) float64 {
	gradient := mean[:len(mean)-s.recipe.SignatureCount-s.recipe.MetricCount]
	var squaredNorm float64
	for _, value := range gradient {
		squaredNorm += float64(float64(value) * float64(value))
	}
	valueCount := float64(len(gradient))
	sigma := m.NoiseDeviation * float64(m.ClipNorm) / (max(size, 1) * rotation.Scale(len(mean), m.ClipNorm))
	maxChiSquare := valueCount + float64(noiseNormSigmas*math.Sqrt(2*valueCount))
	return max(squaredNorm-float64(sigma*sigma*(1+maxRoundingShare)*maxChiSquare), 0)
}

// computeInfluences returns a factor in (0, 1] for each slot. Above the limit, it falls with the slot's squared norm, so
// a larger dishonest sum has less effect.
func computeInfluences(squaredNorms []float64, metrics []SlotMetrics) []float64 {
	if slices.Max(squaredNorms) <= maxHonestNorm*maxHonestNorm {
		return slices.Repeat([]float64{1}, len(squaredNorms))
	}
	limit := max(minNormLimit*minNormLimit, medianNormFactor*medianNormFactor*findWeightedMedian(squaredNorms, metrics))
	influences := make([]float64, len(squaredNorms))
	for index, squaredNorm := range squaredNorms {
		influences[index] = limit / max(squaredNorm, limit)
	}
	return influences
}

// findWeightedMedian returns the smallest of values that the slots of at least half of the meters do not exceed.
func findWeightedMedian(values []float64, metrics []SlotMetrics) float64 {
	median := math.MaxFloat32
	for _, candidate := range values {
		var balance float64
		for index, value := range values {
			balance += math.Copysign(metrics[index].Size, candidate-value)
		}
		if balance >= 0 {
			median = min(median, candidate)
		}
	}
	return median
}

// computeSharedInfluence returns the factor of the shared model's rate. What dominates the small slots is probably also in the large
// ones, where no norm shows it, and Adam would undo a smaller gradient. At least one slot must be released.
func computeSharedInfluence(influences []float64, metrics []SlotMetrics) float32 {
	var sum, releasedCount float64
	for index, slot := range metrics {
		if slot.Released {
			sum, releasedCount = sum+influences[index], releasedCount+1
		}
	}
	return float32(sum * sum / (releasedCount * releasedCount))
}
