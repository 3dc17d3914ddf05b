package readings

import (
	"fmt"
	"math"
)

const (
	// A value above maxHomeKW that exceeds the channel's others by minOutlierFactor is an error code.
	maxHomeKW        = 100
	minOutlierFactor = 20
)

// computeOutlierLimit returns the highest plausible power, in kW, of a channel with the mean power meanKW.
func computeOutlierLimit(meanKW float64) float64 {
	return max(maxHomeKW, minOutlierFactor*meanKW)
}

// removeOutliers marks error codes such as 65535 or -9999 as missing.
func (c *collector) removeOutliers(ch *channel) error {
	getKW := func(s *sample) float64 { return math.Abs(s.value) * 60 / float64(s.intervalMinutes) }
	var totalKW, normalCount, highCount float64
	for index := range ch.samples {
		if kW := getKW(&ch.samples[index]); kW > maxHomeKW {
			highCount++
		} else if kW > 0 {
			totalKW, normalCount = totalKW+kW, normalCount+1
		}
	}
	limitKW := computeOutlierLimit(totalKW / max(normalCount, 1))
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
			gap := period{first: *s, last: *s}
			gap.last.minute, s.value = s.getEndMinute(), math.NaN()
			ch.gaps = append(ch.gaps, gap)
		}
	}
	return nil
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
