package server

import (
	"os"
	"runtime/debug"
)

// TuneRuntime makes the garbage collector keep a process that runs one server near its memory
// budget, which follows from the configured limits. GOMEMLIMIT overrides it.
func TuneRuntime(config *Config) {
	const (
		baseSize       = 300 << 20 // the log's buffers and the replicated state
		connectionSize = 48 << 10
	)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(baseSize + int64(config.UploadBufferMiB)<<20 + int64(config.MaxConnectionCount)*connectionSize)
	}
}
