// Package metercli defines the meter command, which is also the program blindcohort-meter, and the flags
// that other commands share with it.
package metercli

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"

	"github.com/spf13/pflag"

	"blindcohort/internal/meter/daemon"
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
	exitCode := program.Run(root, arguments, rename)
	if exitCode != 0 && command == root {
		EraseSecretsAfterFailure(arguments)
	}
	return exitCode
}

// EraseSecretsAfterFailure erases the expired secrets of a meter whose command line is arguments. It parses only the flags
// that it needs, because an invalid one may precede --state.
func EraseSecretsAfterFailure(arguments []string) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	stateDirectory := flags.String("state", defaultStateDirectory, "")
	flags.Bool(workerFlag, false, "")
	flags.Bool(spoolerFlag, false, "")
	_ = flags.Parse(arguments) // the command has reported the error
	if !isChildProcess(flags) {
		daemon.EraseExpiredSecrets(*stateDirectory, slog.New(slog.NewTextHandler(os.Stderr, nil)))
	}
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
