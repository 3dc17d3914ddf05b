package weather

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"blindcohort/internal/platform/csvfile"
	"blindcohort/internal/platform/lazyregexp"
)

// The patterns of units match normalized text.
const (
	temperatureUnitPattern = `(?:in)?(?:deg|degrees?|grad|o)?(c|celsius|f|fahrenheit|k|kelvin|)$`
	irradianceUnitPattern  = `(?:in)?(k?(?:w|watts?)h?(?:per)?(?:m2?|sqm)|[km]?(?:j|joules?)(?:per)?(?:m2?|sqm|cm2)|)$`
)

const (
	// maxHourlyIrradiance is the irradiance above the atmosphere at perihelion, in W/m². Clouds exceed it only for minutes.
	maxHourlyIrradiance = 1412
	// minPeakIrradiance is maxHourlyIrradiance in MJ/m² per hour. Values in that unit or in kW/m² stay below it.
	minPeakIrradiance = maxHourlyIrradiance * 3600 / 1e6

	irradianceUnitRemedy = `state the column's unit in its name, as in "irradiance (kJ/m²)": W/m², kW/m², Wh/m², kWh/m², J/m², kJ/m², MJ/m² or J/cm²`
)

var (
	temperatureUnitCell = lazyregexp.Define(`^` + temperatureUnitPattern)
	irradianceUnitCell  = lazyregexp.Define(`^` + irradianceUnitPattern)
)

// irradianceUnit converts a column's values to W/m², or to the Wh/m² of each interval if isEnergy is set.
type irradianceUnit struct {
	scale              float64
	isEnergy, isStated bool
}

// parseIrradianceUnit takes the group of irradianceUnitPattern. An empty one means W/m².
func parseIrradianceUnit(text string) irradianceUnit {
	unit := irradianceUnit{scale: 1, isEnergy: strings.ContainsAny(text, "hj"), isStated: text != ""}
	if strings.HasPrefix(text, "k") {
		unit.scale = 1e3
	} else if strings.HasPrefix(text, "m") {
		unit.scale = 1e6
	}
	if strings.HasSuffix(text, "cm2") {
		unit.scale *= 1e4
	}
	if strings.Contains(text, "j") {
		unit.scale /= 3600
	}
	return unit
}

// applyUnitsRow adopts the units in row, which is not a valid row of values, and reports whether it is a row of units.
func (r *tableReader) applyUnitsRow(row []string) (isUnitsRow bool, err error) {
	getCell := func(index int) string {
		if index == absent || index >= len(row) {
			return ""
		}
		return csvfile.NormalizeName(row[index])
	}
	temperature, irradiance := temperatureUnitCell().FindStringSubmatch(getCell(r.temperature)), irradianceUnitCell().FindStringSubmatch(getCell(r.irradiance))
	hasKnownUnit := temperature != nil && temperature[1] != "" || irradiance != nil && irradiance[1] != ""
	isTextBelowHeader := r.rowCount == 0 && strings.ContainsFunc(getCell(r.temperature)+getCell(r.irradiance), unicode.IsLetter)
	isDashesBelowHeader := r.rowCount == 0 && strings.Trim(strings.Join(row, ""), "-") == ""
	if !hasKnownUnit && !isTextBelowHeader && !isDashesBelowHeader || slices.ContainsFunc(row, csvfile.StartsWithDate) {
		return false, nil
	}
	refuseUnit := func(index int, expected string) (bool, error) {
		return true, fmt.Errorf("column %.40q has the unit %.40q, expected %s", r.rows.Header[index], row[index], expected)
	}
	const sameUnit = "the unit of its name and of the rows above"
	switch {
	case temperature == nil:
		return refuseUnit(r.temperature, "°C, °F or K")
	case temperature[1] == "":
	case r.temperatureUnit != 0 && r.temperatureUnit != temperature[1][0]:
		return refuseUnit(r.temperature, sameUnit)
	default:
		r.temperatureUnit = temperature[1][0]
	}
	if irradiance == nil {
		return refuseUnit(r.irradiance, "one such as W/m², Wh/m², kJ/m² or J/cm²")
	}
	switch unit := parseIrradianceUnit(irradiance[1]); {
	case !unit.isStated:
	case unit.scale != r.irradianceUnit.scale && (r.irradianceUnit.isStated || r.rowCount > 0), unit.isEnergy != r.irradianceUnit.isEnergy && r.rowCount > 0:
		return refuseUnit(r.irradiance, sameUnit)
	default:
		unit.isEnergy = unit.isEnergy || r.irradianceUnit.isEnergy
		r.irradianceUnit = unit
	}
	return true, nil
}

// checkIrradianceUnit refuses hourly means that sunlight cannot have in the column's unit.
func (r *tableReader) checkIrradianceUnit(summaries summaryTable) error {
	var peak float64
	for _, date := range slices.Sorted(maps.Keys(summaries)) {
		for hour, summary := range summaries[date] {
			value := summary.irradiance.getValue()
			if value > maxHourlyIrradiance && !r.isInstant {
				return fmt.Errorf("column %.40q gives a mean of %.0f W/m² at %s %02d:00, above the %d W/m² of sunlight in space; correct that value, or %s",
					r.rows.Header[r.irradiance], value, date, hour, maxHourlyIrradiance, irradianceUnitRemedy)
			} else if value > peak {
				peak = value
			}
		}
	}
	if peak > 0 && peak < minPeakIrradiance && !r.irradianceUnit.isStated {
		return fmt.Errorf("column %.40q has no hourly mean above %.2g, which is too dark for daylight in W/m²; %s", r.rows.Header[r.irradiance], peak, irradianceUnitRemedy)
	}
	return nil
}
