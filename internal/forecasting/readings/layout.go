package readings

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"blindcohort/internal/platform/csvfile"
)

var errNoTimeColumn = errors.New("no timestamp column; pass --time-column")

const absent = -1

// layout locates the columns of a table. A column that the table lacks has the index absent.
type layout struct {
	// names ends with the last column that has a name.
	names                                  []string
	meter, date, time, zone, channel, unit int
	// end and duration state the length of the interval.
	end, duration                            int
	isDurationInSeconds, isDurationInMinutes bool
	// net must equal the import minus the export of each row.
	net     int
	ignored []int
	filters []rowFilter
	// repeatedColumns lists the indexes of each name that several columns in use have.
	repeatedColumns [][]int
	// isEnd and the offset hold what the time column's name implies.
	isEnd, hasOffset bool
	offsetMinutes    int16
	zoneStatements   *csvfile.ZoneStatements
	// otherTimes must agree with the time column, which only the order of the known names has preferred to them.
	otherTimes []csvfile.OtherTimeColumn
	values     []valueColumn
	// intervalMinutes is 0 unless each row holds a whole day.
	intervalMinutes int
	// spareColumnCount is the number of columns after those of a day that only a 25-hour day fills.
	spareColumnCount int
	// ignoredLabels names the blocks of a day's columns that are not read.
	ignoredLabels []string
	// unknownBlocks are those whose direction is unknown. They may hold flags, but no values.
	unknownBlocks []*dayBlock
}

type valueColumn struct {
	index     int
	direction direction
	unit      unit // zero if the name has none
	// minuteOfDay is the start of the column's interval if each row holds a whole day.
	minuteOfDay int32
	// label is the rest of such a column's name, if a row holds several channels.
	label string
}

// rowFilter matches the rows that have value, in any letter case, at index.
type rowFilter struct {
	index int
	value string
}

// isWide reports whether the value columns are different times of one channel.
func (l *layout) isWide() bool {
	return l.intervalMinutes != 0 || l.time == absent
}

func (l *layout) hasExportColumn() bool {
	return slices.ContainsFunc(l.values, func(column valueColumn) bool { return column.direction == directionExport })
}

func (l *layout) isColumnUsed(index int) bool {
	return slices.Contains([]int{l.meter, l.date, l.time, l.zone, l.channel, l.unit, l.net}, index) || slices.Contains(l.ignored, index) ||
		slices.Contains(slices.Concat(l.repeatedColumns...), index) ||
		slices.ContainsFunc(l.values, func(column valueColumn) bool { return column.index == index })
}

// columnFinder looks up columns by name and keeps the first error.
type columnFinder struct {
	// timeNames omit the words that state a zone.
	names, normalizedNames, timeNames []string
	// repeatedColumns holds the matches of each findColumn that had several.
	repeatedColumns [][]int
	err             error
}

func newColumnFinder(names []string) *columnFinder {
	f := &columnFinder{names: names}
	for _, name := range names {
		f.normalizedNames = append(f.normalizedNames, csvfile.NormalizeName(name))
		f.timeNames = append(f.timeNames, csvfile.NormalizeTimeName(name))
	}
	return f
}

func listEqualIndexes(names []string, name string) (indexes []int) {
	for index := range names {
		if names[index] == name {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// findSign returns the sign in a name such as +A or "A- (kWh)", or 0.
func findSign(name string) int {
	if strings.Contains(name, "+") {
		return 1
	} else if strings.ContainsAny(name, "-\u2212\u2013") {
		return -1
	}
	return 0
}

// findNamedColumns returns the columns that the flag's value names. A sign distinguishes names, unlike other punctuation.
func (f *columnFinder) findNamedColumns(flag, value string) []int {
	indexes, sign := listEqualIndexes(f.normalizedNames, csvfile.NormalizeName(value)), findSign(value)
	hasSameSign := slices.ContainsFunc(indexes, func(index int) bool { return findSign(f.names[index]) == sign })
	indexes = slices.DeleteFunc(indexes, func(index int) bool {
		other := findSign(f.names[index])
		return other*sign < 0 || hasSameSign && other != sign
	})
	if len(indexes) == 0 {
		f.err = cmp.Or(f.err, fmt.Errorf("no column matches %s %q", flag, value))
		return []int{absent}
	}
	return indexes
}

// findValueColumn returns the one column that the flag's value names.
func (f *columnFinder) findValueColumn(flag, value string) int {
	if indexes := listEqualIndexes(f.names, value); len(indexes) == 1 {
		return indexes[0]
	}
	indexes := f.findNamedColumns(flag, value)
	if len(indexes) > 1 {
		f.err = cmp.Or(f.err, fmt.Errorf("two columns are named %q; rename one", value))
	}
	return indexes[0]
}

// recordRepeats returns index, and records the columns that share its name.
func (f *columnFinder) recordRepeats(index int) int {
	if index != absent {
		if indexes := listEqualIndexes(f.normalizedNames, f.normalizedNames[index]); len(indexes) > 1 {
			f.repeatedColumns = append(f.repeatedColumns, indexes)
		}
	}
	return index
}

// findColumn returns the first column that the flag's value names, or else the first of defaultNames.
func (f *columnFinder) findColumn(flag, value string, defaultNames []string) int {
	if value != "" {
		return f.recordRepeats(f.findNamedColumns(flag, value)[0])
	}
	for _, name := range defaultNames {
		if index := slices.Index(f.timeNames, name); index != absent {
			return f.recordRepeats(index)
		}
	}
	return absent
}

// resolveLayout interprets row as a header.
func resolveLayout(row []string, options *Options) (*layout, error) {
	row = csvfile.TrimEmptyCells(row)
	l := &layout{names: slices.Clone(row), date: absent, time: absent, net: absent}
	labelCount := findTimestampColumns(row)
	f := newColumnFinder(row[:cmp.Or(labelCount, len(row))])
	if labelCount == 0 {
		if err := l.findTimeColumns(f, options); err != nil {
			return nil, err
		}
	}
	for index := labelCount; labelCount > 0 && index < len(row); index++ {
		l.values = append(l.values, valueColumn{index: index, direction: directionImport})
	}
	l.meter = f.findColumn("--meter-column", options.MeterColumn, meterColumnNames)
	l.channel = f.findColumn("--channel-column", options.ChannelColumn, channelColumnNames)
	l.unit = f.findColumn("", "", unitColumnNames)
	l.end = slices.IndexFunc(f.timeNames, func(name string) bool { return words{name}.containsAny(endColumnNames, untilColumnNames) })
	l.duration = slices.IndexFunc(f.timeNames, func(name string) bool { return words{name}.containsAny(durationColumnNames, secondsColumnNames) })
	l.isDurationInSeconds = l.duration != absent && slices.Contains(secondsColumnNames, f.timeNames[l.duration])
	l.isDurationInMinutes = l.duration != absent && strings.Contains(f.timeNames[l.duration], "min")
	f.recordRepeats(l.end)
	f.recordRepeats(l.duration)
	l.zone, l.repeatedColumns = csvfile.FindZoneColumn(row), f.repeatedColumns
	l.findTimeStatements(f, options)
	for _, filter := range options.SkippedRows {
		name, value, _ := strings.Cut(filter, "=")
		for _, index := range f.findNamedColumns("--skip-rows", name) {
			l.filters = append(l.filters, rowFilter{index, value})
		}
	}
	for _, name := range options.ImportColumns {
		l.values = append(l.values, valueColumn{index: f.findValueColumn("--import-column", name), direction: directionImport, unit: inferUnit(name)})
	}
	for _, name := range options.ExportColumns {
		l.values = append(l.values, valueColumn{index: f.findValueColumn("--export-column", name), direction: directionExport, unit: inferUnit(name)})
	}
	if err := cmp.Or(f.err, l.findDayColumns(options)); err != nil {
		return nil, err
	}
	if len(options.ImportColumns) == 0 && !l.isWide() {
		if err := l.findValueColumns(); err != nil {
			return nil, err
		}
	}
	return l, l.checkValueColumns(options)
}

func (l *layout) findTimeColumns(f *columnFinder, options *Options) error {
	l.date = f.findColumn("--date-column", options.DateColumn, dateColumnNames)
	l.time = f.findColumn("--time-column", options.TimeColumn, slices.Concat(startColumnNames, timeColumnNames, endColumnNames))
	if l.date == absent && l.time == absent {
		l.time = f.findColumn("", "", periodColumnNames)
	}
	if l.date == absent && l.time == absent {
		return errNoTimeColumn
	}
	if l.time == absent || l.time == l.date {
		l.date, l.time = absent, l.date
	}
	l.isEnd = slices.Contains(endColumnNames, f.timeNames[l.time]) || splitWords(l.names[l.time]).containsAny(endWords)
	var err error
	l.offsetMinutes, l.hasOffset, err = csvfile.FindHeaderOffset(l.names, options.TimeZone, l.time, l.date)
	return err
}

// findTimeStatements finds the ignored columns, and what the others say about a row's time.
func (l *layout) findTimeStatements(f *columnFinder, options *Options) {
	for _, name := range options.IgnoredColumns {
		l.ignored = append(l.ignored, f.findNamedColumns("--ignore-column", name)...)
	}
	cellRemedy := ""
	if slices.Contains(l.ignored, l.zone) {
		l.zone = absent
	} else if l.zone != absent {
		cellRemedy = fmt.Sprintf("pass --ignore-column %q", l.names[l.zone])
	}
	if slices.Contains(l.ignored, l.end) {
		l.end = absent
	}
	if l.zoneStatements = csvfile.NewZoneStatements(l.names, options.TimeZone, cellRemedy, l.time, l.date); l.time == absent || options.TimeColumn != "" {
		return
	}
	// A column that is named as the start decides against one that is only named as a time.
	for _, names := range [][]string{startColumnNames, timeColumnNames, endColumnNames} {
		if slices.Contains(names, f.timeNames[l.time]) {
			l.otherTimes = csvfile.ListOtherTimeColumns(l.names, func(index int, name string) bool { return slices.Contains(names, name) && !l.isColumnUsed(index) })
		}
	}
}

// findTimestampColumns recognizes a table with one row per channel, whose value columns are named by
// timestamps. It returns the number of columns before them, or 0.
func findTimestampColumns(row []string) (labelCount int) {
	const minColumnCount = 3
	isTimestamp := func(cell string) bool { return strings.Contains(cell, ":") && csvfile.StartsWithDate(cell) }
	labelCount = slices.IndexFunc(row, csvfile.StartsWithDate)
	if labelCount <= 0 || len(row) < labelCount+minColumnCount ||
		slices.ContainsFunc(row[labelCount:labelCount+minColumnCount], func(cell string) bool { return !isTimestamp(cell) }) {
		return 0
	}
	return labelCount
}

// classifyValueColumns returns the unused columns that have a unit or a usual name, by their meaning.
func (l *layout) classifyValueColumns() (imports, exports, generations, nets []valueColumn) {
	for index, name := range l.names {
		column, w := valueColumn{index: index, direction: directionExport, unit: inferUnit(name)}, splitWords(name)
		isValue := column.unit != unit{} || hasAmbiguousUnit(name) || slices.Contains(valueColumnNames, csvfile.NormalizeName(name)) || w.consistsOf(importWords, exportWords, generationWords, netWords)
		if !isValue || l.isColumnUsed(index) || w.namesOtherCommodity() {
			continue
		}
		switch {
		case w.getDirection() == directionExport:
			exports = append(exports, column)
		case w.containsAny(netWords):
			column.direction = directionImport
			nets = append(nets, column)
		case w.namesGeneration():
			generations = append(generations, column)
		default:
			column.direction = directionImport
			imports = append(imports, column)
		}
	}
	return imports, exports, generations, nets
}

// findValueColumns accepts one column of consumption, and one more that is named as export. A column
// of generation takes the place of export only if a net column can confirm that.
func (l *layout) findValueColumns() error {
	imports, exports, generations, nets := l.classifyValueColumns()
	isExportNamed := len(l.values) > 0
	if len(exports) == 0 && len(nets) == 1 && len(imports) == 1 && !isExportNamed {
		exports = generations
	}
	switch {
	case len(imports) == 0 && len(l.values) == 1 && splitWords(l.names[l.values[0].index]).containsAny(netWords):
		return nil // The net export is signed, so it is complete.
	case len(imports) == 0 && len(nets) == 1 && splitWords(l.names[nets[0].index]).namesGeneration():
		generations = slices.Concat(nets, generations)
	case len(imports) == 0:
		imports = nets
	case len(nets) == 1 && !isExportNamed:
		l.net = nets[0].index
	case !isExportNamed:
		imports = append(imports, nets...)
	}
	if len(imports) == 0 {
		return l.newNoConsumptionError(slices.Concat(l.values, exports, generations))
	}
	if len(imports) > 1 || len(exports) > 1 || len(exports) == 1 && splitWords(l.names[imports[0].index]).containsAny(netWords) {
		var candidateNames []string
		for _, column := range slices.Concat(imports, exports) {
			candidateNames = append(candidateNames, l.names[column.index])
		}
		return fmt.Errorf("several columns may hold the values (%.200s); pass --import-column with a total or net column alone, or else --import-column and --export-column for each part", strings.Join(candidateNames, ", "))
	}
	l.values = slices.Concat(l.values, imports, exports)
	return nil
}

func (l *layout) newNoConsumptionError(outputs []valueColumn) error {
	if len(outputs) == 0 {
		return errors.New("no column of consumption values; pass --import-column, and --export-column if there is one")
	}
	name, remedy := l.names[outputs[0].index], "use a file that has both, and name an unrecognized column of consumption with --import-column"
	if splitWords(name).containsAny(netWords) {
		remedy = fmt.Sprintf("pass --export-column %q if it is export minus import, or --import-column %[1]q if it is import minus export", name)
	}
	return fmt.Errorf("column %q is export or generation, and no column is consumption; %s", name, remedy)
}

func (l *layout) checkValueColumns(options *Options) error {
	isUsed := map[int]bool{absent: true}
	for _, column := range l.values {
		if isUsed[column.index] {
			return errors.New("--import-column and --export-column must name distinct columns")
		}
		isUsed[column.index] = true
		if options.Unit == "" && column.unit == (unit{}) && l.unit == absent {
			return fmt.Errorf("column %q has no unit; pass --unit with %s", l.names[column.index], expectedUnits)
		}
	}
	return nil
}
