package server

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/httpapi"
)

// TuneRuntime makes the garbage collector keep a process that runs one server near its memory
// budget, which follows from the configured limits. GOGC and GOMEMLIMIT override it.
func TuneRuntime(config *Config) {
	const (
		baseSize = 400 << 20 // the log's buffers, and the state and snapshot of a roster of 300,000
		// A connection is parked or active. These sizes include room for garbage: a heap near its limit is collected
		// continuously.
		connectionSize, activeSize = 12 << 10, 64 << 10
		// coordinatorSize holds a round's sealed shares of up to 277 MB, those in transit, and the log's buffers.
		coordinatorSize = 576 << 20
	)
	memoryLimit := baseSize + int64(config.UploadBufferMiB)<<20 +
		int64(config.MaxConnectionCount)*connectionSize + int64(min(config.MaxConnectionCount, httpapi.MaxActiveCount))*activeSize
	if config.Group == control.CoordinatorGroup {
		memoryLimit = coordinatorSize
	}
	adviseHugePages(memoryLimit)
	// Most of the heap is short-lived buffers, so the default setting collects many times a second.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(300)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimit)
		if config.Group != control.CoordinatorGroup {
			go followLiveMemory(memoryLimit)
		}
	}
}

// followLiveMemory raises the memory limit above budget while a larger roster leaves too little room for garbage. The limit
// also covers fragmentation and the runtime's metadata, which take much of that room. It never returns.
func followLiveMemory(budget int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for range time.Tick(time.Second) {
		metrics.Read(samples)
		debug.SetMemoryLimit(max(budget, int64(samples[0].Value.Uint64()*2+samples[1].Value.Uint64())))
	}
}
