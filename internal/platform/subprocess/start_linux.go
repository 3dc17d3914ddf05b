package subprocess

import (
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a child's sleeps. After each system call or wakeup, the Go
// runtime's monitor thread polls 50 times with sleeps of 20 µs. It starts before any code of the program,
// so only inheritance can set its slack. The server's systemd unit has the same value.
const timerSlack = time.Millisecond

// Start starts command with timerSlack.
func Start(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if previous, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err == nil {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // a failure costs only CPU time
		defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(previous), 0, 0, 0) }()
	}
	return command.Start()
}
