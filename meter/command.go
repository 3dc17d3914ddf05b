package meter

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"

	"blindcohort/internal/platform/subprocess"
)

// runSubcommand runs a subcommand of `blindcohort meter` in a child process, and returns its standard output, also with an
// error. Everything that reads the state's secrets runs there, because this process does not erase its memory.
func runSubcommand(name, stateDirectory string, flags ...string) ([]byte, error) {
	executable, err := subprocess.FindOwnExecutable()
	if err != nil {
		return nil, fmt.Errorf("meter: %w", err)
	}
	output, err := exec.Command(executable, append(append([]string{name, "--state=" + stateDirectory}, flags...), daemonMarker)...).Output()
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		return output, fmt.Errorf("meter: %s (%w)", bytes.TrimSpace(exit.Stderr), err)
	} else if err != nil {
		return nil, fmt.Errorf("meter: run the subcommand %s: %w", name, err)
	}
	return output, nil
}
