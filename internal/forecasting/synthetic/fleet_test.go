package synthetic

import (
	"math"
	"slices"
	"testing"

	"blindcohort/internal/forecasting/weather"
)

func isSameValue(a, b float32) bool {
	return a == b || a != a && b != b
}

func TestDaysDoNotDependOnRange(t *testing.T) {
	fleet, shorterFleet := NewFleet(1, 300, 120), NewFleet(1, 300, 100)
	for meterID := range uint32(64) {
		home := Home{
			MeterID: meterID,
			Profile: Profile(meterID % ProfileCount),
			Drift:   &Drift{Day: 50, Profile: Profile(meterID / ProfileCount)},
			Defects: Defects{HasOutliers: true, GapFraction: 0.05, GapMeanHours: 6, IntervalMinutes: 5},
		}
		whole := fleet.Generate(home, 0, 120)
		for firstDay := range 97 {
			part := shorterFleet.Generate(home, firstDay, 3)
			if !slices.EqualFunc(part.KWh, whole.KWh[firstDay*24:][:72], isSameValue) || !part.Start.Equal(whole.GetDate(firstDay)) {
				t.Fatalf("meter %d: the range from day %d differs from the whole series", meterID, firstDay)
			}
		}
	}
}

func TestSeedAndMeterIDChangeReadings(t *testing.T) {
	base := NewFleet(1, 1, 7).Generate(Home{MeterID: 2}, 0, 7).KWh
	if slices.Equal(base, NewFleet(2, 1, 7).Generate(Home{MeterID: 2}, 0, 7).KWh) {
		t.Error("seeds 1 and 2 give the same readings")
	}
	if slices.Equal(base, NewFleet(1, 1, 7).Generate(Home{MeterID: 3}, 0, 7).KWh) {
		t.Error("meters 2 and 3 have the same readings")
	}
}

func TestDriftSwitchesProfileOnItsDay(t *testing.T) {
	fleet := NewFleet(1, 1, 20)
	home := Home{MeterID: 5, Profile: Standard, Drift: &Drift{Day: 8, Profile: HeatPump}}
	before := fleet.Generate(Home{MeterID: 5, Profile: Standard}, 0, 8)
	after := fleet.Generate(Home{MeterID: 5, Profile: HeatPump}, 8, 12)
	if !slices.Equal(fleet.Generate(home, 0, 20).KWh, slices.Concat(before.KWh, after.KWh)) {
		t.Error("the series is not 8 standard days followed by 12 heat pump days")
	}
	if home.GetProfile(7) != Standard || home.GetProfile(8) != HeatPump {
		t.Errorf("profiles on days 7 and 8 = %v and %v", home.GetProfile(7), home.GetProfile(8))
	}
}

func TestGapsHaveRequestedFractionAndLength(t *testing.T) {
	fleet := NewFleet(1, 1, 365)
	var missingCount, gapCount, hourCount float64
	for meterID := range uint32(200) {
		kWh := fleet.Generate(Home{MeterID: meterID, Defects: Defects{GapFraction: 0.05, GapMeanHours: 12}}, 0, 365).KWh
		for hour := 1; hour < len(kWh); hour++ {
			hourCount++
			if isSameValue(kWh[hour], missing) {
				missingCount++
				if !isSameValue(kWh[hour-1], missing) {
					gapCount++
				}
			}
		}
	}
	if fraction, length := missingCount/hourCount, missingCount/gapCount; math.Abs(fraction-0.05) > 0.004 || math.Abs(length-12) > 1.2 {
		t.Errorf("gap fraction %.4f and mean length %.1f h, expected 0.05 and 12", fraction, length)
	}
}

func TestOutliersAndEmptyHomes(t *testing.T) {
	fleet := NewFleet(1, 1, 100)
	clean := fleet.Generate(Home{}, 0, 100).KWh
	var nanCount, scaledCount int
	for hour, kWh := range fleet.Generate(Home{Defects: Defects{HasOutliers: true}}, 0, 100).KWh {
		switch {
		case isSameValue(kWh, missing):
			nanCount++
		case kWh == clean[hour]*outlierFactor:
			scaledCount++
		case kWh != clean[hour]:
			t.Fatalf("hour %d = %v, expected NaN, %v or 1,000 times that", hour, kWh, clean[hour])
		}
	}
	if nanCount == 0 || scaledCount == 0 {
		t.Errorf("%d NaN and %d scaled hours, expected some of each", nanCount, scaledCount)
	}
	if dayCount := fleet.Generate(Home{Defects: Defects{IsEmpty: true}}, 0, 100).GetDayCount(); dayCount != 0 {
		t.Errorf("an empty home has %d days", dayCount)
	}
}

func TestWeatherForecastIsImperfect(t *testing.T) {
	fleet := NewFleet(1, 1, 365)
	var errorC, errorKW, totalKW float64
	for _, day := range fleet.days[1:] {
		forecast := fleet.GetWeather().FindDay(weather.ConvertToDate(fleet.GetDate(day.index)))
		differenceC := forecast.TemperatureC
		for hour := range hoursPerDay {
			differenceC -= day.envelopeC[hour] / hoursPerDay
			errorKW += math.Abs(float64(forecast.Irradiance[hour] - day.irradiance[hour]))
			totalKW += float64(day.irradiance[hour])
		}
		errorC += math.Abs(float64(differenceC)) / 365
	}
	if errorC < 0.7 || errorC > 1.5 || errorKW < 0.1*totalKW || errorKW > 0.35*totalKW {
		t.Errorf("mean errors are %.2f C and %.2f of the irradiance, expected about 1 and 0.2", errorC, errorKW/totalKW)
	}
}

// loadStatistics are means over homes. The errors are divided by each home's mean absolute load.
type loadStatistics struct {
	annualKWh, yesterdayError, weekMeanError float64
}

func measureHomes(fleet *Fleet, homeCount int, getProfile func(meterID uint32) Profile) (s loadStatistics) {
	for meterID := range uint32(homeCount) {
		kWh := fleet.Generate(Home{MeterID: meterID, Profile: getProfile(meterID)}, 0, 372).KWh
		var total, magnitude, yesterdayError, weekMeanError float64
		for hour := 7 * 24; hour < len(kWh); hour++ {
			var weekMean float32
			for lag := 1; lag <= 7; lag++ {
				weekMean += kWh[hour-24*lag] / 7
			}
			total += float64(kWh[hour])
			magnitude += math.Abs(float64(kWh[hour]))
			yesterdayError += math.Abs(float64(kWh[hour] - kWh[hour-24]))
			weekMeanError += math.Abs(float64(kWh[hour] - weekMean))
		}
		s.annualKWh += total / float64(homeCount)
		s.yesterdayError += yesterdayError / magnitude / float64(homeCount)
		s.weekMeanError += weekMeanError / magnitude / float64(homeCount)
	}
	return s
}

// Five sets of measured homes have normalized errors of 0.44 to 0.90 for the same hour yesterday, and
// 0.42 to 0.77 for the 7-day mean.
func TestBaselineErrorsResembleRealHomes(t *testing.T) {
	fleet := NewFleet(1, 1, 372)
	s := measureHomes(fleet, 1000, fleet.DrawProfile)
	t.Logf("%+.3f", s)
	if s.yesterdayError < 0.5 || s.yesterdayError > 0.7 || s.weekMeanError < 0.42 || s.weekMeanError > 0.6 {
		t.Errorf("statistics = %+.3f, expected errors near 0.6 and 0.5", s)
	}
}

func TestAnnualNetImportIsPlausible(t *testing.T) {
	fleet := NewFleet(1, 1, 372)
	for profile, expectedKWh := range [ProfileCount]float64{
		Standard: 3800, HeatPump: 8000, RooftopSolar: 0, ElectricVehicle: 6000,
		NightShift: 3800, StorageHeater: 9000, SolarBattery: 0, HolidayHome: 1800,
	} {
		s := measureHomes(fleet, 200, func(uint32) Profile { return Profile(profile) })
		t.Logf("%v: %+.3f", Profile(profile), s)
		if math.Abs(s.annualKWh-expectedKWh) > 800 {
			t.Errorf("%v: %.0f kWh a year, expected about %.0f", Profile(profile), s.annualKWh, expectedKWh)
		}
	}
}

func BenchmarkGenerate400Days(b *testing.B) {
	fleet := NewFleet(1, 1, 400)
	for meterID := uint32(0); b.Loop(); meterID++ {
		fleet.Generate(Home{MeterID: meterID, Profile: fleet.DrawProfile(meterID)}, 0, 400)
	}
}
