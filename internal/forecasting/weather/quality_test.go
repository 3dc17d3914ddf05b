package weather

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestQualityColumnRatesOnlyTheQuantityThatItNames(t *testing.T) {
	zone := start.Location()
	expected, err := parseFile(strings.NewReader(formatInZone("timestamp,temperature_c,irradiance", time.DateTime, zone)), zone)
	if err != nil {
		t.Fatal(err)
	}
	text := formatWeather("time,temperature_c,irradiance,air_temperature_quality,ghi_quality,wind_quality,air_quality", func(localTime time.Time, celsius, irradiance float64) string {
		return fmt.Sprintf("%s,%.1f,0,ok,missing,missing,error\n%[1]s,0,%.0[3]f,missing,ok,missing,error", localTime.In(zone).Format(time.DateTime), celsius, irradiance)
	})
	if actual, err := parseFile(strings.NewReader(text), zone); err != nil || !slices.Equal(actual.Encode(), expected.Encode()) {
		t.Errorf("the series is %v with the error %v, expected %v", actual, err, expected)
	}
}
