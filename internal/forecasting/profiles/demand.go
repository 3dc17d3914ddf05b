package profiles

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"blindcohort/internal/forecasting/calendar"
	"blindcohort/internal/forecasting/weather"
)

const (
	yearDayCount = 365
	// maxSeasonDistance is the most days by which the season of a forecast may differ from that of a measured day.
	maxSeasonDistance = 7
	// maxClampedCelsius is the most by which a forecast's temperature may exceed the range that [maxExtrapolation] permits.
	maxClampedCelsius = 3
	// minMeasuredFraction of the period must be measured for a forecast. On fewer days, the ridge penalties suppress the responses.
	minMeasuredFraction = 0.15
	// maxHistoryError is the most by which missing readings may move a group's day, as a fraction of the sum of its hours' magnitudes.
	maxHistoryError = 0.05
	// They move it by up to sigmasPerMissingFraction times their fraction, but at most maxHistorySigmas, in standard deviations
	// of the profile's error without privacy noise. journal/profiles-of-short-histories.md has the measurements.
	sigmasPerMissingFraction, maxHistorySigmas = 5, 2.5
	// The estimate takes outages that homes could not impute for the same ones in all of those homes. If they are at different
	// times, they move the load by up to errorPerOmittedFraction times their fraction of all days.
	errorPerOmittedFraction = 1
)

// ErrNotMeasured means that a day is too unlike the measured ones for a forecast.
var ErrNotMeasured = errors.New("the load profiles do not cover the day")

// HourlyLoad holds kWh by local clock hour.
type HourlyLoad [hourCount]float64

// ComputeSum returns the kWh of a day with 24 hours.
func (l *HourlyLoad) ComputeSum() (sum float64) {
	for _, kWh := range l {
		sum += kWh
	}
	return sum
}

// Demand is the net import of all homes of one group on one day.
type Demand struct {
	Group     int
	HomeCount int
	Expected  HourlyLoad
	// NoiseSD is the standard deviation of the profile's error: of the privacy noise before shrinkage, and of what the homes' days
	// leave uncertain. It excludes the error of this day's weather forecast.
	NoiseSD HourlyLoad
	// historyError is the most kWh by which the day's sum plausibly differs from the one that complete histories would give.
	historyError float64
}

// UsesWeather reports whether the profiles depend on the weather, and not only on the calendar.
func (e *Estimate) UsesWeather() bool { return e.basis.hasWeather }

// ForecastDemand returns the demand of each released group on date. series may be nil unless [Estimate.UsesWeather].
// The error is [ErrNotMeasured] if a group has not been measured in the season or at the temperature of date. Call
// [CheckHistoryErrors] before printing the result.
func (e *Estimate) ForecastDemand(series *weather.Series, holidays calendar.Holidays, date weather.Date) ([]Demand, error) {
	day, isFound := findConditions(series, holidays, date)
	switch {
	case !isFound && e.basis.hasWeather:
		return nil, fmt.Errorf("the weather has no complete day %s", date)
	case !day.hasIrradiance() && e.basis.needsIrradiance(date):
		return nil, fmt.Errorf("the weather has no irradiance on %s, and the profiles were measured with it: add an irradiance column", date)
	}
	var demands []Demand
	regressors := e.basis.computeRegressors(&day)
	for slotIndex, homeCount := range e.listReleasedGroups {
		g := &e.groups[slotIndex]
		if err := e.basis.checkCoverage(g.dayGaps, &day); err != nil {
			return nil, fmt.Errorf("%w %s: in group %d, %w", ErrNotMeasured, date, slotIndex, err)
		}
		demand := Demand{Group: slotIndex, HomeCount: int(math.Round(homeCount))}
		missingFraction, seasonalFraction := e.basis.computeMissingFractions(g.dayGaps)
		historySigmas := computeHistorySigmas(missingFraction)
		outageError := errorPerOmittedFraction * g.dayGaps.computeOmittedFraction()
		for hour := range regressors {
			load := regressors[hour].computeDot(&g.profile[hour])
			rampError := regressors[hour].computeDot(&g.rampProfile[hour]) - load
			variance := g.posteriors[hour].computeVariance(regressors[hour]) + g.computeSizeVariance(load) + rampError*rampError + load*load*g.varianceSum/(g.sizeSum*g.sizeSum)
			samplingSD := math.Sqrt(g.noiselessPosteriors[hour].computeVariance(regressors[hour]))
			demand.historyError += homeCount * (historySigmas*samplingSD + math.Abs(rampError) + outageError*math.Abs(load)) // the hours of a day err together
			demand.Expected[hour], demand.NoiseSD[hour] = homeCount*load, homeCount*math.Sqrt(variance)
		}
		// The two errors are not added, because privacy noise inflates both in a small group.
		demand.historyError = max(demand.historyError, homeCount*computeHistorySigmas(seasonalFraction)*g.weekdayError)
		demands = append(demands, demand)
	}
	return demands, nil
}

func computeHistorySigmas(missingFraction float64) float64 {
	return min(sigmasPerMissingFraction*missingFraction, maxHistorySigmas)
}

// CheckHistoryErrors returns an error if the days that a group's homes lack can move its demand by more than
// maxHistoryError. Groups with a complete year always pass.
func CheckHistoryErrors(demands []Demand) error {
	var failures []string
	var fleet Demand
	for _, demand := range demands {
		if fraction := demand.computeHistoryFraction(); fraction > maxHistoryError {
			failures = append(failures, fmt.Sprintf("%.0f%% in group %d", math.Ceil(100*fraction), demand.Group))
		}
		fleet.historyError += demand.historyError
		for hour, kWh := range demand.Expected {
			fleet.Expected[hour] += kWh
		}
	}
	if len(failures) == 0 {
		return nil
	}
	var sumText string
	if len(demands) > 1 {
		sumText = fmt.Sprintf(". They can move the sum of all %d groups by %.0f%%", len(demands), math.Ceil(100*fleet.computeHistoryFraction()))
	}
	return fmt.Errorf("the homes' missing readings can cause an error of %s, expected at most %.0f%%%s", strings.Join(failures, " and "), 100*maxHistoryError, sumText)
}

// computeHistoryFraction returns historyError as a fraction of the sum of the hours' magnitudes.
func (d *Demand) computeHistoryFraction() float64 {
	magnitude := minResponseNorm
	for _, kWh := range d.Expected {
		magnitude += math.Abs(kWh)
	}
	return d.historyError / magnitude
}

// measureSeasonDistance returns the days between two dates, apart from whole years.
func measureSeasonDistance(a, b weather.Date) weather.Date {
	distance := max(a-b, b-a) % yearDayCount
	return min(distance, yearDayCount-distance)
}

func (b *basis) computeMinDayCount() int { return int(minMeasuredFraction * float64(len(b.days))) }

// checkCoverage returns an error if the measured days lack the season or the temperature of day.
func (b *basis) checkCoverage(gaps dayGaps, day *conditions) error {
	measuredDays := b.listMeasuredDays(gaps)
	if minCount := b.computeMinDayCount(); len(measuredDays) < minCount {
		return fmt.Errorf("most homes have readings on only %d days, and their response to the weather needs %d", len(measuredDays), minCount)
	}
	minDistance, coldestC, warmestC := weather.Date(yearDayCount), float32(heatingCelsius), float32(coolingCelsius)
	for _, measured := range measuredDays {
		minDistance = min(minDistance, measureSeasonDistance(day.date, measured.date))
		coldestC, warmestC = min(coldestC, measured.TemperatureC), max(warmestC, measured.TemperatureC)
	}
	if minDistance > maxSeasonDistance {
		return fmt.Errorf("most homes have no readings within %d days of that season; the measured days are %s",
			maxSeasonDistance, formatPeriods(measuredDays))
	}
	lowestC, highestC := coldestC-maxExtrapolation*(heatingCelsius-coldestC), warmestC+maxExtrapolation*(warmestC-coolingCelsius)
	if len(measuredDays) == len(b.days) {
		lowestC, highestC = lowestC-maxClampedCelsius, highestC+maxClampedCelsius
	} else { // The penalties suppress a slope that the homes have hardly seen, such as that of frost.
		frostC := min(coldestC, frostCelsius)
		lowestC = max(lowestC, frostC-maxExtrapolation*(frostCelsius-frostC))
	}
	if b.hasWeather && (day.TemperatureC < lowestC || day.TemperatureC > highestC) {
		return fmt.Errorf("the measured days permit a mean temperature from %.1f to %.1f °C, and the day has %.1f °C", lowestC, highestC, day.TemperatureC)
	}
	return nil
}

// formatPeriods lists the ranges of days, which are in ascending order. It ignores gaps of up to maxSeasonDistance days.
func formatPeriods(days []conditions) string {
	var periods []string
	for first, index := 0, 0; index < len(days); index++ {
		if index == len(days)-1 || days[index+1].date-days[index].date > maxSeasonDistance {
			periods, first = append(periods, fmt.Sprintf("%s to %s", days[first].date, days[index].date)), index+1
		}
	}
	return strings.Join(periods, " and ")
}

// needsIrradiance reports whether all measured days within two weeks of the season of date had irradiance, which those of
// a polar night have not. Without such days, the whole period decides.
func (b *basis) needsIrradiance(date weather.Date) bool {
	const maxDistance = 14
	isDarkInSeason := func(day conditions) bool {
		return measureSeasonDistance(date, day.date) <= maxDistance && !day.hasIrradiance()
	}
	return slices.ContainsFunc(b.days, func(day conditions) bool { return day.hasIrradiance() }) && !slices.ContainsFunc(b.days, isDarkInSeason)
}

// ListExpected returns each group's expected kWh at hour.
func ListExpected(demands []Demand, hour int) []float64 {
	expected := make([]float64, len(demands))
	for index := range demands {
		expected[index] = demands[index].Expected[hour]
	}
	return expected
}

// ScaleToTotal adjusts the groups' loads to add up to totalKWh. Each takes a part of the difference in proportion to its
// magnitude, which also works if their sum is near zero or has another sign.
func ScaleToTotal(loads []float64, totalKWh float64) {
	const minWeight = 1e-9 // divides the total evenly among loads of zero
	var sum, weightSum float64
	for _, load := range loads {
		sum, weightSum = sum+load, weightSum+max(math.Abs(load), minWeight)
	}
	for index, load := range loads {
		loads[index] += (totalKWh - sum) * max(math.Abs(load), minWeight) / weightSum
	}
}

// computeMissingFractions returns the part of a year that the mean home has not measured, including the days outside a shorter period.
// seasonalFraction omits the share of the homes that every day lacks, and gaps of the weather within maxSeasonDistance, which favor no season.
func (b *basis) computeMissingFractions(gaps dayGaps) (missingFraction, seasonalFraction float64) {
	var dayCount, seasonalDayCount, maxShare float64
	for index, day := range b.days {
		share, step := (1-gaps.initial[index])*(1-gaps.later[index]), weather.Date(1)
		if index+1 < len(b.days) && b.days[index+1].date-day.date <= maxSeasonDistance {
			step = b.days[index+1].date - day.date
		}
		dayCount, seasonalDayCount, maxShare = dayCount+share, seasonalDayCount+share*float64(step), max(maxShare, share)
	}
	return 1 - dayCount/yearDayCount, 1 - seasonalDayCount/(yearDayCount*maxShare)
}

// computeOmittedFraction returns the part of the period that the mean home's projection omits after its first reading.
func (g dayGaps) computeOmittedFraction() (fraction float64) {
	for _, gap := range g.omitted {
		fraction += gap / float64(len(g.omitted))
	}
	return fraction
}
