package worker

import (
	"cmp"
	"slices"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/protocol/wire"
)

// The hour that a clock change repeats has the mean of its two occurrences. A rotated or trimmed file may have only one, so a series
// stores each apart. It also stores the occurrence of its last hour, because a file without a zone does not say that a repetition follows.

type storedOccurrence readings.Occurrence

func (o *storedOccurrence) Code(c *wire.Codec) {
	wire.Uint32(c, &o.ClockHour)
	wire.Uint32(c, &o.ElapsedHour)
	c.Float32(&o.KWh)
}

// joinOccurrences returns the occurrences of loaded, and those of s that lie before or after all of them. It sets each hour of added that
// has two to their mean.
func (s *series) joinOccurrences(added []storedHour, loaded []readings.Occurrence) (joined []storedOccurrence) {
	for _, o := range loaded {
		joined = append(joined, storedOccurrence(o))
		index, isAdded := findHour(added, clockHour(o.ClockHour))
		if _, isStored := findHour(s.hours, clockHour(o.ClockHour)); !isAdded || !isStored {
			continue
		}
		for _, other := range s.occurrences {
			if other.ClockHour == o.ClockHour && (other.ElapsedHour < loaded[0].ElapsedHour || other.ElapsedHour > loaded[len(loaded)-1].ElapsedHour) {
				joined, added[index].kWh = append(joined, other), (o.KWh+other.KWh)/2
			}
		}
	}
	return joined
}

// restoreFirstOccurrence adds a stored occurrence to added and joined if it precedes the rows of loaded, and those would void its hour.
// See [mergeLoadedHours] for isEditable.
func (s *series) restoreFirstOccurrence(added []storedHour, joined []storedOccurrence, loaded *readings.Home, isEditable bool) ([]storedHour, []storedOccurrence) {
	start, voidIndexes := getFirstHour(weather.ConvertToDate(loaded.Hourly.Start)), loaded.FaultyIndexes
	if isEditable {
		voidIndexes = loaded.VoidIndexes
	}
	for _, o := range s.occurrences {
		hour := clockHour(o.ClockHour)
		storedIndex, isStored := findHour(s.hours, hour)
		if index, isAdded := findHour(added, hour); isStored && !isAdded && o.ElapsedHour < loaded.FirstElapsedHour && slices.Contains(voidIndexes, int(hour-start)) {
			restored := s.hours[storedIndex]
			restored.kWh = o.KWh
			added, joined = slices.Insert(added, index, restored), append(joined, o)
		}
	}
	return added, joined
}

// selectOccurrences returns the occurrences to store with merged: those of joined for the hours that have their value of added, and
// otherwise those of s.
func (s *series) selectOccurrences(merged, added []storedHour, joined []storedOccurrence) (selected []storedOccurrence) {
	for sourceIndex, source := range [][]storedOccurrence{s.occurrences, joined} {
		for _, o := range source {
			mergedIndex, isMerged := findHour(merged, clockHour(o.ClockHour))
			addedIndex, isAdded := findHour(added, clockHour(o.ClockHour))
			isRepeated := slices.ContainsFunc(source, func(other storedOccurrence) bool { return other.ClockHour == o.ClockHour && other != o })
			if isMerged && (isRepeated || mergedIndex == len(merged)-1) && (sourceIndex == 1) == (isAdded && added[addedIndex].kWh == merged[mergedIndex].kWh) {
				selected = append(selected, o)
			}
		}
	}
	slices.SortFunc(selected, func(a, b storedOccurrence) int { return cmp.Compare(a.ElapsedHour, b.ElapsedHour) })
	return selected
}
