package readings

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// KnownChannel is what a meter's earlier files have established about a channel with a value. The next load continues
// from it, because one rotated file cannot distinguish an idle or failed channel from one that is not installed.
type KnownChannel struct {
	Name     string
	IsExport bool
	// HasConcurrentTariffs means that the channel's tariffs have shared a whole day, so none substitutes for another.
	HasConcurrentTariffs bool
	// IsRegister means that the values were read as cumulative, and MayBeRegister that they were refused as ambiguous.
	IsRegister, MayBeRegister bool
	HasEnergy                 bool
	// ValueCount saturates above maxIsolatedRowCount.
	ValueCount uint32
	// LastValue is the latest counted value, and LastSecond its Unix time. Both are 0 once the channel counts as installed.
	LastValue  float64
	LastSecond int64
	// Faults holds the faults of a register that reach into the last file. The next file may start within any of them.
	Faults []Fault
}

// Fault is the Unix time from a register's faulty reading to its next valid one, or to math.MaxInt64 without one.
type Fault struct{ StartSecond, EndSecond int64 }

// UnusableFileError is the error of a growing file that has rows but yields no hours.
type UnusableFileError struct {
	error
	// KnownChannels replaces Tail.KnownChannels, since those rows still count.
	KnownChannels []KnownChannel
}

func (e *UnusableFileError) Unwrap() error { return e.error }

// addKnownChannels attaches the records that the options do not ignore to the channels of m, and adds those that m lacks.
func (c *collector) addKnownChannels(m *meter) {
	ignoredNames := slices.Concat(c.IgnoredChannels, c.IgnoredColumns)
	for _, known := range c.previousTail.KnownChannels {
		key := normalizeChannelName(known.Name)
		if slices.ContainsFunc(ignoredNames, func(name string) bool { return normalizeChannelName(name) == key }) {
			continue
		}
		ch := m.findChannel(known.Name, known.IsExport)
		if ch == nil {
			ch = &channel{name: known.Name, key: key, isExport: known.IsExport}
			m.channels = append(m.channels, ch)
		}
		ch.known = known
	}
}

// recordValues adds the sorted samples of ch to ch.known. A value that is loaded again counts once.
func (c *collector) recordValues(ch *channel) {
	known := &ch.known
	for index := ch.countSamplesBefore(known.LastSecond + sameTimeSeconds); index < len(ch.samples); index++ {
		if s := &ch.samples[index]; !s.isMissing() {
			known.HasEnergy = known.HasEnergy || known.ValueCount > 0 && s.value != known.LastValue
			known.ValueCount, known.LastValue, known.LastSecond = known.ValueCount+1, s.value, s.getSecond()
		}
	}
	valueCount, activeCount := c.countValues(ch)
	known.ValueCount = min(max(known.ValueCount, uint32(valueCount)), maxIsolatedRowCount+1)
	known.HasEnergy = known.HasEnergy || activeCount > 0
}

// isInstalled reports whether ch has had energy. A stray row must not stop a meter's forecasts, but a channel with
// more values is real, even if most are idle.
func (c *collector) isInstalled(ch *channel) bool {
	return ch.known.HasEnergy && (!c.isGrowing || ch.known.ValueCount > maxIsolatedRowCount)
}

// findFirstSample requires sorted samples. It returns the zero value if m has none.
func (m *meter) findFirstSample() (first sample) {
	for _, ch := range m.channels {
		if len(ch.samples) > 0 && (first.minute == 0 || ch.samples[0].getSecond() < first.getSecond()) {
			first = ch.samples[0]
		}
	}
	return first
}

// listStandingFaults returns the recorded fault of ch that began before second and lasts beyond it, if there is one.
func (ch *channel) listStandingFaults(second int64) []Fault {
	for _, fault := range ch.known.Faults {
		if fault.StartSecond < second && second < fault.EndSecond {
			return []Fault{fault}
		}
	}
	return nil
}

// continueFaults marks the registers of m that are faulty when the file starts.
func (m *meter) continueFaults() {
	marker := m.findFirstSample()
	marker.value = math.NaN()
	for _, ch := range m.channels {
		if ch.startsWithFault = len(ch.listStandingFaults(marker.getSecond())) > 0; ch.startsWithFault && len(ch.samples) == 0 {
			ch.samples = []sample{marker}
		}
	}
}

// listFaults returns the faults of the register ch in a file that starts at firstSecond.
func (ch *channel) listFaults(firstSecond int64) []Fault {
	faults := ch.listStandingFaults(firstSecond)
	isFaulty := len(faults) > 0
	for index := range ch.samples {
		s := &ch.samples[index]
		if s.isMissing() && !isFaulty {
			faults = append(faults, Fault{s.getSecond(), math.MaxInt64})
		} else if !s.isMissing() && isFaulty {
			faults[len(faults)-1].EndSecond = s.getSecond()
		}
		isFaulty = s.isMissing()
	}
	return faults
}

// listKnownChannels returns the records for the next load. The samples of m are sorted.
func (c *collector) listKnownChannels(m *meter) (channels []KnownChannel) {
	first := m.findFirstSample()
	for _, ch := range m.channels {
		c.recordValues(ch)
		known := ch.known
		known.Name, known.IsExport, known.IsRegister, known.Faults = ch.name, ch.isExport, c.Values == Cumulative, nil
		// The absence of any other register voids its hours, with or without a fault.
		if known.IsRegister && (c.isDeclaredSparse(ch) || !c.isInstalled(ch)) {
			known.Faults = ch.listFaults(first.getSecond())
		}
		if c.isInstalled(ch) {
			known.LastValue, known.LastSecond = 0, 0
		}
		if known.ValueCount > 0 {
			channels = append(channels, known)
		}
	}
	slices.SortStableFunc(channels, func(a, b KnownChannel) int { return cmp.Compare(b.ValueCount, a.ValueCount) })
	return channels[:min(len(channels), maxChannelCount)]
}

// describeFailedChannels names the known channels of m that void hours and have no value at all, or returns "".
func (c *collector) describeFailedChannels(m *meter) string {
	var names []string
	for _, ch := range m.channels {
		hasValue := slices.ContainsFunc(ch.samples, func(s sample) bool { return !s.isMissing() })
		if ch.known.ValueCount > 0 && !hasValue && (len(ch.samples) > 0 || slices.Contains(c.absences.channelNames, ch.name)) {
			names = append(names, ch.name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("hours are missing because the channels %.80q had values in earlier readings and have no value in this file; "+
		"if they were removed or renamed, pass %s, and if they are written only while active, pass %s",
		names, formatChannelOption("--ignore-channel", names), formatSparseOption(names...))
}
