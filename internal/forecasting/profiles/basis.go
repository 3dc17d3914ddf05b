package profiles

import (
	"fmt"
	"math"
	"slices"
	"time"

	"blindcohort/internal/forecasting/calendar"
	"blindcohort/internal/forecasting/weather"
)

const (
	hourCount                     = 24
	regressorCount                = 12
	coefficientCount              = hourCount * regressorCount
	heatingIndex, irradianceIndex = 1, 5
	weekendIndex, sundayIndex     = 6, 7
	// seasonIndex is that of the first annual harmonic. They are the last regressors, so they hold only what the weather does not explain.
	seasonIndex = 8

	// The daily mean temperatures, in °C, below or above which demand may change its slope.
	heatingCelsius, frostCelsius, coolingCelsius = 15, 5, 18

	// minSeasonalDayCount is the shortest span of days on which the annual harmonics are fitted.
	minSeasonalDayCount = 330
	// degeneratePenalty maps a constant regressor, such as the irradiance at night, to zero.
	degeneratePenalty = 1e-4
	// maxExtrapolation is the part of its measured range by which a regressor may leave that range. The coefficient
	// of a regressor that hardly varied is mostly noise, which further extrapolation would amplify.
	maxExtrapolation = 0.5
)

// conditions is the public data of one day.
type conditions struct {
	date    weather.Date
	weekday time.Weekday
	weather.Day
	previousTemperatureC float32
}

// findConditions reports false if series lacks date. A missing previous day counts as equally warm.
func findConditions(series *weather.Series, holidays calendar.Holidays, date weather.Date) (conditions, bool) {
	found, day := conditions{date: date, weekday: holidays.GetWeekday(date)}, series.FindDay(date)
	if day == nil {
		return found, false
	}
	found.Day, found.previousTemperatureC = *day, day.TemperatureC
	if previous := series.FindDay(date - 1); previous != nil {
		found.previousTemperatureC = previous.TemperatureC
	}
	return found, true
}

func (c *conditions) hasIrradiance() bool { return slices.Max(c.Irradiance[:]) > 0 }

// basis turns a day's conditions into regressors that are orthonormal, for each hour, in the mean over the measured days.
// The L2 norm of a profile's coefficients is then that of its load, so clipping and noise treat all regressors alike.
type basis struct {
	days                   []conditions        // see [Parameters.listDays]
	regressors             [][hourCount]vector // of days
	hasWeather, hasSeasons bool
	factors                [hourCount]matrix
	grams                  [hourCount]matrix // of regressors: the identity, less the effect of degeneratePenalty
	lowest, highest        [hourCount]vector
}

// listDays returns the days of the period that have weather, or all if series has none. If any of them has a known irradiance,
// it omits the others, unless keepsUnknownIrradiance is set. A record of version 1 counts those as dark.
func (p Parameters) listDays(series *weather.Series, keepsUnknownIrradiance bool) (days []conditions) {
	hasWeather := series.GetCoverage().DayCount > 0
	for index := range p.DayCount {
		if day, isFound := findConditions(series, p.Holidays, p.GetFirstDay()+weather.Date(index)); isFound || !hasWeather {
			days = append(days, day)
		}
	}
	lacksIrradiance := func(day conditions) bool { return !series.HasIrradiance(day.date) }
	if complete := slices.DeleteFunc(slices.Clone(days), lacksIrradiance); len(complete) > 0 && !keepsUnknownIrradiance {
		return complete
	}
	return days
}

func newBasis(p Parameters, series *weather.Series, isVersion1 bool) (*basis, error) {
	b := &basis{days: p.listDays(series, isVersion1), hasWeather: series.GetCoverage().DayCount > 0}
	if len(b.days) < MinDayCount {
		return nil, fmt.Errorf("the weather has %d of the days from %s to %s, expected at least %d", len(b.days), p.GetFirstDay(), p.LastDay, MinDayCount)
	}
	b.hasSeasons = b.days[len(b.days)-1].date-b.days[0].date >= minSeasonalDayCount
	first := b.listTerms(&b.days[0])
	b.lowest, b.highest = first, first
	for index := range b.days {
		terms := b.listTerms(&b.days[index])
		for hour := range terms {
			b.factors[hour].addOuterProduct(&terms[hour], 1/float64(len(b.days)))
			for column, term := range terms[hour] {
				b.lowest[hour][column], b.highest[hour][column] = min(b.lowest[hour][column], term), max(b.highest[hour][column], term)
			}
		}
	}
	for hour := range b.factors {
		b.factors[hour].factorize(new(newConstantVector(degeneratePenalty)))
	}
	b.regressors = make([][hourCount]vector, len(b.days))
	for index := range b.days {
		b.regressors[index] = b.computeRegressors(&b.days[index])
		for hour := range b.grams {
			b.grams[hour].addOuterProduct(&b.regressors[index][hour], 1/float64(len(b.days)))
		}
	}
	return b, nil
}

// listTerms returns each hour's regressors before the orthonormalization.
func (b *basis) listTerms(day *conditions) (terms [hourCount]vector) {
	scaleDegrees := func(degrees float32) float64 { return max(0, float64(degrees)) / 10 }
	common := vector{1}
	if b.hasWeather {
		common[heatingIndex], common[2] = scaleDegrees(heatingCelsius-day.TemperatureC), scaleDegrees(heatingCelsius-day.previousTemperatureC)
		common[3], common[4] = scaleDegrees(frostCelsius-day.TemperatureC), scaleDegrees(day.TemperatureC-coolingCelsius)
	}
	switch day.weekday {
	case time.Sunday:
		common[weekendIndex], common[sundayIndex] = 1, 1
	case time.Saturday:
		common[weekendIndex] = 1
	default:
	}
	if b.hasSeasons {
		phase := 2 * math.Pi * float64(day.date.GetMidnight().YearDay()) / 365.25
		common[seasonIndex], common[seasonIndex+1] = math.Sincos(phase)
		common[seasonIndex+2], common[seasonIndex+3] = math.Sincos(2 * phase)
	}
	for hour := range terms {
		terms[hour] = common
		terms[hour][irradianceIndex] = float64(day.Irradiance[hour])
	}
	return terms
}

// computeRegressors returns the regressors of each hour of day.
func (b *basis) computeRegressors(day *conditions) [hourCount]vector {
	terms := b.listTerms(day)
	for hour := range terms {
		for column, term := range terms[hour] {
			lowest, highest := b.lowest[hour][column], b.highest[hour][column]
			margin := maxExtrapolation * (highest - lowest)
			terms[hour][column] = min(max(term, lowest-margin), highest+margin)
		}
		b.factors[hour].solveLower(&terms[hour])
	}
	return terms
}
