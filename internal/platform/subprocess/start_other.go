//go:build !linux

package subprocess

import "os/exec"

// Start starts command.
func Start(command *exec.Cmd) error { return command.Start() }
