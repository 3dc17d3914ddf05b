package learner

import "blindcohort/internal/learning/centroids"

// Centroid is the mean signature and the size of the group in one slot. A size of 0 marks a slot without a group.
//
// A signature is a vector of [Spec.SignatureCount] values that is similar for homes of one group. Scale it so that groups
// are more than 0.3 apart, because servers merge nearer ones, and keep each value between -8 and 8.
type Centroid = centroids.Centroid

// IsClustering reports whether this round's updates move the centroids. A learner must then train the slot that
// [Input.FindNearestSlot] returns.
func (input Input) IsClustering() bool {
	return len(input.Centroids) > 0 && int64(input.Step) <= int64(input.Spec.SharedRoundCount)
}

// FindNearestSlot returns the slot of the group that fits signature best, or 0 if the task has no signatures.
func (input Input) FindNearestSlot(signature []float32) int {
	return centroids.FindNearest(input.Centroids, signature)
}

// AddSignature completes a result of [NewUpdate] for a task with signatures, and erases that result. While the task is
// clustering, the residual of signature from the slot's centroid takes a part of the norm. Later it is zero.
func (input Input) AddSignature(update Update, signature []float32) Update {
	weightCount := len(update.Values) - 1
	values := make([]float32, len(update.Values)+input.Spec.SignatureCount)
	copy(values, update.Values[:weightCount])
	values[len(values)-1] = update.Values[weightCount]
	clear(update.Values)
	if input.IsClustering() {
		input.Centroids[update.SlotIndex].EncodeResidual(values, weightCount, signature, input.Step)
	}
	return Update{SlotIndex: update.SlotIndex, Values: values}
}
