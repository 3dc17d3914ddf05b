package weather

import (
	"bytes"
	"math"
	"slices"
	"testing"
)

// newCodedSeries returns one day for each temperature code. The code 0 is a missing day.
func newCodedSeries(first Date, temperatures ...uint8) *Series {
	codes := make([]dayCode, len(temperatures))
	for index, temperature := range temperatures {
		codes[index].temperature = temperature
	}
	return newSeries(first, codes)
}

func TestMergeByDate(t *testing.T) {
	t.Parallel()
	stored, full := newCodedSeries(100, 1, 2, 3), slices.Repeat([]uint8{5}, MaxEncodedDayCount)
	for name, test := range map[string]struct{ stored, newer, expected *Series }{
		"first file":         {nil, stored, stored},
		"no new day":         {stored, newCodedSeries(9000, 0), stored},
		"overlap":            {stored, newCodedSeries(102, 7, 8), newCodedSeries(100, 1, 2, 7, 8)},
		"gap":                {stored, newCodedSeries(104, 7), newCodedSeries(100, 1, 2, 3, 0, 7)},
		"earlier days":       {stored, newCodedSeries(99, 7), newCodedSeries(99, 7, 1, 2, 3)},
		"incomplete new day": {stored, newCodedSeries(100, 7, 0, 8), newCodedSeries(100, 7, 2, 8)},
		"size limit":         {newCodedSeries(0, full...), newCodedSeries(MaxEncodedDayCount, 5, 5), newCodedSeries(2, full...)},
		"distant days":       {newCodedSeries(math.MinInt32, 1), newCodedSeries(math.MaxInt32-MaxEncodedDayCount, full...), newCodedSeries(math.MaxInt32-MaxEncodedDayCount, full...)},
	} {
		if merged, err := test.stored.Merge(test.newer); err != nil || !bytes.Equal(merged.Encode(), test.expected.Encode()) {
			t.Errorf("%s: the series is %x with error %v, expected %x", name, merged.Encode(), err, test.expected.Encode())
		}
	}
	if _, err := newCodedSeries(102+MaxEncodedDayCount, 1).Merge(stored); err == nil {
		t.Error("Merge accepted a series of which it keeps no day")
	}
}

func TestCoverageCountsOnlyDaysWithWeather(t *testing.T) {
	t.Parallel()
	if coverage, expected := newCodedSeries(10, 0, 1, 0, 1, 0).GetCoverage(), (Coverage{11, 13, 2}); coverage != expected {
		t.Errorf("the coverage is %+v, expected %+v", coverage, expected)
	}
}

// One row with a mistyped year would otherwise displace all published days.
func TestShortSeriesInTheDistantFutureIsRefused(t *testing.T) {
	t.Parallel()
	if newCodedSeries(3650, 1).CheckLastDate(0) == nil {
		t.Error("CheckLastDate accepted a day that is ten years ahead")
	}
}
