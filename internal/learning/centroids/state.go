package centroids

import (
	"math"
	"math/rand/v2"
	"slices"

	"blindcohort/internal/protocol/wire"
)

const (
	// driftDeviation is the process noise per round of the Kalman filter on each value of a centroid.
	driftDeviation = 0.02
	// A group is split only if it has splitSizeFactor times the release threshold. Each half moves by splitDistance.
	splitSizeFactor = 2.5
	splitDistance   = 0.05
	// splitPercent is the part of the rounds in which groups are split. In the others, those within mergeDistance are merged.
	splitPercent  = 75
	mergeDistance = 0.3
	// maxRefusalCount consecutive refusals free a slot.
	maxRefusalCount = 2
	// settledReleaseCount is the number of releases after a split from which a group may be merged.
	settledReleaseCount = 2
)

// State is the servers' estimate of the group in each slot. Products are converted explicitly, which stops the compiler from
// fusing them with additions, so that every architecture reaches the same state.
type State []group

type group struct {
	Centroid
	// errorVariance is that of each of the centroid's values.
	errorVariance float32
	// refusalCount counts the consecutive refusals, and releaseCount the releases since the last split.
	refusalCount, releaseCount int
}

// Round is what one round has released.
type Round struct {
	// Number counts from 1 to RoundCount, the last round whose updates carry residuals.
	Number     uint32
	RoundCount int
	// Sizes has each slot's noised size, or 0 if it was refused. Residuals has the mean of its encoded residuals.
	Sizes     []float64
	Residuals [][]float32
	// NoiseDeviation is that of a total's values, in units of an update's norm.
	NoiseDeviation, ReleaseThreshold float64
}

// NewState returns one group at the origin and slotCount-1 free slots, or nil if valueCount is 0.
func NewState(slotCount, valueCount int) (s State) {
	for slot := range slotCount * min(valueCount, 1) {
		s = append(s, group{Centroid: Centroid{Size: uint32(1 - min(slot, 1)), Values: make([]float32, valueCount)}, errorVariance: 1})
	}
	return s
}

// Clone returns a copy that shares no memory with s.
func (s State) Clone() State {
	clone := slices.Clone(s)
	for slot := range clone {
		clone[slot].Values = slices.Clone(s[slot].Values)
	}
	return clone
}

// CopyCentroids returns the centroid of each slot.
func (s State) CopyCentroids() (centroids []Centroid) {
	for _, g := range s.Clone() {
		centroids = append(centroids, g.Centroid)
	}
	return centroids
}

// Apply takes one step of k-means.
func (s State) Apply(round Round, random *rand.ChaCha8) {
	for slot := range s {
		g := &s[slot]
		if size := round.Sizes[slot]; size > 0 {
			g.moveCentroid(round, size, round.Residuals[slot])
		} else if g.refusalCount = min(g.refusalCount+1, maxRefusalCount); g.refusalCount == maxRefusalCount {
			g.Size = 0
		}
	}
	if 100*int64(round.Number) <= int64(splitPercent*round.RoundCount) {
		s.splitGroups(round.ReleaseThreshold, random)
		return
	}
	for isMerged := true; isMerged; {
		isMerged = s.mergeNearestPair()
	}
}

// moveCentroid weighs the mean residual against the earlier estimate, by a scalar Kalman filter.
func (g *group) moveCentroid(round Round, size float64, residual []float32) {
	factor := computeResidualFactor(round.Number)
	priorVariance, deviation := float64(g.errorVariance)+driftDeviation*driftDeviation, round.NoiseDeviation/max(size, 1)/factor
	gain := priorVariance / (priorVariance + float64(deviation*deviation))
	for index, value := range residual {
		g.Values[index] = clampValue(g.Values[index] + float32(gain/factor*float64(value)))
	}
	g.Size, g.errorVariance = uint32(min(math.Ceil(size), math.MaxUint32)), float32(min((1-gain)*priorVariance, 1))
	g.refusalCount, g.releaseCount = 0, min(g.releaseCount+1, settledReleaseCount)
}

// splitGroups gives each free slot half of the largest group that this round has not yet split.
func (s State) splitGroups(releaseThreshold float64, random *rand.ChaCha8) {
	for target := range s {
		if s[target].Size > 0 {
			continue
		}
		source, largestSize := -1, max(splitSizeFactor*releaseThreshold, 1)
		for slot, g := range s {
			if g.releaseCount > 0 && float64(g.Size) > largestSize {
				source, largestSize = slot, float64(g.Size)
			}
		}
		if source < 0 {
			return
		}
		g := &s[source]
		g.Size, g.errorVariance, g.releaseCount = g.Size/2, 1, 0
		s[target] = *g
		s[target].Values = make([]float32, len(g.Values))
		distance := float32(splitDistance / math.Sqrt(float64(len(g.Values))))
		for index, value := range g.Values {
			offset := float32(distance * (float32(int32(random.Uint64())) / (1 << 31 / 1.7320508)))
			g.Values[index], s[target].Values[index] = clampValue(value+offset), clampValue(value-offset)
		}
	}
}

// mergeNearestPair merges the two nearest groups and returns true, unless they are at least mergeDistance apart.
func (s State) mergeNearestPair() bool {
	var first, second *group
	lowestSquare := mergeDistance * mergeDistance
	for slot := range s {
		for otherSlot := range slot {
			a, b := &s[otherSlot], &s[slot]
			if square := ComputeSquaredDistance(a.Values, b.Values); a.isSettled() && b.isSettled() && square < lowestSquare {
				first, second, lowestSquare = a, b, square
			}
		}
	}
	if first == nil {
		return false
	}
	if first.Size < second.Size {
		first, second = second, first
	}
	size := float64(first.Size) + float64(second.Size)
	for index, value := range second.Values {
		first.Values[index] = clampValue(first.Values[index] + float32(float32(float64(second.Size)/size)*(value-first.Values[index])))
	}
	first.Size, second.Size = uint32(min(size, math.MaxUint32)), 0
	return true
}

func (g *group) isSettled() bool { return g.Size > 0 && g.releaseCount >= settledReleaseCount }

// ComputeSquaredDistance has the same result on every architecture.
func ComputeSquaredDistance(a, b []float32) (sum float64) {
	for index, value := range a {
		difference := float64(value - b[index])
		sum += float64(difference * difference)
	}
	return sum
}

// Code codes the state of slotCount slots with valueCount values each. Decoding rejects any other shape.
func (s *State) Code(c *wire.Codec, slotCount, valueCount int) {
	wire.ListFunc(c, (*[]group)(s), func(c *wire.Codec, g *group) {
		wire.Uint32(c, &g.Size)
		c.Float32s(&g.Values)
		c.Float32(&g.errorVariance)
		c.Int(&g.refusalCount)
		c.Int(&g.releaseCount)
		isInRange := g.errorVariance >= 0 && g.errorVariance <= 1 && !slices.ContainsFunc(g.Values, func(value float32) bool { return clampValue(value) != value })
		if len(g.Values) != valueCount || !isInRange {
			c.Failf("centroid has %d values and error variance %v, expected %d values within %v and a variance of 0 to 1", len(g.Values), g.errorVariance, valueCount, maxValue)
		}
	})
	if len(*s) != slotCount {
		c.Failf("state has %d centroids, expected %d", len(*s), slotCount)
	}
}
