// Package centroids is private k-means over the signatures of homes. A signature is a short vector, defined by the learner,
// that is similar for homes of one group.
//
// A meter joins the slot with the nearest [Centroid]. In the first rounds of a task its update also carries the clipped
// residual from that centroid, within the same norm bound as the gradient. From the released means, [State] moves the
// centroids, splits large groups into free slots and merges those that turn out alike.
package centroids

import (
	"encoding/binary"
	"math"
)

const (
	// residualShare is the fraction of an update's squared norm that the residual may take.
	residualShare = 0.5
	// clipRadius bounds the norm of a residual. It is doubled in the first wideRoundCount rounds, while the centroids are far off.
	clipRadius     = 0.4
	wideRoundCount = 3
	// sizeWeight times the logarithm of a group's size is subtracted from the squared distance, as a prior.
	sizeWeight = 0.02

	// A published value is a 16-bit multiple of valueStep.
	valueStep = 1.0 / 4096
	maxValue  = math.MaxInt16 * valueStep
)

// Centroid is what a bundle says about the group in one slot.
type Centroid struct {
	// Size is the noised number of meters in the group's last released round, or 0 if the slot has no group.
	Size uint32 `json:"size"`
	// Values estimates the mean signature of those meters.
	Values []float32 `json:"values"`
}

// FindNearest returns the slot of the group that fits signature best, or 0 if there is none. No branch depends on signature.
func FindNearest(centroids []Centroid, signature []float32) int {
	lowestKey := int64(math.MaxInt64) &^ math.MaxUint8
	for slot, centroid := range centroids {
		if centroid.Size == 0 {
			continue
		}
		distance := sizeWeight * math.Log((1<<32)/float64(centroid.Size))
		for index, value := range centroid.Values {
			residual := float64(signature[index] - value)
			distance += residual * residual
		}
		// Positive floats order like their bits, with NaN last. The last byte holds the slot.
		excess := int64(math.Float64bits(distance)&math.MaxInt64&^math.MaxUint8) + int64(slot) - lowestKey
		lowestKey += excess & (excess >> 63)
	}
	return int(lowestKey & math.MaxUint8)
}

func getClipRadius(round uint32) float64 {
	if round <= wideRoundCount {
		return 2 * clipRadius
	}
	return clipRadius
}

// computeResidualFactor returns the factor between a clipped residual and its values in an update.
func computeResidualFactor(round uint32) float64 {
	return math.Sqrt(residualShare) / getClipRadius(round)
}

// EncodeResidual writes the clipped residual of signature from c into update, after the weightCount values of the gradient.
// It shrinks the gradient, by a factor that does not depend on signature, so that an update of norm 1 stays within that norm.
func (c Centroid) EncodeResidual(update []float32, weightCount int, signature []float32, round uint32) {
	gradient, residual := update[:weightCount], update[weightCount:][:len(c.Values)]
	var squaredNorm float64
	for index, value := range c.Values {
		residual[index] = signature[index] - value
		squaredNorm += float64(residual[index]) * float64(residual[index])
	}
	scaleValues(residual, computeResidualFactor(round)/max(1, math.Sqrt(squaredNorm)/getClipRadius(round)))
	loss := float64(update[len(update)-1])
	scaleValues(gradient, math.Sqrt(max(1-residualShare/(1-loss*loss), 0)))
}

func scaleValues(values []float32, factor float64) {
	for index := range values {
		values[index] *= float32(factor)
	}
}

// GetEncodedSize returns the length of the encoding of slotCount centroids with valueCount values each.
func GetEncodedSize(slotCount, valueCount int) int {
	return slotCount * (4*min(valueCount, 1) + 2*valueCount)
}

// AppendEncoding appends the size and the rounded values of each centroid to data.
func AppendEncoding(data []byte, centroids []Centroid) []byte {
	for _, centroid := range centroids {
		data = binary.BigEndian.AppendUint32(data, centroid.Size)
		for _, value := range centroid.Values {
			data = binary.BigEndian.AppendUint16(data, uint16(int16(math.Round(float64(clampValue(value))/valueStep))))
		}
	}
	return data
}

// Decode is the inverse of [AppendEncoding]. The length of data must be a result of [GetEncodedSize] for valueCount.
func Decode(data []byte, valueCount int) (centroids []Centroid) {
	for ; len(data) > 0; data = data[GetEncodedSize(1, valueCount):] {
		centroid := Centroid{Size: binary.BigEndian.Uint32(data), Values: make([]float32, valueCount)}
		for index := range centroid.Values {
			centroid.Values[index] = float32(int16(binary.BigEndian.Uint16(data[4+2*index:]))) * valueStep
		}
		centroids = append(centroids, centroid)
	}
	return centroids
}

func clampValue(value float32) float32 { return min(max(value, -maxValue), maxValue) }
