package readings

import "math/cmplx"

// maxDriftConcentration bounds the length of a drifting logger's mean phase vector. Timestamps that are spread
// over half of the interval have 0.64, and those that pass through all of it have 0.
const maxDriftConcentration = 0.5

// findDriftingStep returns the step, in seconds, of a logger that sleeps between its rows and so keeps no phase
// within interval. For other timestamps it returns 0.
func findDriftingStep(samples []sample, steps []int64, interval int64) int64 {
	if len(steps) < minPatternStepCount {
		return 0
	}
	median := steps[len(steps)/2]
	isEven := steps[len(steps)/20] >= median*3/4 && steps[len(steps)*9/10] <= median*5/4
	if !isEven || median*5/4 > maxActiveSeconds || cmplx.Abs(computeMeanPhase(samples, interval)) > maxDriftConcentration {
		return 0
	}
	return median
}

// resampleDriftingPower gives each bound of an interval the nearest row, unless rows are lost there. The samples are sorted.
func (c *collector) resampleDriftingPower(ch *channel, step, interval int64) error {
	c.addWarning(WarningInference, ch.samples[0].line, "the rows are about %d seconds apart, so each %d-minute interval has the power of the nearest row", step, interval/60)
	samples := ch.samples
	// measureReach returns the time between two rows, or the usual step if rows are lost between them.
	measureReach := func(earlier, later int) int64 {
		if earlier < 0 || later == len(samples) || samples[later].getSecond()-samples[earlier].getSecond() > step*3/2 {
			return step
		}
		return samples[later].getSecond() - samples[earlier].getSecond()
	}
	ch.samples = make([]sample, 0, int64(len(samples))*step/interval)
	for index, end := 0, 1; index < len(samples); index, end = end, end+1 {
		if index%cancellationStride == 0 && c.checkCanceled() != nil {
			return c.checkCanceled()
		}
		second := samples[index].getSecond()
		for end < len(samples) && samples[end].getSecond() == second {
			end++
		}
		from, to := second-measureReach(index-1, index)/2, second+(measureReach(end-1, end)+1)/2
		offset := int64(c.getLocalOffset(&samples[index])) * 60
		for bound := (from+offset+interval-1)/interval*interval - offset; bound < to; bound += interval {
			for _, s := range samples[index:end] {
				s.minute, s.second = int32(bound/60), 0
				ch.samples = append(ch.samples, s)
			}
		}
	}
	return nil
}
