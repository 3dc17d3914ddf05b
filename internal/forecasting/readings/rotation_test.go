package readings

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol/wire"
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
			encoded := wire.Marshal(wire.Func(func(c *wire.Codec) { home.Tail.Rows.CodeFields(c, false) }))
			tail = Tail{KnownChannels: home.Tail.KnownChannels}
			if wire.Unmarshal(encoded, wire.Func(func(c *wire.Codec) { tail.Rows.CodeFields(c, false) })) != nil {
				t.Fatalf("%+v: the encoded rows are invalid", e.exportStyle)
			}
		}
		e.checkNoWrongHour(t, "rotated", hours)
		for hour := 0; hour < generatedHourCount && (!e.isRegister || !e.isSparse); hour++ {
			if _, hasValue := hours[hour]; !hasValue && !e.lacksRow[hour] {
				t.Errorf("%+v: hour %d is missing after a rotation at minute %d", e.exportStyle, hour, minute)
			}
		}
	})
}

// The first file has ten days, which is longer than any outage, because no reader can anticipate a channel's first value.
func TestEveryHourOfRotatedFilesEqualsThatOfTheWholeFileOrIsMissing(t *testing.T) {
	t.Parallel()
	var hourCount, wholeHourCount int
	visitGeneratedExports(400, func(e *generatedExport) {
		random, options, lines := rand.New(rand.NewPCG(e.seed, 4)), e.buildOptions(true), strings.SplitAfter(e.text, "\n")
		if random.IntN(2) == 0 {
			options.Values = ""
		}
		expected, err := readGeneratedHours(e.text, options, true)
		if err != nil && strings.Contains(err.Error(), "pass --values") {
			options = e.buildOptions(true)
			expected, err = readGeneratedHours(e.text, options, true)
		}
		if err != nil {
			t.Fatalf("%+v: %v", e.exportStyle, err)
		}
		wholeHourCount += len(expected)
		tail, maxMinutes := Tail{}, []int{180, minutesPerDay, 4 * minutesPerDay}[random.IntN(3)]
		for start, end, endMinute := 0, 0, 10*minutesPerDay; start < len(e.lines); start, endMinute = end, endMinute+1+random.IntN(maxMinutes) {
			for end < len(e.lines) && e.lines[end].minute < endMinute {
				end++
			}
			if random.IntN(3) == 0 { // The stored rows are lost.
				tail = Tail{KnownChannels: tail.KnownChannels}
			}
			text := lines[0] + strings.Join(lines[1+start:1+end], "")
			file, err := readFile(strings.NewReader(text), settings{Options: options, isGrowing: true, previousTail: tail, checkCanceled: t.Context().Err})
			if unusable := (*UnusableFileError)(nil); errors.As(err, &unusable) {
				tail.KnownChannels = unusable.KnownChannels
			}
			if err != nil {
				continue
			}
			tail = file.tail
			for index, kWh := range file.homes[0].KWh {
				if math.IsNaN(float64(kWh)) {
					continue
				}
				hourCount++
				hour := index + int(file.homes[0].Start.Sub(monday).Hours())
				expectedKWh, hasValue := expected[hour]
				// The length of a file's outer row counts as known, and that of a row beside an outage does not.
				if !hasValue && !e.isRegister && (!e.isEnd && hour == e.lines[end-1].minute/60 || e.isEnd && hour == e.lines[start].minute/60) {
					expectedKWh, hasValue = e.trueKWh[hour], true
				}
				if !hasValue || math.Abs(float64(kWh)-expectedKWh) > 0.1 {
					t.Errorf("%+v, values %q: hour %d = %v kWh in the file of minutes %d to %d, expected %v (has a value: %t)",
						e.exportStyle, options.Values, hour, kWh, e.lines[start].minute, endMinute, expectedKWh, hasValue)
					return
				}
			}
		}
	})
	if 10*hourCount < 8*wholeHourCount {
		t.Errorf("the rotated files have %d hours, expected at least 80%% of %d", hourCount, wholeHourCount)
	}
}
