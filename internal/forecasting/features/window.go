package features

import (
	"math"

	"blindcohort/internal/forecasting/kernel"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
)

const (
	// WindowDayCount is the number of days before a forecast day that its features describe.
	WindowDayCount = 28

	hourCount   = kernel.Width
	daysPerWeek = 7
	// maxKWh is the largest hourly reading that is taken as real. Larger ones count as missing.
	maxKWh = 100
	// minValidHourCount is the number of readings that make a day usable as history.
	minValidHourCount = 12
	// scaleFloor, in kWh, keeps the scale of an idle home positive.
	scaleFloor = 0.05
	// maxLoad bounds a reading, in units of the scale.
	maxLoad = 30
)

var missingDay = func() (day kernel.Row) {
	for hour := range day {
		day[hour] = float32(math.NaN())
	}
	return day
}()

// window is the history of one forecast day. Row i is the day i+1 days before it.
type window struct {
	// load is in units of scale, with every gap filled.
	load  [WindowDayCount * hourCount]float32
	scale float32
	// dates gives the day that each row was taken from: a missing day repeats another one.
	dates [WindowDayCount]weather.Date
	// usableDayCount is the number of days that were not missing.
	usableDayCount int

	kWh, valid [WindowDayCount * hourCount]float32 // as read; both are zero in a gap
}

// readDay copies the readings of a day, which may lie outside home. It sets valid to 1 for a real
// reading, and both kWh and valid to 0 for any other. It returns the number of real readings.
func readDay(home *readings.Hourly, dayIndex int, kWh, valid *kernel.Row) int {
	source := &missingDay
	if dayIndex >= 0 && dayIndex < home.GetDayCount() {
		source = (*kernel.Row)(home.GetDay(dayIndex))
	}
	return kernel.SelectValid(kWh, valid, source, maxKWh)
}

// HasHistory reports whether the window before dayIndex has a usable day.
func HasHistory(home *readings.Hourly, dayIndex int) bool {
	var kWh, valid kernel.Row
	for age := range WindowDayCount {
		if readDay(home, dayIndex-1-age, &kWh, &valid) >= minValidHourCount {
			return true
		}
	}
	return false
}

// read fills the window from at most historyDayCount days before dayIndex, whose date is date.
func (w *window) read(home *readings.Hourly, dayIndex, historyDayCount int, date weather.Date) {
	var usable, sources [WindowDayCount]int
	w.usableDayCount = 0
	for age := range WindowDayCount {
		sourceDay := dayIndex - 1 - age
		if age >= historyDayCount {
			sourceDay = -1
		}
		sources[age] = -1
		if readDay(home, sourceDay, kernel.GetRow(w.kWh[:], age), kernel.GetRow(w.valid[:], age)) >= minValidHourCount {
			sources[age], usable[w.usableDayCount] = age, age
			w.usableDayCount++
		}
	}
	hourMeans := w.computeHourMeans()

	for age := range sources {
		// A missing day repeats the same weekday if the window has one, or else a recent day.
		if sources[age] < 0 && age >= daysPerWeek {
			sources[age] = sources[age-daysPerWeek]
		} else if sources[age] < 0 {
			sources[age] = usable[age%max(w.usableDayCount, 1)]
		}
		w.dates[age] = date - 1 - weather.Date(sources[age])
		kWh, valid := kernel.GetRow(w.kWh[:], sources[age]), kernel.GetRow(w.valid[:], sources[age])
		kernel.FillGaps(w.getDay(age), kWh, valid, &hourMeans)
	}
	w.normalize()
}

// computeHourMeans returns the mean reading of each hour; for an hour without any, that of all hours.
func (w *window) computeHourMeans() (means kernel.Row) {
	var counts kernel.Row
	kernel.AddProduct(means[:], meanWeights[:], w.kWh[:])
	kernel.AddProduct(counts[:], meanWeights[:], w.valid[:])
	const priorWeight = 1e-5
	overall := computeMean(means[:]) / (computeMean(counts[:]) + priorWeight)
	for hour := range means {
		means[hour] = (means[hour] + priorWeight*overall) / (counts[hour] + priorWeight)
	}
	return means
}

// normalize sets the scale to the mean magnitude of the load, and divides the load by it.
func (w *window) normalize() {
	// The sum of magnitudes is twice the sum of the positive values, less the sum of all.
	var sums, positiveSums kernel.Row
	kernel.AddProduct(sums[:], meanWeights[:], w.load[:])
	w.kWh = w.load
	kernel.Clamp(w.load[:], 0, maxKWh)
	kernel.AddProduct(positiveSums[:], meanWeights[:], w.load[:])
	w.scale = 2*computeMean(positiveSums[:]) - computeMean(sums[:]) + scaleFloor

	clear(w.load[:])
	kernel.AddScaled(w.load[:], 1/w.scale, w.kWh[:])
	kernel.Clamp(w.load[:], -maxLoad, maxLoad)
}

// getDay returns the load of the day that lies age+1 days before the forecast day.
func (w *window) getDay(age int) *kernel.Row { return kernel.GetRow(w.load[:], age) }

func computeMean(values []float32) float32 {
	var sum float32
	for _, value := range values {
		sum += value
	}
	return sum / float32(len(values))
}

// IsPlausible reports whether kWh is taken as a real hourly reading. It is false for NaN.
func IsPlausible(kWh float32) bool { return kWh >= -maxKWh && kWh <= maxKWh }
