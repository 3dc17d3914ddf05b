package weather

import "math"

// mean accumulates values, and ignores NaN.
type mean struct{ sum, count float64 }

func (m *mean) addValue(value float64) { m.addWeightedValue(value, 1) }

func (m *mean) addWeightedValue(value, weight float64) {
	if !math.IsNaN(value) {
		m.sum, m.count = m.sum+weight*value, m.count+weight
	}
}

// getValue returns NaN if there are no values.
func (m *mean) getValue() float64 { return m.sum / m.count }

func (m *mean) getValueOrZero() float64 { return m.sum / max(m.count, 1) }

// daySummary accumulates the observations of one day by hour, so that repeated rows give an hour no more weight.
type daySummary [hoursPerDay]hourSummary

type hourSummary struct{ temperature, irradiance mean }

func (s *daySummary) encode() dayCode {
	var temperature mean
	var moments [3]mean // of irradiance times hour^0, hour^1 and hour^2
	for index := range s {
		hour, irradiance := float64(index)+0.5, s[index].irradiance.getValue()
		temperature.addValue(s[index].temperature.getValue())
		moments[0].addValue(irradiance)
		moments[1].addValue(irradiance * hour)
		moments[2].addValue(irradiance * hour * hour)
	}
	var code dayCode
	if temperature.count > 0 {
		code.temperature = max(1, roundToByte((temperature.getValue()-minCelsius)/celsiusPerCode))
	}
	if total := moments[0].sum; total > 0 {
		noon := moments[1].sum / total
		variance := max(0, moments[2].sum/total-noon*noon)
		code.meanIrradiance = roundToByte(moments[0].getValue() / irradiancePerCode)
		code.noon = roundToByte(noon / hoursPerCode)
		code.daylight = roundToByte(daylightPerDeviation * math.Sqrt(variance) / hoursPerCode)
	} else if moments[0].count > 0 { // a polar night; see [Series.HasIrradiance]
		code.noon = hoursPerDay / 2 / hoursPerCode
	}
	return code
}

func roundToByte(value float64) uint8 { return uint8(min(max(math.Round(value), 0), math.MaxUint8)) }
