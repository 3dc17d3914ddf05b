package readings

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"blindcohort/internal/platform/csvfile"
)

// maxCheckedTimeCount is the number of timestamps among which [CheckSettings] looks for a usable one. It does not
// count rows, because a file may have one for each channel.
const maxCheckedTimeCount = 1000

var (
	// ErrNoTimeZone means that a file needs [Options.TimeZone].
	ErrNoTimeZone  = errors.New("the timestamps have no UTC offset; pass the home's zone, as in --time-zone Europe/Berlin")
	errNoTimestamp = errors.New("no row has a readable timestamp; check the program that writes the file, and --time-column, --date-column and --date-order")
)

// StatRegularFile is [os.Stat] for a file that a meter reads repeatedly.
func StatRegularFile(path string) (fs.FileInfo, error) {
	info, err := os.Stat(path)
	if err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s has mode %v, expected a regular file; --readings cannot be a pipe, a device or a directory", path, info.Mode())
	}
	return info, err
}

// CheckSettings returns an error if [LoadGrowingFile] cannot open path, or cannot read any of its first timestamps
// with options. It interprets no other column and only the start of the file, so neither its result nor its
// duration depends on the home's channels or values. The error of a load is no substitute: one about a channel
// can precede one about the settings.
//
// With sparse channels, the existence and the rows of the file show whether the home has been active, so only its type counts.
func CheckSettings(ctx context.Context, path string, options Options) error {
	info, err := StatRegularFile(path)
	isSparse := slices.ContainsFunc(options.SparseChannels, func(name string) bool { return normalizeChannelName(name) != noChannels })
	if isSparse && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		return nil
	} else if err != nil {
		return err
	}
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	// Without the value columns, a title can look like the header, so each candidate is tried.
	cause := errNoTimeColumn
	for headerIndex := 0; ; headerIndex++ {
		c := newCollector(settings{Options: options, checkCanceled: ctx.Err})
		switch err := c.checkTimestamps(io.NewSectionReader(input, 0, info.Size()), headerIndex); {
		case errors.Is(err, ErrNoTimeZone), errors.Is(err, errNoTimestamp), errors.As(err, new(statementError)):
			if !errors.Is(cause, ErrNoTimeZone) && !errors.As(cause, new(statementError)) {
				cause = err
			}
		case errors.Is(err, csvfile.ErrNoHeader):
			return fmt.Errorf("readings file %s: %w", path, cause)
		case err == nil, errors.As(err, new(csvfile.MemberError)): // an archive may have a member for each channel
			return ctx.Err()
		default:
			return fmt.Errorf("readings file %s: %w", path, err)
		}
	}
}

// checkTimestamps looks for a usable timestamp under the header that headerIndex others precede.
func (c *collector) checkTimestamps(input io.Reader, headerIndex int) error {
	text, err := c.openText(input)
	if err != nil {
		return err
	}
	switch content := bytes.TrimSpace(text.Head); {
	case len(content) == 0:
		return ErrNoReadings
	case content[0] == '<' && headerIndex == 0:
		return c.checkTimeBase(csvfile.BaseUTC)
	}
	var l *layout
	rows, err := text.FindHeader(func(row []string, _ int, _ rune) bool {
		if l = resolveTimeLayout(row, &c.Options); l != nil {
			headerIndex--
		}
		return headerIndex < 0 || isNEMRecord(row)
	})
	if err != nil || isNEMRecord(rows.Header) {
		return err
	}
	l.hasOffset = l.hasOffset || rows.HasUTCTitle()
	times := &timeReader{layout: l, collector: c}
	if l.time == absent {
		l.time, l.zone = findTimestampColumns(rows.Header), absent
		return times.checkTimestamp(rows.Header, rows.Line)
	}
	result, timeCount, lastTime := errNoTimestamp, 0, ""
	_ = rows.VisitLines(func(row []string, _ error) error { // any error only ends the search
		if err := times.checkTimestamp(row, rows.Line); !errors.Is(err, errNoTimestamp) {
			result = err
		}
		if text := fmt.Sprint(sliceCells(row, l.date, l.date+1), sliceCells(row, l.time, l.time+1)); text != lastTime {
			timeCount, lastTime = timeCount+1, text
		}
		if result == nil || timeCount == maxCheckedTimeCount {
			return io.EOF
		}
		return nil
	})
	if timeCount == 0 && c.TimeZone != nil && !slices.ContainsFunc(rows.Header, isNonzeroNumber) {
		return nil // A logger of sparse channels writes no row while the home is idle.
	}
	return result
}

// resolveTimeLayout returns the time columns of a header, or nil if row has none.
func resolveTimeLayout(row []string, options *Options) *layout {
	l := &layout{names: slices.Clone(row), date: absent, time: absent, zone: csvfile.FindZoneColumn(row), end: absent, duration: absent}
	l.meter, l.channel, l.unit, l.net = absent, absent, absent, absent
	if f := newColumnFinder(row); findTimestampColumns(row) > 0 || len(row) > 1 && l.findTimeColumns(f, options) == nil {
		l.repeatedColumns = f.repeatedColumns
		l.findTimeStatements(f, options)
		return l
	}
	return nil
}

// checkTimestamp returns nil, errNoTimestamp, ErrNoTimeZone or a [statementError]. Of earlier rows it uses only the date.
func (r *timeReader) checkTimestamp(row []string, line int) error {
	if r.readSectionRow(row) && r.date != absent || len(row) <= max(r.date, r.time) {
		return errNoTimestamp
	}
	r.form, r.firstLine, r.parser = formUnknown, 0, csvfile.TimestampParser{DateOrder: r.collector.DateOrder}
	_, err := r.readSample(row, line)
	if errors.Is(err, csvfile.ErrMonthFirst) {
		r.parser = csvfile.TimestampParser{DateOrder: MonthFirst}
		_, err = r.readSample(row, line)
	}
	if errors.As(err, new(statementError)) {
		return err
	} else if err != nil {
		return errNoTimestamp
	}
	return r.collector.checkTimeBase(r.collector.timeBase)
}

func (c *collector) checkTimeBase(base csvfile.TimeBase) error {
	if c.TimeZone == nil && base != csvfile.BaseOffset {
		return ErrNoTimeZone
	}
	return nil
}

// HasTimestamp reports whether row has a timestamp in the time columns that the line header names.
func HasTimestamp(header, row []byte, options *Options) bool {
	c := newCollector(settings{Options: *options, checkCanceled: context.Background().Err})
	err := c.checkTimestamps(bytes.NewReader(slices.Concat(header, row)), 0)
	return !errors.Is(err, errNoTimestamp) && !errors.Is(err, csvfile.ErrNoHeader)
}

// IsTimeHeader reports whether line names the time columns of a CSV table. Like [CheckSettings], it interprets no other column.
func IsTimeHeader(line []byte, options *Options) bool {
	text, err := csvfile.OpenText(bytes.NewReader(line), csvfile.TextOptions{MaxSize: maxFileSize, Encoding: options.Encoding})
	if err == nil {
		_, err = text.FindHeader(func(row []string, _ int, _ rune) bool {
			return !slices.ContainsFunc(row, csvfile.StartsWithDate) && resolveTimeLayout(row, options) != nil
		})
	}
	return err == nil
}
