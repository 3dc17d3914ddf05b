package readings

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// The default range includes seed 5964, in which a rarely active register has long outages.
var firstSeed = flag.Uint64("first-seed", 5000, "seed of the first generated readings file")

// visitGeneratedExports calls visit for fileCount files, or for a tenth of them with -short.
func visitGeneratedExports(fileCount uint64, visit func(e *generatedExport)) {
	if testing.Short() {
		fileCount /= 10
	}
	for index := range fileCount {
		visit(generateExport(*firstSeed + index))
	}
}

// readGeneratedHours returns the hours that have a value, by their distance from monday.
func readGeneratedHours(text string, options Options, isGrowing bool) (map[int]float64, error) {
	file, err := readFile(strings.NewReader(text), settings{Options: options, isGrowing: isGrowing, checkCanceled: context.Background().Err})
	if err != nil {
		return nil, err
	}
	home, hours := file.GetHourly()[0], map[int]float64{}
	for index, kWh := range home.KWh {
		if !math.IsNaN(float64(kWh)) {
			hours[index+int(home.Start.Sub(monday).Hours())] = float64(kWh)
		}
	}
	return hours, nil
}

// checkNoWrongHour returns the number of hours.
func (e *generatedExport) checkNoWrongHour(t *testing.T, mode string, hours map[int]float64) int {
	t.Helper()
	for hour, kWh := range hours {
		if hour < 0 || hour >= generatedHourCount {
			t.Fatalf("%s, %+v: hour %d is outside the file", mode, e.exportStyle, hour)
		}
		if math.Abs(kWh-e.trueKWh[hour]) > 0.1+e.straddlingKWh[hour] {
			t.Errorf("%s, %+v: hour %d = %.3f kWh, expected %.3f or no value", mode, e.exportStyle, hour, kWh, e.trueKWh[hour])
		}
	}
	return len(hours)
}

var advisedChannelsPattern = regexp.MustCompile(`pass --sparse-channel "([^"]+)"`)

// parseAdvisedChannels returns the channels that message advises to declare as sparse, or nil.
func parseAdvisedChannels(message string) []string {
	if match := advisedChannelsPattern.FindStringSubmatch(message); match != nil {
		return strings.Split(match[1], ",")
	}
	return nil
}

func TestEveryHourIsRightOrMissingWithoutADeclaration(t *testing.T) {
	t.Parallel()
	var hourCount, meterHourCount, refusalCount int
	visitGeneratedExports(2000, func(e *generatedExport) {
		options := e.buildOptions(false)
		hours, err := readGeneratedHours(e.text, options, true)
		if err != nil {
			t.Errorf("on a meter, %+v: %v", e.exportStyle, err)
		}
		meterHourCount += e.checkNoWrongHour(t, "on a meter", hours)
		hours, err = readGeneratedHours(e.text, options, false)
		if hourCount += e.checkNoWrongHour(t, "undeclared", hours); err == nil {
			return
		}
		refusalCount++
		if options.SparseChannels = parseAdvisedChannels(err.Error()); options.SparseChannels == nil {
			t.Errorf("%+v: error = %v, expected one that advises --sparse-channel", e.exportStyle, err)
		} else if e.isSparse {
			if hours, err = readGeneratedHours(e.text, options, false); err != nil {
				t.Errorf("with the advised option, %+v: %v", e.exportStyle, err)
			}
			e.checkNoWrongHour(t, "with the advised option", hours)
		}
	})
	t.Logf("%d right hours and %d refused files; on a meter, %d right hours", hourCount, refusalCount, meterHourCount)
}

func TestDeclaredFileHasNoWrongHourAndLacksOnlyHoursWithoutRows(t *testing.T) {
	t.Parallel()
	hourCount := 0
	visitGeneratedExports(2000, func(e *generatedExport) {
		hours, err := readGeneratedHours(e.text, e.buildOptions(true), e.seed%2 == 0)
		if err != nil {
			t.Errorf("%+v: %v", e.exportStyle, err)
			return
		}
		hourCount += e.checkNoWrongHour(t, "declared", hours)
		for hour := 0; hour < generatedHourCount && len(e.outages) == 0; hour++ {
			if _, hasValue := hours[hour]; !hasValue && !e.lacksRow[hour] {
				t.Errorf("%+v: hour %d is missing, but each of its intervals has a row", e.exportStyle, hour)
				break
			}
		}
	})
	t.Logf("%d right hours", hourCount)
}

// findAdjacentMinutes returns the period of the segments beside a line. Either of two register readings that
// contradict each other may be the faulty one, so it reaches two values in each direction.
func (e *generatedExport) findAdjacentMinutes(line generatedLine) (start, end int) {
	start, end = line.minute, line.minute
	for index, minutes := range e.valueMinutes {
		if e.isRegister && (line.channelIndex == absent || line.channelIndex == index) {
			position, _ := slices.BinarySearch(minutes, line.minute)
			padded := slices.Concat([]int{0, 0}, minutes, slices.Repeat([]int{generatedMinuteCount}, 3))
			start, end = min(start, padded[position]), max(end, padded[position+4])
		}
	}
	return start - e.intervalMinutes, end + 2*e.intervalMinutes
}

func TestCorruptedRowAffectsOnlyAdjacentSegmentsOnAMeter(t *testing.T) {
	t.Parallel()
	visitGeneratedExports(1000, func(e *generatedExport) {
		random, options, lines := rand.New(rand.NewPCG(e.seed, 2)), e.buildOptions(true), strings.Split(e.text, "\n")
		index := []int{0, len(e.lines) - 1, random.IntN(len(e.lines)), random.IntN(len(e.lines))}[random.IntN(4)]
		text, line := &lines[index+1], e.lines[index]
		if cell := []string{"0", "error", "99999", "12.5", "", "time"}[random.IntN(6)]; cell == "time" {
			*text = (*text)[:len("2025-01-13T00:0")] + "7" + (*text)[len("2025-01-13T00:00"):]
		} else if *text = (*text)[:strings.LastIndex(*text, ",")+1] + cell; e.isWide {
			line.channelIndex = len(e.names) - 1
		}
		before, beforeErr := readGeneratedHours(e.text, options, true)
		after, afterErr := readGeneratedHours(strings.Join(lines, "\n"), options, true)
		if beforeErr != nil || afterErr != nil {
			t.Errorf("%+v: error = %v, and with the row %q, %v", e.exportStyle, beforeErr, *text, afterErr)
			return
		}
		start, end := e.findAdjacentMinutes(line)
		for hour, kWh := range before {
			if other, hasValue := after[hour]; (!hasValue || math.Abs(other-kWh) > 0.1) && (hour < start/60 || hour > end/60) {
				t.Errorf("%+v: the row %q changes hour %d, expected only hours %d to %d", e.exportStyle, *text, hour, start/60, end/60)
				break
			}
		}
	})
}

// FuzzSegments reads valid rows with arbitrary times and values, which mutations of text rarely produce.
func FuzzSegments(f *testing.F) {
	f.Add([]byte("@@@@@@@@ABCDHP`xyz0123456789"), uint8(1))
	f.Add([]byte("\x04\x04\x04\x0c\x14\x84\x8c\x07\x04\x24\x04"), uint8(10))
	f.Fuzz(func(t *testing.T, codes []byte, optionBits uint8) {
		text, instant, totals := []string{"time", "start"}[optionBits>>6%2]+",register,kwh\n", monday, [2]float64{20, 5000}
		for _, code := range codes {
			instant = instant.Add(time.Duration([]int{0, 10, 61, 900, 3600, 3610, 40_000, 100_000}[code%8]) * time.Second)
			total := totals[code>>7]
			totals[code>>7] = []float64{total + 0.5, total, total + 0.01, 0.25}[code>>3%4]
			text += fmt.Sprintf("%s,%s,%v\n", instant.Format(time.RFC3339), []string{"import", "export"}[code>>7], []float64{totals[code>>7], 0, math.NaN(), 99999}[code>>5%4])
		}
		options := Options{
			Values:          []string{PerInterval, Cumulative}[optionBits%2],
			Timestamps:      []string{IntervalStart, IntervalEnd}[optionBits>>1%2],
			IntervalMinutes: []int{0, 15}[optionBits>>2%2],
			SparseChannels:  []string{[]string{noChannels, allChannels}[optionBits>>3%2]},
		}
		hours, _ := readGeneratedHours(text, options, optionBits>>4%2 == 1) // A refusal is a valid result.
		for hour, kWh := range hours {
			// No register adds more than 0.5 kWh per row.
			if math.IsInf(kWh, 0) || options.Values == Cumulative && math.Abs(kWh) > 21+float64(len(codes)) {
				t.Errorf("hour %d = %v kWh with %+v in\n%s", hour, kWh, options, text)
			}
		}
	})
}
