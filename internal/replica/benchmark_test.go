package replica_test

import (
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/replica"
)

func measureCPUTime(b *testing.B) time.Duration {
	b.Helper()
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPropose runs three replicas in this process, over loopback TCP and with real fsync. The
// clients are spread evenly over the replicas. The CPU time covers replicas and clients.
func BenchmarkPropose(b *testing.B) {
	for _, load := range []struct {
		size, clientCount int
		tlsConfig         *tls.Config
	}{{150_000, 1, nil}, {150_000, 96, nil}, {150_000, 96, newTLSConfig()}, {300, 384, nil}} {
		b.Run(fmt.Sprintf("bytes=%d/clients=%d/tls=%t", load.size, load.clientCount, load.tlsConfig != nil), func(b *testing.B) {
			c := startClusterWithTLS(b, 3, func(config *replica.Config) { config.FS = vfs.OS }, load.tlsConfig)
			padding := make([]byte, load.size)
			_, _ = rand.Read(padding)
			latencies := make([]time.Duration, b.N)
			var startedCount atomic.Int64
			var group sync.WaitGroup
			cpuTime, term := measureCPUTime(b), c.servers[0].node.Load().GetStatus().Term
			b.ResetTimer()
			for client := range load.clientCount {
				group.Go(func() {
					for number := startedCount.Add(1); number <= int64(b.N); number = startedCount.Add(1) {
						start := time.Now()
						if err := c.propose(b.Context(), c.servers[int(number+int64(client))%3], padding); err != nil {
							b.Error(err)
							return
						}
						latencies[number-1] = time.Since(start)
					}
				})
			}
			group.Wait()
			b.StopTimer()
			slices.Sort(latencies)
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commands/s")
			b.ReportMetric(float64((measureCPUTime(b)-cpuTime).Microseconds())/float64(b.N), "cpu-µs/command")
			b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(c.servers[0].node.Load().GetStatus().Term-term), "elections")
			c.requireAcknowledgedKeys(c.servers...)
		})
	}
}
