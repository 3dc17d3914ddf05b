// Command blindcohort trains one load forecaster per hidden group of smart meters.
package main

import (
	"cmp"
	"fmt"
	"os"

	"blindcohort/internal/cli"
	"blindcohort/internal/meter/resident"
	"blindcohort/internal/platform/secret"
)

func main() {
	if cli.IsMeterCommand(os.Args[1:]) {
		if err := restartAsMeter(); err != nil {
			fmt.Fprintln(os.Stderr, "blindcohort:", err)
			os.Exit(1)
		}
	}
	os.Exit(cli.Run(os.Args[1:]))
}

// restartAsMeter applies the settings that the runtime reads at start-up. The meter computes on one core,
// and the runtime would allocate caches and threads for all of them.
func restartAsMeter() error {
	if err := os.Setenv("GOMAXPROCS", cmp.Or(os.Getenv("GOMAXPROCS"), "1")); err != nil {
		return err
	}
	if !secret.IsHeapErasureEnabled() && cli.IsMeterDaemonCommand(os.Args[1:]) {
		resident.EvictProgram() // for some milliseconds after the restart, the kernel may be unable to evict it
	}
	return secret.EnableHeapErasure()
}
