package synthetic

import (
	"cmp"
	"math"
)

const (
	// outlierProbability is the probability that a day of a faulty meter has one corrupt hour.
	outlierProbability = 0.25
	outlierFactor      = 1000
)

// Defects describes what is wrong with a meter's readings. The zero value is a perfect meter.
type Defects struct {
	// IsEmpty means that the meter has no readings at all.
	IsEmpty bool
	// HasOutliers corrupts one hour on a quarter of the days: it is NaN or 1,000 times too large.
	HasOutliers bool
	// GapFraction of the readings are missing, in runs of exponential length with mean GapMeanHours.
	GapFraction, GapMeanHours float64
	// IntervalMinutes is the length of a reading, a divisor of 60; 0 means 60. Gaps consist of whole
	// readings, and an hour that lacks one of its readings is missing.
	IntervalMinutes int
}

var missing = float32(math.NaN())

// addOutliers corrupts kWh, whose first day is firstDay.
func addOutliers(kWh []float32, home stream, firstDay int) {
	for day := range len(kWh) / hoursPerDay {
		random := home.derive(domainOutliers, firstDay+day)
		if random.drawBool(outlierProbability) {
			kWh[day*hoursPerDay+random.drawIndex(hoursPerDay)] *= [...]float32{missing, outlierFactor}[random.drawIndex(2)]
		}
	}
}

// addGaps removes hours from kWh, whose first day is firstDay. It replays the alternating process of
// data and gaps from day 0, so the gaps do not depend on firstDay.
func (d Defects) addGaps(kWh []float32, home stream, firstDay int) {
	random := home.derive(domainGaps, 0)
	intervalsPerHour := float64(60 / cmp.Or(d.IntervalMinutes, 60))
	// Times are in intervals since the start of day 0.
	gapMean := max(1, d.GapMeanHours*intervalsPerHour)
	dataMean := gapMean * max(0, 1-d.GapFraction) / d.GapFraction
	rangeStart := float64(firstDay*hoursPerDay) * intervalsPerHour
	rangeEnd := rangeStart + float64(len(kWh))*intervalsPerHour
	for end := 0.0; end < rangeEnd; {
		start := end + random.drawExponential(dataMean)
		end = start + random.drawExponential(gapMean)
		for interval := max(rangeStart, math.Round(start)); interval < min(rangeEnd, math.Round(end)); interval++ {
			kWh[int((interval-rangeStart)/intervalsPerHour)] = missing
		}
	}
}
