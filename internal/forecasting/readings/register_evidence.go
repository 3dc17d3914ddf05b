package readings

import (
	"cmp"
	"fmt"
	"math"
)

// minRegisterKWh is above a home's use in one interval.
const minRegisterKWh = 50

// registerEvidence counts the steps between a channel's values. It leaves out zeros, which is what most
// loggers record while a meter does not answer.
type registerEvidence struct {
	stepCount, increaseCount, decreaseCount int
	// flatCount counts the steps that are tiny beside their value, which is above minRegisterKWh.
	flatCount int
	// unevenCount counts the increases that differ from the one before by more than a quarter.
	unevenCount               int
	first, last, lastIncrease float64
	// totalIncrease sums the increases, and totalRestart the values after the decreases.
	totalIncrease, totalRestart float64
	// dailyDecreaseCount counts the decreases that follow the one before by most of a day.
	dailyDecreaseCount int
	decreaseMinute     int32
}

func collectRegisterEvidence(samples []sample) (e registerEvidence) {
	for index := range samples {
		s := &samples[index]
		if s.isMissing() || s.value == 0 || s.isPower {
			continue
		}
		if e.last == 0 {
			e.first, e.last = s.value, s.value
			continue
		}
		e.stepCount++
		if increase := s.value - e.last; increase > 0 {
			if e.increaseCount++; math.Abs(increase-e.lastIncrease) > increase/4 {
				e.unevenCount++
			}
			e.lastIncrease, e.totalIncrease = increase, e.totalIncrease+increase
		} else if s.value < e.last {
			if e.decreaseCount++; s.minute-e.decreaseMinute >= minutesPerDay*3/4 {
				e.dailyDecreaseCount++
			}
			e.decreaseMinute, e.totalRestart = s.minute, e.totalRestart+s.value
		}
		if s.value > minRegisterKWh && math.Abs(s.value-e.last) < s.value/100 {
			e.flatCount++
		}
		e.last = s.value
	}
	return e
}

func (e registerEvidence) isFlat() bool {
	return e.increaseCount > 0 && e.flatCount*3 >= e.stepCount*2
}

// rarelyDecreases allows for dropouts and resets.
func (e registerEvidence) rarelyDecreases() bool {
	return e.decreaseCount <= max(min(2, e.stepCount/4), e.stepCount/10)
}

// isCertain means that the values cannot be a home's use per interval.
func (e registerEvidence) isCertain() bool {
	return e.isFlat() && e.increaseCount >= 12 && e.rarelyDecreases()
}

// isSawtooth describes a counter that restarts, but also a generated profile that rises through each day.
func (e registerEvidence) isSawtooth() bool {
	return e.increaseCount >= 20 && e.increaseCount >= 10*e.decreaseCount
}

// isDailyCounter means that the values decrease about once a day, to as little as a few steps add.
func (e registerEvidence) isDailyCounter() bool {
	return e.decreaseCount > 0 && 3*e.dailyDecreaseCount > 2*e.decreaseCount && e.increaseCount >= max(20, 4*e.decreaseCount) &&
		e.totalRestart >= 0 && e.totalRestart/float64(e.decreaseCount) <= 3*e.totalIncrease/float64(e.increaseCount)
}

func (e registerEvidence) isLikely() bool {
	return e.isFlat() || e.isDailyCounter() || e.isSawtooth() && (e.flatCount >= 12 || 3*e.unevenCount > e.increaseCount) ||
		e.decreaseCount <= 2 && e.increaseCount >= 100 ||
		e.decreaseCount <= 1 && e.increaseCount >= 20 && e.last > minRegisterKWh/2 ||
		e.decreaseCount == 0 && e.increaseCount > 0 && e.first > minRegisterKWh && e.first > 20*(e.last-e.first)/float64(e.stepCount)
}

// detectRegisters decides whether the values are cumulative, unless the options or an earlier file say so.
func (c *collector) detectRegisters() error {
	if c.Values != "" {
		return nil
	}
	var likely, certain *channel
	isConsistent, isEstablished := true, false
	for _, m := range c.meters {
		for _, ch := range m.channels {
			if err := c.checkCanceled(); err != nil {
				return err
			}
			e := collectRegisterEvidence(ch.samples)
			isConsistent = isConsistent && e.rarelyDecreases()
			wasAmbiguous := ch.known.MayBeRegister
			ch.known.MayBeRegister = wasAmbiguous && len(ch.samples) == 0
			switch {
			case len(ch.samples) == 0:
			case ch.known.IsRegister:
				certain, isEstablished = cmp.Or(certain, ch), true
			case e.isCertain():
				certain, likely, ch.known.MayBeRegister = cmp.Or(certain, ch), cmp.Or(likely, ch), true
			// An idle register adds no evidence, so the earlier file's refusal stands.
			case e.isLikely() || wasAmbiguous && e.increaseCount+e.decreaseCount == 0:
				likely, ch.known.MayBeRegister = cmp.Or(likely, ch), true
			case e.isSawtooth():
				c.addWarning(WarningInference, ch.samples[0].line, "the values of %q rarely decrease; if they are a counter that restarts, pass --values cumulative", ch.name)
			}
		}
	}
	switch {
	case certain != nil && (isConsistent || isEstablished):
		c.Values = Cumulative
		c.addWarning(WarningInference, certain.samples[0].line, "the values of %q are read as a cumulative register; pass --values interval if they are not", certain.name)
	case likely != nil:
		return fmt.Errorf("line %d: the values of %q look like a cumulative register; pass --values cumulative or --values interval", likely.samples[0].line, likely.name)
	}
	return nil
}
