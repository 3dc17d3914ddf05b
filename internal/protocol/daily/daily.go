// Package daily defines a bundle's public data: opaque records of one size, keyed by calendar day. Servers merge them by
// date and report the days that they cover. Only learners interpret a record.
package daily

import (
	"fmt"
	"math"
	"time"

	"blindcohort/internal/protocol/wire"
)

// MaxDayCount is the most days in an encoded series: a year of training days, the four weeks before them and a forecast.
const MaxDayCount = 400

const secondsPerDay = 24 * 60 * 60

// Date is a calendar date, as the number of days since 1970-01-01.
type Date int32

// GetMidnight returns the start of d in UTC.
func (d Date) GetMidnight() time.Time { return time.Unix(int64(d)*secondsPerDay, 0).UTC() }

// String returns the date in the form 2026-01-31.
func (d Date) String() string { return d.GetMidnight().Format(time.DateOnly) }

// Series holds one record for each of consecutive days. The zero value has no days.
type Series struct {
	First      Date
	RecordSize uint8
	// Records is the concatenation of the records. One whose first byte is 0 marks a missing day.
	Records []byte
}

// Code implements [wire.Message].
func (s *Series) Code(c *wire.Codec) {
	isVersion1 := false
	c.Version1Or2(&isVersion1)
	wire.Uint32(c, &s.First)
	if isVersion1 {
		s.decodeVersion1Records(c)
		return
	}
	wire.Uint8(c, &s.RecordSize)
	c.Bytes(&s.Records)
}

// Encode returns the encoding of s, which is empty for the zero value.
func (s *Series) Encode() []byte {
	if s.RecordSize == 0 {
		return nil
	}
	return wire.Marshal(s)
}

// Decode is the inverse of [Series.Encode]. The result may alias data.
func Decode(data []byte) (*Series, error) {
	s := new(Series)
	if len(data) == 0 {
		return s, nil
	}
	switch err := wire.Unmarshal(data, s); {
	case err != nil:
		return nil, fmt.Errorf("public data: %w", err)
	case s.RecordSize == 0 || len(s.Records)%int(s.RecordSize) != 0:
		return nil, fmt.Errorf("public data: %d bytes do not divide into records of %d bytes", len(s.Records), s.RecordSize)
	case s.countDays() > MaxDayCount:
		return nil, fmt.Errorf("public data: series has %d days, expected at most %d", s.countDays(), MaxDayCount)
	case int64(s.First)+int64(s.countDays()) > math.MaxInt32:
		return nil, fmt.Errorf("public data: %d days from day %d exceed the range of dates", s.countDays(), s.First)
	}
	return s, nil
}

func (s *Series) countDays() int { return len(s.Records) / max(int(s.RecordSize), 1) }

// FindRecord returns the record of date, or nil if that day is missing.
func (s *Series) FindRecord(date Date) []byte {
	index, size := int64(date)-int64(s.First), int64(s.RecordSize)
	if index < 0 || index >= int64(s.countDays()) || s.Records[index*size] == 0 {
		return nil
	}
	return s.Records[index*size:][:size]
}

// Coverage says which days a series has.
type Coverage struct {
	First, Last Date
	// DayCount is less than the length of that range if days are missing, and 0 if the series has none.
	DayCount int
}

// GetCoverage returns the days that [Series.FindRecord] finds.
func (s *Series) GetCoverage() (coverage Coverage) {
	for index := range s.countDays() {
		if date := s.First + Date(index); s.FindRecord(date) != nil {
			if coverage.DayCount == 0 {
				coverage.First = date
			}
			coverage.Last = date
			coverage.DayCount++
		}
	}
	return coverage
}

// Merge returns the days of newer, and those of s that newer lacks, among the [MaxDayCount] days up to the last one of
// either. It fails if that would leave no day of newer.
func (s *Series) Merge(newer *Series) (*Series, error) {
	stored, added := s.GetCoverage(), newer.GetCoverage()
	switch {
	case added.DayCount == 0:
		return s, nil
	case stored.DayCount == 0:
		return newer, nil
	case s.RecordSize != newer.RecordSize:
		return nil, fmt.Errorf("the new days have records of %d bytes, and the published ones of %d", newer.RecordSize, s.RecordSize)
	}
	last, size := max(stored.Last, added.Last), int(s.RecordSize)
	dayCount := int(min(int64(last)-int64(min(stored.First, added.First))+1, MaxDayCount))
	merged := &Series{First: last - Date(dayCount-1), RecordSize: s.RecordSize, Records: make([]byte, dayCount*size)}
	if added.Last < merged.First {
		return nil, fmt.Errorf("the new data ends on %s, before the %d days that are kept, which end on %s", added.Last, MaxDayCount, last)
	}
	for _, source := range []*Series{s, newer} {
		for index := range dayCount {
			copy(merged.Records[index*size:], source.FindRecord(merged.First+Date(index)))
		}
	}
	return merged, nil
}
