package features

import (
	"math"
	"time"

	"blindcohort/internal/forecasting/calendar"
	"blindcohort/internal/forecasting/kernel"
	"blindcohort/internal/forecasting/weather"
)

// statistics describes each hour of a window, in units of its scale.
type statistics struct {
	mean, weekMean, weekdayMean, recentMean kernel.Row
	low, median, high, midMean              kernel.Row
	// deviation is the mean absolute deviation from the median.
	deviation                 kernel.Row
	weekMedian, dayTypeMedian kernel.Row

	// sameWeekdayAge is the row of the last day with the forecast day's weekday: for a holiday, the last Sunday.
	sameWeekdayAge int

	sorted [WindowDayCount * hourCount]float32
}

// dayWeights is a linear combination of a window's rows.
type dayWeights = [WindowDayCount]float32

// newAverage returns the weights that average the rows first, first+stride, ... below end.
func newAverage(first, end, stride int) (weights dayWeights) {
	for index := first; index < end; index += stride {
		weights[index] = 1 / float32((end-first+stride-1)/stride)
	}
	return weights
}

// Combinations of the rows in order of age.
var (
	meanWeights   = newAverage(0, WindowDayCount, 1)
	weekWeights   = newAverage(0, daysPerWeek, 1)
	recentWeights = func() (weights dayWeights) {
		const decay = 0.7
		for age := range weights {
			weights[age] = float32((1 - decay) * math.Pow(decay, float64(age)))
		}
		return weights
	}()
)

// Combinations of the sorted rows.
var (
	lowWeights       = newAverage(1, 4, 1)
	highWeights      = newAverage(WindowDayCount-4, WindowDayCount-1, 1)
	midMeanWeights   = newAverage(WindowDayCount/4, 3*WindowDayCount/4, 1)
	deviationWeights = func() (weights dayWeights) {
		for rank := range WindowDayCount / 2 {
			weights[rank], weights[WindowDayCount-1-rank] = -1.0/WindowDayCount, 1.0/WindowDayCount
		}
		return weights
	}()
)

// sortingNetworks holds a network for each row count.
var sortingNetworks = func() (networks [WindowDayCount + 1]kernel.SortingNetwork) {
	for rowCount := 2; rowCount < len(networks); rowCount++ {
		networks[rowCount] = kernel.NewSortingNetwork(rowCount)
	}
	return networks
}()

func combineRows(weights *dayWeights, rows []float32) (result kernel.Row) {
	kernel.AddProduct(result[:], weights[:], rows)
	return result
}

func isWeekend(weekday time.Weekday) bool { return weekday == time.Saturday || weekday == time.Sunday }

// compute describes w for the forecast of date.
func (s *statistics) compute(w *window, date weather.Date, holidays calendar.Holidays) {
	weekday := holidays.GetWeekday(date)
	s.sameWeekdayAge = int(date.GetMidnight().Weekday()-weekday+daysPerWeek-1) % daysPerWeek
	weekdayWeights := newAverage(s.sameWeekdayAge, WindowDayCount, daysPerWeek)
	s.mean = combineRows(&meanWeights, w.load[:])
	s.weekMean = combineRows(&weekWeights, w.load[:])
	s.weekdayMean = combineRows(&weekdayWeights, w.load[:])
	s.recentMean = combineRows(&recentWeights, w.load[:])

	s.sorted = w.load
	s.weekMedian = s.sortFirstRows(daysPerWeek)
	s.median = s.sortFirstRows(WindowDayCount)
	s.low = combineRows(&lowWeights, s.sorted[:])
	s.high = combineRows(&highWeights, s.sorted[:])
	s.midMean = combineRows(&midMeanWeights, s.sorted[:])
	s.deviation = combineRows(&deviationWeights, s.sorted[:])

	rowCount := 0
	for age := range WindowDayCount {
		if isWeekend(holidays.GetWeekday(date-1-weather.Date(age))) == isWeekend(weekday) {
			*kernel.GetRow(s.sorted[:], rowCount) = *w.getDay(age)
			rowCount++
		}
	}
	if s.dayTypeMedian = s.median; rowCount > 1 {
		s.dayTypeMedian = s.sortFirstRows(rowCount)
	}
}

// sortFirstRows sorts the columns of the first rowCount rows of s.sorted and returns their medians.
func (s *statistics) sortFirstRows(rowCount int) (median kernel.Row) {
	sortingNetworks[rowCount].SortColumns(s.sorted[:rowCount*hourCount])
	kernel.AddScaled(median[:], 0.5, kernel.GetRow(s.sorted[:], (rowCount-1)/2)[:])
	kernel.AddScaled(median[:], 0.5, kernel.GetRow(s.sorted[:], rowCount/2)[:])
	return median
}
