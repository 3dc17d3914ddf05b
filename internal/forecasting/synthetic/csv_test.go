package synthetic

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"blindcohort/internal/forecasting/readings"
)

func TestCSVRoundTrip(t *testing.T) {
	home := NewFleet(1, 80, 30).Generate(Home{MeterID: 7, Profile: RooftopSolar}, 0, 30)
	home.KWh[100] = missing
	var text bytes.Buffer
	if err := WriteCSV(&text, 15, home); err != nil {
		t.Fatal(err)
	}
	file, err := readings.Read(bytes.NewReader(text.Bytes()), readings.Options{IntervalMinutes: 15}) // The row before the gap needs it.
	if err != nil {
		t.Fatal(err)
	}
	isClose := func(a, b float32) bool { return isSameValue(a, b) || math.Abs(float64(a-b)) < 3e-4 }
	actual := file.GetHourly()[0]
	if actual.MeterID != "7" || !actual.Start.Equal(home.Start) || file.GetSummary().IntervalMinutes != 15 || !slices.EqualFunc(actual.KWh, home.KWh, isClose) {
		t.Errorf("the file reads back differently: %+v", file.GetSummary())
	}
	if err := WriteCSV(&text, 7, home); err == nil {
		t.Error("WriteCSV accepted an interval of 7 minutes")
	}
}
