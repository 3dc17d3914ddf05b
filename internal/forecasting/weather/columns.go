package weather

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"blindcohort/internal/platform/csvfile"
	"blindcohort/internal/platform/lazyregexp"
)

const absent = -1

// The patterns match normalized names. The group of a quantity's pattern is its unit.
var (
	timeNames = []string{"timestamp", "datetime", "time", "validtime", "start", "starttime", "from", "dtiso", "zeitstempel", "zeit", "uhrzeit", "tijd", "hora"}
	// endNames name a column of times or of hours that are the ends of their intervals.
	endNames  = []string{"periodend", "intervalend", "end", "endtime", "hourending"}
	dateNames = []string{"date", "day", "datum", "fecha"}
	hourNames = []string{"hour", "hr", "hh", "stunde", "uur", "heure"}
	// minuteNames lacks min and mm, which are more often a temperature and a precipitation.
	minuteNames = []string{"minute", "minuut", "minuto"}

	temperaturePattern = lazyregexp.Define(`^(?:air|outdoor|outside|mean)?(?:temperatuu?r[ae]?|temp|t2m)(?:air)?(?:2m)?(?:mean)?` + temperatureUnitPattern)
	irradiancePattern  = lazyregexp.Define(`^(?:ghi?|irr|solarrad|globalstrahlung|einstrahlung|allskysfcswdwn|(?:global|horizontal|solar|shortwave|surface)*(?:irradiance|irradiancia|irradiation|radiation)(?:ghi|instant|mean)?)` + irradianceUnitPattern)
	sunlightPattern    = lazyregexp.Define(`^(?:global|solar|sun|sunlight|sunshine|shortwave|sw|swdown|ssrd|rad|irr|rayonnement|straling|strahlung|einstrahlung|radiacion|insolation|power|flux|total)+(wm2)$`)
	// sunshinePattern matches a column that the user probably expects to be read as irradiance.
	sunshinePattern = lazyregexp.Define(`rradia|radiat|radiac|insolation|solar|shortwave|stra(h)?l|rayonnement|^ghi|^dni|^rad$|swdo?wn|^ssrd|^sun$|(wh?|jc?)m2$`)
)

// columns locates the columns of a weather file. One that the file lacks has the index absent.
type columns struct {
	date, time, hour, minute, timeZone, temperature, irradiance int
	temperatureUnit                                             byte // 'c', 'f' or 'k'; 0 until a row of units states it
	irradianceUnit                                              irradianceUnit
	// An irradiance is the mean of the interval that starts at its timestamp, unless one of these is set.
	isEnd, isInstant bool
	otherTimes       []csvfile.OtherTimeColumn // must agree with the time column
	qualities        map[int][]int             // the columns that rate the value at each index
}

var errNoTimeColumn = errors.New("the header has no column timestamp")

func findColumns(header []string) (c columns, err error) {
	findTimeColumn := func(names []string) int {
		for _, name := range names {
			if index := slices.IndexFunc(header, func(cell string) bool { return csvfile.NormalizeTimeName(cell) == name }); index != absent {
				return index
			}
		}
		return absent
	}
	c.hour, c.minute, c.timeZone = absent, absent, csvfile.FindZoneColumn(header)
	if c.date, c.time = findTimeColumn(dateNames), findTimeColumn(timeNames); c.time == absent {
		c.time = findTimeColumn(endNames)
		c.isEnd = c.time != absent
	}
	c.otherTimes = csvfile.ListOtherTimeColumns(header, func(index int, name string) bool {
		return index != c.time && (slices.Contains(timeNames, name) || c.isEnd && slices.Contains(endNames, name))
	})
	if c.time == absent {
		c.date, c.time, c.hour, c.minute = absent, c.date, findTimeColumn(hourNames), findTimeColumn(minuteNames)
	}
	if c.time == absent {
		return c, errNoTimeColumn
	}
	var unit string
	switch c.temperature, unit, err = findQuantity(header, "temperature_c", temperaturePattern()); {
	case err != nil:
		return c, err
	case c.temperature == absent:
		return c, errors.New("the header has no column temperature_c")
	case unit != "":
		c.temperatureUnit = unit[0]
	}
	c.irradiance, unit, err = findQuantity(header, "irradiance", irradiancePattern())
	if err == nil && c.irradiance == absent {
		c.irradiance, unit, err = findQuantity(header, "irradiance", sunlightPattern())
	}
	c.irradianceUnit = parseIrradianceUnit(unit)
	if err == nil && c.irradiance == absent {
		if index := slices.IndexFunc(header, func(name string) bool { return sunshinePattern().MatchString(csvfile.NormalizeName(name)) }); index != absent {
			err = fmt.Errorf("column %.40q is not known to be global irradiance in W/m²; if it is, rename it irradiance, and otherwise convert or delete it", header[index])
		}
	}
	if c.irradiance != absent {
		// Open-Meteo's shortwave_radiation is the mean of the preceding interval.
		name := csvfile.NormalizeName(header[c.irradiance])
		c.isEnd, c.isInstant = c.isEnd || strings.HasPrefix(name, "shortwaveradiation"), strings.Contains(name, "instant")
	}
	return c, err
}

// findQuantity returns the column named exactName, or else the only one that matches pattern.
func findQuantity(header []string, exactName string, pattern *regexp.Regexp) (index int, unit string, err error) {
	isExact := func(name string) bool { return csvfile.NormalizeName(name) == csvfile.NormalizeName(exactName) }
	hasExact := slices.ContainsFunc(header, isExact)
	index = absent
	for candidate, name := range header {
		match := pattern.FindStringSubmatch(csvfile.NormalizeName(name))
		if match == nil || hasExact && !isExact(name) {
			continue
		}
		if index != absent {
			return absent, "", fmt.Errorf("columns %.40q and %.40q may both be %s; give only one that name", header[index], name, exactName)
		}
		index, unit = candidate, match[1]
	}
	return index, unit, nil
}

func (c *columns) convertToCelsius(temperature float64) float64 {
	switch c.temperatureUnit {
	case 'f':
		return (temperature - 32) * 5 / 9
	case 'k':
		return temperature - 273.15
	}
	return temperature
}
