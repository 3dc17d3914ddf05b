package weather

import (
	"testing"

	"blindcohort/internal/protocol/daily"
)

// newCodedSeries returns one day for each temperature code. The code 0 is a missing day.
func newCodedSeries(first Date, temperatures ...uint8) *Series {
	codes := make([]dayCode, len(temperatures))
	for index, temperature := range temperatures {
		codes[index].temperature = temperature
	}
	return newSeries(first, codes)
}

func TestCoverageCountsOnlyDaysWithWeather(t *testing.T) {
	t.Parallel()
	if coverage, expected := newCodedSeries(10, 0, 1, 0, 1, 0).GetCoverage(), (daily.Coverage{First: 11, Last: 13, DayCount: 2}); coverage != expected {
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
