// Package cli defines the blindcohort commands. A command's file holds its flags, its help
// text and its output. The work is done by the packages that it calls.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"blindcohort/internal/server/overview"
)

// commandConstructors lists the top-level commands.
var commandConstructors = []func() *cobra.Command{
	newDemoCommand,
	newClusterCommand,
	newServerCommand,
	newStatusCommand,
	newOperatorCommand,
	newExportCommand,
	newReceiptCommand,
	newMeterCommand,
	newAuthorityCommand,
	newCheckCommand,
	newEvaluateCommand,
	newPlanCommand,
	newSimulateCommand,
	newSimulateLoadCommand,
	newSimulateServerCommand,
	newReadingsCommand,
}

// NewRootCommand returns the blindcohort command with all its subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "blindcohort",
		Short:         "Train one load forecaster per hidden group of smart meters",
		Version:       describeVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand())
	}
	return root
}

// daemonCommandNames are the commands that keep running when their log stream closes. Others end with their pipeline.
var daemonCommandNames = []string{"server", "meter", "cluster"}

// Run executes the command line and returns the process's exit code. SIGINT and SIGTERM cancel the
// command's context.
func Run(arguments []string) int {
	root := NewRootCommand()
	root.SetArgs(arguments)
	if command, _, _ := root.Find(arguments); command.Parent() == root && slices.Contains(daemonCommandNames, command.Name()) {
		signal.Ignore(syscall.SIGPIPE)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "blindcohort:", overview.AddPlaceholders(err.Error()))
		return 1
	}
	return 0
}
