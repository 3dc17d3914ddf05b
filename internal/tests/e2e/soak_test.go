package e2e_test

import (
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/clustertest"
)

// TestServersStopGrowing runs real rounds, and compares the last third with the middle one. All archives must be full after the
// first third, so experiments/soak/run.sh makes them smaller.
func TestServersStopGrowing(t *testing.T) {
	roundCount, _ := strconv.Atoi(os.Getenv("BLINDCOHORT_SOAK_ROUNDS"))
	if roundCount < 3 {
		t.Skip("runs for a long time; see experiments/soak/run.sh")
	}
	cluster := clustertest.Start(t, clustertest.Options{MeterCount: 400, EditRequest: func(request *policy.Request) {
		request.Recipe.RoundCount = roundCount
		request.Epsilon, request.MaxParticipations, request.DrawInterval = 100, roundCount, 5*time.Second
	}})
	for _, home := range cluster.Homes {
		home.Config.Hooks = nil // they keep every plaintext
	}
	names, minimums := []string{"heap bytes", "disk bytes", "goroutines"}, [3][3]int{}
	for index := range roundCount {
		round := cluster.OpenRound(t.Context())
		wait := cluster.StartHomes(t.Context())
		if summary := cluster.WaitForSummary(t.Context(), round); summary.Outcome != control.Published {
			t.Fatalf("round %d is %v: %s", index+1, summary.Outcome, summary.Reason)
		}
		wait()
		// A sample may include a snapshot in progress or a segment that is about to be deleted, so each third counts with its minimum.
		sample := [3]int{measureLiveHeap(), 0, runtime.NumGoroutine()}
		for _, member := range cluster.Layout.ListServers() {
			sample[1] += int(measureDirectory(filepath.Join(member.Directory, "data")))
		}
		t.Logf("round %d: %v %v", index+1, names, sample)
		for kind, value := range sample {
			if minimum := &minimums[3*index/roundCount][kind]; *minimum == 0 || value < *minimum {
				*minimum = value
			}
		}
	}
	// Over 5,000 rounds, this much per round would add up to 100 MB of heap and 5 MB of disk on six servers.
	for kind, maxGrowth := range []int{20_000 * roundCount / 3, 1000 * roundCount / 3, roundCount / 3} {
		if middle, last := minimums[1][kind], minimums[2][kind]; last-middle > maxGrowth {
			t.Errorf("%s grew from %d to %d in %d rounds, expected at most %d more", names[kind], middle, last, roundCount/3, maxGrowth)
		}
	}
}

func measureLiveHeap() int {
	runtime.GC()
	runtime.GC() // the first only moves the contents of each sync.Pool to its target cache
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return int(memory.HeapAlloc)
}
