package weather

import "fmt"

// Coverage says which days a series has.
type Coverage struct {
	First, Last Date
	// DayCount is less than the length of that range if days are missing, and 0 if the series has none.
	DayCount int
}

// GetCoverage returns the days that [Series.Lookup] finds.
func (s *Series) GetCoverage() (coverage Coverage) {
	if s == nil {
		return coverage
	}
	for index := range s.codes {
		if date := s.first + Date(index); s.Lookup(date) != nil {
			if coverage.DayCount == 0 {
				coverage.First = date
			}
			coverage.Last = date
			coverage.DayCount++
		}
	}
	return coverage
}

// Merge returns the days of newer, and those of s that newer lacks, among the [MaxEncodedDayCount] days up to the last one of
// either. It fails if that would leave no day of newer.
func (s *Series) Merge(newer *Series) (*Series, error) {
	stored, added := s.GetCoverage(), newer.GetCoverage()
	switch {
	case added.DayCount == 0:
		return s, nil
	case stored.DayCount == 0:
		return newer, nil
	}
	last := max(stored.Last, added.Last)
	codes := make([]dayCode, min(int64(last)-int64(min(stored.First, added.First))+1, MaxEncodedDayCount))
	first := last - Date(len(codes)-1)
	if added.Last < first {
		return nil, fmt.Errorf("the new weather ends on %s, before the %d days that are kept, which end on %s", added.Last, MaxEncodedDayCount, last)
	}
	for _, source := range []*Series{s, newer} {
		for index := range codes {
			if date := first + Date(index); source.Lookup(date) != nil {
				codes[index] = source.codes[date-source.first]
			}
		}
	}
	return newSeries(first, codes), nil
}
