// Package metercli defines the meter command, which is also the program blindcohort-meter, and the flags
// that other commands share with it.
package metercli

import (
	"cmp"
	"fmt"
	"os"
	"strings"

	"blindcohort/internal/meter/resident"
	"blindcohort/internal/platform/secret"

	"blindcohort/internal/cli/program"
)

// Run executes the command line of blindcohort-meter and returns the process's exit code.
func Run(arguments []string) int {
	root, rename := program.ConfigureRoot(NewCommand()), strings.NewReplacer("blindcohort meter", "blindcohort-meter").Replace
	root.Use = "blindcohort-" + root.Use
	for _, command := range append(root.Commands(), root) {
		command.Example = rename(command.Example)
	}
	command, _, _ := root.Find(arguments) // returns the root command with an error
	if err := RestartProcess(command == root); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", root.Name(), err)
		return 1
	}
	return program.Run(root, arguments, rename)
}

// RestartProcess executes the program again with the settings that the runtime reads at start-up, unless they
// apply already. The meter computes on one core, and the runtime would allocate caches and threads for all of them.
// isDaemon is false for the subcommands.
func RestartProcess(isDaemon bool) error {
	if err := os.Setenv("GOMAXPROCS", cmp.Or(os.Getenv("GOMAXPROCS"), "1")); err != nil {
		return err
	}
	if !secret.IsHeapErasureEnabled() && isDaemon {
		resident.EvictProgram() // for some milliseconds after the restart, the kernel may be unable to evict it
	}
	return secret.EnableHeapErasure()
}
