// Package secret erases the copies of a secret that its owner cannot reach: those on the stack and in
// registers, and those that the standard library leaves on the heap, such as AES key schedules and X25519 keys.
//
// The owner of a secret clears its own buffers, computes with the secret inside [RunWithErasure], and calls
// [EraseFreedMemory] when it has dropped the secret. The program calls [EnableHeapErasure] at its start.
package secret

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
)

// The runtime reads these settings at start-up only.
const (
	// stackSetting keeps the garbage collector from moving a stack, which would leave the old one intact.
	stackSetting = "gcshrinkstackoff=1"
	// runtimeSettings also makes it overwrite every object that it frees.
	runtimeSettings = "clobberfree=1," + stackSetting
)

// bindingVariable makes the dynamic linker of a program with cgo bind all functions at start-up. Binding one at its first
// call saves the registers on the thread's stack, and an exiting thread of [RunWithErasure] can make such a call.
const bindingVariable = "LD_BIND_NOW"

// The stack that [RunWithErasure] clears. It exceeds what the cryptographic packages use.
const (
	frameSize  = 32 << 10
	frameCount = 4
)

// Both test the end of GODEBUG, because the last value of a setting applies.
var (
	isStackErasureEnabled = strings.HasSuffix(os.Getenv("GODEBUG"), stackSetting)
	isHeapErasureEnabled  = strings.HasSuffix(os.Getenv("GODEBUG"), runtimeSettings) && os.Getenv(bindingVariable) != ""
)

// init keeps [RunWithErasure] off the main thread, which cannot exit.
func init() {
	if isStackErasureEnabled {
		runtime.LockOSThread()
	}
}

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
		err = os.Setenv(bindingVariable, "1")
	}
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("restart with GODEBUG=%s: %w", runtimeSettings, err)
}

// IsHeapErasureEnabled reports whether [EnableHeapErasure] has taken effect.
func IsHeapErasureEnabled() bool { return isHeapErasureEnabled }

// EraseFreedMemory overwrites all unreachable heap objects. It does nothing without [EnableHeapErasure], so a
// process that simulates many meters does not pay for a collection per meter.
func EraseFreedMemory() {
	if isHeapErasureEnabled {
		runtime.GC()
	}
}

// RunWithErasure calls work, and leaves nothing of it on a stack or in a register. Without [EnableHeapErasure] it only
// calls work, so a process that simulates many meters pays for neither a thread nor a large stack.
//
// The kernel delivers a signal by copying the thread's registers to a stack that no Go code can clear, and
// the runtime preempts goroutines with signals. work therefore runs on a thread that blocks signals and then
// exits. A panic of work ends the program. A goroutine that work starts must call Do itself.
func RunWithErasure(work func() error) error {
	if !isStackErasureEnabled {
		return work()
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // never unlocked, so the thread exits with the goroutine
		err := blockSignals()
		if err == nil {
			clearStack(frameCount) // grows the stack now, so that no secret is left in an outgrown one
			err = work()
			clearStack(frameCount)
		}
		result <- err
	}()
	return <-result
}

//go:noinline
func clearStack(remainingCount int) {
	var frame [frameSize]byte
	if remainingCount > 1 {
		clearStack(remainingCount - 1)
	}
	runtime.KeepAlive(&frame)
}
