package readings

import (
	"fmt"
	"slices"
	"strings"
	"time"

	// Home gateways often have no time zone database.
	_ "time/tzdata"

	"golang.org/x/text/encoding"

	"blindcohort/internal/platform/csvfile"
)

// Values of Options.DateOrder, Options.DecimalMark, Options.Timestamps and Options.Values.
const (
	DayFirst   = csvfile.DayFirst
	MonthFirst = csvfile.MonthFirst
	YearFirst  = csvfile.YearFirst

	DecimalPoint = csvfile.DecimalPoint
	DecimalComma = csvfile.DecimalComma

	IntervalStart = "start"
	IntervalEnd   = "end"

	PerInterval = "interval"
	Cumulative  = "cumulative"
)

// Options states what a file does not. Every field is optional. Column and channel names match
// regardless of letter case, spaces and punctuation.
type Options struct {
	// TimeZone is the home's zone. It defines the local days, and timestamps without an offset are
	// read in it. If it is nil, the file's own offsets define the local days.
	TimeZone *time.Location
	// Encoding applies to a file without a byte order mark. The default is UTF-8.
	Encoding encoding.Encoding
	// MeterID selects one meter. The other meters' readings are not kept in memory.
	MeterID string
	// RecentDayCount, unless it is 0, drops the readings that are more than this many days older than
	// their meter's last. Memory then does not grow with the length of a CSV or NEM12 file.
	RecentDayCount int
	// KeepLastDuplicate resolves different values for one interval in favor of the later line.
	KeepLastDuplicate bool
	// ImportChannels, ExportChannels and IgnoredChannels classify the values of ChannelColumn, blocks of a day's
	// columns, or a NEM12 file's NMI suffixes. IgnoredChannels may also name a Green Button file's forward or reverse.
	ImportChannels, ExportChannels, IgnoredChannels []string
	// SparseChannels names the channels or columns that are written only while they are active. It may instead
	// be "all", or "none" to confirm that every absent row is an outage.
	SparseChannels []string

	// The remaining fields apply to CSV tables only.

	MeterColumn, DateColumn, TimeColumn, ChannelColumn string
	// ImportColumns are added and ExportColumns are subtracted.
	ImportColumns, ExportColumns []string
	// IgnoredColumns do not matter, although their names or cells suggest export or another commodity.
	IgnoredColumns []string
	// SkippedRows holds filters of the form COLUMN=VALUE. A row that matches one is not read.
	SkippedRows []string
	// Unit is kWh, Wh, MWh, or kW or W for mean power.
	Unit string
	// Values is PerInterval or Cumulative.
	Values string
	// Timestamps is IntervalStart or IntervalEnd.
	Timestamps string
	// DateOrder is DayFirst, MonthFirst or YearFirst.
	DateOrder string
	// DecimalMark is DecimalPoint or DecimalComma.
	DecimalMark string
	// IntervalMinutes is inferred from the timestamps if it is 0.
	IntervalMinutes int
}

// Validate returns an error that names the flag of an invalid option.
func (o *Options) Validate() error {
	for _, choice := range []struct{ flag, value, first, second string }{
		{"--values", o.Values, PerInterval, Cumulative},
		{"--timestamps", o.Timestamps, IntervalStart, IntervalEnd},
		{"--decimal-mark", o.DecimalMark, DecimalPoint, DecimalComma},
	} {
		if choice.value != "" && choice.value != choice.first && choice.value != choice.second {
			return fmt.Errorf("%s is %q, expected %s or %s", choice.flag, choice.value, choice.first, choice.second)
		}
	}
	if !slices.Contains([]string{"", DayFirst, MonthFirst, YearFirst}, o.DateOrder) {
		return fmt.Errorf("--date-order is %q, expected dmy, mdy or ymd", o.DateOrder)
	}
	if _, isKnown := parseUnit(o.Unit); o.Unit != "" && !isKnown {
		return fmt.Errorf("--unit is %q, expected %s", o.Unit, expectedUnits)
	}
	for _, filter := range o.SkippedRows {
		if strings.Index(filter, "=") < 1 {
			return fmt.Errorf("--skip-rows is %q, expected COLUMN=VALUE", filter)
		}
	}
	if o.RecentDayCount < 0 {
		return fmt.Errorf("--recent-days is %d, expected a positive count", o.RecentDayCount)
	}
	if o.IntervalMinutes != 0 && !isValidInterval(o.IntervalMinutes) {
		return fmt.Errorf("--interval-minutes is %d, expected %s", o.IntervalMinutes, expectedIntervals)
	}
	return nil
}

const expectedIntervals = "a divisor of 60"

func isValidInterval(minutes int) bool {
	return minutes >= 1 && 60%minutes == 0
}

// direction says how a channel contributes to net import.
type direction uint8

const (
	directionUnknown direction = iota
	directionImport
	directionExport
	directionIgnored
)

// normalizeChannelName gives the spellings of one channel the same key, but keeps A+ and A- distinct.
func normalizeChannelName(name string) string {
	return csvfile.NormalizeName(strings.ReplaceAll(name, "+", "plus"))
}

// classifyChannel returns the direction that the options give the channel, or else the one that its
// format implies.
func (o *Options) classifyChannel(name string, implied direction) (direction, error) {
	normalized := normalizeChannelName(name)
	isNamed := func(option string) bool { return normalizeChannelName(option) == normalized }
	switch {
	case slices.ContainsFunc(o.IgnoredChannels, isNamed):
		return directionIgnored, nil
	case slices.ContainsFunc(o.ImportChannels, isNamed):
		return directionImport, nil
	case slices.ContainsFunc(o.ExportChannels, isNamed):
		return directionExport, nil
	case implied != directionUnknown:
		return implied, nil
	}
	return directionUnknown, fmt.Errorf("the direction of channel %.40q is unknown; list it in --import-channel, --export-channel or --ignore-channel", name)
}

// unit converts a value to kWh, or to kW if isPower is set. The zero value means unknown.
type unit struct {
	scale   float64
	isPower bool
}

const expectedUnits = "kWh, Wh, MWh, kW or W"

func parseUnit(name string) (u unit, isKnown bool) {
	if len(name) > len("kWh") || strings.ContainsAny(name, " _.*-") { // a unit column has a cell in every row, and most need no pattern
		name = normalizeUnits(name)
	}
	switch strings.ToLower(name) {
	case "kwh":
		return unit{scale: 1}, true
	case "wh":
		return unit{scale: 1e-3}, true
	case "mwh":
		if name == "mWh" { // milliwatt-hours
			break
		}
		return unit{scale: 1e3}, true
	case "kw":
		return unit{scale: 1, isPower: true}, true
	case "w":
		return unit{scale: 1e-3, isPower: true}, true
	}
	return unit{}, false
}
