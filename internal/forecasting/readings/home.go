package readings

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"blindcohort/internal/platform/csvfile"
)

const (
	// homeDayCount is a year of training days and the weeks before them.
	homeDayCount    = 400
	minHomeDayCount = 60
	// homeCapacity is the number of values of one channel that fit a meter's memory. It holds
	// homeDayCount days of 5-minute intervals; of shorter intervals, fewer days are kept.
	homeCapacity = 1 << 17
	// MaxClockSkew is how far after the caller's time an interval may start.
	MaxClockSkew = time.Hour
	// Up to maxIsolatedRowCount rows that follow all others by more than minIsolationMinutes are
	// taken for wrong dates. Readings that resume after an outage count as soon as there are more.
	maxIsolatedRowCount = 3
	minIsolationMinutes = minutesPerDay
	// maxWriteDuration is how long a program may pause within a line.
	maxWriteDuration = 5 * time.Second
	// minWriteBufferSize divides the usual sizes of write buffers and of pages. A buffered program pauses wherever one ends.
	minWriteBufferSize = 512
)

// Home is the content of one home's readings file.
type Home struct {
	Hourly *Hourly
	// End is the end of the last interval that has a value.
	End      time.Time
	Warnings []Warning
	// Incomplete is empty, unless absent channels void so many hours that [Load] would refuse the file, or a
	// [KnownChannel] has no value. It then has the cause and the remedy. It names channels, so it must not leave the home.
	Incomplete string
	// IsProvisional means that loading the file again may give one more row, even if it does not change.
	IsProvisional bool
	// VoidIndexes lists the hours that have rows but no value, and that no row before the file's start could
	// complete. They ascend, count from the first hour of Hourly, and may lie outside it.
	VoidIndexes []int
	// FaultyIndexes is the part of VoidIndexes whose cause is a faulty value, and not an absent row.
	FaultyIndexes []int
	// RowIndexes lists the hours that have a row.
	RowIndexes []int
	// LateIndexes lists the hours in which an interval's row follows that of a later hour, and which rows before the file's
	// start could complete or change. LastLateLine is the last line with such a row.
	LateIndexes  []int
	LastLateLine int
	// DetachedIndexes lists the other hours of a window that have rows but no value, and follow an hour without a value. Their first
	// rows may precede the window, as when a long backfill has interrupted them.
	DetachedIndexes []int
	// FirstCoveredIndex is the first hour that starts after every channel has had a row. Earlier hours may be missing
	// only because the file was trimmed.
	FirstCoveredIndex int
	// FirstReliableIndex is the first hour whose value no row before the file's start could change.
	FirstReliableIndex int
	// InferredIntervals holds, for each hour of Hourly, the minutes of its longest row whose length is not stated, or 0.
	InferredIntervals []uint8
	// Occurrences has the first and the last hour with a value, and both occurrences of each hour that a clock change repeats.
	Occurrences []Occurrence
	// FirstElapsedHour is the [Occurrence.ElapsedHour] of the first row.
	FirstElapsedHour int32
	// SparseHours has the hours of the rows if there is a sparse register, and is otherwise nil. An absent row then counts as no
	// change, so Hourly depends on [Tail.OmittedHours].
	SparseHours ChannelHours
	// DateOrder is that of the options, or the one that the dates have shown. It is empty if there is none.
	DateOrder string
	Tail      Tail
}

// LoadGrowingFile is like [Load] for a file with one meter, or with one that options.MeterID selects,
// to which another program appends. options.RecentDayCount defaults to 400. previousTail is that of the last
// load with the same options, or the zero value.
//
// A few faulty rows give warnings instead of an error: of two values for one interval the later line
// wins, and a row is skipped if it is unreadable, starts after now, or is dated far after all others.
// So is a last line without a line break, if the file changed just before now or ends with a write buffer.
// A zero now disables the comparison with the rows, and counts as such a change.
//
// The error wraps [ErrNoReadings] if the file has no values yet, and ctx.Err() if ctx is canceled,
// which stops the work within milliseconds.
func LoadGrowingFile(ctx context.Context, path string, options Options, now time.Time, previousTail Tail) (*Home, error) {
	s := newGrowingSettings(ctx, options, now, previousTail)
	info, err := StatRegularFile(path)
	if err != nil {
		return nil, fmt.Errorf("readings: %w", err)
	}
	isRecent := s.now.IsZero() || s.now.Sub(info.ModTime()).Abs() < maxWriteDuration
	s.mayBeWriting = isRecent || info.Size()%minWriteBufferSize == 0
	file, err := loadFile(path, s)
	if err != nil {
		return nil, err
	}
	home := file.newHome()
	home.IsProvisional = isRecent && slices.ContainsFunc(file.warnings, func(w Warning) bool { return w.Kind == WarningIncompleteLine })
	return home, nil
}

// ReadWindow is like [LoadGrowingFile] for whole lines of a longer input. The caller limits their number, so no
// row is dropped to limit the memory.
func ReadWindow(ctx context.Context, input io.ReadSeeker, options Options, now time.Time, previousTail Tail) (*Home, error) {
	s := newGrowingSettings(ctx, options, now, previousTail)
	s.isWindow = true
	file, err := readGrowingFile(input, s)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	return file.newHome(), nil
}

// Hour is the net import of the 60 minutes from StartMinute, which counts from 1970-01-01 in UTC.
type Hour struct {
	StartMinute int32
	KWh         float64
}

// ConvertHours is like [LoadGrowingFile] for ascending hours of the clock of options.TimeZone. There may be none.
func ConvertHours(ctx context.Context, hours []Hour, options Options) (*Home, error) {
	c := newCollector(newGrowingSettings(ctx, Options{TimeZone: options.TimeZone, RecentDayCount: options.RecentDayCount}, time.Time{}, Tail{}))
	if len(hours) == 0 {
		return newEmptyFile(options.TimeZone).newHome(), nil
	}
	c.setIntervalFormat("", csvfile.BaseUTC)
	ch := &channel{name: "net_kwh", samples: make([]sample, len(hours))}
	for index, hour := range hours {
		ch.samples[index] = sample{value: hour.KWh, minute: hour.StartMinute, intervalMinutes: 60}
	}
	c.dropOldSamples(hours[len(hours)-1].StartMinute, ch)
	c.meters, c.sampleCount = []*meter{{channels: []*channel{ch}}}, len(hours)
	file, err := c.buildFile()
	if err != nil {
		return nil, err
	}
	return file.newHome(), nil
}

func newGrowingSettings(ctx context.Context, options Options, now time.Time, previousTail Tail) settings {
	options.RecentDayCount = cmp.Or(options.RecentDayCount, homeDayCount)
	return settings{Options: options, isGrowing: true, now: now, previousTail: previousTail, checkCanceled: ctx.Err}
}

// newEmptyFile returns a growing file whose rows give no hour.
func newEmptyFile(location *time.Location) *File {
	return &File{homes: []Hourly{{Start: time.Date(2000, time.January, 1, 0, 0, 0, 0, location)}}}
}

func (f *File) newHome() *Home {
	hourly := &f.homes[0]
	firstHour := hourly.getFirstHour()
	home := &Home{
		Hourly: hourly, End: f.summary.End, Warnings: f.warnings, Incomplete: f.incomplete, DateOrder: f.dateOrder, Tail: f.tail,
		VoidIndexes: listVoidIndexes(hourly, f.coveredRowHours), FaultyIndexes: listVoidIndexes(hourly, f.faultyHours),
		FirstCoveredIndex: int(f.firstCoveredHour) - firstHour, FirstReliableIndex: int(f.firstReliableHour) - firstHour,
		InferredIntervals: f.inferredIntervals, Occurrences: f.occurrences, FirstElapsedHour: f.firstElapsedHour, SparseHours: f.sparseHours,
	}
	for _, hour := range f.rowHours {
		index := int(hour) - firstHour
		if home.RowIndexes = append(home.RowIndexes, index); f.lateLines != nil && f.sparseHours == nil && f.lateLines[hour] == 0 && !hourly.hasValue(index) && !hourly.hasValue(index-1) {
			home.DetachedIndexes = append(home.DetachedIndexes, index)
		}
	}
	for _, hour := range slices.Sorted(maps.Keys(f.lateLines)) {
		if index := int(hour) - firstHour; index < home.FirstReliableIndex || f.sparseHours != nil || !hourly.hasValue(index) {
			home.LateIndexes, home.LastLateLine = append(home.LateIndexes, index), max(home.LastLateLine, int(f.lateLines[hour]))
		}
	}
	return home
}

// reserveHomeCapacity allocates a channel's expected capacity at once, because copying a large slice
// cannot be canceled and doubles its memory. Then it shortens the history until it fits.
func (c *collector) reserveHomeCapacity(m *meter, full *channel) {
	if len(full.samples) > homeCapacity*15/16 && c.Values == Cumulative {
		thinRegister(full)
	}
	first, last := full.samples[0], full.samples[len(full.samples)-1]
	dayCount := max(1, int(max(last.minute-first.minute, first.minute-last.minute))/minutesPerDay)
	expectedCount := len(full.samples) * (min(c.RecentDayCount, 100*homeDayCount) + 2) / dayCount
	if capacity := min(expectedCount*9/8, homeCapacity); cap(full.samples) < capacity*15/16 {
		full.samples = append(make([]sample, 0, capacity), full.samples...)
	}
	if !c.isWindow && c.RecentDayCount <= homeDayCount && len(full.samples) > homeCapacity*15/16 {
		c.RecentDayCount = min(c.RecentDayCount, max(minHomeDayCount, dayCount*7/8))
		c.addWarning(WarningHistoryLimit, last.line, "only the last %d days are used, to limit memory", c.RecentDayCount)
		c.dropOldSamples(m.lastMinute, full)
	}
}

// isFuture reports whether s starts after the caller's time.
func (c *collector) isFuture(s *sample) bool {
	if c.now.IsZero() {
		return false
	}
	limit := c.now.Add(MaxClockSkew).Unix() / 60
	if c.timeBase == csvfile.BaseWallClock && c.TimeZone != nil {
		limit += int64(c.zone.getOffset(int32(limit)))
	}
	return int64(s.minute) > limit
}

// rowTime is the latest time with a value in one row.
type rowTime struct {
	minute int32
	line   uint32
}

// latestRows holds the rows with the latest distinct times in descending order, and then zeros. The
// last entry is never isolated, so it bounds the values that RecentDayCount may drop during reading.
type latestRows [maxIsolatedRowCount + 1]rowTime

func (l *latestRows) addSample(s *sample) {
	index := len(l) - 1
	if s.minute <= l[index].minute || slices.ContainsFunc(l[:], func(row rowTime) bool { return row.minute == s.minute }) {
		return
	}
	if sameRow := slices.IndexFunc(l[:], func(row rowTime) bool { return row.line == s.line }); sameRow >= 0 {
		index = sameRow
	}
	l[index] = rowTime{minute: max(l[index].minute, s.minute), line: s.line}
	for ; index > 0 && l[index].minute > l[index-1].minute; index-- {
		l[index], l[index-1] = l[index-1], l[index]
	}
}

// dropIsolatedRows removes m's isolated rows and sets m.lastMinute to the latest time that remains.
func (c *collector) dropIsolatedRows(m *meter) {
	rows, isolatedCount := &m.latestRows, 0
	threshold := int32(minIsolationMinutes)
	// Where the format states the interval, one row may hold a whole day.
	if slices.ContainsFunc(m.channels, func(ch *channel) bool { return len(ch.samples) > 0 && ch.samples[0].intervalMinutes != 0 }) {
		threshold += minutesPerDay
	}
	for index := 1; index < len(rows); index++ {
		if !c.previousTail.IsFinal && rows[index].minute != 0 && rows[index-1].minute-rows[index].minute > threshold {
			isolatedCount = index
		}
	}
	m.lastMinute = rows[isolatedCount].minute
	if isolatedCount == 0 {
		return
	}
	for _, row := range rows[:isolatedCount] {
		c.addWarning(WarningIsolatedRow, row.line, "the row is dated %d hours after the other readings and is skipped", (row.minute-m.lastMinute)/60)
	}
	for _, existing := range m.channels {
		existing.samples = slices.DeleteFunc(existing.samples, func(s sample) bool { return s.minute > m.lastMinute })
	}
}
