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

	allMinutes = 1<<60 - 1
)

// hourBin accumulates one elapsed hour. In each mask, bit i stands for minute i of the hour.
type hourBin struct {
	kWh float64
	// covered marks the minutes that have an import value, and voided those that a channel declares missing.
	covered, voided uint64
	// starts marks the minutes at which an interval with a value starts.
	starts uint64
	// localHour counts local clock hours from 1970-01-01. It is 0 if no value touches the bin.
	localHour int32
}

// resampler combines each meter's normalized channels into an Hourly series and sums the file's totals.
type resampler struct {
	*settings
	remainingHours int64
	bins           []hourBin // of the current meter
	firstHour      int32     // of bins[0]
	filePeriod     period
	summary        Summary
	homes          []Hourly

	minOffsetMinutes, maxOffsetMinutes int16 // of all values so far
}

func newResampler(s *settings, sampleCount int) *resampler {
	return &resampler{
		settings:       s,
		remainingHours: baseHourLimit + hourLimitPerValue*int64(sampleCount),
		summary:        Summary{IntervalMinutes: 60},

		minOffsetMinutes: math.MaxInt16,
		maxOffsetMinutes: math.MinInt16,
	}
}

// getBinMinute returns the sample's start on a time axis that has no daylight-saving transitions but
// whose hours begin with the local ones, also in a zone such as UTC+9:30.
func (s *sample) getBinMinute() int32 {
	return s.minute + (int32(s.offsetMinutes)+minutesPerDay)%60
}

func (s *sample) getEndMinute() int32 {
	return s.minute + int32(s.intervalMinutes)
}

// period holds the samples that start first and end last. The zero value is empty.
type period struct {
	first, last sample
}

func (p *period) isEmpty() bool {
	return p.first.intervalMinutes == 0
}

func (p *period) extend(s sample) {
	if p.isEmpty() || s.minute < p.first.minute {
		p.first = s
	}
	if s.getEndMinute() > p.last.getEndMinute() {
		p.last = s
	}
}

func (p *period) contains(s sample) bool {
	return s.minute >= p.first.minute && s.minute < p.last.getEndMinute()
}

// findPeriod returns the period of the samples that have a value.
func (m *meter) findPeriod() (p period) {
	for _, c := range m.channels {
		if len(c.idlePeriods) > 0 {
			p.extend(c.idlePeriods[0].first)
		}
		for _, samples := range []iter.Seq2[int, sample]{slices.All(c.samples), slices.Backward(c.samples)} {
			for _, s := range samples {
				if !s.isMissing() {
					p.extend(s)
					break
				}
			}
		}
	}
	return p
}

func (r *resampler) addMeter(m *meter) error {
	p := m.findPeriod()
	if p.isEmpty() {
		return nil
	}
	first, last := p.first, p.last
	r.filePeriod.extend(first)
	r.filePeriod.extend(last)
	r.firstHour = first.minute / 60
	binCount := int(last.getEndMinute()/60-r.firstHour) + 2
	if r.remainingHours -= int64(binCount); r.remainingHours < 0 {
		return fmt.Errorf("meter %q spans %d days, from line %d to line %d, and the file has too few readings for that; check these dates",
			m.id, binCount/HoursPerDay, first.line, last.line)
	}
	r.bins = slices.Grow(r.bins[:0], binCount)[:binCount]
	clear(r.bins)
	hasImport := slices.ContainsFunc(m.channels, func(c *channel) bool { return !c.isExport })
	for _, c := range m.channels {
		if err := r.addIdlePeriods(c, !c.isExport || !hasImport); err != nil {
			return err
		}
	}
	for _, c := range m.channels {
		for index, s := range c.samples {
			if index%cancellationStride == 0 && r.checkCanceled() != nil {
				return r.checkCanceled()
			}
			if c.isExport {
				s.value = -s.value
			}
			// An absent export value counts as zero, but an absent import value is a gap.
			r.addSample(s, !c.isExport || !hasImport || c.replacesImport)
		}
		for _, gap := range c.gaps {
			for hour := max(gap.first.getBinMinute()/60, r.firstHour); hour*60 < gap.last.getBinMinute() && int(hour-r.firstHour) < binCount; hour++ {
				r.bins[hour-r.firstHour].voided = allMinutes
			}
		}
	}
	for _, gap := range m.loggerGaps {
		r.clearStarts(gap)
	}
	r.homes = append(r.homes, r.buildSeries(m.id, last.offsetMinutes))
	return nil
}

// clearStarts excludes the idle and interpolated intervals in gap from Summary.ReadingCount.
func (r *resampler) clearStarts(gap period) {
	start, end := gap.first.getBinMinute(), gap.last.getBinMinute()
	for hour := max(start/60, r.firstHour); hour*60 < end && int(hour-r.firstHour) < len(r.bins); hour++ {
		r.bins[hour-r.firstHour].starts &^= uint64(1)<<min(end-hour*60, 60) - uint64(1)<<max(start-hour*60, 0)
	}
}

// addIdlePeriods adds a zero for each idle interval. Samples that are added later correct the local hours
// of a file without a time zone.
func (r *resampler) addIdlePeriods(c *channel, isCoverage bool) error {
	zone := zoneCache{location: r.TimeZone}
	for _, idle := range c.idlePeriods {
		s := idle.first
		for s.value = 0; s.minute < idle.last.minute; s.minute = s.getEndMinute() {
			if r.TimeZone != nil {
				s.offsetMinutes = int16(zone.getOffset(s.minute))
			}
			r.addSample(s, isCoverage)
		}
		if err := r.checkCanceled(); err != nil {
			return err
		}
	}
	return nil
}

// addSample adds s to its bin, or to two in proportion if it straddles the start of a local hour.
func (r *resampler) addSample(s sample, isCoverage bool) {
	start := s.getBinMinute()
	end := start + int32(s.intervalMinutes)
	for hour := max(start/60, r.firstHour); hour*60 < end && int(hour-r.firstHour) < len(r.bins); hour++ {
		bin := &r.bins[hour-r.firstHour]
		from, to := max(start-hour*60, 0), min(end-hour*60, 60)
		minutes := uint64(1)<<to - uint64(1)<<from
		if s.isMissing() {
			bin.voided |= minutes
			continue
		}
		bin.kWh += s.value * float64(to-from) / float64(s.intervalMinutes)
		bin.localHour = hour + (s.minute+int32(s.offsetMinutes)-start)/60
		if isCoverage {
			bin.covered |= minutes
		}
	}
	if s.isMissing() {
		return
	}
	r.bins[start/60-r.firstHour].starts |= 1 << (start % 60)
	r.minOffsetMinutes, r.maxOffsetMinutes = min(r.minOffsetMinutes, s.offsetMinutes), max(r.maxOffsetMinutes, s.offsetMinutes)
	r.summary.IntervalMinutes = min(r.summary.IntervalMinutes, int(s.intervalMinutes))
	if s.value > 0 {
		r.summary.PositiveKWh += s.value
	} else {
		r.summary.NegativeKWh -= s.value
	}
}

// buildSeries maps the bins to local days. Without a time zone, the series continues in the last offset.
func (r *resampler) buildSeries(meterID string, lastOffsetMinutes int16) Hourly {
	firstDay, lastDay := int32(math.MaxInt32), int32(0)
	firstIndex, lastIndex := len(r.bins), 0
	for index, bin := range r.bins {
		if bin.localHour != 0 {
			firstDay, lastDay = min(firstDay, bin.localHour/HoursPerDay), max(lastDay, bin.localHour/HoursPerDay)
			firstIndex, lastIndex = min(firstIndex, index), index
		}
	}
	kWh := slices.Repeat([]float32{float32(math.NaN())}, int(lastDay-firstDay+1)*HoursPerDay)
	for _, bin := range r.bins[firstIndex : lastIndex+1] {
		r.summary.ReadingCount += bits.OnesCount64(bin.starts)
		if bin.covered&^bin.voided != allMinutes {
			r.summary.MissingHourCount++
			continue
		}
		if value := &kWh[bin.localHour-firstDay*HoursPerDay]; math.IsNaN(float64(*value)) {
			*value = float32(bin.kWh)
		} else {
			*value = (*value + float32(bin.kWh)) / 2
		}
	}
	location := r.TimeZone
	if location == nil {
		location = time.FixedZone("", int(lastOffsetMinutes)*60)
	}
	return Hourly{MeterID: meterID, Start: findDayStart(time.Date(1970, time.January, 1+int(firstDay), 12, 0, 0, 0, location)), KWh: kWh}
}

func (r *resampler) getSummary() Summary {
	// Rounding to 1 mWh removes the binary representation error of the sums.
	roundKWh := func(kWh float64) float64 { return math.Round(kWh*1e6) / 1e6 }
	s := r.summary
	s.MeterCount = len(r.homes)
	s.TotalKWh, s.PositiveKWh, s.NegativeKWh = roundKWh(s.PositiveKWh-s.NegativeKWh), roundKWh(s.PositiveKWh), roundKWh(s.NegativeKWh)
	first, last := r.filePeriod.first, r.filePeriod.last
	s.Start, s.End = convertToTime(first.minute, first.offsetMinutes), convertToTime(last.getEndMinute(), last.offsetMinutes)
	return s
}
