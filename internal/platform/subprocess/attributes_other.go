//go:build !linux

package subprocess

import "syscall"

// NewAttributes returns the default attributes: the child shares the terminal's signals, since
// only Linux can tie its life to its parent's.
func NewAttributes() *syscall.SysProcAttr { return nil }
