package features

import (
	"math"

	"blindcohort/internal/forecasting/kernel"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
)

const (
	// A day counts if it has minSignatureHourCount readings. A missing hour repeats the day before.
	minSignatureHourCount = 20
	// dayScaleFloor, in kWh, keeps the scale of an idle day positive.
	dayScaleFloor = 0.02
	// An hour is idle below idleFraction of the day's scale.
	idleFraction = 0.1
	// blockKWh is just below the power of the slowest vehicle charger.
	blockKWh = 2
	// Solar generation is negligible before firstLightHour and from firstDarkHour on.
	firstLightHour, firstDarkHour = 6, 18

	shapeCount = hourCount / 2
	// shapeFloor keeps the normalization of a flat daily shape finite, and tiny does so for an empty sum.
	shapeFloor = 0.1
	tiny       = 1e-6
)

// Signature describes a home's load for clustering: the daily shape in two-hour blocks, then seven traits. The values are
// weighted so that different kinds of home are at least 0.3 apart.
type Signature [models.SignatureCount]float32

// ColdResponseIndex is the index of the only value of a [Signature] that depends on the weather. It is 0 without any.
const ColdResponseIndex = shapeCount

// signatureSums holds sums over the days that count.
type signatureSums struct {
	shape                                                    kernel.Row
	dayCount, idleHourCount, blockDayCount                   float64
	magnitudeKWh, importKWh, squaredImport                   float64
	darkChangeKWh, darkPairKWh                               float64
	weatherDayCount, demand, squaredDemand, darkKWh, product float64 // of the regression of the dark hours' import on heating demand
}

// signatureDay is one day with its gaps filled.
type signatureDay struct {
	kWh kernel.Row
	// weight is 1 if the day counts, and else 0.
	weight, darkKWh float64
}

// ComputeSignature describes the last 365 days of home. series may be nil. It takes the same steps for every home.
func ComputeSignature(home *readings.Hourly, series *weather.Series) Signature {
	var sums signatureSums
	var previous signatureDay
	firstDate := weather.ConvertToDate(home.Start)
	for dayIndex := home.GetDayCount() - models.TrainingDayCount; dayIndex < home.GetDayCount(); dayIndex++ {
		var day signatureDay
		var valid kernel.Row
		day.weight = float64(uint32(minSignatureHourCount-1-readDay(home, dayIndex, &day.kWh, &valid)) >> 31)
		kernel.FillGaps(&day.kWh, &day.kWh, &valid, &previous.kWh)
		sums.addDay(&day, &previous)
		if today := series.FindDay(firstDate + weather.Date(dayIndex)); today != nil {
			heating, _ := computeDemands(today)
			sums.addWeather(&day, float64(heating)/2)
		}
		previous = day
	}
	return sums.computeSignature()
}

// countNegative returns 1 if the sign bit of value is set, and else 0.
func countNegative(value float32) uint32 { return math.Float32bits(value) >> 31 }

func computeMagnitude(value float32) float32 {
	return math.Float32frombits(math.Float32bits(value) & math.MaxInt32)
}

func (s *signatureSums) addDay(day, previous *signatureDay) {
	imports := day.kWh
	kernel.Clamp(imports[:], 0, maxKWh)
	importKWh := hourCount * computeMean(imports[:])
	magnitudeKWh := 2*importKWh - hourCount*computeMean(day.kWh[:])
	day.darkKWh = float64(firstLightHour*computeMean(imports[:firstLightHour]) + (hourCount-firstDarkHour)*computeMean(imports[firstDarkHour:]))

	scale := magnitudeKWh/hourCount + dayScaleFloor
	blockThreshold := (blockKWh + scale + computeMagnitude(blockKWh-scale)) / 2 // the larger one
	var idleHourCount, wasRaised, hasBlock uint32
	for hour, kWh := range day.kWh {
		s.shape[hour] += float32(day.weight) * kWh / (scale + computeMagnitude(kWh))
		idleHourCount += countNegative(computeMagnitude(kWh) - idleFraction*scale)
		isRaised := countNegative(blockThreshold - kWh + previous.kWh[hour])
		wasRaised, hasBlock = isRaised, hasBlock|wasRaised&isRaised
	}
	s.dayCount += day.weight
	s.idleHourCount += day.weight * float64(idleHourCount)
	s.magnitudeKWh += day.weight * float64(magnitudeKWh)
	s.importKWh += day.weight * float64(importKWh)
	s.squaredImport += day.weight * float64(computeDot(imports[:], imports[:]))
	pairWeight := day.weight * previous.weight
	s.blockDayCount += pairWeight * float64(hasBlock)
	s.darkChangeKWh += pairWeight * math.Abs(day.darkKWh-previous.darkKWh)
	s.darkPairKWh += pairWeight * (day.darkKWh + previous.darkKWh)
}

func (s *signatureSums) addWeather(day *signatureDay, demand float64) {
	s.weatherDayCount += day.weight
	s.demand += day.weight * demand
	s.squaredDemand += day.weight * demand * demand
	s.darkKWh += day.weight * day.darkKWh
	s.product += day.weight * demand * day.darkKWh
}

// saturate is a Padé approximant of tanh up to 3, and 1 beyond. Unlike math.Tanh it has no branch.
func saturate(value float64) float64 {
	value = (math.Abs(value+3) - math.Abs(value-3)) / 2
	return value * (27 + value*value) / (27 + 9*value*value)
}

func (s *signatureSums) computeSignature() (signature Signature) {
	const shapeWeight = 0.3
	dayCount, weatherDayCount := s.dayCount+tiny, s.weatherDayCount+tiny
	var shape [shapeCount]float32
	for index := range shape {
		shape[index] = ((s.shape[2*index]+s.shape[2*index+1])/2 - computeMean(s.shape[:])) / float32(dayCount)
	}
	kernel.AddScaled(signature[:shapeCount], float32(shapeWeight/math.Sqrt(float64(computeDot(shape[:], shape[:]))+shapeFloor*shapeFloor)), shape[:])

	heatingSlope := (s.product - s.demand*s.darkKWh/weatherDayCount) / (s.squaredDemand - s.demand*s.demand/weatherDayCount + 1)
	for index, trait := range [models.SignatureCount - shapeCount]float64{
		saturate(heatingSlope * weatherDayCount / (s.darkKWh + tiny)),                            // response to cold
		math.Sqrt(math.Abs(s.magnitudeKWh-s.importKWh) / (s.magnitudeKWh + tiny)),                // share of export
		0.5 * s.idleHourCount / (dayCount * hourCount),                                           // share of idle hours
		0.5 * (1 - (s.importKWh+tiny)/(math.Sqrt(s.squaredImport*dayCount*hourCount)+tiny)),      // concentration in peaks
		2 * s.darkChangeKWh / (s.darkPairKWh + tiny),                                             // change from day to day
		0.5 * saturate(4*s.blockDayCount/dayCount),                                               // days with a new two-hour block
		0.4 * saturate(float64(signature[0]+signature[1]-signature[4]-signature[5])/shapeWeight), // night less morning
	} {
		signature[shapeCount+index] = float32(trait)
	}
	return signature
}
