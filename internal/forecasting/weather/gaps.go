package weather

import (
	"math"
	"slices"
)

const (
	// profileRadius is the number of days on each side of a day from which its missing hours are estimated.
	profileRadius = 7
	// A day may lack this many consecutive hours of temperature, or the second number if the rest of them is dark.
	maxGapHourCount, maxNightHourCount = 6, 18
	maxMissingSunshineFraction         = 0.25
	// twilightIrradiance, in W/m², is the most that counts as dark.
	twilightIrradiance = 20
	// sunriseIrradiancePerHour, in W/m², is what each further hour of a step may add to the first or last value of a day.
	sunriseIrradiancePerHour = 200
)

// computeProfile returns the mean course of the days around date. Only days with all 24 temperatures give
// theirs, because the level of a partial day would distort the course.
func (t summaryTable) computeProfile(date Date) (profile daySummary) {
	for other := date - profileRadius; other <= date+profileRadius; other++ {
		day := t[other]
		if day == nil {
			continue
		}
		hasAllTemperatures := day.hasAllTemperatures()
		for hour := range day {
			profile[hour].irradiance.addValue(day[hour].irradiance.getValue())
			if hasAllTemperatures {
				profile[hour].temperature.addValue(day[hour].temperature.getValue())
			}
		}
	}
	return profile
}

func lacksTemperature(hour hourSummary) bool { return hour.temperature.count == 0 }

func lacksIrradiance(hour hourSummary) bool { return hour.irradiance.count == 0 }

func (s *daySummary) hasAllTemperatures() bool { return !slices.ContainsFunc(s[:], lacksTemperature) }

// gap is a run of hours without a value between two hours that have one. It may wrap at midnight.
type gap struct {
	before, after int
	hours         []int
}

func (s *daySummary) listGaps(isMissing func(hourSummary) bool) (gaps []gap) {
	for hour := range s {
		if isMissing(s[hour]) {
			continue
		}
		g := gap{before: hour, after: (hour + 1) % hoursPerDay}
		for ; isMissing(s[g.after]); g.after = (g.after + 1) % hoursPerDay {
			g.hours = append(g.hours, g.after)
		}
		if len(g.hours) > 0 {
			gaps = append(gaps, g)
		}
	}
	return gaps
}

// coversDaylight reports whether the hours without irradiance are night: they exclude noon, and begin and end with a low sun.
func (s *daySummary) coversDaylight(stepMinutes int32) bool {
	var peak float64
	for _, hour := range s {
		peak = max(peak, hour.irradiance.getValueOrZero())
	}
	limit := max(peak/2, sunriseIrradiancePerHour*(float64(stepMinutes)/minutesPerHour-1))
	return !lacksIrradiance(s[hoursPerDay/2]) && !slices.ContainsFunc(s.listGaps(lacksIrradiance), func(g gap) bool {
		edge := max(s[g.before].irradiance.getValue(), s[g.after].irradiance.getValue())
		return edge > twilightIrradiance && (edge > limit || edge == peak)
	})
}

// fillIrradiance gives the missing hours the profile's irradiance, scaled to the day's other hours. That is zero at
// night. It reports whether enough of the day's sunshine is known.
func (s *daySummary) fillIrradiance(profile *daySummary, stepMinutes int32) bool {
	var observed, expected, total float64
	for hour := range s {
		usual := profile[hour].irradiance.getValueOrZero()
		if total += usual; !lacksIrradiance(s[hour]) {
			observed, expected = observed+s[hour].irradiance.getValue(), expected+usual
		}
	}
	if expected < (1-maxMissingSunshineFraction)*total || !profile.coversDaylight(stepMinutes) {
		return false
	}
	for hour := range s {
		if lacksIrradiance(s[hour]) {
			s[hour].irradiance.addValue(profile[hour].irradiance.getValueOrZero() * observed / max(expected, math.SmallestNonzeroFloat64))
		}
	}
	return true
}

// fillTemperature interpolates the day's deviation from the profile across its gaps. It reports whether they are short enough.
func (s *daySummary) fillTemperature(profile *daySummary) bool {
	gaps := s.listGaps(lacksTemperature)
	if len(gaps) == 1 && len(gaps[0].hours) == 1 {
		return true // the day on which daylight saving time starts has only 23 hours
	}
	getDeviation := func(hour int) float64 {
		return s[hour].temperature.getValue() - profile[hour].temperature.getValueOrZero()
	}
	for _, g := range gaps {
		limit := maxGapHourCount
		for index, hour := range g.hours {
			fraction := float64(index+1) / float64(len(g.hours)+1)
			s[hour].temperature.addValue(profile[hour].temperature.getValueOrZero() + (1-fraction)*getDeviation(g.before) + fraction*getDeviation(g.after))
			if !lacksTemperature(profile[hour]) && s[hour].irradiance.getValue() <= twilightIrradiance {
				limit++
			}
		}
		if len(g.hours) > min(limit, maxNightHourCount) {
			return false
		}
	}
	return true
}
