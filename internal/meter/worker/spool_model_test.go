package worker

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter/spool"
	"blindcohort/internal/meter/spool/spooltest"
	"blindcohort/internal/platform/vfs/memfs"
)

const modelStepCount = 150

// Seeds 210 and 215 fold a batch that a power loss then removes from the log.
var modelSeeds = []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 210, 215}

// modelStart is the time from which the models count their minutes and hours.
var modelStart = time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC)

func convertModelMinute(minute int) time.Time {
	return modelStart.Add(time.Duration(minute) * time.Minute)
}

// modelFixture has its spool, whose logs are short, on a disk that fails and loses power.
type modelFixture struct {
	*homeFixture
	random      *rand.Rand
	disk        *memfs.FS
	firstMinute int // that counts after the last erasure
	erasureTime time.Time
}

func runModel(t *testing.T, run func(*modelFixture)) {
	t.Parallel()
	for _, seed := range modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run(&modelFixture{homeFixture: newSpoolFixture(t, readings.Options{}), random: rand.New(rand.NewPCG(seed, 46)), disk: memfs.New()})
		})
	}
}

func (f *modelFixture) restartProcesses() {
	f.restartWorker()
	f.spool.FS, f.spool.LogSize = spooltest.FS{FS: f.disk}, 1500
}

func (f *modelFixture) losePower() {
	f.disk = f.disk.CloneAfterPowerLoss(f.random)
	f.restartProcesses()
}

// runWithKill sometimes lets no change of work after a random one reach the disk.
func (f *modelFixture) runWithKill(work func() error) error {
	if f.random.IntN(4) == 0 {
		f.disk.FailAfter(f.random.IntN(1 << (1 + f.random.IntN(5))))
	}
	defer f.disk.FailAfter(-1)
	return work()
}

// repeatUntilDone repeats work after each kill, which may be a power loss.
func (f *modelFixture) repeatUntilDone(work func() error) {
	for f.runWithKill(work) != nil {
		if f.random.IntN(2) == 0 {
			f.losePower()
		}
	}
}

// eraseBefore requires a whole hour.
func (f *modelFixture) eraseBefore(minute int) {
	f.firstMinute, f.erasureTime = minute, convertModelMinute(minute).Add(-time.Duration(1+f.random.Int64N(int64(time.Hour)-1)))
	f.repeatUntilDone(func() error {
		return f.spool.EraseRows(f.t.Context(), func() error { return EraseHistory(f.StateDirectory, f.erasureTime, time.Time{}) })
	})
}

func (f *modelFixture) refreshWithKill() {
	f.repeatUntilDone(func() error { return f.updateHistory(f.t.Context(), f.now) })
}

// loadModelHours returns the stored hours of options by their index from modelStart.
func (f *modelFixture) loadModelHours(options readings.Options) map[int]float64 {
	hours := map[int]float64{}
	for _, stored := range f.loadSeries(options).hours {
		hours[int(stored.hour.getStart(options.TimeZone).Sub(modelStart).Hours())] = float64(stored.kWh)
	}
	return hours
}

type modelInterval struct{ startMinute, minuteCount int }

type modelReading struct {
	kWh       float64
	stepIndex int
}

// intervalModel holds the last reading of each interval of 15, 30 or 60 minutes.
type intervalModel map[modelInterval]modelReading

// sumInterval returns the reading of i or the sum of its halves, whichever is complete and has the later reading.
func (m intervalModel) sumInterval(i modelInterval) (sum modelReading, isComplete bool) {
	sum, isComplete = m[i]
	if half := i.minuteCount / 2; half >= 15 {
		first, hasFirst := m.sumInterval(modelInterval{i.startMinute, half})
		second, hasSecond := m.sumInterval(modelInterval{i.startMinute + half, half})
		if stepIndex := max(first.stepIndex, second.stepIndex); hasFirst && hasSecond && stepIndex > sum.stepIndex {
			return modelReading{first.kWh + second.kWh, stepIndex}, true
		}
	}
	return sum, isComplete
}

func (m intervalModel) sumHours() map[int]float64 {
	hours := map[int]float64{}
	for i := range m {
		if sum, isComplete := m.sumInterval(modelInterval{i.startMinute / 60 * 60, 60}); isComplete {
			hours[i.startMinute/60] = sum.kWh
		}
	}
	return hours
}

// A call that fails leaves all of its readings or none, so the test follows each possible model. Only a power loss shows which is durable.
func TestAddedReadingsMatchTheModel(t *testing.T) {
	runModel(t, func(f *modelFixture) {
		t, zones := f.t, []*time.Location{time.UTC, time.FixedZone("", 3600)}
		f.Readings.TimeZone = zones[0]
		f.restartProcesses()
		candidates, minuteCount, unconfirmedHours := []intervalModel{{}}, 15, map[int]bool{}
		for stepIndex := 1; stepIndex <= modelStepCount; stepIndex++ {
			batch := spool.Batch{Interval: time.Duration(minuteCount) * time.Minute, Now: f.now, FindFirstStart: func() time.Time { return LoadFirstStart(f.StateDirectory, time.UTC) }}
			added := intervalModel{}
			addReading := func(minute int) {
				kWh := float64(f.random.IntN(64)-16) / 16
				if earlier, isRepeat := candidates[0][modelInterval{minute, minuteCount}]; isRepeat && f.random.IntN(2) == 0 {
					kWh = earlier.kWh
				}
				if batch.Readings = append(batch.Readings, spool.Reading{Start: convertModelMinute(minute), KWh: kWh}); minute >= f.firstMinute {
					added[modelInterval{minute, minuteCount}] = modelReading{kWh, stepIndex}
				}
			}
			for range f.random.IntN(1 << f.random.IntN(9)) {
				addReading(f.random.IntN(48*60/minuteCount) * minuteCount)
			}
			for minute := 0; minute < 60; minute += minuteCount { // This hour shows whether the call has had an effect.
				addReading((48+stepIndex)*60 + minute)
			}
			err := f.runWithKill(func() error { return f.spool.AddReadings(t.Context(), batch) })
			for index, model := range slices.Clone(candidates) {
				if err != nil {
					candidates = append(candidates, maps.Clone(model))
				}
				maps.Copy(candidates[index], added)
			}

			switch choice := f.random.IntN(40); {
			case len(candidates) > 4 || choice < 5:
				f.losePower()
				hours := f.loadSpoolHours()
				if candidates = slices.DeleteFunc(candidates, func(m intervalModel) bool { return !maps.Equal(m.sumHours(), hours) }); len(candidates) == 0 {
					t.Fatalf("step %d: the spool's hours %v are those of no model", stepIndex, hours)
				}
			case choice < 10:
				minuteCount = 15 << f.random.IntN(3)
			case choice < 12:
				f.Readings.TimeZone = zones[f.random.IntN(2)]
				f.restartProcesses()
			case choice == 12:
				f.eraseBefore(60 * f.random.IntN(24))
				candidates, unconfirmedHours = []intervalModel{{}}, map[int]bool{}
			case choice < 24:
				f.refreshWithKill()
				stored, spooled := f.loadModelHours(f.Readings), f.loadSpoolHours()
				if !slices.ContainsFunc(candidates, func(m intervalModel) bool { return maps.Equal(m.sumHours(), spooled) }) {
					t.Fatalf("step %d: the spool's hours %v are those of no model", stepIndex, spooled)
				}
				for hour := range spooled {
					unconfirmedHours[hour] = unconfirmedHours[hour] || len(candidates) > 1
				}
				// The worker may have seen a failed call that a power loss has undone.
				maps.DeleteFunc(stored, func(hour int, _ float64) bool {
					_, isSpooled := spooled[hour]
					return !isSpooled && unconfirmedHours[hour]
				})
				if !maps.Equal(stored, spooled) {
					t.Fatalf("step %d: the history has %v, expected %v", stepIndex, stored, spooled)
				}
			}
		}
	})
}

func (f *modelFixture) loadSpoolHours() map[int]float64 {
	hours := map[int]float64{}
	view, err := f.spool.OpenView(f.t.Context())
	if err != nil { // before the first log
		return hours
	}
	defer view.Close()
	if loaded, err := view.LoadIntervals(f.t.Context(), readings.Options{TimeZone: time.UTC}, f.now); err == nil {
		for _, stored := range listHours(loaded.Hourly, 0) {
			hours[int(stored.hour-getClockHour(modelStart))] = float64(stored.kWh)
		}
	}
	return hours
}

// The logger changes between two units under one header. Its rows ascend, apart from repeats, corrections and late rows.
func TestStreamedRowsMatchTheModel(t *testing.T) {
	runModel(t, func(f *modelFixture) {
		t, factors := f.t, map[string]float64{"kWh": 1, "Wh": 1000}
		f.Readings = readings.Options{TimeZone: time.UTC, IntervalMinutes: 15, Unit: "kWh", Values: readings.PerInterval, KeepLastDuplicate: true}
		f.restartProcesses()
		models, nextMinute, runMinute := map[string]intervalModel{"kWh": {}, "Wh": {}}, 0, 0
		checkHistory := func(stepIndex int) {
			f.refreshWithKill()
			for unit, model := range models {
				options := f.Readings
				options.Unit = unit
				if stored, expected := f.loadModelHours(options), model.sumHours(); !maps.Equal(stored, expected) {
					t.Fatalf("step %d: the hours in %s are %v, expected %v; the report is %+v", stepIndex, unit, stored, expected, f.report)
				}
			}
		}
		for stepIndex := 1; stepIndex <= modelStepCount; stepIndex++ {
			var rows strings.Builder
			model, choice := models[f.Readings.Unit], f.random.IntN(40)
			addRow := func(minute int, kWh float64) {
				fmt.Fprintf(&rows, "%s,%v\n", convertModelMinute(minute).Format(time.RFC3339), kWh*factors[f.Readings.Unit])
				model[modelInterval{minute, 15}] = modelReading{kWh, stepIndex}
			}
			drawKWh := func() float64 { return float64(f.random.IntN(32)) / 8 }
			if minute := nextMinute - 15*(1+f.random.IntN(1<<f.random.IntN(10))); minute >= runMinute && f.random.IntN(3) == 0 {
				addRow(minute, drawKWh())
			}
			if minute := 15 * f.random.IntN(nextMinute/15+1); model[modelInterval{minute, 15}].stepIndex > 0 && f.random.IntN(3) == 0 {
				addRow(minute, model[modelInterval{minute, 15}].kWh)
			}
			for count := f.random.IntN(16); count >= 0 || choice < 4 && nextMinute%60 != 0; count-- {
				if f.random.IntN(40) > 0 { // The row may come late.
					addRow(nextMinute, drawKWh())
				}
				nextMinute += 15
			}
			f.repeatUntilDone(func() error { return f.appendToStream("timestamp,value\n", rows.String()) })

			switch {
			case choice < 3:
				f.Readings.Unit, runMinute = []string{"kWh", "Wh"}[f.random.IntN(2)], nextMinute
				f.restartProcesses()
			case choice == 3:
				f.eraseBefore(nextMinute)
				models, runMinute = map[string]intervalModel{"kWh": {}, "Wh": {}}, nextMinute
			case choice < 8:
				f.losePower()
			case choice < 16:
				checkHistory(stepIndex)
			}
		}
		checkHistory(modelStepCount)
		names, err := f.disk.ListDirectory(f.spool.Directory)
		if names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".csv") }); err != nil || len(names) > 2 {
			t.Errorf("the spool has the rows of %q with error %v, expected at most a segment and the log", names, err)
		}
	})
}
