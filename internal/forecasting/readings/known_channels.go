package readings

import (
	"fmt"
	"slices"
)

// KnownChannel is a channel that has had energy in a meter's file. In a later file, it may be absent or faulty
// throughout, and only this record distinguishes that from a channel that is not installed.
type KnownChannel struct {
	Name     string
	IsExport bool
	// HasConcurrentTariffs means that the channel's tariffs have shared a whole day, so none substitutes for another.
	HasConcurrentTariffs bool
}

// addKnownChannels marks the known channels that the options do not ignore, and adds those that m lacks.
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
		ch.isKnown, ch.hasConcurrentTariffs = true, known.HasConcurrentTariffs
	}
}

func (m *meter) listKnownChannels() (channels []KnownChannel) {
	for _, ch := range m.channels {
		if ch.isKnown && len(channels) < maxChannelCount {
			channels = append(channels, KnownChannel{ch.name, ch.isExport, ch.hasConcurrentTariffs})
		}
	}
	return channels
}

// describeFailedChannels names the known channels of m that void hours and have no value at all, or returns "".
func (c *collector) describeFailedChannels(m *meter) string {
	var names []string
	for _, ch := range m.channels {
		hasValue := slices.ContainsFunc(ch.samples, func(s sample) bool { return !s.isMissing() })
		if ch.isKnown && !hasValue && (len(ch.samples) > 0 || slices.Contains(c.absences.channelNames, ch.name)) {
			names = append(names, ch.name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("hours are missing because the channels %.80q had energy in earlier readings and have no value in this file; "+
		"if they were removed or renamed, pass %s, and if they are written only while active, pass %s",
		names, formatChannelOption("--ignore-channel", names), formatSparseOption(names...))
}
