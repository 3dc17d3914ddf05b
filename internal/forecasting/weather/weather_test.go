package weather

import (
	"bytes"
	"compress/gzip"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol/daily"
)

var start = time.Date(2026, 3, 1, 0, 0, 0, 0, time.FixedZone("", 10*3600))

func computeSunshine(hour int) float64 {
	return 800 * max(0, math.Sin(math.Pi*(float64(hour)+0.5-7)/12))
}

func newTestSeries(dayCount int) *Series {
	var temperatures, irradiances []float32
	for index := range dayCount * hoursPerDay {
		temperatures = append(temperatures, float32(index/hoursPerDay%40-10))
		irradiances = append(irradiances, float32(computeSunshine(index%hoursPerDay)))
	}
	return NewSeriesFromHourly(start, temperatures, irradiances)
}

func TestEncodeKeepsLatestDays(t *testing.T) {
	encoded := newTestSeries(1000).Encode()
	series, err := Decode(encoded)
	if err != nil || len(encoded) > 2000 {
		t.Fatalf("encoding has %d bytes, error %v", len(encoded), err)
	}
	last := ConvertToDate(start) + 999
	if series.FindDay(last+1) != nil || series.FindDay(last-daily.MaxDayCount) != nil || series.FindDay(last-daily.MaxDayCount+1) == nil {
		t.Error("the decoded series does not consist of the last 400 days")
	}
	day := series.FindDay(last)
	if day.TemperatureC != 29 {
		t.Errorf("temperature is %v, expected 29", day.TemperatureC)
	}
	for hour, irradiance := range day.Irradiance {
		if math.Abs(1000*float64(irradiance)-computeSunshine(hour)) > 15 {
			t.Errorf("irradiance of hour %d is %v kW, expected %v W", hour, irradiance, computeSunshine(hour))
		}
	}
}

func TestThroughHidesLaterDays(t *testing.T) {
	date := ConvertToDate(start) + 4
	series := newTestSeries(10).TruncateAfter(date)
	if series.FindDay(date) == nil || series.FindDay(date+1) != nil || series.TruncateAfter(date-5) != nil {
		t.Error("the series does not end on the given date")
	}
}

func TestNilSeriesIsEmpty(t *testing.T) {
	series, err := Decode(nil)
	if series != nil || err != nil || series.FindDay(0) != nil || series.Encode() != nil {
		t.Errorf("Decode(nil) = %v, %v", series, err)
	}
}

func TestLoadPlainAndGzip(t *testing.T) {
	const text = "\ufeffTimestamp, Temperature_C\r\n2026-03-03 01:00,7\r\n\r\n,\r\n2026-03-01T00:00:00+10:00,1\r\n" +
		"2026-03-01T23:00:00+10:00,4\r\n2026-03-02T00:00:00Z,\r\n"
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	if _, err := writer.Write([]byte(text)); err != nil || writer.Close() != nil {
		t.Fatal(err)
	}
	for _, content := range [][]byte{[]byte(text), compressed.Bytes(), []byte("Station 4\n" + strings.ReplaceAll(text, ",", ";"))} {
		path := filepath.Join(t.TempDir(), "weather")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		series, err := Load(path, nil)
		if err != nil {
			t.Fatal(err)
		}
		first := ConvertToDate(start)
		if series.FindDay(first).TemperatureC != 2.5 || series.FindDay(first+1) != nil || series.FindDay(first+2).TemperatureC != 7 {
			t.Errorf("days are %v, expected 2.5 C, none and 7 C", series.codes)
		}
	}
}

func TestLoadErrorsNameCause(t *testing.T) {
	const header = "timestamp,temperature_c\n"
	for text, expected := range map[string]string{
		"":                                      "no header",
		"timestamp;celsius\n":                   "the header has no column temperature_c",
		header:                                  "no rows",
		header + "01/02/2026,3\n":               "write the dates in the form 2026-01-31",
		header + "2026-01-02,283\n":             `line 2: temperature_c is "283"`,
		header + "2026-01-02,3,5\n":             "line 2",
		header + "1901-01-01,3\n2026-01-01,3\n": "timestamps span",
	} {
		if _, err := parseFile(strings.NewReader(text), nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected %q", text, err, expected)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(newTestSeries(3).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		series, err := Decode(data)
		if err != nil || series == nil {
			return
		}
		if !bytes.Equal(series.Encode(), data) {
			t.Error("the series does not round-trip")
		}
		for _, day := range series.days {
			for _, irradiance := range day.Irradiance {
				if !(irradiance >= 0 && irradiance < 13) {
					t.Fatalf("irradiance is %v", irradiance)
				}
			}
		}
	})
}

func FuzzParseFile(f *testing.F) {
	f.Add("timestamp,temperature_c,irradiance\n2026-01-02T12:00:00Z,3,400\n")
	f.Fuzz(func(t *testing.T, text string) {
		if series, err := parseFile(strings.NewReader(text), nil); err == nil {
			if _, err := Decode(series.Encode()); err != nil {
				t.Error(err)
			}
		}
	})
}
