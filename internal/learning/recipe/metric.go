package recipe

// The loss shares an update's norm bound with the gradient. It is centered on a typical loss, so
// that it usually takes about 1% of the squared norm, and at most 25%.
const (
	typicalLoss = 0.5
	maxLoss     = 1.5
	lossFactor  = 0.5
)

// EncodeLoss maps a meter's loss to the last value of its update.
func EncodeLoss(loss float32) float32 { return lossFactor * (min(loss, maxLoss) - typicalLoss) }

// DecodeLoss maps the mean of encoded losses to the mean loss.
func DecodeLoss(value float32) float32 { return min(max(value/lossFactor+typicalLoss, 0), maxLoss) }

// DecodeLossSigma maps the standard deviation of a mean of encoded losses to that of the mean loss.
func DecodeLossSigma(sigma float64) float64 { return sigma / lossFactor }
