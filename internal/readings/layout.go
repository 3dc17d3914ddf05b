package readings

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// Normalized column names that need no option, in order of preference.
var (
	meterColumnNames = []string{
		"meterid", "lclid", "nmi", "mpan", "prm", "ean", "eancode", "meternumber", "meter", "householdid",
		"household", "homeid", "customerid", "customer", "id",
	}
	startColumnNames = []string{
		"intervalstart", "start", "starttime", "startdatetime", "periodstart", "hourstart", "from", "fromtime",
		"timestamp", "tstp", "datetime", "readingdatetime", "moment", "time",
	}
	endColumnNames     = []string{"intervalend", "end", "endtime", "enddatetime", "periodend", "hourending"}
	dateColumnNames    = []string{"startdate", "fromdate", "date", "readingdate"}
	channelColumnNames = []string{"register", "channel", "direction", "flowdirection", "consumptioncategory"}
	unitColumnNames    = []string{"unit", "units", "uom"}
	valueColumnNames   = []string{"value", "consumption", "usage", "energy", "volume", "import", "export"}

	// Words that give the direction of a column or a channel.
	importWords = []string{"import", "imported", "offtake", "consumption"}
	exportWords = []string{"export", "exported", "injection", "returned"}

	// unitPatterns is ordered so that "k Wh" is not read as Wh, nor "usage w/ losses, kWh" as W.
	unitPatterns = []*regexp.Regexp{
		regexp.MustCompile(`(?i)(k[ _]?w[ _]?h)(\PL|$)`),
		regexp.MustCompile(`(?i)(?:^|\PL)((m[ _]?)?w[ _]?h)(\PL|$)`),
		regexp.MustCompile(`(?i)(?:^|\PL)((k[ _]?)?w)([^\pL/]|$)`),
	}
	pricePattern = regexp.MustCompile(`(?i)(/|per)[ _]?[km]wh`)

	errNoTimeColumn = errors.New("no timestamp column; pass --time-column")
)

const absent = -1

// layout locates the columns of a table. A column that the table lacks has the index absent.
type layout struct {
	// names ends with the last column that has a name.
	names                            []string
	meter, date, time, channel, unit int
	// isEnd and isUTC hold what the time column's name implies.
	isEnd, isUTC bool
	values       []valueColumn
	// intervalMinutes is 0 unless each row holds a whole day.
	intervalMinutes int
}

type valueColumn struct {
	index     int
	direction direction
	unit      unit // zero if the name has none
	// minuteOfDay is the start of the column's interval if each row holds a whole day.
	minuteOfDay int32
}

// splitWords returns the runs of letters and digits in name, in lower case.
func splitWords(name string) []string {
	return strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

func normalizeName(name string) string {
	return strings.Join(splitWords(name), "")
}

func containsWord(name string, words []string) bool {
	return slices.ContainsFunc(splitWords(name), func(word string) bool { return slices.Contains(words, word) })
}

// inferDirection returns the direction that name states, if it states exactly one.
func inferDirection(name string) direction {
	isImport, isExport := containsWord(name, importWords), containsWord(name, exportWords)
	switch {
	case isImport == isExport:
		return directionUnknown
	case isExport:
		return directionExport
	}
	return directionImport
}

// inferUnit returns the unit in a column's name. A price per kWh has none.
func inferUnit(name string) unit {
	if pricePattern.MatchString(name) {
		return unit{}
	}
	for _, pattern := range unitPatterns {
		if match := pattern.FindStringSubmatch(name); match != nil {
			u, _ := parseUnit(strings.NewReplacer(" ", "", "_", "").Replace(match[1]))
			return u
		}
	}
	return unit{}
}

// columnFinder looks up columns by name and keeps the first error.
type columnFinder struct {
	normalizedNames []string
	err             error
}

// findColumn returns the column that the flag's value names, or else the first of defaultNames.
func (f *columnFinder) findColumn(flag, value string, defaultNames []string) int {
	if value != "" {
		defaultNames = []string{normalizeName(value)}
	}
	for _, name := range defaultNames {
		index := slices.IndexFunc(f.normalizedNames, func(candidate string) bool {
			return candidate == name || value == "" && (candidate == name+"utc" || candidate == name+"local")
		})
		if index == absent {
			continue
		}
		if slices.Contains(f.normalizedNames[index+1:], f.normalizedNames[index]) && f.err == nil {
			f.err = fmt.Errorf("two columns are named %q; rename one", name)
		}
		return index
	}
	if value != "" && f.err == nil {
		f.err = fmt.Errorf("no column matches %s %q", flag, value)
	}
	return absent
}

// resolveLayout interprets row as a header.
func resolveLayout(row []string, options *Options) (*layout, error) {
	for row[len(row)-1] == "" {
		row = row[:len(row)-1]
	}
	var f columnFinder
	for _, name := range row {
		f.normalizedNames = append(f.normalizedNames, normalizeName(name))
	}
	l := &layout{
		names: slices.Clone(row),
		date:  f.findColumn("--date-column", options.DateColumn, dateColumnNames),
		time:  f.findColumn("--time-column", options.TimeColumn, slices.Concat(startColumnNames, endColumnNames)),
	}
	if l.date == absent && l.time == absent {
		return nil, errNoTimeColumn
	}
	if l.time == absent {
		l.date, l.time = absent, l.date
	}
	timeName := strings.TrimSuffix(strings.TrimSuffix(f.normalizedNames[l.time], "utc"), "local")
	l.isEnd = slices.Contains(endColumnNames, timeName) || containsWord(row[l.time], []string{"end", "ending", "until"})
	l.isUTC = strings.HasSuffix(f.normalizedNames[l.time], "utc")
	l.meter = f.findColumn("--meter-column", options.MeterColumn, meterColumnNames)
	l.channel = f.findColumn("--channel-column", options.ChannelColumn, channelColumnNames)
	l.unit = f.findColumn("", "", unitColumnNames)
	for _, name := range options.ImportColumns {
		l.values = append(l.values, valueColumn{index: f.findColumn("--import-column", name, nil), direction: directionImport, unit: inferUnit(name)})
	}
	for _, name := range options.ExportColumns {
		l.values = append(l.values, valueColumn{index: f.findColumn("--export-column", name, nil), direction: directionExport, unit: inferUnit(name)})
	}
	if f.err != nil {
		return nil, f.err
	}
	if err := l.findDayColumns(); err != nil {
		return nil, err
	}
	if len(options.ImportColumns) == 0 && l.intervalMinutes == 0 {
		if err := l.findValueColumns(); err != nil {
			return nil, err
		}
	}
	return l, l.checkValueColumns(options)
}

// findDayColumns recognizes a table with one row per day, whose value columns are named by the starts
// (0:00, 0:30, ...) or the ends (0:30, ..., 0:00) of their intervals.
func (l *layout) findDayColumns() error {
	var columns []valueColumn
	for index, name := range l.names {
		if minute, isClock := parseClock(name); isClock {
			columns = append(columns, valueColumn{index: index, direction: directionImport, minuteOfDay: minute})
		}
	}
	if len(columns) < HoursPerDay || len(l.values) > 0 {
		return nil
	}
	interval, shift := int32(minutesPerDay/len(columns)), columns[0].minuteOfDay
	for position := range columns {
		start := int32(position) * interval
		if !isValidInterval(int(interval)) || start >= minutesPerDay || shift != 0 && shift != interval ||
			columns[position].minuteOfDay%minutesPerDay != (start+shift)%minutesPerDay {
			return fmt.Errorf("the %d time-of-day columns do not divide a day evenly, at column %q", len(columns), l.names[columns[position].index])
		}
		columns[position].minuteOfDay = start
	}
	l.values, l.intervalMinutes, l.isEnd = columns, int(interval), false
	return nil
}

// findValueColumns accepts one column with a unit or a usual name, and one more that is named as export.
func (l *layout) findValueColumns() error {
	var counts [directionIgnored]int
	var candidateNames []string
	for index, name := range l.names {
		column := valueColumn{index: index, direction: cmp.Or(inferDirection(name), directionImport), unit: inferUnit(name)}
		isTaken := index == l.meter || index == l.channel || index == l.unit ||
			slices.ContainsFunc(l.values, func(other valueColumn) bool { return other.index == index })
		if !isTaken && (column.unit != unit{} || slices.Contains(valueColumnNames, normalizeName(name))) {
			l.values = append(l.values, column)
			counts[column.direction]++
			candidateNames = append(candidateNames, name)
		}
	}
	switch {
	case counts[directionImport] == 0:
		return errors.New("no column of consumption values; pass --import-column, and --export-column if there is one")
	case counts[directionImport] > 1 || counts[directionExport] > 1:
		return fmt.Errorf("several columns may hold the values (%.200s); pass --import-column and --export-column", strings.Join(candidateNames, ", "))
	}
	return nil
}

func (l *layout) checkValueColumns(options *Options) error {
	for position, column := range l.values {
		if column.index == absent || slices.ContainsFunc(l.values[:position], func(other valueColumn) bool { return other.index == column.index }) {
			return errors.New("--import-column and --export-column must name distinct columns")
		}
		if options.Unit == "" && column.unit == (unit{}) && l.unit == absent {
			return fmt.Errorf("column %q has no unit; pass --unit %s", l.names[column.index], expectedUnits)
		}
	}
	return nil
}
