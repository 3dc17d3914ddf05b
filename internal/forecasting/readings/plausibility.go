package readings

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

const (
	// A value above maxHomeKW that exceeds the channel's others by minOutlierFactor is an error code.
	maxHomeKW        = 100
	minOutlierFactor = 20
	// overlapSampleCount is the number of samples from which the overlap of two channels is estimated.
	overlapSampleCount = 1024
)

// removeOutliers marks error codes such as 65535 or -9999 as missing.
func (c *collector) removeOutliers(ch *channel) error {
	getKW := func(s *sample) float64 {
		return math.Abs(s.value) * 60 / float64(max(uint16(s.intervalMinutes), s.statedMinutes))
	}
	var totalKW, normalCount, highCount float64
	for index := range ch.samples {
		if kW := getKW(&ch.samples[index]); kW > maxHomeKW {
			highCount++
		} else if kW > 0 {
			totalKW, normalCount = totalKW+kW, normalCount+1
		}
	}
	limitKW := max(maxHomeKW, minOutlierFactor*totalKW/max(normalCount, 1))
	for index := 0; index < len(ch.samples) && highCount > 0; index++ {
		switch s := &ch.samples[index]; {
		case s.isMissing() || getKW(s) <= limitKW:
		case highCount > max(normalCount, maxIsolatedRowCount):
			if c.Values == "" {
				c.addWarning(WarningInference, s.line, "most values of %q exceed %d kW; check --unit and --values", ch.name, maxHomeKW)
			}
			return nil
		default:
			c.addWarning(WarningIgnoredData, s.line, "%.10g kWh in %d minutes is far above the other values, so it is taken for an error code and the interval is missing", s.value, s.intervalMinutes)
			s.value = math.NaN()
		}
	}
	return nil
}

// checkExportSign fails if an unsigned export is negative. A growing file may have a few such faults.
func (c *collector) checkExportSign(ch *channel) error {
	if !ch.isExport || splitWords(ch.name).containsAny(netWords) {
		return nil
	}
	negativeCount := 0
	for index := range ch.samples {
		if s := &ch.samples[index]; s.value < 0 {
			if negativeCount++; !c.isGrowing || negativeCount > maxIsolatedRowCount {
				return fmt.Errorf("line %d: export %q is negative (%.10g kWh); if it is already signed, pass it as --import-column or --import-channel", s.line, ch.name, s.value)
			}
			c.addWarning(WarningUnreadableRow, s.line, "export %q is negative, so the interval is missing", ch.name)
			s.value = math.NaN()
		}
	}
	return nil
}

// removeNegativeImport marks placeholders such as -1 as missing. The import of a meter with a separate export has no
// sign, unless its name says that it is a balance, a generator, a battery or a signed export.
func (c *collector) removeNegativeImport(m *meter, ch *channel) error {
	hasExport := slices.ContainsFunc(m.channels, func(other *channel) bool { return other.isExport })
	if ch.isExport || !hasExport || splitWords(ch.name).containsAny(netWords, exportWords, generationWords, derivedWords) {
		return nil
	}
	for index := range ch.samples {
		if s := &ch.samples[index]; s.value < 0 {
			c.addWarning(WarningIgnoredData, s.line, "import %q is negative beside an export, so the interval is missing; "+
				"if the import is already net of the export, pass the export as --ignore-column or --ignore-channel", ch.name)
			s.value = math.NaN()
		}
	}
	return nil
}

// reportConstantHours warns of a day or more of identical import, or of identical export other than zero.
// A stuck sensor and a filled gap look like that, but so does an empty home.
func (c *collector) reportConstantHours(m *meter) {
	for _, name := range []string{"import", "export"} {
		var runKWh float64
		var runLine uint32
		hourCount := 0
		reportRun := func() {
			if hourCount >= HoursPerDay && (name == "import" || runKWh != 0) {
				c.addWarning(WarningConstantValues, runLine, "the %s of meter %q has the identical value %.6g kWh for %d hours from here; they count as readings, so replace the values with NaN if the sensor was stuck or they fill a gap",
					name, m.id, runKWh, hourCount)
			}
		}
		for _, bin := range c.grid.listUsedBins() {
			kWh := bin.importKWh
			if name == "export" {
				kWh = bin.exportKWh
			}
			switch {
			case !bin.isComplete():
			case hourCount > 0 && math.Abs(kWh-runKWh) < 1e-9:
				hourCount++
			default:
				reportRun()
				runKWh, runLine, hourCount = kWh, bin.line, 1
			}
		}
		reportRun()
	}
}

// findValue returns the sample with a value whose interval contains minute, or nil. The samples are sorted.
func (ch *channel) findValue(minute int32) *sample {
	index, _ := slices.BinarySearchFunc(ch.samples, minute+1, func(s sample, target int32) int { return cmp.Compare(s.minute, target) })
	if index == 0 || ch.samples[index-1].isMissing() || ch.samples[index-1].getEndMinute() <= minute {
		return nil
	}
	return &ch.samples[index-1]
}

func newInclusionError(name, other string) error {
	return fmt.Errorf("one of the channels %.40q and %.40q may include the other; list both in --import-channel, --export-channel or --ignore-channel", name, other)
}

// checkChannelPart fails if ch's name extends another channel's or the reverse, and most of its nonzero values coincide with that channel's.
func (c *collector) checkChannelPart(m *meter, ch *channel) error {
	for _, total := range m.channels {
		if !c.hasExtendedChannelName || total.isExport != ch.isExport || !extendsName(ch.name, total.name) && !extendsName(total.name, ch.name) {
			continue
		}
		var valueCount, includedCount int
		for index := 0; index < len(ch.samples); index += 1 + len(ch.samples)/overlapSampleCount {
			if s := &ch.samples[index]; s.value > 0 {
				valueCount++
				if other := total.findValue(s.minute); other != nil && other.value > 0 {
					includedCount++
				}
			}
		}
		if 2*includedCount > valueCount && (!c.isGrowing || len(ch.samples) > maxIsolatedRowCount) {
			return fmt.Errorf("line %d: %w", ch.samples[0].line, newInclusionError(total.name, ch.name))
		}
	}
	return nil
}

// checkChannelSum fails if ch repeats the other channels of its direction: as their sum, or as power beside energy.
func (c *collector) checkChannelSum(m *meter, ch *channel) error {
	if !c.hasInferredChannels || len(m.channels) == 1 {
		return nil
	}
	var changeCount, matchCount int
	for index := 1; index < len(ch.samples); index += 1 + len(ch.samples)/overlapSampleCount {
		s, sum, isMixed := &ch.samples[index], 0.0, false
		if s.isMissing() || s.value == 0 || s.value == ch.samples[index-1].value {
			continue
		}
		for _, other := range m.channels {
			if part := other.findValue(s.minute); other != ch && other.isExport == ch.isExport && part != nil {
				sum, isMixed = sum+part.value, isMixed || part.isPower != s.isPower
			}
		}
		// The tolerance allows for rounding.
		if changeCount++; isMixed || sum != 0 && math.Abs(sum-s.value) <= 0.003+0.02*math.Abs(s.value) {
			matchCount++
		}
	}
	if matchCount >= minPatternStepCount && 3*matchCount > 2*changeCount {
		return fmt.Errorf("line %d: channel %q seems to repeat the other channels of meter %q; list one of the two sides in --ignore-channel, or separate circuits in --import-channel or --export-channel",
			ch.samples[0].line, ch.name, m.id)
	}
	return nil
}
