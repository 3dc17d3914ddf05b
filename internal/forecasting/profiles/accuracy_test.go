package profiles

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/protocol/daily"
)

// The noise when every meter uploads, and the release threshold, of `plan` with its defaults and three profile years.
const noiseSigma, releaseThreshold = 19.61, 482

// rosterSizes are the online meters that have not uploaded yet, if 40,000 of 300,000 are online in each round.
var rosterSizes = []int{40_000, 34_667, 30_044, 26_039}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// survey runs measurement rounds with Gaussian noise and the release threshold, without encryption.
type survey struct {
	parameters Parameters
	series     *weather.Series
	slotCount  int
	// Each round draws sampleCount homes, which stand for its roster divided by rosterDivisor.
	sampleCount, rosterDivisor int
	drawHome                   func(roundIndex, index int) (home *readings.Hourly, slotIndex int)
}

func (s *survey) runRounds(t *testing.T, seed uint64) *Estimate {
	record, err := s.parameters.NewRecord(time.Now())
	requireNoError(t, err)
	record.PublicData = s.series.Encode()
	random, values := rand.New(rand.NewPCG(seed, 0)), make([]float32, ValueCount)
	gapRandom := rand.New(rand.NewPCG(seed, 2)) // the noise on the coefficients does not depend on the number of later values
	for roundIndex, rosterSize := range rosterSizes {
		f, err := newFitter(&record)
		requireNoError(t, err)
		round := measurement.Round{ReceiptCount: rosterSize / s.rosterDivisor, NoiseSigma: noiseSigma, Slots: make([]measurement.Slot, s.slotCount)}
		sums, weight := make([][ValueCount]float64, s.slotCount), float64(round.ReceiptCount)/float64(s.sampleCount)
		for index := range s.sampleCount {
			home, slotIndex := s.drawHome(roundIndex, index)
			if f.encodeProfile(values, home, slotIndex) != nil {
				continue
			}
			round.Slots[slotIndex].Size += weight
			for column, value := range values {
				sums[slotIndex][column] += weight * float64(value)
			}
		}
		for slotIndex := range round.Slots {
			slot := &round.Slots[slotIndex]
			if slot.Size += noiseSigma * random.NormFloat64(); slot.Size < releaseThreshold {
				slot.Size = 0
				continue
			}
			for column, sum := range sums[slotIndex] {
				source := random
				if column >= gapOffset {
					source = gapRandom
				}
				slot.Mean = append(slot.Mean, float32((sum+noiseSigma*source.NormFloat64())/slot.Size))
			}
		}
		record.Rounds = append(record.Rounds, round)
	}
	requireNoError(t, record.Validate())
	estimate, err := NewEstimate(&record)
	requireNoError(t, err)
	return estimate
}

// errorSums accumulates errors in percent of the mean absolute load.
type errorSums struct{ absoluteError, excess, absoluteLoad float64 }

func (s *errorSums) addHour(expected, actual float64) {
	s.absoluteError += math.Abs(expected - actual)
	s.excess += expected - actual
	s.absoluteLoad += math.Abs(actual)
}

func (s *errorSums) checkLimit(t *testing.T, name string, limit float64) {
	t.Helper()
	percent := 100 * s.absoluteError / s.absoluteLoad
	if t.Logf("%s: error %.1f%%, bias %.1f%%", name, percent, 100*s.excess/s.absoluteLoad); !(percent <= limit) {
		t.Errorf("%s has an error of %.1f%%, expected at most %v%%", name, percent, limit)
	}
}

// addDefects gives 10% of the homes a short history, and 20% gaps in a tenth of their days.
func addDefects(home *readings.Hourly, random *rand.Rand) {
	kind, firstDayIndex := random.IntN(10), 1+random.IntN(351)
	for dayIndex := range home.GetDayCount() {
		if kind == 0 && dayIndex < firstDayIndex || kind >= 8 && random.IntN(10) == 0 {
			for hour := range hourCount {
				home.GetDay(dayIndex)[hour] = float32(math.NaN())
			}
		}
	}
}

// checkSyntheticFleet measures the first year of a fleet with its true groups, and scores the second year of testCount other homes.
func checkSyntheticFleet(t *testing.T, seed uint64, sampleCount, testCount int, groupLimits map[synthetic.Profile]float64) {
	const yearDayCount, homeCount = 365, 300_000
	fleet, random := synthetic.NewFleet(seed, 1, 2*yearDayCount), rand.New(rand.NewPCG(seed, 1))
	lastDay := weather.ConvertToDate(fleet.GetDate(yearDayCount - 1))
	estimate := (&survey{
		Parameters{lastDay, DefaultDayCount, nil, DefaultMeanLoadKW, homeCount}, fleet.GetWeather().TruncateAfter(lastDay), synthetic.ProfileCount, sampleCount, 1,
		func(roundIndex, index int) (*readings.Hourly, int) {
			id := uint32(testCount + roundIndex*sampleCount + index)
			home := fleet.Generate(synthetic.Home{MeterID: id, Profile: fleet.DrawProfile(id)}, 0, yearDayCount)
			addDefects(home, random)
			return home, int(fleet.DrawProfile(id))
		},
	}).runRounds(t, seed)

	var (
		sums   [synthetic.ProfileCount][yearDayCount * hourCount]float64
		counts [synthetic.ProfileCount]float64
	)
	for id := range uint32(testCount) {
		profile := fleet.DrawProfile(id)
		counts[profile]++
		for index, kWh := range fleet.Generate(synthetic.Home{MeterID: id, Profile: profile}, yearDayCount, yearDayCount).KWh {
			sums[profile][index] += float64(kWh)
		}
	}
	var fleetErrors errorSums
	var groupErrors [synthetic.ProfileCount]errorSums
	for dayIndex := range yearDayCount {
		demands, err := estimate.ForecastDemand(fleet.GetWeather(), nil, lastDay+1+weather.Date(dayIndex))
		requireNoError(t, err)
		for hour := range hourCount {
			var expected, actual float64
			for _, demand := range demands {
				expected += demand.Expected[hour] / homeCount
				groupErrors[demand.Group].addHour(demand.Expected[hour]/float64(demand.HomeCount), sums[demand.Group][dayIndex*hourCount+hour]/counts[demand.Group])
			}
			for profile := range sums {
				actual += sums[profile][dayIndex*hourCount+hour] / float64(testCount)
			}
			fleetErrors.addHour(expected, actual)
		}
	}
	fleetErrors.checkLimit(t, "the fleet", 7.8)
	if bias := 100 * fleetErrors.excess / fleetErrors.absoluteLoad; math.Abs(bias) > 2 {
		t.Errorf("the fleet has a bias of %.1f%%, expected at most 2%%", bias)
	}
	for profile := range synthetic.Profile(synthetic.ProfileCount) {
		if limit, hasLimit := groupLimits[profile]; hasLimit {
			groupErrors[profile].checkLimit(t, profile.String(), limit)
		}
	}
	if groupErrors[synthetic.HolidayHome] != (errorSums{}) {
		t.Error("the 900 holiday homes have a profile, expected none below the release threshold")
	}
}

// The smaller groups need the full fleet, because the load of a small sample is not that of its group.
func TestSampledFleetMeetsItsLimits(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it fits 10,000 homes")
	}
	checkSyntheticFleet(t, 2, 2500, 10_000, map[synthetic.Profile]float64{synthetic.HeatPump: 7.5, synthetic.RooftopSolar: 20, synthetic.StorageHeater: 18})
}

func TestFullFleetMeetsItsLimits(t *testing.T) {
	if os.Getenv("BLINDCOHORT_FULL_FLEET") == "" {
		t.Skip("set BLINDCOHORT_FULL_FLEET to run it, for 15 minutes of CPU time")
	}
	for seed := uint64(2); seed <= 5; seed++ {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			checkSyntheticFleet(t, seed, 32_000, 170_000, map[synthetic.Profile]float64{
				synthetic.Standard: 4, synthetic.HeatPump: 7.5, synthetic.RooftopSolar: 20, synthetic.ElectricVehicle: 5,
				synthetic.StorageHeater: 18, synthetic.NightShift: 8, synthetic.SolarBattery: 40,
			})
		})
	}
}

// Every fourth week is held out, by removing its weather.
func TestRealHomesMeetTheirLimits(t *testing.T) {
	dataDirectory := os.Getenv("BLINDCOHORT_DATA_DIRECTORY")
	if dataDirectory == "" {
		t.Skip("needs BLINDCOHORT_DATA_DIRECTORY")
	}
	for name, limit := range map[string]float64{"london": 9.5, "swiss": 11} {
		file, err := readings.Load(filepath.Join(dataDirectory, name, "readings.csv.gz"), readings.Options{})
		requireNoError(t, err)
		homes := file.GetHourly()
		series, err := weather.Load(filepath.Join(dataDirectory, name, "weather.csv.gz"), homes[0].Start.Location())
		requireNoError(t, err)
		coverage := series.GetCoverage()
		isHeldOut := func(date weather.Date) bool { return (date-coverage.First)/7%4 == 3 }
		records, err := daily.Decode(series.Encode())
		requireNoError(t, err)
		for date := coverage.First; date <= coverage.Last; date++ {
			if isHeldOut(date) {
				clear(records.FindRecord(date))
			}
		}
		measured, err := weather.Decode(records.Encode())
		requireNoError(t, err)
		drawHome := func(_, index int) (*readings.Hourly, int) { return &homes[index], 0 }
		estimate := (&survey{Parameters{coverage.Last, DefaultDayCount, nil, DefaultMeanLoadKW, 1}, measured, 1, len(homes), 8, drawHome}).runRounds(t, 1)
		var errors errorSums
		for date := coverage.First; date <= coverage.Last; date++ {
			if !isHeldOut(date) || series.FindDay(date) == nil {
				continue
			}
			demands, err := estimate.ForecastDemand(series, nil, date)
			requireNoError(t, err)
			for hour, expected := range demands[0].Expected {
				if actual := computeMeanReading(homes, date, hour); !math.IsNaN(actual) {
					errors.addHour(expected, actual)
				}
			}
		}
		errors.checkLimit(t, name, limit)
	}
}

func computeMeanReading(homes []readings.Hourly, date weather.Date, hour int) float64 {
	var sum, count float64
	for _, home := range homes {
		if index := int(date - weather.ConvertToDate(home.Start)); index >= 0 && index < home.GetDayCount() && features.IsPlausible(home.GetDay(index)[hour]) {
			sum, count = sum+float64(home.GetDay(index)[hour]), count+1
		}
	}
	return sum / count
}

// The mean of the measured days is compared with the true load. Each four weeks of the next year are compared with the forecast
// from complete histories, which has the error of the regression alone.
func TestShortHistoriesGiveTheDemandOfASyntheticFleet(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it fits 2,900 homes")
	}
	const homeCount, windowDayCount = 120, 28
	for _, startDayOfYear := range []int{1, 90, 180, 270} {
		f := newSeasonFixture(t, startDayOfYear)
		var homes []*readings.Hourly
		for id := range uint32(homeCount) {
			homes = append(homes, f.fleet.Generate(synthetic.Home{MeterID: id, Profile: f.fleet.DrawProfile(id)}, 0, DefaultDayCount))
		}
		complete := f.addMeanRound(homes...)
		for _, historyDayCounts := range [][]int{{90}, {365, 365, 365, 60}} {
			var shortened []*readings.Hourly
			for _, home := range homes {
				for _, dayCount := range historyDayCounts { // as in a large fleet, the short histories are of the same kinds of home
					shortened = append(shortened, removeDays(home, 0, DefaultDayCount-dayCount))
				}
			}
			f.record.Rounds = nil
			estimate := f.addMeanRound(shortened...)
			group, trueKWh := estimate.DescribeGroups()[0], 0.0
			for _, home := range homes {
				trueKWh += sumDays(home, DefaultDayCount-group.DayCount, DefaultDayCount) / homeCount / float64(group.DayCount)
			}
			expectNear(t, "the ratio to the true daily load", group.DailyKWh/trueKWh, 1, 0.02)
			var actual, expected [DefaultDayCount / windowDayCount]float64
			for index := range len(actual) * windowDayCount {
				date := estimate.LastDay + 1 + weather.Date(index)
				if demands, err := estimate.ForecastDemand(f.fleet.GetWeather(), nil, date); err == nil {
					completeDemands, err := complete.ForecastDemand(f.fleet.GetWeather(), nil, date)
					requireNoError(t, err)
					actual[index/windowDayCount] += demands[0].Expected.ComputeSum()
					expected[index/windowDayCount] += completeDemands[0].Expected.ComputeSum()
				}
			}
			for window, kWh := range actual {
				if window == 0 || expected[window] > 0 {
					expectNear(t, "the ratio to the forecast from complete histories", kWh/expected[window], 1, 0.05)
				}
			}
		}
	}
}
