// Package secret erases the copies of a secret that its owner cannot reach: those on the stack, and
// those that the standard library leaves on the heap, such as AES key schedules and X25519 keys.
//
// The owner of a secret clears its own buffers, computes with the secret inside [Do], and calls
// [Collect] when it has dropped the secret. The program calls [EnableHeapErasure] at its start.
package secret

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
)

// runtimeSettings makes the garbage collector overwrite every object that it frees, and keeps it from
// moving a stack, which would leave the old one intact. The runtime reads both at start-up only.
const runtimeSettings = "clobberfree=1,gcshrinkstackoff=1"

// The stack that [Do] clears. It exceeds what the cryptographic packages use.
const (
	frameSize  = 32 << 10
	frameCount = 4
)

// isHeapErasureEnabled tests the end of GODEBUG, because the last value of a setting applies.
var isHeapErasureEnabled = strings.HasSuffix(os.Getenv("GODEBUG"), runtimeSettings)

// EnableHeapErasure executes the program again, in the same process and with the same arguments, so
// that the garbage collector overwrites what it frees. It returns nil if that has already happened.
func EnableHeapErasure() error {
	if isHeapErasureEnabled {
		return nil
	}
	executable, err := os.Executable()
	if err == nil {
		err = os.Setenv("GODEBUG", strings.TrimPrefix(os.Getenv("GODEBUG")+","+runtimeSettings, ","))
	}
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("restart with GODEBUG=%s: %w", runtimeSettings, err)
}

// Collect overwrites all unreachable heap objects. It does nothing without [EnableHeapErasure], so a
// process that simulates many meters does not pay for a collection per meter.
func Collect() {
	if isHeapErasureEnabled {
		runtime.GC()
	}
}

// Do calls work and then clears the stack that work has used.
func Do(work func() error) error {
	clearStack(frameCount) // grows the stack now, so that no secret is left in an outgrown one
	defer clearStack(frameCount)
	return work()
}

//go:noinline
func clearStack(remainingCount int) {
	var frame [frameSize]byte
	if remainingCount > 1 {
		clearStack(remainingCount - 1)
	}
	runtime.KeepAlive(&frame)
}
