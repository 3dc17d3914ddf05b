package machinetest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	seedCount = flag.Uint64("seeds", 300, "number of schedules; a tenth of it with -short")
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first schedule")
)

// Random is a schedule's only source of nondeterminism.
type Random struct{ *rand.Rand }

// NewRandom returns the generator of one seed.
func NewRandom(seed uint64) Random { return Random{rand.New(rand.NewPCG(seed, 0))} }

// DrawEvent returns true with the given probability.
func (r Random) DrawEvent(probability float64) bool { return r.Float64() < probability }

// Require ends the schedule with a violation unless condition holds.
func Require(condition bool, format string, arguments ...any) {
	if !condition {
		panic(fmt.Sprintf(format, arguments...))
	}
}

// RequireNoError ends the schedule with a violation unless err is nil.
func RequireNoError(err error) { Require(err == nil, "unexpected error: %v", err) }

// Coverage counts the events of a schedule by name.
type Coverage map[string]int

// RunSeeds runs the schedules that the -seeds and -first-seed flags select, until one panics. A run of
// at least 300 schedules also fails unless each of requiredEvents occurred.
func RunSeeds(t *testing.T, runSchedule func(Random, Coverage), requiredEvents ...string) {
	t.Helper()
	count := *seedCount
	if testing.Short() {
		count = max(count/10, 1)
	}
	var (
		startedCount atomic.Uint64
		workers      sync.WaitGroup
		coverages    = make([]Coverage, runtime.GOMAXPROCS(0))
	)
	for index := range coverages {
		coverages[index] = Coverage{}
		workers.Go(func() {
			var seed uint64
			defer func() {
				if violation := recover(); violation != nil {
					t.Errorf("violation with -seeds 1 -first-seed %d: %v\n%s", seed, violation, debug.Stack())
				}
			}()
			for next := startedCount.Add(1); next <= count && !t.Failed(); next = startedCount.Add(1) {
				seed = *firstSeed + next - 1
				runSchedule(NewRandom(seed), coverages[index])
			}
		})
	}
	workers.Wait()

	total := Coverage{}
	for _, coverage := range coverages {
		for event, eventCount := range coverage {
			total[event] += eventCount
		}
	}
	t.Logf("events in %d schedules: %v", count, total)
	for _, event := range requiredEvents {
		if total[event] == 0 && count >= 300 && !t.Failed() {
			t.Errorf("event %q occurred in no schedule", event)
		}
	}
}
