package weather

import "math"

// daySummary accumulates the observations of one day.
type daySummary struct {
	temperatureSum, temperatureCount float64
	irradianceCount                  float64
	irradianceMoments                [3]float64 // sums of irradiance times hour^0, hour^1 and hour^2
}

func (s *daySummary) addTemperature(celsius float64) {
	if !math.IsNaN(celsius) {
		s.temperatureSum += celsius
		s.temperatureCount++
	}
}

func (s *daySummary) addIrradiance(hour, irradiance float64) {
	if math.IsNaN(irradiance) {
		return
	}
	irradiance = max(0, irradiance)
	s.irradianceCount++
	s.irradianceMoments[0] += irradiance
	s.irradianceMoments[1] += irradiance * hour
	s.irradianceMoments[2] += irradiance * hour * hour
}

func (s *daySummary) encode() dayCode {
	var code dayCode
	if s.temperatureCount > 0 {
		code.temperature = max(1, roundToByte((s.temperatureSum/s.temperatureCount-minCelsius)/celsiusPerCode))
	}
	if total := s.irradianceMoments[0]; total > 0 {
		noon := s.irradianceMoments[1] / total
		variance := max(0, s.irradianceMoments[2]/total-noon*noon)
		code.meanIrradiance = roundToByte(total / s.irradianceCount / irradiancePerCode)
		code.noon = roundToByte(noon / hoursPerCode)
		code.daylight = roundToByte(daylightPerDeviation * math.Sqrt(variance) / hoursPerCode)
	}
	return code
}

func roundToByte(value float64) uint8 { return uint8(min(max(math.Round(value), 0), math.MaxUint8)) }
