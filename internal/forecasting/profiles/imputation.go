package profiles

import (
	"maps"
	"slices"
	"time"

	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/readings"
)

// A group's gaps do not show whether many homes have short outages at different times, or a few have long ones, and they do not show
// the hour of the day. A home therefore imputes an outage from its own fit, if its other readings determine it. Its projection then
// omits only whole days, before its first reading and in the remaining outages. journal/bugs/separate-outages-biased-demand.md has the numbers.

const (
	// maxLeverage is the largest mean variance of an outage's imputed values, as a multiple of that of a reading's residual.
	maxLeverage = 1
	// minOutageDayCount is the fewest days over which that mean is taken, because a shorter outage moves the projection less.
	minOutageDayCount = 14
)

// homeFit is the regression of a home's readings on the basis.
type homeFit struct {
	design *design
	// deviation is the home's profile, less its group's.
	deviation     coefficients
	factors       [hourCount]matrix // see [design.factorizeGram]
	isHourMissing [][hourCount]bool // by index into basis.days
}

// addReadings sets the design, and the right side of the regression.
func (f *homeFit) addReadings(b *basis, home *readings.Hourly, groupProfile *coefficients) {
	f.design, f.isHourMissing = b.newDesign(), make([][hourCount]bool, len(b.days))
	for index := range b.days {
		day := findDay(home, b.days[index].date)
		for hour := range hourCount {
			if regressors := &b.regressors[index][hour]; day != nil && features.IsPlausible(day[hour]) {
				f.deviation[hour].addScaled(regressors, float64(day[hour])-regressors.computeDot(&groupProfile[hour]))
			} else {
				f.design.removeHour(index, hour)
				f.isHourMissing[index][hour] = true
			}
		}
	}
}

// solveRegression turns the right side into the deviation. Every hour must have a reading.
func (f *homeFit) solveRegression() {
	for hour := range f.deviation {
		var mean vector
		mean.addScaled(&f.deviation[hour], 1/float64(f.design.countDays(hour)))
		f.factors[hour] = f.design.factorizeGram(hour)
		f.factors[hour].solve(&mean)
		f.deviation[hour] = mean
	}
}

// listOmittedDays marks the days of the basis that have an hour which is neither read nor imputed. No hour before the first reading is imputed.
func (f *homeFit) listOmittedDays() []bool {
	isOmitted := make([]bool, len(f.isHourMissing))
	for hour := range hourCount {
		for first := 0; first < len(isOmitted); first++ {
			end, leverageSum := first, 0.0
			for ; end < len(isOmitted) && f.isHourMissing[end][hour]; end++ {
				regressors := f.design.basis.regressors[end][hour]
				f.factors[hour].solveLower(&regressors)
				leverageSum += regressors.computeDot(&regressors) / float64(f.design.countDays(hour))
			}
			if first == 0 || !(leverageSum <= float64(maxLeverage*max(end-first, minOutageDayCount))) {
				copy(isOmitted[first:], slices.Repeat([]bool{true}, end-first))
			}
			first = end
		}
	}
	return isOmitted
}

// countGaps returns the home's [gaps].
func (f *homeFit) countGaps(isOmitted []bool) (result gaps) {
	var segmentSizes [segmentCount]float64
	firstIndex := slices.Index(isOmitted, false)
	for index := range isOmitted {
		segment := f.design.basis.findSegment(index)
		segmentSizes[segment] += hourCount
		for _, isMissing := range f.isHourMissing[index] {
			switch {
			case index < firstIndex:
				result[segment]++
			case isOmitted[index]:
				result[omittedOffset+segment]++
			case isMissing:
				result[imputedOffset+segment]++
			}
		}
	}
	for index := range result {
		result[index] /= segmentSizes[index%segmentCount]
	}
	return result
}

// omitsWeekday reports whether isOmitted has every Saturday, every Sunday or every working day. No gap of a segment can express that.
func (b *basis) omitsWeekday(isOmitted []bool) bool {
	isKept := make(map[time.Weekday]bool)
	for index, day := range b.days {
		weekday := day.weekday
		if weekday != time.Saturday && weekday != time.Sunday {
			weekday = time.Monday
		}
		isKept[weekday] = isKept[weekday] || !isOmitted[index]
	}
	return slices.Contains(slices.Collect(maps.Values(isKept)), false)
}
