package profiles

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// minResponseDayCount is the fewest measured days from which a response to the weather is reported.
const minResponseDayCount = 10

// Description summarizes the mean home of one group over the measured days, which are those on which most of its homes have readings.
type Description struct {
	Group     int `json:"group"`
	HomeCount int `json:"home_count"`
	// DayCount is the number of those days, and Periods lists their ranges.
	DayCount int     `json:"measured_day_count"`
	Periods  string  `json:"measured_periods"`
	DailyKWh float64 `json:"daily_kwh"`
	// Shape is the mean of all days. ColdShape and WarmShape are those of the coldest and the warmest quarter of them,
	// and nil without weather.
	Shape     *HourlyLoad `json:"hourly_kwh"`
	ColdShape *HourlyLoad `json:"cold_hourly_kwh"`
	WarmShape *HourlyLoad `json:"warm_hourly_kwh"`
	// NoiseSD is the standard deviation that the noise on the coefficients gives a typical hour of Shape before shrinkage.
	NoiseSD float64 `json:"hourly_noise_sd_kwh"`
	// ColdNoiseSD and WarmNoiseSD are those of ColdShape and WarmShape.
	ColdNoiseSD, WarmNoiseSD float64 `json:"-"`

	// The responses are changes of a day's kWh. Each is nil if too few measured days show it.

	// Heating is per °C colder on days below 15 °C, and Cooling per °C warmer on days above 18 °C.
	Heating *float64 `json:"heating_kwh_per_c"`
	Cooling *float64 `json:"cooling_kwh_per_c"`
	// Sunshine is per kWh/m² of a day's irradiation.
	Sunshine *float64 `json:"sunshine_kwh_per_kwh_m2"`
	// Sunday is relative to a working day.
	Sunday *float64 `json:"sunday_kwh"`
}

// DescribeGroups returns a description of each released group.
func (e *Estimate) DescribeGroups() (descriptions []Description) {
	for slotIndex, homeCount := range e.listReleasedGroups {
		profile, days := &e.groups[slotIndex].profile, e.basis.listMeasuredDays(e.groups[slotIndex].dayGaps)
		d := Description{Group: slotIndex, HomeCount: int(math.Round(homeCount)), DayCount: len(days), Periods: formatPeriods(days), Shape: e.basis.computeMeanLoad(profile, days)}
		slices.SortStableFunc(days, func(a, b conditions) int { return cmp.Compare(a.TemperatureC, b.TemperatureC) })
		d.NoiseSD = e.computeMeanNoiseSD(&e.groups[slotIndex], days)
		d.DailyKWh, d.Sunday = d.Shape.ComputeSum(), e.basis.computeResponse(profile, days, changeToSunday)
		if e.basis.hasWeather {
			quarter := max(len(days)/4, 1)
			coldDays, warmDays := days[:quarter], days[len(days)-quarter:]
			d.ColdShape, d.WarmShape = e.basis.computeMeanLoad(profile, coldDays), e.basis.computeMeanLoad(profile, warmDays)
			d.ColdNoiseSD, d.WarmNoiseSD = e.computeMeanNoiseSD(&e.groups[slotIndex], coldDays), e.computeMeanNoiseSD(&e.groups[slotIndex], warmDays)
		}
		if e.basis.hasWeather && len(days) >= e.basis.computeMinDayCount() {
			d.Heating, d.Cooling = e.basis.computeResponse(profile, days, lowerTemperature), e.basis.computeResponse(profile, days, raiseTemperature)
			d.Sunshine = e.basis.computeResponse(profile, days, raiseIrradiance)
		}
		descriptions = append(descriptions, d)
	}
	return descriptions
}

func (b *basis) computeMeanRegressors(days []conditions) (means coefficients) {
	for index := range days {
		means.addScaled(new(coefficients(b.computeRegressors(&days[index]))), 1/float64(len(days)))
	}
	return means
}

func (b *basis) computeMeanLoad(profile *coefficients, days []conditions) *HourlyLoad {
	load := new(HourlyLoad)
	for hour, regressors := range b.computeMeanRegressors(days) {
		load[hour] = regressors.computeDot(&profile[hour])
	}
	return load
}

// computeMeanNoiseSD returns the noise on a typical hour of the mean load of days.
func (e *Estimate) computeMeanNoiseSD(g *group, days []conditions) float64 {
	var variance float64
	for hour, regressors := range e.basis.computeMeanRegressors(days) {
		variance += g.computeNoiseVariance(hour, &regressors) / hourCount
	}
	return math.Sqrt(variance)
}

// computeResponse returns the change of a day's kWh per unit of change. That function edits a day and returns by how many
// units, or 0 if it does not apply to the day.
func (b *basis) computeResponse(profile *coefficients, days []conditions, change func(*conditions) float64) *float64 {
	var original, changed []conditions
	var unitCount float64
	for _, day := range days {
		edited := day
		if count := change(&edited); count > 0 {
			original, changed, unitCount = append(original, day), append(changed, edited), unitCount+count
		}
	}
	if len(original) < minResponseDayCount {
		return nil
	}
	difference := b.computeMeanLoad(profile, changed).ComputeSum() - b.computeMeanLoad(profile, original).ComputeSum()
	return new(difference * float64(len(original)) / unitCount)
}

func lowerTemperature(day *conditions) float64 {
	if day.TemperatureC >= heatingCelsius {
		return 0
	}
	day.TemperatureC--
	day.previousTemperatureC--
	return 1
}

func raiseTemperature(day *conditions) float64 {
	if day.TemperatureC <= coolingCelsius {
		return 0
	}
	day.TemperatureC++
	day.previousTemperatureC++
	return 1
}

func raiseIrradiance(day *conditions) (addedKWhPerM2 float64) {
	const addedFraction = 0.1
	for hour, irradiance := range day.Irradiance {
		day.Irradiance[hour] += addedFraction * irradiance
		addedKWhPerM2 += addedFraction * float64(irradiance)
	}
	return addedKWhPerM2
}

func changeToSunday(day *conditions) float64 {
	if day.weekday == time.Saturday || day.weekday == time.Sunday {
		return 0
	}
	day.weekday = time.Sunday
	return 1
}

// CountMeasuredDays returns the fewest measured days of any released group, and whether they are only a part of the period.
func (e *Estimate) CountMeasuredDays() (dayCount int, isPartial bool) {
	dayCount = len(e.basis.days)
	for slotIndex := range e.listReleasedGroups {
		dayCount = min(dayCount, len(e.basis.listMeasuredDays(e.groups[slotIndex].dayGaps)))
	}
	return dayCount, dayCount < len(e.basis.days)
}
