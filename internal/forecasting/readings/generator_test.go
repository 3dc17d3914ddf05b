package readings

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	generatedHourCount   = 20 * HoursPerDay
	generatedMinuteCount = 60 * generatedHourCount
)

// outage replaces the cells of one channel, or of all if channelIndex is absent, with cell.
type outage struct {
	startMinute, endMinute, channelIndex int
	cell                                 string
}

// exportStyle describes how a logger writes a home's load.
type exportStyle struct {
	seed                                uint64
	names                               []string
	intervalMinutes, jitterSeconds      int
	isRegister, isWide, isSparse, isEnd bool
	outages                             []outage
}

// generatedLine locates a data line. channelIndex is absent if the line has all channels.
type generatedLine struct{ minute, channelIndex int }

// generatedExport is a file and the load that it describes.
type generatedExport struct {
	exportStyle
	text string
	// totals holds each channel's register by minute.
	totals  [][]float64
	trueKWh [generatedHourCount]float64
	// straddlingKWh is the energy of the register steps of at most 65 minutes that cross each hour's bounds.
	straddlingKWh [generatedHourCount]float64
	// lacksRow marks the hours with an interval, or with a poll of the registers, that has no row at all.
	lacksRow [generatedHourCount + 1]bool
	lines    []generatedLine
	// valueMinutes holds the minutes of each channel's numbers.
	valueMinutes [][]int
}

// generateExport simulates 20 days of a home by minute, and exports them in a random style with random outages.
func generateExport(seed uint64) *generatedExport {
	random, e := rand.New(rand.NewPCG(seed, 1)), &generatedExport{}
	e.seed = seed
	e.names = [][]string{{"import"}, {"import", "export"}, {"import day", "import night", "export day", "export night"}, {"import", "import b", "export"}}[random.IntN(4)]
	e.intervalMinutes = []int{5, 15, 30, 60}[random.IntN(4)]
	e.isRegister, e.isWide, e.isSparse = random.IntN(2) == 0, random.IntN(2) == 0, random.IntN(2) == 0 && len(e.names) > 1
	e.jitterSeconds, e.isEnd = []int{0, 0, 10}[random.IntN(3)], !e.isRegister && random.IntN(3) == 0
	e.simulateLoad(random)
	for range random.IntN(4) {
		length := []int{e.intervalMinutes, 3 * e.intervalMinutes, 360, 1500, 8 * minutesPerDay}[random.IntN(5)]
		start := []int{0, generatedMinuteCount - length + 1, random.IntN(generatedMinuteCount), random.IntN(generatedMinuteCount)}[random.IntN(4)]
		o := outage{start, start + length, random.IntN(len(e.names)+1) - 1, []string{"", "unavailable"}[random.IntN(2)]}
		if e.isSparse && o.channelIndex != absent { // An unmarked outage of one sparse channel contradicts the declaration.
			o.cell = "unavailable"
		}
		e.outages = append(e.outages, o)
	}
	e.writeRows(random)
	return e
}

func (e *generatedExport) isInactiveTariff(name string, minute int) bool {
	hour := minute / 60 % HoursPerDay
	return len(e.names) == 4 && strings.HasSuffix(name, "day") != (hour >= 7 && hour < 22)
}

func (e *generatedExport) simulateLoad(random *rand.Rand) {
	solarKW, loadKW, circuitKW := 5*random.Float64()*float64(min(len(e.names)-1, 1)), 0.3, 0.0
	scale := []float64{0.15, 1, 3}[random.IntN(3)]
	for range e.names {
		e.totals = append(e.totals, append(make([]float64, 0, generatedMinuteCount+1), float64(1000+random.IntN(9000))))
	}
	for minute := range generatedMinuteCount {
		if random.IntN(20) == 0 {
			loadKW = scale * (0.1 + 0.5*random.ExpFloat64())
		}
		if random.IntN(200) == 0 {
			circuitKW = float64(random.IntN(3))
		}
		netKW := loadKW - solarKW*max(0, math.Sin(float64(minute%minutesPerDay-360)*math.Pi/720))
		for index, name := range e.names {
			kW, sign := max(netKW, 0), 1.0
			switch {
			case e.isInactiveTariff(name, minute):
				kW = 0
			case strings.HasPrefix(name, "export"):
				kW, sign = max(-netKW, 0), -1
			case name == "import b":
				kW = circuitKW
			}
			e.totals[index] = append(e.totals[index], e.totals[index][minute]+kW/60)
			e.trueKWh[minute/60] += sign * kW / 60
		}
	}
}

// formatCell returns a channel's cell for the interval that starts at minute. lastCell is its last that was not empty.
func (e *generatedExport) formatCell(index, minute int, lastCell string) string {
	kWh := e.totals[index][minute]
	if !e.isRegister {
		kWh = e.totals[index][minute+e.intervalMinutes] - kWh
	}
	cell := strconv.FormatFloat(math.Round(1000*kWh)/1000, 'f', -1, 64)
	if e.isSparse && (cell == "0" || e.isRegister && cell == lastCell) || !e.isRegister && e.isInactiveTariff(e.names[index], minute) {
		cell = ""
	}
	for _, o := range e.outages {
		if minute >= o.startMinute && minute < o.endMinute && (o.channelIndex == absent || o.channelIndex == index) {
			cell = o.cell
		}
	}
	return cell
}

func (e *generatedExport) recordValue(index, minute int) {
	if earlier := e.valueMinutes[index]; e.isRegister && len(earlier) > 0 {
		start, lastHour := earlier[len(earlier)-1], (minute-1)/60
		for hour := start / 60; hour <= lastHour && minute-start <= 65 && start/60 < lastHour; hour++ {
			e.straddlingKWh[hour] += e.totals[index][minute] - e.totals[index][start]
		}
	}
	e.valueMinutes[index] = append(e.valueMinutes[index], minute)
}

func (e *generatedExport) writeRows(random *rand.Rand) {
	lines := []string{"timestamp," + selectText(e.isWide, strings.Join(e.names, ","), "register,kwh")}
	cells, lastCells := make([]string, len(e.names)), make([]string, len(e.names))
	e.valueMinutes = make([][]int, len(e.names))
	for minute := 0; minute < generatedMinuteCount || e.isRegister && minute == generatedMinuteCount; minute += e.intervalMinutes {
		second := 60*minute + random.IntN(e.jitterSeconds+1)
		if e.isEnd {
			second += 60 * e.intervalMinutes
		}
		timestamp := monday.Add(time.Duration(second) * time.Second).Format(time.RFC3339)
		for index, name := range e.names {
			if cells[index] = e.formatCell(index, minute, lastCells[index]); cells[index] == "" {
				continue
			}
			if lastCells[index] = cells[index]; cells[index] != "unavailable" {
				e.recordValue(index, minute)
			}
			if !e.isWide {
				lines, e.lines = append(lines, timestamp+","+name+","+cells[index]), append(e.lines, generatedLine{minute, index})
			}
		}
		if strings.Join(cells, "") == "" {
			if e.lacksRow[minute/60] = true; e.isRegister {
				e.lacksRow[max(minute-1, 0)/60] = true
			}
		} else if e.isWide {
			lines, e.lines = append(lines, timestamp+","+strings.Join(cells, ",")), append(e.lines, generatedLine{minute, absent})
		}
	}
	e.text = strings.Join(lines, "\n") + "\n"
}

// buildOptions returns the options that describe the file, with or without Options.SparseChannels.
func (e *generatedExport) buildOptions(isDeclared bool) Options {
	options := Options{TimeZone: time.UTC, Unit: "kWh", Values: selectText(e.isRegister, Cumulative, PerInterval), Timestamps: selectText(e.isEnd, IntervalEnd, "")}
	imports := slices.DeleteFunc(slices.Clone(e.names), func(name string) bool { return strings.HasPrefix(name, "export") })
	if e.isWide {
		options.ImportColumns, options.ExportColumns = imports, e.names[len(imports):]
	} else {
		options.ImportChannels, options.ExportChannels = imports, e.names[len(imports):]
	}
	if isDeclared && e.isSparse {
		options.SparseChannels = e.names
	} else if isDeclared {
		options.SparseChannels = []string{noChannels}
	}
	return options
}
