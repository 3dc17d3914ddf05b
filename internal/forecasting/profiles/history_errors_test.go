package profiles

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/measurement"
)

// addPrivacyNoise returns the estimate that the record's first round gives if it has 600 uploads and noise of noiseSigma.
func (f *fixture) addPrivacyNoise(seed uint64, noiseSigma float64) *Estimate {
	const homeCount = 600
	record, random := f.record, rand.New(rand.NewPCG(seed, 0))
	slot := measurement.Slot{Size: homeCount, Mean: slices.Clone(record.Rounds[0].Slots[0].Mean)}
	for index := range slot.Mean {
		slot.Mean[index] += float32(noiseSigma * random.NormFloat64() / slot.Size)
	}
	record.Rounds = []measurement.Round{{ReceiptCount: homeCount, NoiseSigma: noiseSigma, Slots: []measurement.Slot{slot}}}
	estimate, err := NewEstimate(&record)
	requireNoError(f.t, err)
	return estimate
}

// checkDay returns the reason for which the day at dayOffset after the period is refused, or nil.
func (f *fixture) checkDay(estimate *Estimate, dayOffset int) error {
	demands, err := estimate.ForecastDemand(f.fleet.GetWeather(), nil, estimate.LastDay+weather.Date(dayOffset))
	return errors.Join(err, CheckHistoryErrors(demands))
}

func TestPrivacyNoiseRefusesNoShortHistoriesOfASteadyLoad(t *testing.T) {
	t.Parallel()
	for _, startDayOfYear := range []int{20, 111, 202} {
		f := newSeasonFixture(t, startDayOfYear)
		f.measureWithGaps([][2]int{{0, 275}}, f.newLinearHome(func(_ *weather.Day, hour int) float32 { return 0.4 + 0.01*float32(hour) }))
		for seed := range uint64(10) {
			if err := f.checkDay(f.addPrivacyNoise(seed, 1.5), 1); err != nil {
				t.Errorf("seed %d from day %d: %v", seed, startDayOfYear, err)
			}
		}
	}
}

func TestPrivacyNoiseRefusesNoCompleteHistories(t *testing.T) {
	t.Parallel()
	f := newSeasonFixture(t, 20)
	f.addMeanRound(f.newHeatedHome(DefaultDayCount))
	for seed := range uint64(20) {
		estimate := f.addPrivacyNoise(seed, noiseSigma)
		for dayOffset := 1; dayOffset <= DefaultDayCount; dayOffset += 14 {
			if err := f.checkDay(estimate, dayOffset); err != nil {
				t.Fatalf("seed %d, %d days after the period: %v", seed, dayOffset, err)
			}
		}
	}
}

// countMovedDays returns how many days estimate accepts although the missing readings have moved them by over 5%, as exactErrors show.
func (f *fixture) countMovedDays(estimate *Estimate, exactErrors []dayError) (dayCount int) {
	for _, e := range exactErrors {
		if e.actual > maxHistoryError && f.checkDay(estimate, e.dayOffset) == nil {
			dayCount++
		}
	}
	return dayCount
}

func TestProbesThatAreLostInTheNoiseDoNotCountAsZero(t *testing.T) {
	t.Parallel()
	for _, startDayOfYear := range []int{62, 245} {
		f := newSeasonFixture(t, startDayOfYear)
		homes := f.generateHomes(synthetic.RooftopSolar, 20)
		expected := f.forecastFromCompleteHistories(homes)
		exactErrors := f.listDayErrors(f.measureWithGaps([][2]int{{}, {}, {}, {0, 305}}, homes...), expected)
		for seed := range uint64(10) {
			if dayCount := f.countMovedDays(f.addPrivacyNoise(seed, 1.5), exactErrors); dayCount > 0 {
				t.Errorf("seed %d from day %d: %d accepted days have an error above 5%%", seed, startDayOfYear, dayCount)
			}
		}
	}
}

func TestShortPeriodOfAnEarlierReleaseIsRefused(t *testing.T) {
	t.Parallel()
	for _, periodDayCount := range []int{60, DefaultDayCount} {
		f := newSeasonFixture(t, 62)
		homes := f.generateHomes(synthetic.RooftopSolar, 20)
		expected := f.forecastFromCompleteHistories(homes)
		f.setPeriodDayCount(periodDayCount)
		f.measureWithGaps([][2]int{{}}, homes...)
		slot := &f.record.Rounds[0].Slots[0]
		f.record.IsVersion1, f.record.ValueCount, slot.Mean = true, gapOffset, slot.Mean[:gapOffset]
		f.record.Parameters = strings.Replace(f.record.Parameters, parametersName, version1ParametersName, 1)
		estimate, err := NewEstimate(&f.record)
		requireNoError(t, err)
		dayCount, maxError := summarizeAcceptedDays(f.compareDays(estimate, expected))
		if !(maxError <= 0.05) || periodDayCount == DefaultDayCount && dayCount != DefaultDayCount {
			t.Errorf("a period of %d days: %d days are accepted, with errors up to %.3f", periodDayCount, dayCount, maxError)
		}
	}
}

func (f *fixture) setPeriodDayCount(dayCount int) {
	parameters, err := ParseParameters(&f.record)
	requireNoError(f.t, err)
	parameters.DayCount = dayCount
	record, err := parameters.NewRecord(time.Now())
	requireNoError(f.t, err)
	f.record.Parameters = record.Parameters
}

func TestRefusalStatesTheErrorOfAllGroupsTogether(t *testing.T) {
	demands := []Demand{{Expected: HourlyLoad{900}, historyError: 4}, {Group: 3, Expected: HourlyLoad{100}, historyError: 11.5}}
	const expected = "an error of 12% in group 3, expected at most 5%. They can move the sum of all 2 groups by 2%"
	if err := CheckHistoryErrors(demands); err == nil || !strings.HasSuffix(err.Error(), expected) {
		t.Errorf("the error is %v, expected %q", err, expected)
	}
}

// Holiday homes are occupied on more weekends in summer, which neither their response to the weather nor their probes show.
func TestDaysThatASeasonalWeekendLoadMovesAreRefused(t *testing.T) {
	t.Parallel()
	for _, startDayOfYear := range []int{62, 245} {
		f := newSeasonFixture(t, startDayOfYear)
		homes := f.generateHomes(synthetic.HolidayHome, 150)
		expected := f.forecastFromCompleteHistories(homes)
		exactErrors := f.listDayErrors(f.measureWithGaps([][2]int{{}, {}, {}, {0, 305}}, homes...), expected)
		for seed := range uint64(5) {
			if dayCount := f.countMovedDays(f.addPrivacyNoise(seed, 1.5), exactErrors); dayCount > 0 {
				t.Errorf("seed %d from day %d: %d accepted days have an error above 5%%", seed, startDayOfYear, dayCount)
			}
		}
	}
}

func TestOnlyLongGapsOfTheWeatherRefuseWeekendsOfCompleteHistories(t *testing.T) {
	t.Parallel()
	for _, dayStep := range []int{23, 1} {
		f := newSeasonFixture(t, 10)
		office := f.newLinearHome(func(*weather.Day, int) float32 { return 0.15 })
		for index := range office.KWh {
			if weekday := office.GetDate(index / hourCount).Weekday(); weekday != time.Saturday && weekday != time.Sunday {
				office.KWh[index] = 1
			}
		}
		temperatures := make([]float32, DefaultDayCount*hourCount)
		for index := range temperatures {
			if dayIndex := index / hourCount; dayIndex >= 20 && dayIndex < 20+15*dayStep && dayIndex%dayStep == 0 {
				temperatures[index] = float32(math.NaN())
			} else {
				temperatures[index] = f.fleet.GetWeather().FindDay(weather.ConvertToDate(office.GetDate(dayIndex))).TemperatureC
			}
		}
		f.record.PublicData = weather.NewSeriesFromHourly(office.Start, temperatures, nil).Encode()
		estimate, refusedCount := f.addMeanRound(office), 0
		for dayOffset := 100; dayOffset < 107; dayOffset++ {
			if f.checkDay(estimate, dayOffset) != nil {
				refusedCount++
			}
		}
		if expectedCount := map[int]int{23: 0, 1: 2}[dayStep]; refusedCount != expectedCount || len(estimate.basis.days) != DefaultDayCount-15 {
			t.Errorf("dayStep %d: %d days of a week are refused after %d days with weather, expected %d", dayStep, refusedCount, len(estimate.basis.days), expectedCount)
		}
	}
}

func TestWeakResponseOfASummerDoesNotCountAsThatOfAYear(t *testing.T) {
	t.Parallel()
	f := newSeasonFixture(t, 275)
	homes := f.generateHomes(synthetic.HeatPump, 20)
	expected := f.forecastFromCompleteHistories(homes)
	exactErrors := f.listDayErrors(f.measureWithGaps([][2]int{{0, 275}}, homes...), expected)
	for seed := range uint64(8) {
		if dayCount := f.countMovedDays(f.addPrivacyNoise(seed, 1.5), exactErrors); dayCount > 0 {
			t.Errorf("seed %d: %d accepted days have an error above 5%%", seed, dayCount)
		}
	}
}

// In winter, batteries hardly respond to the weather, and the noise hides their probes. They then look like a steady load.
func TestKnownIssueShortHistoriesMoveAnAcceptedDay(t *testing.T) {
	t.Parallel()
	f := newSeasonFixture(t, 32)
	homes := f.generateHomes(synthetic.SolarBattery, 20)
	expected := f.forecastFromCompleteHistories(homes)
	exactErrors := f.listDayErrors(f.measureWithGaps([][2]int{{0, 275}}, homes...), expected)
	if f.countMovedDays(f.addPrivacyNoise(3, 1.5), exactErrors) == 0 {
		t.Error("the issue no longer shows: every day with an error above 5% is refused")
	}
}
