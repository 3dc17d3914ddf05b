package daemon

import (
	"context"
	"fmt"
	"os"
	"os/exec"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/platform/subprocess"
)

// startSpooler starts the process of [Options.SpoolerCommand], if there is one, and hands standard input over to it. The
// meter does not react to its exit, whose time may depend on the readings.
func startSpooler(ctx context.Context, options *Options) (stop func(), err error) {
	if options.SpoolerCommand == nil {
		return func() {}, nil
	}
	command := exec.Command(options.SpoolerCommand[0], options.SpoolerCommand[1:]...)
	command.Stdin, command.Stderr = os.Stdin, os.Stderr
	if err := subprocess.StartBound(command, func(error) {}); err != nil {
		return nil, fmt.Errorf("start the reader of standard input: %w", err)
	}
	_ = os.Stdin.Close()                 // so that the source notices if the spooler exits
	_ = ctxtime.Sleep(ctx, windowLength) // the first refresh then finds the rows that are ready; the caller checks ctx
	return func() { _ = command.Process.Kill() }, nil
}
