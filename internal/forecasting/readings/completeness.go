package readings

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"blindcohort/internal/platform/csvfile"
	"blindcohort/internal/platform/lazyregexp"
)

// Values of Options.SparseChannels that name no channel.
const (
	allChannels = "all"
	noChannels  = "none"
)

// tariffPattern matches a tariff in the words of a channel's name.
var tariffPattern = lazyregexp.Define(`\b(day|night|dag|tag|nacht|jour|nuit|((off|on|mid) ?)?peak|shoulder|dal|piek|ht|nt|(t|tariff?|tarief|rate) ?\d)\b`)

// channelPeriod is a period for which the file lists the channels of a meter.
type channelPeriod struct {
	period
	// names is the concatenation of their names.
	names string
}

// declareChannels records that a meter has only the channels in names during p.
func (c *collector) declareChannels(meterID, names string, p period) {
	if m, _ := c.getMeter(meterID); m != nil { // Adding the period's samples has reported any error.
		m.channelPeriods = append(m.channelPeriods, channelPeriod{p, names})
	}
}

// absenceLog describes the hours that are missing only because a required channel is absent.
type absenceLog struct {
	// hourCount counts all hours of the file.
	hourCount, absentHourCount int
	channelNames               []string
	firstLine                  uint32
	// matchedOptions holds the entries of Options.SparseChannels that apply to a channel.
	matchedOptions []string
}

// isDeclaredSparse reports whether the options or the format state that ch is written only while it is active.
func (c *collector) isDeclaredSparse(ch *channel) bool {
	keys := []string{allChannels, noChannels, ch.key}
	for _, suffix := range c.columnSuffixes {
		if name, isFound := strings.CutSuffix(ch.name, suffix); isFound {
			keys = append(keys, normalizeChannelName(name), normalizeChannelName(suffix))
		}
	}
	isSparse := c.isChangeLog && c.Values == Cumulative && len(c.SparseChannels) == 0
	for _, option := range c.SparseChannels {
		if key := normalizeChannelName(option); slices.Contains(keys, key) {
			isSparse = isSparse || key != noChannels
			c.absences.matchedOptions = appendDistinct(c.absences.matchedOptions, option)
		}
	}
	return isSparse
}

func appendDistinct(names []string, name string) []string {
	if len(names) == maxChannelCount || slices.Contains(names, name) {
		return names
	}
	return append(names, name)
}

// countValues returns the number of ch's values, and of its rows or register steps that have energy.
func (c *collector) countValues(ch *channel) (valueCount, activeCount int) {
	var idleValue float64
	for index := range ch.samples {
		s := &ch.samples[index]
		if s.isMissing() {
			continue
		}
		if valueCount++; s.value != idleValue && (c.Values != Cumulative || valueCount > 1) {
			activeCount++
		}
		if c.Values == Cumulative {
			idleValue = s.value
		}
	}
	return valueCount, activeCount
}

// classifyChannels decides which channels an hour of m needs.
func (c *collector) classifyChannels(m *meter) {
	for _, ch := range m.channels {
		c.recordValues(ch)
		if ch.isSparse = c.isDeclaredSparse(ch); len(m.channels) == 1 {
			return
		}
		if ch.isUnused = !c.isInstalled(ch); ch.known.ValueCount == 0 && len(ch.samples) > 0 && !ch.isSparse {
			c.addWarning(WarningInference, ch.samples[0].line, "channel %q has no valid value, so it counts as not installed", ch.name)
			ch.samples = nil
		}
		if ch.groupKey = ch.name; c.Values != Cumulative {
			name := camelCasePattern().ReplaceAllString(ch.name, "$1 $2")
			ch.groupKey = fmt.Sprint(ch.isExport, tariffPattern().ReplaceAllString(strings.Join(csvfile.SplitWords(name), " "), "*"))
		}
	}
	// Export alone is not a home's net import, so the fullest import channel is required even without energy.
	imports := slices.DeleteFunc(slices.Clone(m.channels), func(ch *channel) bool { return ch.isExport })
	if len(imports) > 0 && !slices.ContainsFunc(imports, func(ch *channel) bool { return !ch.isUnused }) {
		slices.MaxFunc(imports, func(a, b *channel) int { return cmp.Compare(len(a.samples), len(b.samples)) }).isUnused = false
	}
}

// findChannelCoverage returns the time in which ch or another tariff of it has a segment, or the file omits it by design.
func (c *collector) findChannelCoverage(m *meter, ch *channel) coverage {
	var tariffs, values, unlisted coverage
	for _, other := range m.channels {
		if other.groupKey == ch.groupKey {
			tariffs, values = append(tariffs, other.coverage...), append(values, other.valueCoverage...)
		}
	}
	// Tariffs that share a whole day are also written while inactive, so the zero of one says nothing about another.
	if ch.known.HasConcurrentTariffs || values.measureLongestOverlap() >= secondsPerDay {
		tariffs, ch.known.HasConcurrentTariffs = ch.coverage, true
	}
	for _, p := range m.channelPeriods {
		if !strings.Contains(p.names, ch.name) {
			unlisted.addSpan(span{p.first.getSecond(), int64(p.last.getEndMinute()) * 60}.alignToHours(int16(c.getLocalOffset(&p.first))))
		}
	}
	return mergeCoverage(tariffs, unlisted)
}

// markIncompleteHours marks the hours of m in which no channel has a segment, or a required one has none.
func (c *collector) markIncompleteHours(m *meter) {
	for bin := range c.grid.iterateGaps(mergeCoverage(c.grid.coverage)) {
		bin.isVoid = true
	}
	a := &c.absences
	a.hourCount += len(c.grid.listUsedBins())
	for _, ch := range m.channels {
		if ch.isSparse || ch.isUnused {
			continue
		}
		for bin := range c.grid.iterateGaps(c.findChannelCoverage(m, ch)) {
			if bin.isVoid {
				continue
			}
			if !bin.lacksChannel {
				a.absentHourCount++
			}
			bin.lacksChannel, a.firstLine, a.channelNames = true, cmp.Or(a.firstLine, bin.line), appendDistinct(a.channelNames, ch.name)
		}
	}
}

func formatSparseOption(names ...string) string {
	return formatChannelOption("--sparse-channel", names)
}

// formatChannelOption omits the characters that a shell or the flag's parser would interpret. Names match without them.
func formatChannelOption(flag string, names []string) string {
	return fmt.Sprintf("%s %q", flag, strings.NewReplacer("\x00", ",", ",", "", `"`, "", "$", "", "`", "", "!", "").Replace(strings.Join(names, "\x00")))
}

// reportAbsences warns of absent channels. It returns the message if they void over a tenth of the hours and
// the options do not say what their absence means.
func (c *collector) reportAbsences() (problem string) {
	a := &c.absences
	for _, option := range c.SparseChannels {
		if !slices.Contains(a.matchedOptions, option) {
			c.addWarning(WarningInference, 1, "--sparse-channel %q matches no channel or column", option)
		}
	}
	if a.absentHourCount == 0 {
		return ""
	}
	message := fmt.Sprintf("%d of %d hours are missing because the channels %.80q have no value where another has one; if they are written only while active, pass %s",
		a.absentHourCount, a.hourCount, a.channelNames, formatSparseOption(a.channelNames...))
	if len(a.matchedOptions) == 0 && 10*a.absentHourCount > a.hourCount {
		problem = fmt.Sprintf("line %d: %s, and if those hours are outages, pass --sparse-channel none", a.firstLine, message)
	}
	c.addWarning(WarningAbsentChannel, a.firstLine, "%s", message)
	return problem
}
