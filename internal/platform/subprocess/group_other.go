//go:build !linux

package subprocess

import (
	"errors"
	"syscall"
)

// Group is a process group whose members cannot outlive this process. Only Linux has one.
type Group struct{}

// NewGroup fails.
func NewGroup([]string) (*Group, error) { return nil, errors.New("a bound process group needs Linux") }

// GetID returns 0.
func (*Group) GetID() int { return 0 }

// SendSignal has no effect.
func (*Group) SendSignal(syscall.Signal) {}

// LowerPriority has no effect.
func (*Group) LowerPriority() {}

// Close has no effect.
func (*Group) Close() {}
