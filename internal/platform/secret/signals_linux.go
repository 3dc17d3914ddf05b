package secret

import (
	"os"

	"golang.org/x/sys/unix"
)

// blockSignals blocks every signal on the calling thread, except those that the runtime turns into a panic.
func blockSignals() error {
	var signals unix.Sigset_t
	for index := range signals.Val {
		signals.Val[index] = ^signals.Val[index]
	}
	signals.Val[0] &^= 1<<(unix.SIGSEGV-1) | 1<<(unix.SIGBUS-1) | 1<<(unix.SIGFPE-1)
	return os.NewSyscallError("rt_sigprocmask", unix.PthreadSigmask(unix.SIG_BLOCK, &signals, nil))
}
