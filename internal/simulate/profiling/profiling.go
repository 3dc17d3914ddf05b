// Package profiling writes CPU profiles of the simulator's subprocesses.
package profiling

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
)

// DirectoryVariable is the environment variable that names the directory for CPU profiles.
const DirectoryVariable = "BLINDCOHORT_PROFILE_DIRECTORY"

// IsEnabled reports whether [DirectoryVariable] is set.
func IsEnabled() bool { return os.Getenv(DirectoryVariable) != "" }

// RunProfiled calls run. If profiling is enabled, it writes the CPU profile to NAME.PID.pprof.
func RunProfiled(name string, run func() error) error {
	if !IsEnabled() {
		return run()
	}
	directory := os.Getenv(DirectoryVariable)
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(directory, fmt.Sprintf("%s.%d.pprof", name, os.Getpid())))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if err := pprof.StartCPUProfile(file); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	return run()
}
