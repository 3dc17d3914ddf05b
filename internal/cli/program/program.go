// Package program holds what the blindcohort, blindcohort-server and blindcohort-meter programs share.
package program

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"blindcohort/internal/platform/buildinfo"
	"blindcohort/internal/platform/logwriter"
)

const daemonAnnotation = "daemon"

// MarkAsDaemon makes command keep running when its log stream closes, and exit although that is blocked. Other commands end with their pipeline.
func MarkAsDaemon(command *cobra.Command) *cobra.Command {
	command.Annotations = map[string]string{daemonAnnotation: "true"}
	return command
}

// ConfigureRoot makes command the root of a program. It must have all its subcommands and flags.
func ConfigureRoot(command *cobra.Command) *cobra.Command {
	command.Version = fmt.Sprintf("%s (%s, %s/%s)", buildinfo.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	command.SilenceUsage, command.SilenceErrors = true, true
	makeIntegerFlagsDecimal(command)
	return command
}

// Run executes the command line and returns the process's exit code. SIGINT and SIGTERM cancel the
// command's context. rewriteMessage adapts the commands that an error suggests.
func Run(root *cobra.Command, arguments []string, rewriteMessage func(string) string) int {
	root.SetArgs(arguments)
	var errorOutput io.Writer = os.Stderr
	if command, _, _ := root.Find(arguments); command.Annotations[daemonAnnotation] != "" {
		signal.Ignore(syscall.SIGPIPE)
		queued := logwriter.New(os.Stderr, 0, slog.New(slog.DiscardHandler))
		defer queued.Flush()
		errorOutput = queued
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintf(errorOutput, "%s: %s\n", root.Name(), rewriteMessage(err.Error()))
		return 1
	}
	return 0
}
