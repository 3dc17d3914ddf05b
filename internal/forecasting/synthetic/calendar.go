package synthetic

import (
	"math"
	"time"

	"blindcohort/internal/forecasting/readings"
)

const (
	hoursPerDay = readings.HoursPerDay
	// latitude, in radians, and the temperatures below are those of northern Germany.
	latitude = 52 * math.Pi / 180
	// warmUpDays of weather precede day 0, so that the autoregressive processes are stationary there.
	warmUpDays = 14
)

// hourly holds one value for each hour of a day.
type hourly [hoursPerDay]float32

// calendarDay holds what all homes share on one day.
type calendarDay struct {
	index          int
	week           int // changes on Mondays
	weekday        time.Weekday
	seasonalFactor float32 // -1 in late January, 1 in late July

	envelopeC  hourly // outdoor temperature, delayed by a building's thermal mass
	inverseCOP hourly // a heat pump's kWh of electricity per kWh of heat
	irradiance hourly // kW/m2
	darkness   hourly // 1 at night, 0 in daylight

	forecastC, forecastIrradiance hourly
}

// generateCalendar returns the days from -1 to dayCount-1, where day 0 begins at start.
func generateCalendar(random stream, start time.Time, dayCount int) []calendarDay {
	days := make([]calendarDay, warmUpDays+dayCount)
	var anomalyC, cloudAnomaly float32
	envelopeC := float32(10)
	for i := range days {
		day := &days[i]
		day.index = i - warmUpDays
		date := start.AddDate(0, 0, day.index)
		day.weekday = date.Weekday()
		day.week = (i + (int(start.Weekday())+6)%7) / 7
		day.seasonalFactor = float32(-math.Cos(2 * math.Pi * float64(date.YearDay()-22) / 365))

		previousAnomalyC := anomalyC
		anomalyC = random.drawNormal(0.8*anomalyC, 2.1)
		cloudAnomaly = random.drawNormal(0.4*cloudAnomaly, 0.9)
		clearness := computeClearness(cloudAnomaly, day.seasonalFactor)
		forecastClearness := computeClearness(random.drawNormal(0.8*cloudAnomaly, 0.4), day.seasonalFactor)
		forecastErrorC := random.drawNormal(0, 1.2)

		for hour, clearSky := range computeClearSkyIrradiance(date.YearDay()) {
			meanC := 9.5 + 8.5*day.seasonalFactor + previousAnomalyC + (anomalyC-previousAnomalyC)*float32(hour+1)/hoursPerDay
			swingC := (4 + 1.5*day.seasonalFactor) * float32(math.Cos(2*math.Pi*float64(hour-15)/hoursPerDay))
			temperatureC := meanC + swingC*(0.3+clearness)
			envelopeC += 0.15 * (temperatureC - envelopeC)
			day.envelopeC[hour] = envelopeC
			day.inverseCOP[hour] = 1 / max(1.7, 3+0.08*temperatureC)
			day.irradiance[hour] = clearSky * min(1, clearness*narrowFactors[random.drawIndex(quantileCount)])
			day.darkness[hour] = max(0, 1-day.irradiance[hour]/0.15)
			day.forecastC[hour] = meanC + swingC*(0.3+forecastClearness) + forecastErrorC
			day.forecastIrradiance[hour] = clearSky * forecastClearness
		}
	}
	return days[warmUpDays-1:]
}

// computeClearness returns the fraction of the clear-sky irradiance that passes the clouds.
func computeClearness(cloudAnomaly, seasonalFactor float32) float32 {
	return 0.12 + 0.88/(1+float32(math.Exp(float64(1.5*cloudAnomaly-0.5*seasonalFactor))))
}

// computeClearSkyIrradiance returns the irradiance on a horizontal surface in kW/m2, by Haurwitz's model.
func computeClearSkyIrradiance(dayOfYear int) (irradiance hourly) {
	declination := -0.4091 * math.Cos(2*math.Pi*float64(dayOfYear+10)/365)
	for hour := range irradiance {
		hourAngle := 2 * math.Pi * (float64(hour) - 11.5) / hoursPerDay
		cosZenith := math.Sin(latitude)*math.Sin(declination) + math.Cos(latitude)*math.Cos(declination)*math.Cos(hourAngle)
		if cosZenith > 0 {
			irradiance[hour] = float32(1.098 * cosZenith * math.Exp(-0.057/cosZenith))
		}
	}
	return irradiance
}
