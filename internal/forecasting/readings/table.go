package readings

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"blindcohort/internal/platform/csvfile"
)

// unnamedMeterID is the ID of the one meter of a file that names none.
const unnamedMeterID = "unnamed"

var errSectionChange = errors.New("the title may start a section of other readings; split the file")

// tableErrors concern a whole table, so the row that has one is no total or title.
var tableErrors = []error{csvfile.ErrMonthFirst, csvfile.ErrHeaderChange, errTooManyValues, errUnusedColumn, errSectionChange}

// channelKey identifies a channel by its normalized meter ID and its name.
type channelKey struct{ meter, channel string }

// tableReader reads the data rows of a CSV table.
type tableReader struct {
	*layout
	rows      *csvfile.Rows
	collector *collector
	times     timeReader
	numbers   csvfile.NumberParser
	// optionUnit is zero if the options have no unit.
	optionUnit unit
	// minCellCount is the length of the shortest row that has all the columns in use.
	minCellCount      int
	channelDirections map[string]direction
	unusedColumns     []unusedColumn
	// volumeUnits holds the unit of each channel that has a row of gas or water.
	volumeUnits map[channelKey]string
	// columnTimes holds the time of each value column, if the header has the timestamps.
	columnTimes []sample
	rowValues   []float64
	// hasSeveralTimes means that the repeated time columns of the current row differ.
	hasSeveralTimes bool
	// followsSectionTitle means that no values were read since a title that may start a section.
	followsSectionTitle bool
	// subjectErr is about the titles, and applies unless the rows state their own commodity.
	subjectErr error
	// commodityMeters holds the normalized meter IDs of the rows that only a word marks as gas or water.
	commodityMeters map[string]bool
	decimals        decimalsTracker
	// qualityColumns holds, for each of the value columns, those that may mark its cell as a placeholder.
	qualityColumns [][]int
	secondHeader   secondHeader
}

func readTable(rows *csvfile.Rows, second secondHeader, c *collector) error {
	t, err := newTableReader(rows, c)
	if err != nil {
		return fmt.Errorf("line %d: %w", rows.Line, err)
	}
	t.secondHeader = second
	if err := rows.VisitLines(t.visitRow); err != nil {
		return err
	}
	if err := c.checkFaultyRows(); err != nil {
		return err
	}
	c.dateOrder = t.times.parser.DateOrder
	return errors.Join(t.checkTitleZones(), t.times.checkEnds(), t.checkCommodities(), t.times.parser.CheckDateOrder(), t.numbers.CheckDecimalMark())
}

func newTableReader(rows *csvfile.Rows, c *collector) (*tableReader, error) {
	l, err := resolveLayout(rows.Header, &c.Options)
	if err != nil {
		return nil, err
	}
	t := &tableReader{
		layout:            l,
		rows:              rows,
		collector:         c,
		times:             timeReader{layout: l, collector: c, parser: csvfile.TimestampParser{DateOrder: c.DateOrder, Remedy: "pass --date-order dmy, mdy or ymd"}},
		numbers:           csvfile.NewNumberParser(c.DecimalMark, rows.Separator, "pass --decimal-mark point or comma"),
		minCellCount:      1 + max(l.meter, l.date, l.time, l.zone, l.channel, l.unit, l.net),
		channelDirections: map[string]direction{},
		volumeUnits:       map[channelKey]string{},
		commodityMeters:   map[string]bool{},
		unusedColumns:     findUnusedColumns(l, &c.Options),
		qualityColumns:    findQualityColumns(l),
	}
	t.optionUnit, _ = parseUnit(c.Unit)
	c.format, c.hasInferredChannels = "csv", l.channel != absent && len(c.ImportChannels)+len(c.ExportChannels) == 0
	l.hasOffset = l.hasOffset || rows.HasUTCTitle()
	t.times.titleZones = rows.ListTitleZones(c.TimeZone, t.matchesFilter)
	if !l.isWide() && !l.isEnd && (splitWords(l.names[l.time]).containsAny(startWords) || strings.Contains(strings.ToLower(l.names[l.time]), "start")) {
		c.startColumn = l.names[l.time]
	}
	c.isChangeLog = !l.isWide() && csvfile.NormalizeName(l.names[l.time]) == "lastchanged"
	if l.intervalMinutes != 0 {
		c.Timestamps = IntervalStart
	} else if l.isEnd {
		c.Timestamps = cmp.Or(c.Timestamps, IntervalEnd)
	}
	for _, column := range l.values {
		t.minCellCount = max(t.minCellCount, column.index+1)
		if l.channel != absent && (column.label != "" || !l.isWide() && len(l.values) > 1) {
			c.columnSuffixes = appendDistinct(c.columnSuffixes, " "+cmp.Or(column.label, l.names[column.index]))
		}
		if l.time == absent {
			s, err := t.times.parseSample(l.names[column.index], rows.Line)
			if err = cmp.Or(c.checkCanceled(), err); err != nil {
				return nil, err
			}
			t.columnTimes = append(t.columnTimes, s)
		}
	}
	return t, t.checkSubject()
}

// visitRow adds row, or skips it with a warning if it is a total, or a faulty row of a growing file.
func (t *tableReader) visitRow(row []string, err error) error {
	c, line := t.collector, t.rows.Line
	if c.mayBeWriting && t.rows.IsUnterminated() {
		c.addWarning(WarningIncompleteLine, uint32(line), "the last line may be half-written, so it is skipped for now; end it with a line break if it is complete")
		return nil
	}
	if line == 1 && c.firstLine.inspectCells(row, t.layout) { // Only a file without a header has a row in that line.
		c.addWarning(WarningUnreadableRow, 1, "the row is skipped: a truncation of the file has cut off its start")
		return nil
	}
	if c.rowCount++; err == nil && c.isGrowing {
		err = t.addGrowingRow(row)
	} else if err == nil {
		err = t.addRow(row)
	}
	if err != nil && line <= t.secondHeader.line {
		err = fmt.Errorf("%s (otherwise: %w)", t.secondHeader.remedy, err)
	}
	switch {
	case c.isGrowing && (errors.Is(err, errUnusedColumn) || errors.Is(err, csvfile.ErrHeaderChange) && t.isDamagedHeader(row)):
	case errors.Is(err, csvfile.ErrHeaderChange) && t.isTitleRow(row):
		return t.skipTitle(row)
	case err == nil || slices.ContainsFunc(tableErrors, func(target error) bool { return errors.Is(err, target) }):
		return err
	case c.rowCount == 1 && t.isUnitsRow(row):
		return nil
	case csvfile.IsSummaryRow(row):
		c.addWarning(WarningIgnoredData, uint32(line), "the row is skipped as a total or a comment")
		return nil
	case t.isTitleRow(row):
		return t.skipTitle(row)
	case c.isGrowing && t.isOtherHeader(row):
		return csvfile.ErrHeaderChange
	case t.resemblesTitle(row):
		err = fmt.Errorf("the row %.80q differs from the titles above the header in more than a period or a total: %w", strings.Join(row, " "), errSectionChange)
	}
	return c.skipFaultyRow(line, err)
}

// isUnitsRow reports whether row only states the units that the value columns are read in. A second header may name
// another quantity in the same unit, such as export_kwh.
func (t *tableReader) isUnitsRow(row []string) bool {
	return t.rows.CheckCellCount(row, t.minCellCount) == nil && !slices.ContainsFunc(row, csvfile.StartsWithDate) && !slices.ContainsFunc(t.values, func(column valueColumn) bool {
		u, _ := t.getUnit(row, column)
		_, isUnitAlone := parseUnit(strings.Trim(row[column.index], "()[]"))
		return strings.Trim(row[column.index], "-") != "" && (inferUnit(row[column.index]) != u || t.rows.Line == t.secondHeader.line && !isUnitAlone)
	})
}

func (t *tableReader) matchesFilter(row []string) bool {
	return slices.ContainsFunc(t.filters, func(f rowFilter) bool { return f.index < len(row) && strings.EqualFold(row[f.index], f.value) })
}

func (t *tableReader) addRow(row []string) error {
	if t.times.readSectionRow(row) {
		return nil
	}
	if isHeader, err := t.rows.IsRepeatedHeader(row, max(t.time, 0)); isHeader && t.followsSectionTitle {
		return errSectionChange
	} else if isHeader {
		return err
	}
	if t.matchesFilter(row) {
		return nil
	}
	columns, err := t.selectValueColumns(row)
	if err != nil {
		return err
	}
	if t.hasSeveralTimes, err = t.mergeRepeatedCells(row); err != nil {
		return err
	}
	meterID := unnamedMeterID
	if t.meter != absent {
		meterID = row[t.meter]
	}
	if t.collector.MeterID != "" && meterID != "" {
		if m, err := t.collector.getMeter(meterID); m == nil {
			return err // nil for a meter that is not selected
		}
	}
	rowDirection, err := t.getRowDirection(row, meterID)
	if err != nil || rowDirection == directionIgnored {
		return err
	}
	if meterID == "" {
		return fmt.Errorf("column %q is empty, expected a meter ID", t.names[t.meter])
	}
	start := sample{}
	if t.time != absent {
		if start, err = t.times.readSample(row, t.rows.Line); err != nil {
			return err
		}
	}
	if err := t.parseValues(row, columns); err != nil {
		return err
	}
	if err := t.checkTruncation(row); err != nil {
		return err
	}
	t.followsSectionTitle = false
	return t.addValues(row, columns, meterID, rowDirection, start)
}

// getRowDirection returns directionIgnored for another commodity than electricity, and otherwise the
// direction of the row's channel, or directionUnknown if the table has none.
func (t *tableReader) getRowDirection(row []string, meterID string) (direction, error) {
	isRowUnit := func(name string) bool { return t.unit != absent && strings.EqualFold(name, row[t.unit]) }
	isVolume := slices.ContainsFunc(volumeUnits, isRowUnit)
	if t.readLabels(row) {
		if !isVolume && len(t.commodityMeters) <= maxChannelCount {
			t.commodityMeters[normalizeMeterID(meterID)] = true
		}
		return directionIgnored, nil
	}
	if isVolume || slices.ContainsFunc(otherUnits, isRowUnit) {
		if isVolume && len(t.volumeUnits) < maxMeterCount {
			t.volumeUnits[channelKey{normalizeMeterID(meterID), t.getChannelName(row, t.values[0])}] = row[t.unit]
		}
		t.collector.addWarning(WarningIgnoredData, uint32(t.rows.Line), "the row is skipped because its unit is %q, not electric energy", row[t.unit])
		return directionIgnored, nil
	}
	if t.channel == absent {
		return directionUnknown, nil
	}
	name := row[t.channel]
	if d, isCached := t.channelDirections[name]; isCached {
		return d, nil
	}
	if len(name) > maxNameSize || len(t.channelDirections) == maxChannelCount {
		return directionUnknown, fmt.Errorf("channel %.40q exceeds the limit of %d channels with names of %d bytes", name, maxChannelCount, maxNameSize)
	}
	d, err := t.classifyChannel(name)
	if err == nil {
		t.channelDirections[strings.Clone(name)] = d
	}
	return d, err
}

func (t *tableReader) classifyChannel(name string) (direction, error) {
	d, err := t.collector.classifyChannel(name, directionUnknown)
	if d != directionUnknown {
		return d, nil
	}
	switch d = inferChannelDirection(name); d {
	case directionUnknown:
		return d, err
	case directionIgnored:
		t.collector.addWarning(WarningIgnoredData, uint32(t.rows.Line), "channel %q is skipped because it is not electric energy", name)
		return d, nil
	case directionImport, directionExport:
	}
	for other, otherDirection := range t.channelDirections {
		if otherDirection != directionIgnored && mayIncludeChannel(name, other, otherDirection == d) {
			return d, newInclusionError(other, name)
		}
		if otherDirection == d && (extendsName(name, other) || extendsName(other, name)) {
			t.collector.hasExtendedChannelName = true
		}
	}
	return d, nil
}

// parseValues fills t.rowValues, and compares them with the net column.
func (t *tableReader) parseValues(row []string, columns []valueColumn) error {
	t.rowValues = t.rowValues[:0]
	for _, column := range columns {
		value, err := t.numbers.Parse(row[column.index], t.rows.Line)
		if err != nil {
			return fmt.Errorf("column %q: %w", t.names[min(column.index, len(t.names)-1)], err)
		}
		t.rowValues = append(t.rowValues, value)
	}
	if t.net != absent {
		net, err := t.numbers.Parse(row[t.net], t.rows.Line)
		expected := t.rowValues[0]
		if len(columns) > 1 {
			// Either sign of the net value confirms an import and an export.
			expected, net = math.Abs(expected-t.rowValues[1]), math.Abs(net)
		}
		// The tolerance allows for rounding.
		if name := t.names[t.net]; err == nil && math.Abs(expected-net) > 0.02+0.02*math.Abs(expected) {
			return newColumnError(name, "it is %.40q, but the other columns give %.6g; if it is the net import of energy, pass --import-column %q", row[t.net], expected, name)
		}
	}
	return t.checkUnusedValues(row)
}

func (t *tableReader) addValues(row []string, columns []valueColumn, meterID string, rowDirection direction, start sample) error {
	for position, column := range columns {
		s := start
		if t.time == absent {
			s = t.columnTimes[position]
		} else if t.hasSeveralTimes {
			var err error
			if s, err = t.readColumnTime(row, column); err != nil {
				return err
			}
		}
		s.value, s.minute, s.line, s.intervalMinutes = t.rowValues[position], s.minute+column.minuteOfDay, uint32(t.rows.Line), uint8(t.intervalMinutes)
		u, isKnown := t.getUnit(row, column)
		if !isKnown && !s.isMissing() {
			return fmt.Errorf("the unit is %.40q, expected %s", row[t.unit], expectedUnits)
		}
		s.value, s.isPower = s.value*u.scale, u.isPower
		if t.hasFaultyQuality(row, position) {
			s.value = math.NaN()
		} else if s.isMissing() && slices.Contains(absentCellNames, csvfile.NormalizeName(row[column.index])) && row[column.index] != "?" {
			s.value = math.Float64frombits(absentCellBits)
		}
		isExport := rowDirection == directionExport || column.direction == directionExport
		if err := t.collector.add(meterID, t.getChannelName(row, column), isExport, s); err != nil {
			return err
		}
	}
	return nil
}

// getUnit prefers the options, then the row's unit cell, then the column's name.
func (t *tableReader) getUnit(row []string, column valueColumn) (u unit, isKnown bool) {
	switch {
	case t.optionUnit != unit{}:
		return t.optionUnit, true
	case t.unit == absent:
		return column.unit, true
	}
	if u, isKnown = parseUnit(row[t.unit]); isKnown {
		return u, true
	}
	return column.unit, column.unit != unit{}
}

func (t *tableReader) getChannelName(row []string, column valueColumn) string {
	switch {
	case t.channel == absent && t.isWide():
		return cmp.Or(column.label, "import")
	case t.channel == absent:
		return t.names[column.index]
	case column.label != "":
		return row[t.channel] + " " + column.label
	case t.isWide() || len(t.values) == 1:
		return row[t.channel]
	}
	return row[t.channel] + " " + t.names[column.index]
}
