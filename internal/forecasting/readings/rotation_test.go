package readings

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// Each file is split between two timestamps, and the parts are loaded in turn.
func TestRotatedFileHasNoWrongHourAndVoidsNoRightOne(t *testing.T) {
	t.Parallel()
	visitGeneratedExports(600, func(e *generatedExport) {
		if len(e.outages) > 0 { // A channel that fails for a whole file equals one that is not installed.
			return
		}
		minute := minutesPerDay + rand.New(rand.NewPCG(e.seed, 3)).IntN(generatedMinuteCount/2)
		lines, count := strings.SplitAfter(e.text, "\n"), slices.IndexFunc(e.lines, func(line generatedLine) bool { return line.minute >= minute })
		hours, tail := map[int]float64{}, Tail{}
		for _, part := range [][]string{lines[1 : 1+count], lines[1+count:]} {
			home, err := LoadGrowingFile(t.Context(), writeFile(t, lines[0]+strings.Join(part, "")), e.buildOptions(true), time.Time{}, tail)
			if err != nil {
				t.Fatalf("%+v: %v", e.exportStyle, err)
			}
			firstHour := int(home.Hourly.Start.Sub(monday).Hours())
			for index, kWh := range home.Hourly.KWh {
				if !math.IsNaN(float64(kWh)) {
					hours[firstHour+index] = float64(kWh)
				}
			}
			for _, index := range home.VoidIndexes {
				if hour := firstHour + index; hour > minute/60+1 && hour < generatedHourCount && !e.lacksRow[hour] {
					t.Errorf("%+v: a rotation at minute %d voids hour %d", e.exportStyle, minute, hour)
				}
			}
			tail = home.Tail
		}
		e.checkNoWrongHour(t, "rotated", hours)
		for hour := 0; hour < generatedHourCount && (!e.isRegister || !e.isSparse); hour++ {
			if _, hasValue := hours[hour]; !hasValue && !e.lacksRow[hour] {
				t.Errorf("%+v: hour %d is missing after a rotation at minute %d", e.exportStyle, hour, minute)
			}
		}
	})
}
