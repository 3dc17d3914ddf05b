package metercli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/platform/csvfile"
)

// AddReadingsFlags adds the options of the readings reader to command as flags. The result holds
// their values once the flags are parsed.
func AddReadingsFlags(command *cobra.Command) *readings.Options {
	options := &readings.Options{}
	flags := command.Flags()
	AddTimeZoneFlag(command, &options.TimeZone, "the home's IANA time `zone`, such as Europe/Berlin; required if timestamps have no offset")
	flags.Func("encoding", "`name` of the readings file's encoding, such as windows-1252 (default UTF-8)", func(name string) error {
		encodings := map[string]encoding.Encoding{
			"utf8":    encoding.Nop,
			"utf16le": unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM),
			"utf16be": unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM),
		}
		for _, candidate := range charmap.All {
			encodings[csvfile.NormalizeName(fmt.Sprint(candidate))] = candidate
		}
		if options.Encoding = encodings[csvfile.NormalizeName(name)]; options.Encoding == nil {
			return errors.New("expected utf-8, utf-16le, utf-16be or a single-byte encoding, such as windows-1252, iso-8859-1 or macintosh")
		}
		return nil
	})
	flags.StringVar(&options.MeterID, "select-meter", "", "read only the meter with this `ID` from the readings file")
	flags.IntVar(&options.RecentDayCount, "recent-days", 0, "read only each meter's last `count` days (default: all, or 400 on a meter)")
	flags.StringVar(&options.MeterColumn, "meter-column", "", "`name` of the column of meter IDs")
	flags.StringVar(&options.TimeColumn, "time-column", "", "`name` of the column of timestamps, or of times of day")
	flags.StringVar(&options.DateColumn, "date-column", "", "`name` of the column of dates, if they are separate")
	flags.StringArrayVar(&options.ImportColumns, "import-column", nil, "`name` of a column of consumption or net import (repeatable)")
	flags.StringArrayVar(&options.ExportColumns, "export-column", nil, "`name` of a column of export or generation (repeatable)")
	flags.StringArrayVar(&options.IgnoredColumns, "ignore-column", nil, "`name` of a column that only looks like export or a commodity (repeatable)")
	flags.StringArrayVar(&options.SkippedRows, "skip-rows", nil, "skip the rows that have `COLUMN=VALUE`, such as type=Gas (repeatable)")
	flags.StringVar(&options.ChannelColumn, "channel-column", "", "`name` of the column that gives each row's register")
	flags.StringSliceVar(&options.ImportChannels, "import-channel", nil, "`names` of the registers to add")
	flags.StringSliceVar(&options.ExportChannels, "export-channel", nil, "`names` of the registers to subtract")
	flags.StringSliceVar(&options.IgnoredChannels, "ignore-channel", nil, "`names` of the registers to skip")
	flags.StringSliceVar(&options.SparseChannels, "sparse-channel", nil, "`names` of the channels or columns that are written only while active, or all, or none")
	flags.StringVar(&options.Unit, "unit", "", "`unit` of the values: kWh, Wh, MWh, or kW or W for mean power")
	flags.StringVar(&options.Values, "values", "", "`kind` of the values: interval, or cumulative for register readings")
	flags.StringVar(&options.Timestamps, "timestamps", "", "which `bound` of its interval a timestamp is: start or end")
	flags.StringVar(&options.DateOrder, "date-order", "", "`order` in dates such as 01/02/2026: dmy, mdy or ymd")
	flags.StringVar(&options.DecimalMark, "decimal-mark", "", "decimal `mark` of the values: point or comma")
	flags.IntVar(&options.IntervalMinutes, "interval-minutes", 0, "length of a reading, if the timestamps do not show it")
	flags.BoolVar(&options.KeepLastDuplicate, "keep-last-duplicate", false, "if an interval has different values, use the last in the file")
	return options
}

// AddTimeZoneFlag adds --time-zone, which sets zone, to command.
func AddTimeZoneFlag(command *cobra.Command, zone **time.Location, usage string) {
	command.Flags().Func("time-zone", usage, func(name string) (err error) {
		*zone, err = time.LoadLocation(name)
		return err
	})
}
