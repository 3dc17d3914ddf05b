package readings

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"blindcohort/internal/platform/csvfile"
	"blindcohort/internal/platform/lazyregexp"
)

var (
	// shortRangePattern matches a range such as 00-01 or 00.00-00.15. Its groups are the start.
	shortRangePattern = lazyregexp.Define(`^(\d\d?)(?:[.h](\d\d))? *[-–] *\d\d?(?:[.h]\d\d)?$`)
	// These split a column's name around a time of day or a range of them, or around a number.
	clockNamePattern  = lazyregexp.Define(`(?i)^(.*?)(\d\d?:(?:.*:)?\d\d(?:[.,]\d+)?(?:[ \x{202f}]?[ap]m\b)?)(.*)$`)
	numberNamePattern = lazyregexp.Define(`^(.*?)(\d+)(?:[.,]0+)?(\D*)$`)
)

// dayBlock holds the columns whose names differ only in a time of day, or only in a number.
type dayBlock struct {
	label      string
	isNumbered bool
	// Until resolveTimes, minuteOfDay is the time or the number in the name.
	columns    []valueColumn
	spareCount int
	// directionErr is not nil if the direction is unknown.
	directionErr error
}

// findDayBlocks returns the blocks that have at least one column per hour.
func findDayBlocks(names []string) (blocks []*dayBlock) {
	blocksByKey := map[string]*dayBlock{}
	for index, name := range names {
		if match := shortRangePattern().FindStringSubmatch(name); match != nil {
			name = match[1] + ":" + cmp.Or(match[2], "00")
		}
		var position int32
		match, isClock := clockNamePattern().FindStringSubmatch(name), false
		if match != nil {
			start, _, _ := csvfile.SplitPeriod(match[2])
			if position, isClock = csvfile.ParseClock(cmp.Or(start, match[2])); !isClock {
				continue
			}
		} else if match = numberNamePattern().FindStringSubmatch(name); match != nil {
			number, _ := strconv.ParseInt(match[2], 10, 32)
			position = int32(number)
		} else {
			continue
		}
		label := strings.Trim(match[1]+match[3], " _[]()")
		key := fmt.Sprint(isClock, normalizeChannelName(label))
		if blocksByKey[key] == nil {
			blocksByKey[key] = &dayBlock{label: label, isNumbered: !isClock}
			blocks = append(blocks, blocksByKey[key])
		}
		blocksByKey[key].columns = append(blocksByKey[key].columns, valueColumn{index: index, minuteOfDay: position})
	}
	return slices.DeleteFunc(blocks, func(b *dayBlock) bool { return len(b.columns) < HoursPerDay })
}

// resolveTimes gives each column the start of its interval. Numbers from 1 may continue for a 25th hour.
func (b *dayBlock) resolveTimes(names []string) (intervalMinutes int, err error) {
	first := b.columns[0].minuteOfDay
	if perHourCount := len(b.columns) / HoursPerDay; b.isNumbered && first == 1 && len(b.columns) == perHourCount*(HoursPerDay+1) {
		b.columns, b.spareCount = b.columns[:perHourCount*HoursPerDay], perHourCount
	}
	interval := int32(minutesPerDay / len(b.columns))
	step := interval
	if b.isNumbered {
		step = 1
	}
	for position := range b.columns {
		column := &b.columns[position]
		if !isValidInterval(int(interval)) || len(b.columns)*int(interval) != minutesPerDay || first != 0 && first != step ||
			column.minuteOfDay%minutesPerDay != (first+int32(position)*step)%minutesPerDay {
			return 0, fmt.Errorf("the %d time-of-day columns do not divide a day evenly, at column %q", len(b.columns), names[column.index])
		}
		column.minuteOfDay = int32(position) * interval
	}
	return int(interval), nil
}

// classifyBlock treats the label as the name of a channel. The only block with values needs no word for its direction.
func (b *dayBlock) classifyBlock(options *Options, isOnly bool) (direction, error) {
	implied, w := inferChannelDirection(b.label), splitWords(b.label)
	if implied == directionUnknown && !w.namesGeneration() && (isOnly || namesConsumption(b.label)) {
		implied = directionImport
	}
	return options.classifyChannel(b.label, implied)
}

// checkUnknownBlocks fails if row has a value in a block whose direction is unknown.
func (l *layout) checkUnknownBlocks(row []string) error {
	for _, b := range l.unknownBlocks {
		if slices.ContainsFunc(b.columns, func(column valueColumn) bool { return column.index < len(row) && isNonzeroNumber(row[column.index]) }) {
			return b.directionErr
		}
	}
	return nil
}

// findDayColumns recognizes a table with one row per day, whose value columns are named by the starts
// (0:00, 0:30, ...), the ends (0:30, ..., 0:00), both bounds (0:00-0:30, ...) or the numbers of their intervals.
func (l *layout) findDayColumns(options *Options) error {
	if len(l.values) > 0 {
		return nil
	}
	blocks := slices.DeleteFunc(findDayBlocks(l.names), func(b *dayBlock) bool { return splitWords(b.label).containsAny(propertyWords) })
	labels := map[direction][]string{}
	hasDirection := func(b *dayBlock) bool {
		_, err := b.classifyBlock(options, false)
		return err == nil
	}
	for index, b := range blocks {
		d, err := b.classifyBlock(options, index == 0 && !slices.ContainsFunc(blocks[1:], hasDirection))
		if err != nil {
			b.directionErr = fmt.Errorf("the columns from %q: %w", l.names[b.columns[0].index], err)
			l.unknownBlocks = append(l.unknownBlocks, b)
			continue
		}
		if labels[d] = append(labels[d], b.label); d == directionIgnored {
			continue
		}
		if l.intervalMinutes, err = b.resolveTimes(l.names); err != nil {
			return err
		}
		for _, column := range b.columns {
			if column.direction, column.unit = d, inferUnit(b.label); len(blocks) > 1 {
				column.label = b.label
			}
			l.values = append(l.values, column)
		}
		if len(l.values) != (len(labels[directionImport])+len(labels[directionExport]))*len(b.columns) {
			return fmt.Errorf("the columns of channel %q have another interval than the earlier ones; list one in --ignore-channel", b.label)
		}
		l.spareColumnCount, l.isEnd = b.spareCount, false
	}
	l.ignoredLabels = labels[directionIgnored]
	used := slices.Concat(labels[directionImport], labels[directionExport])
	mayOverlap := len(labels[directionImport]) > 1 || len(labels[directionExport]) > 1 || len(used) > 1 && splitWords(strings.Join(used, " ")).containsAny(netWords)
	switch {
	case len(blocks) > 0 && len(labels[directionImport]) == 0:
		return errors.New("no block of time-of-day columns is named as consumption of electricity; list one in --import-channel")
	case mayOverlap && len(options.ImportChannels) == 0:
		return fmt.Errorf("one of the channels %q may include another; list each in --import-channel, --export-channel or --ignore-channel", used)
	}
	return nil
}
