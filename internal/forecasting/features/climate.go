package features

import (
	"blindcohort/internal/forecasting/kernel"
	"blindcohort/internal/forecasting/weather"
)

const (
	// Heating demand is measured below heatingLimitC and cooling demand above coolingLimitC, both in
	// units of demandUnitC.
	heatingLimitC = 16
	coolingLimitC = 20
	demandUnitC   = 5

	// The ridge terms of the regressions of load on demand and on irradiance.
	demandRidge     = 2
	irradianceRidge = 0.1
)

// climate compares the weather of the forecast day with that of its window. Without a forecast for
// that day it is all zero.
type climate struct {
	isKnown          float32 // 1 or 0
	heating, cooling demand
	// meanIrradiance is that of the forecast day, in kW/m².
	meanIrradiance float32
	// irradianceChange is the difference from the last week's mean.
	irradianceChange kernel.Row
	// solarEffect is the change in load that the home's response to irradiance predicts.
	solarEffect kernel.Row

	irradiance [WindowDayCount * hourCount]float32
}

// demand is the heating or cooling demand of the forecast day.
type demand struct {
	level float32
	// The differences from yesterday and from the last week's mean.
	dayChange, weekChange float32
	// effect is the change from the window's mean load that the home's response to demand predicts.
	effect kernel.Row
}

func computeDemands(day *weather.Day) (heating, cooling float32) {
	return max(0, heatingLimitC-day.TemperatureC) / demandUnitC, max(0, day.TemperatureC-coolingLimitC) / demandUnitC
}

func (c *climate) compute(w *window, meanLoad *kernel.Row, series *weather.Series, date weather.Date) {
	today := series.FindDay(date)
	if today == nil {
		*c = climate{}
		return
	}
	c.isKnown = 1
	var heating, cooling dayWeights
	for age, pastDate := range w.dates {
		day := series.FindDay(pastDate)
		if day == nil {
			day = today
		}
		heating[age], cooling[age] = computeDemands(day)
		*kernel.GetRow(c.irradiance[:], age) = day.Irradiance
	}
	heatingLevel, coolingLevel := computeDemands(today)
	c.heating.compute(w, heatingLevel, heating)
	c.cooling.compute(w, coolingLevel, cooling)
	c.computeSolar(w, meanLoad, &today.Irradiance)
}

// compute regresses the load of each hour on the window's demands.
func (d *demand) compute(w *window, level float32, history dayWeights) {
	d.level, d.dayChange, d.weekChange = level, level-history[0], level-computeMean(history[:daysPerWeek])
	mean := computeMean(history[:])
	var sumOfSquares float32
	for age := range history {
		history[age] -= mean
		sumOfSquares += history[age] * history[age]
	}
	covariances := combineRows(&history, w.load[:])
	adjacent := averageAdjacentHours(&covariances)
	factor := (level - mean) / (sumOfSquares + demandRidge*w.computeRepetition())
	for hour := range d.effect {
		d.effect[hour] = factor * (covariances[hour] + adjacent[hour]) / 2
	}
}

// computeSolar regresses the load on the irradiance, with one slope for all hours.
func (c *climate) computeSolar(w *window, meanLoad, today *kernel.Row) {
	mean, weekMean := combineRows(&meanWeights, c.irradiance[:]), combineRows(&weekWeights, c.irradiance[:])
	covariance := computeDot(c.irradiance[:], w.load[:]) - WindowDayCount*computeDot(mean[:], meanLoad[:])
	variance := computeDot(c.irradiance[:], c.irradiance[:]) - WindowDayCount*computeDot(mean[:], mean[:])
	slope := covariance / (variance + irradianceRidge*w.computeRepetition())
	c.meanIrradiance = computeMean(today[:])
	for hour, value := range today {
		c.irradianceChange[hour] = value - weekMean[hour]
		c.solarEffect[hour] = slope * (value - mean[hour])
	}
}

// computeRepetition returns how many rows of the window each usable day fills, on average.
func (w *window) computeRepetition() float32 {
	return WindowDayCount / float32(max(w.usableDayCount, 1))
}

func computeDot(a, b []float32) float32 {
	var sum [1]float32
	kernel.AddDots(sum[:], a, b)
	return sum[0]
}

// averageAdjacentHours returns the mean of the previous and the next hour, wrapping at midnight.
func averageAdjacentHours(row *kernel.Row) (result kernel.Row) {
	for hour := 1; hour < hourCount-1; hour++ {
		result[hour] = (row[hour-1] + row[hour+1]) / 2
	}
	result[0], result[hourCount-1] = (row[hourCount-1]+row[1])/2, (row[hourCount-2]+row[0])/2
	return result
}
