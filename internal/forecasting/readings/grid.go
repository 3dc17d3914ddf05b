package readings

import (
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"
	"time"
)

const (
	// A series is dense, so the hours that a file spans are limited to a constant (about 30 years)
	// plus a multiple of its values. A few distant timestamps then cannot exhaust the memory.
	baseHourLimit     = 1 << 18
	hourLimitPerValue = 32
	// paddingHourCount is the number of bins on each side of a meter's timestamps.
	paddingHourCount = 3
)

// hourBin accumulates one elapsed hour.
type hourBin struct {
	importKWh, exportKWh float64
	// Bit i of starts is set if an interval with a value starts in minute i.
	starts uint64
	// localHour counts local clock hours from 1970-01-01, and line is that of a segment. Both are 0 without one.
	localHour int32
	line      uint32
	// isVoid means that some of the hour's energy is unknown, and lacksChannel that a required channel is absent.
	isVoid, lacksChannel bool
	// hasFault means that a faulty value makes the hour void.
	hasFault bool
	// shiftMinutes is that of [span.alignToHours] for the segment that has set localHour.
	shiftMinutes uint8
}

func (b *hourBin) isComplete() bool {
	return !b.isVoid && !b.lacksChannel
}

// hourGrid divides the segments of one meter at a time among its hours, and sums the file's totals.
type hourGrid struct {
	zone           zoneCache
	remainingHours int64
	summary        Summary
	// maxGapSeconds is how far a gap may reach into a complete hour.
	maxGapSeconds int64
	// minOffsetMinutes and maxOffsetMinutes are those of all values so far.
	minOffsetMinutes, maxOffsetMinutes int16

	// The remaining fields describe the current meter.
	bins      []hourBin
	firstHour int64 // of bins[0]
	// coverage is the time in which any channel has a value.
	coverage coverage
	// first and last are the counted segments that start first and end last.
	first, last segment
}

func newHourGrid(location *time.Location, sampleCount int) *hourGrid {
	return &hourGrid{
		zone:             zoneCache{location: location},
		remainingHours:   baseHourLimit + hourLimitPerValue*int64(sampleCount),
		summary:          Summary{IntervalMinutes: 60},
		minOffsetMinutes: math.MaxInt16,
		maxOffsetMinutes: math.MinInt16,
	}
}

// startMeter allocates empty bins for a meter whose values lie in p.
func (h *hourGrid) startMeter(meterID string, p period) error {
	hourCount := int(p.last.minute/60-p.first.minute/60) + 1
	if h.remainingHours -= int64(hourCount); h.remainingHours < 0 {
		return fmt.Errorf("meter %q spans %d days, from line %d to line %d, and the file has too few readings for that; check these dates",
			meterID, hourCount/HoursPerDay, p.first.line, p.last.line)
	}
	binCount := hourCount + 2*paddingHourCount
	h.bins, h.firstHour = slices.Grow(h.bins[:0], binCount)[:binCount], int64(p.first.minute/60)-paddingHourCount
	clear(h.bins)
	h.coverage, h.first, h.last = nil, segment{}, segment{}
	return nil
}

func (h *hourGrid) getSpan() span {
	return span{h.firstHour * secondsPerHour, (h.firstHour + int64(len(h.bins))) * secondsPerHour}
}

// iterateBins yields each hour that the aligned span s overlaps, and its bin.
func (h *hourGrid) iterateBins(s span) iter.Seq2[int64, *hourBin] {
	return func(yield func(int64, *hourBin) bool) {
		end := min(s.end, h.getSpan().end)
		for hour := max(s.start/secondsPerHour, h.firstHour); hour*secondsPerHour < end; hour++ {
			if !yield(hour, &h.bins[hour-h.firstHour]) {
				return
			}
		}
	}
}

// addSegment divides g among its hours in proportion, or voids them. Either way, ch is not absent there.
func (h *hourGrid) addSegment(ch *channel, g segment) {
	aligned, isDivisible := g.alignToHours(g.offsetMinutes), g.isDivisible()
	if ch.coverage.addSpan(aligned); isDivisible {
		ch.valueCoverage.addSpan(aligned)
	}
	h.coverSegment(g)
	for hour, bin := range h.iterateBins(aligned) {
		seconds := min(aligned.end, (hour+1)*secondsPerHour) - max(aligned.start, hour*secondsPerHour)
		switch kWh := g.kWh * (float64(seconds) / float64(g.countSeconds())); {
		case !isDivisible:
			bin.isVoid = true
		case ch.isExport:
			bin.exportKWh += kWh
		default:
			bin.importKWh += kWh
		}
	}
}

// markFault records that the energy of g is unknown because of a faulty value.
func (h *hourGrid) markFault(g segment) {
	for _, bin := range h.iterateBins(g.alignToHours(g.offsetMinutes)) {
		bin.hasFault = true
	}
}

// selectFaultyHours returns those of the ascending localHours that have a fault.
func (h *hourGrid) selectFaultyHours(localHours []int32) (faulty []int32) {
	for _, bin := range h.bins {
		if bin.hasFault {
			if _, isFound := slices.BinarySearch(localHours, bin.localHour); isFound {
				faulty = append(faulty, bin.localHour)
			}
		}
	}
	slices.Sort(faulty)
	return faulty
}

// coverSegment records that the meter has data during g. The clocks may change within a long segment, so
// without a time zone the offsets of shorter ones take precedence.
func (h *hourGrid) coverSegment(g segment) {
	aligned, isLong := g.alignToHours(g.offsetMinutes), g.countSeconds() > maxSegmentSeconds
	h.coverage.addSpan(aligned)
	for hour, bin := range h.iterateBins(aligned) {
		offsetMinutes := int32(g.offsetMinutes)
		if elapsed := hour*secondsPerHour - aligned.start; elapsed > 0 && h.zone.location != nil {
			offsetMinutes = h.zone.getOffset(int32((g.start + elapsed) / 60))
		}
		shiftMinutes := uint8((int32(g.offsetMinutes) + minutesPerDay) % 60)
		if bin.localHour == 0 {
			bin.line = g.line
		} else if bin.shiftMinutes != shiftMinutes { // A clock change of half an hour puts parts of two hours into one bin.
			bin.isVoid = true
		}
		if bin.localHour == 0 || !isLong {
			bin.localHour, bin.shiftMinutes = int32(hour)+(offsetMinutes+minutesPerDay)/60-HoursPerDay, shiftMinutes
		}
	}
}

// countSegment adds g to the file's totals, as readings of intervalMinutes each.
func (h *hourGrid) countSegment(ch *channel, g segment, intervalMinutes uint8) {
	if g.kWh > 0 != ch.isExport {
		h.summary.PositiveKWh += math.Abs(g.kWh)
	} else {
		h.summary.NegativeKWh += math.Abs(g.kWh)
	}
	h.summary.IntervalMinutes = min(h.summary.IntervalMinutes, int(intervalMinutes))
	h.minOffsetMinutes, h.maxOffsetMinutes = min(h.minOffsetMinutes, g.offsetMinutes), max(h.maxOffsetMinutes, g.offsetMinutes)
	if h.first.end == 0 || g.start < h.first.start {
		h.first = g
	}
	if g.end > h.last.end {
		h.last = g
	}
	aligned, interval := g.alignToHours(g.offsetMinutes), int64(intervalMinutes)*60
	for start, end := roundToMultiple(aligned.start, interval), roundToMultiple(aligned.end, interval); start < end; start += interval {
		for _, bin := range h.iterateBins(span{start, start + 1}) {
			bin.starts |= 1 << (start / 60 % 60)
		}
	}
}

// iterateGaps yields the bins that the sorted, disjoint spans of covered do not fill.
func (h *hourGrid) iterateGaps(covered coverage) iter.Seq[*hourBin] {
	return func(yield func(*hourBin) bool) {
		start, end := h.getSpan().start, h.getSpan().end
		for _, next := range append(slices.Clip(covered), span{end, end}) {
			for _, bin := range h.iterateBins(span{start + h.maxGapSeconds, next.start - h.maxGapSeconds}) {
				if next.start-start > h.maxGapSeconds && !yield(bin) {
					return
				}
			}
			start = next.end
		}
	}
}

// listUsedBins returns the bins from the meter's first value to its last.
func (h *hourGrid) listUsedBins() []hourBin {
	start, end := h.first.alignToHours(h.first.offsetMinutes).start, h.last.alignToHours(h.last.offsetMinutes).end
	if end-start < 2*sameTimeSeconds {
		return nil
	}
	return h.bins[(start+sameTimeSeconds-1)/secondsPerHour-h.firstHour : (end-sameTimeSeconds)/secondsPerHour-h.firstHour+1]
}

// buildSeries maps the bins, of which some must be used, to local days, and adds the meter to the summary.
// Without a time zone, the series continues in the last offset.
func (h *hourGrid) buildSeries(meterID string) Hourly {
	firstDay, lastDay := int32(math.MaxInt32), int32(0)
	for _, bin := range h.listUsedBins() {
		if bin.localHour != 0 {
			firstDay, lastDay = min(firstDay, bin.localHour/HoursPerDay), max(lastDay, bin.localHour/HoursPerDay)
		}
	}
	kWh := slices.Repeat([]float32{float32(math.NaN())}, int(lastDay-firstDay+1)*HoursPerDay)
	for _, bin := range h.listUsedBins() {
		if !bin.isComplete() {
			h.summary.MissingHourCount++
			continue
		}
		if value, net := &kWh[bin.localHour-firstDay*HoursPerDay], float32(bin.importKWh-bin.exportKWh); math.IsNaN(float64(*value)) {
			*value = net
		} else {
			*value = (*value + net) / 2
		}
	}
	h.countMeter()
	location := h.zone.location
	if location == nil {
		location = time.FixedZone("", int(h.last.offsetMinutes)*60)
	}
	return Hourly{MeterID: meterID, Start: findDayStart(time.Date(1970, time.January, 1+int(firstDay), 12, 0, 0, 0, location)), KWh: kWh}
}

func (h *hourGrid) countMeter() {
	s := &h.summary
	for _, bin := range h.bins {
		s.ReadingCount += bits.OnesCount64(bin.starts)
	}
	if start := convertToTime(int32((h.first.start+30)/60), h.first.offsetMinutes); s.MeterCount == 0 || start.Before(s.Start) {
		s.Start = start
	}
	if end := convertToTime(int32((h.last.end+30)/60), h.last.offsetMinutes); end.After(s.End) {
		s.End = end
	}
	s.MeterCount++
}

func (h *hourGrid) getSummary() Summary {
	// Rounding to 1 mWh removes the binary representation error of the sums.
	roundKWh := func(kWh float64) float64 { return math.Round(kWh*1e6) / 1e6 }
	s := h.summary
	s.TotalKWh, s.PositiveKWh, s.NegativeKWh = roundKWh(s.PositiveKWh-s.NegativeKWh), roundKWh(s.PositiveKWh), roundKWh(s.NegativeKWh)
	return s
}
