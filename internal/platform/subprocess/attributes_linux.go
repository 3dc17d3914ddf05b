package subprocess

import "syscall"

// NewAttributes returns the attributes of a child process that must not outlive this one. It has
// its own process group, so that Ctrl-C reaches only the parent, which stops its children in order.
func NewAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
