package simulation

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/replica/core"
)

var (
	seedCount    = flag.Uint64("seeds", 300, "number of schedules; a tenth of it with -short")
	firstSeed    = flag.Uint64("first-seed", 0, "seed of the first schedule")
	isLogged     = flag.Bool("log", false, "log the events of the schedules")
	isExhaustive = flag.Bool("count-violations", false, "run all schedules of a seeded bug, not only up to the first violation")
)

// TestMain makes garbage collection rarer, which halves the time of a schedule.
func TestMain(m *testing.M) {
	debug.SetGCPercent(1000)
	m.Run()
}

func newLogger(t *testing.T) *slog.Logger {
	t.Helper()
	if !*isLogged {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug}))
}

// catchViolation returns the violation, or other panic, that ends run.
func catchViolation(run func()) (err error) {
	defer func() {
		if value := recover(); value != nil {
			if v, ok := value.(violation); ok {
				err = v
			} else {
				err = violation{"no panic", fmt.Sprintf("%v\n%s", value, debug.Stack())}
			}
		}
	}()
	run()
	return nil
}

func runSchedule(seed uint64, change mutation, logger *slog.Logger) (*world, error) {
	w := newWorld(seed, []int{3, 5}[seed%2], logger)
	w.mutation = change
	return w, catchViolation(func() {
		w.bootstrap()
		w.runFaults(faults)
		w.checkRecovery()
	})
}

// runSchedules calls report, one call at a time, for each of count schedules until it returns false.
func runSchedules(t *testing.T, count uint64, change mutation, report func(seed uint64, w *world, err error) bool) {
	t.Helper()
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var group sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for number := startedCount.Add(1); number <= count; number = startedCount.Add(1) {
				seed := *firstSeed + number - 1
				w, err := runSchedule(seed, change, newLogger(t))
				mutex.Lock()
				if !report(seed, w, err) {
					startedCount.Store(count)
				}
				mutex.Unlock()
			}
		})
	}
	group.Wait()
}

func getSeedCount() uint64 {
	if testing.Short() {
		return *seedCount / 10
	}
	return *seedCount
}

func TestSchedules(t *testing.T) {
	const maxFailureCount = 10
	totals := map[string]int{}
	runSchedules(t, getSeedCount(), mutation{}, func(seed uint64, w *world, err error) bool {
		if err != nil {
			t.Errorf("seed %d, step %d: %v", seed, w.step, err)
			totals["failures"]++
		}
		for event, eventCount := range w.counts {
			totals[event] += eventCount
		}
		totals["elections"] += len(w.leaderIDs)
		return totals["failures"] < maxFailureCount
	})
	for _, event := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%10d %s", totals[event], event)
	}
}

func TestSchedulesAreDeterministic(t *testing.T) {
	for seed := range uint64(6) {
		first, _ := runSchedule(seed, mutation{}, newLogger(t))
		second, _ := runSchedule(seed, mutation{}, newLogger(t))
		if !slices.Equal(first.history, second.history) || first.random.Uint64() != second.random.Uint64() {
			t.Errorf("two runs of seed %d differ", seed)
		}
	}
}

// lazyFS syncs a log segment only at its next write, so that acknowledgements precede the fsync.
type lazyFS struct{ vfs.FS }

func (f lazyFS) Create(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := f.FS.Create(path, mode)
	if err == nil && !strings.HasSuffix(path, vfs.TemporarySuffix) {
		file = lazyFile{file}
	}
	return file, err
}

type lazyFile struct{ vfs.File }

func (lazyFile) Sync() error { return nil }

func (f lazyFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.File.Sync(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f lazyFile) Close() error {
	_ = f.File.Sync()
	return f.File.Close()
}

func changeReports(change func(*core.Report)) mutation {
	return mutation{changeMessage: func(message *core.Message) {
		if message.Report != nil {
			change(message.Report)
		}
	}}
}

// TestChecksCatchSeededBugs requires a violation of safety, not merely of progress, for each bug.
func TestChecksCatchSeededBugs(t *testing.T) {
	for name, change := range map[string]mutation{
		"acknowledgement before fsync": {wrapDisk: func(disk vfs.FS) vfs.FS { return lazyFS{disk} }},
		// Without the others' terms, a rejoining replica need not force an election.
		"no step 3": changeReports(func(report *core.Report) { report.Term = 0 }),
		// Without the others' positions, no vote request is ever dropped.
		"no step 4": changeReports(func(report *core.Report) { report.Last = core.Position{} }),
	} {
		t.Run(name, func(t *testing.T) {
			counts := map[string]int{}
			runSchedules(t, *seedCount, change, func(_ uint64, _ *world, err error) bool {
				if v := (violation{}); errors.As(err, &v) && v.invariant != "progress" {
					counts[v.invariant]++
				}
				return len(counts) == 0 || *isExhaustive
			})
			if t.Logf("violated invariants: %v", counts); len(counts) == 0 {
				t.Errorf("no safety violation in %d schedules", *seedCount)
			}
		})
	}
}
