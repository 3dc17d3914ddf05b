package weather

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	maxIrradiance      = 2000 // W/m²
	maxListedDateCount = 5

	incompleteDayCause = "over 6 consecutive hours of temperature or a quarter of the sunshine is missing; " +
		"add the missing hours, write 0 for the irradiance at night, or delete the irradiance column if only its values are missing"
)

// summaryTable holds the days of which a file has any value.
type summaryTable map[Date]*daySummary

func (t summaryTable) getHour(minute int32) *hourSummary {
	localTime := convertToTime(minute)
	date := ConvertToDate(localTime)
	if t[date] == nil {
		t[date] = &daySummary{}
	}
	return &t[date][localTime.Hour()]
}

// buildSeries returns the days that the rows describe completely.
func (r *tableReader) buildSeries() (*Series, error) {
	temperatures, summaries := r.temperatures, summaryTable{}
	first, last := temperatures[0].getDate(), temperatures[len(temperatures)-1].getDate()
	if dayCount := last - first + 1; dayCount > maxFileDayCount {
		return nil, fmt.Errorf("timestamps span %d days from %s to %s, expected at most %d", dayCount, first, last, maxFileDayCount)
	}
	for _, s := range temperatures {
		summaries.getHour(s.minute).temperature.addValue(s.value)
	}
	dates, isDaily := slices.Sorted(maps.Keys(summaries)), temperatures.findDailyDates()
	if err := r.distributeIrradiance(summaries); err != nil {
		return nil, err
	}
	codes := make([]dayCode, last-first+1)
	var completeDates, incompleteDates []Date
	for _, date := range dates {
		day, profile := *summaries[date], summaries.computeProfile(date)
		if (len(r.irradiances) == 0 || day.fillIrradiance(&profile, r.irradiances.findNoonStep(date))) && (isDaily[date] || day.fillTemperature(&profile)) {
			codes[date-first], completeDates = day.encode(), append(completeDates, date)
		} else {
			incompleteDates = append(incompleteDates, date)
		}
	}
	if len(completeDates) == 0 {
		return nil, fmt.Errorf("no day from %s to %s is complete: %s", first, last, incompleteDayCause)
	}
	series := newSeries(completeDates[0], codes[completeDates[0]-first:slices.Max(completeDates)-first+1])
	series.incompleteDates = incompleteDates
	if r.hasClock { // rows at midnight name their days, whatever their offset
		series.statedOffsets = r.statedOffsets
	}
	return series, nil
}

// distributeIrradiance adds each irradiance to the hours that its interval overlaps.
func (r *tableReader) distributeIrradiance(summaries summaryTable) error {
	samples := r.irradiances
	if dates := slices.Sorted(maps.Keys(samples.findDailyDates())); len(dates) > 0 {
		return fmt.Errorf("the values of column %.40q are over 6 hours apart on %s, so the hours of sunshine are unknown; supply hourly rows, or delete the column",
			r.rows.Header[r.irradiance], dates[0])
	}
	for index, s := range samples {
		start, step := s.minute, samples.findStep(index)
		if r.isInstant {
			start -= step / 2
		} else if r.isEnd || r.isOpenMeteo {
			step = samples.findStep(index - 1)
			start -= step
		}
		if s.value *= r.irradianceUnit.scale; r.irradianceUnit.isEnergy && step > 0 {
			if s.value *= minutesPerHour / float64(step); s.value > maxIrradiance {
				return fmt.Errorf("column %.40q gives %.0f W/m² for the %d minutes at %s, expected at most %d; if its unit is W/m², rename it irradiance",
					r.rows.Header[r.irradiance], s.value, step, convertToTime(s.minute).Format(time.DateTime), maxIrradiance)
			}
		}
		for end := start + step; start < end; {
			overlap := min(end-start, minutesPerHour-int32(convertToTime(start).Minute()))
			summaries.getHour(start).irradiance.addWeightedValue(s.value, float64(overlap))
			start += overlap
		}
	}
	return r.checkIrradianceUnit(summaries)
}

// DescribeIncompleteDays returns a warning about the days that [Load] has left out, or "" if there are none.
func (s *Series) DescribeIncompleteDays() string {
	count := len(s.incompleteDates)
	if count == 0 {
		return ""
	}
	var names []string
	if count > maxListedDateCount {
		names = append(names, fmt.Sprintf("%d days, of which the latest are", count))
	}
	for _, date := range s.incompleteDates[max(0, count-maxListedDateCount):] {
		names = append(names, date.String()+",")
	}
	return fmt.Sprintf("there is no weather for %s because %s", strings.Join(names, " "), incompleteDayCause)
}
