package readings

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

func TestFrequentRegisterFitsMeterMemory(t *testing.T) {
	const rowCount = homeCapacity * 5 / 4
	start, options := time.Date(2025, 1, 10, 0, 0, 3, 0, time.UTC), Options{Values: Cumulative, TimeZone: time.UTC}
	text, total := []byte("time,kwh\n"), 1000.0
	for index := range rowCount {
		total += float64(index*index%7) / 1000
		value := total
		if index%9000 > 8980 { // a dropout
			value = 0
		}
		text = fmt.Appendf(text, "%s,%.3f\n", start.Add(time.Duration(index)*10*time.Second).Format(time.RFC3339), value)
	}
	home, err := LoadGrowingFile(t.Context(), writeFile(t, string(text)), options, time.Time{}, Tail{})
	if err != nil {
		t.Fatal(err)
	}
	if slices.ContainsFunc(home.Warnings, func(w Warning) bool { return w.Kind == WarningHistoryLimit }) {
		t.Errorf("the readings have exceeded homeCapacity: %v", home.Warnings)
	}
	expected := readText(t, string(text), options).GetHourly()[0].KWh
	if !slices.EqualFunc(home.Hourly.KWh, expected, func(a, b float32) bool { return math.Float32bits(a) == math.Float32bits(b) }) {
		t.Errorf("the hours are %v, expected %v", home.Hourly.KWh, expected)
	}
}
