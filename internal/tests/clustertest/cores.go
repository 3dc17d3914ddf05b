package clustertest

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sync/semaphore"
)

var (
	coreCount    = runtime.GOMAXPROCS(0)
	freeCores    = semaphore.NewWeighted(int64(coreCount))
	reservations sync.Map // the tests that hold cores, as keys
)

// ReserveCores waits until count cores, or all if there are fewer, are not reserved by other tests of
// the process, and reserves them until t ends. This keeps parallel rounds from starving each other
// into timeouts. Further calls with the same t have no effect, so a test may start several clusters.
// A test that holds cores must not have a subtest that reserves any.
func ReserveCores(t testing.TB, count int) {
	t.Helper()
	if _, isReserved := reservations.LoadOrStore(t, nil); isReserved {
		return
	}
	weight := int64(min(count, coreCount))
	if err := freeCores.Acquire(t.Context(), weight); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		reservations.Delete(t)
		freeCores.Release(weight)
	})
}
