//go:build !linux

package localcluster

import "syscall"

// NewChildAttributes returns the default attributes: the child shares the terminal's signals, since
// only Linux can tie its life to its parent's.
func NewChildAttributes() *syscall.SysProcAttr { return nil }
