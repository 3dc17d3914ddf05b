package subprocess

import (
	"os/exec"
	"runtime"
)

// StartBound starts command with [NewAttributes] from a thread that outlives it, because Linux kills such a child when the
// thread that started it exits. If the start succeeds, onExit later receives the result of [exec.Cmd.Wait].
func StartBound(command *exec.Cmd, onExit func(error)) error {
	command.SysProcAttr = NewAttributes()
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		if started <- err; err == nil {
			onExit(command.Wait())
		}
	}()
	return <-started
}
