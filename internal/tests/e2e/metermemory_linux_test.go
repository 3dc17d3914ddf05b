package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/clustertest"
)

const maxMeterMiB = 32

// readMemoryMiB returns a field of a file in /proc/PID, or 0 if there is no such process.
func readMemoryMiB(pid int, fileName, field string) float64 {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, fileName))
	_, rest, _ := strings.Cut(string(content), "\n"+field+":")
	var kibibytes float64
	_, _ = fmt.Sscan(rest, &kibibytes)
	return kibibytes / 1024
}

// memoryPeaks is in MiB. The first two are VmHWM, and the others are sums over both processes.
type memoryPeaks struct{ meter, worker, proportional, anonymous float64 }

// measurePeaks samples the gateway's processes until ctx is done.
func (g *gateway) measurePeaks(ctx context.Context) (peaks memoryPeaks) {
	for meterID := g.process.Process.Pid; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		workerID, _ := g.readWorkerStatus()
		readSum := func(field string) float64 {
			// A shared page that one process unmaps between two reads would count one and a half times.
			meter, worker := readMemoryMiB(meterID, "smaps_rollup", field), readMemoryMiB(workerID, "smaps_rollup", field)
			return min(meter, readMemoryMiB(meterID, "smaps_rollup", field)) + min(worker, readMemoryMiB(workerID, "smaps_rollup", field))
		}
		peaks.meter = max(peaks.meter, readMemoryMiB(meterID, "status", "VmHWM"))
		// Until it executes the program, a new child shares the meter's memory.
		if arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", workerID)); strings.Contains(string(arguments), "--worker") {
			peaks.worker = max(peaks.worker, readMemoryMiB(workerID, "status", "VmHWM"))
			peaks.proportional = max(peaks.proportional, readSum("Pss"))
			peaks.anonymous = max(peaks.anonymous, readSum("Anonymous"))
		}
	}
	return peaks
}

// copyProgram gives the gateway a program file whose pages no other gateway shares.
func (g *gateway) copyProgram(isCached bool) {
	content, err := os.ReadFile(g.programPath)
	g.checkError(err)
	g.programPath = g.getPath("blindcohort")
	g.checkError(os.WriteFile(g.programPath, content, 0o700))
	if !isCached {
		file, err := os.Open(g.programPath)
		g.checkError(err)
		g.checkError(errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
}

// One meter reads its program from the disk, as after a boot. The other's has just been written, so the kernel
// may cache and map it in units of 2 MiB, so that nearly the whole file would count unless the meter evicts it.
func TestMeterStaysWithinMemoryLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("runs two rounds of the default model")
	}
	const roundCount = 2 // the second shows what the first has retained
	programPath := clustertest.BuildProgram(t)
	defaultRecipe, err := models.NewRecipe(8, 8, 0)
	if err != nil {
		t.Fatal(err)
	}
	cluster := clustertest.Start(t, clustertest.Options{MeterCount: 300, EditRequest: func(request *policy.Request) {
		request.MinRosterSize += 2
		request.MaxRosterSize = 19_200 // the most that such a small roster allows; it selects the header's modulus
		request.MinUploadFraction, request.Recipe = 1, defaultRecipe
	}})
	ctx := cluster.NewContext()
	sampling, stopSampling := context.WithCancel(ctx)
	var (
		samplers sync.WaitGroup
		gateways []*gateway
	)
	defer samplers.Wait()
	defer stopSampling()
	for index, isCached := range []bool{false, true} {
		g := enrollGateway(t, programPath, cluster.Authority, gatewayMeterID+identity.MeterID(index))
		g.copyProgram(isCached)
		g.writeReadings(400*96, 15*time.Minute)
		g.startMeter(cluster.Layout.ListPublicAddresses(), "--refresh-interval", "2s")
		gateways = append(gateways, g)
		samplers.Go(func() {
			peaks := g.measurePeaks(sampling)
			t.Logf("with isCached = %v, the peaks in MiB are %+v", isCached, peaks)
			if peaks.worker == 0 || max(peaks.meter, peaks.worker, peaks.proportional) > maxMeterMiB {
				t.Errorf("with isCached = %v, the peaks are %+v, expected at most %d MiB", isCached, peaks, maxMeterMiB)
			}
		})
	}
	for range roundCount {
		round := cluster.OpenRound(ctx)
		waitForHomes := cluster.StartHomes(ctx)
		cluster.WaitForSummary(ctx, round)
		waitForHomes()
	}
	for _, g := range gateways {
		g.waitUntil(ctx, "every receipt", func() bool { return strings.Count(g.readFile("log"), "outcome=receipted") == roundCount })
		g.waitForProblems(ctx, "")
	}
}
