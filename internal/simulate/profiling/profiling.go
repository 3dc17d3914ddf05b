// Package profiling writes CPU and heap profiles of the simulator's subprocesses.
package profiling

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/metrics"
	"runtime/pprof"
	"time"
)

// DirectoryVariable is the environment variable that names the directory for profiles.
const DirectoryVariable = "BLINDCOHORT_PROFILE_DIRECTORY"

// IsEnabled reports whether [DirectoryVariable] is set.
func IsEnabled() bool { return os.Getenv(DirectoryVariable) != "" }

// RunProfiled calls run. If profiling is enabled, it writes the CPU profile to NAME.PID.pprof, and the
// profile of the largest live heap to NAME.PID.heap.
func RunProfiled(name string, run func() error) error {
	if !IsEnabled() {
		return run()
	}
	directory := os.Getenv(DirectoryVariable)
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	pathPrefix := filepath.Join(directory, fmt.Sprintf("%s.%d", name, os.Getpid()))
	file, err := os.Create(pathPrefix + ".pprof")
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if err := pprof.StartCPUProfile(file); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	done, heapErr := make(chan struct{}), make(chan error)
	go func() { heapErr <- recordLargestHeap(pathPrefix+".heap", done) }()
	err = run()
	close(done)
	return errors.Join(err, <-heapErr)
}

// recordLargestHeap rewrites the heap profile at path whenever the live heap has grown by a tenth, until done
// is closed.
func recordLargestHeap(path string, done <-chan struct{}) error {
	live, ticks := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, time.Tick(time.Second)
	for recordedSize := uint64(0); ; {
		select {
		case <-done:
			return nil
		case <-ticks:
		}
		if metrics.Read(live); live[0].Value.Uint64() > recordedSize+recordedSize/10 {
			recordedSize = live[0].Value.Uint64()
			var profile bytes.Buffer
			if err := errors.Join(pprof.WriteHeapProfile(&profile), os.WriteFile(path, profile.Bytes(), 0o600)); err != nil {
				return err
			}
		}
	}
}
