package external

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Offsets in the kernel's struct seccomp_data.
const (
	numberOffset         = 0
	architectureOffset   = 4
	secondArgumentOffset = 24
)

// x32Bit marks the system call numbers of the x32 ABI, which are otherwise those of x86-64.
const x32Bit = 0x40000000

// groupCalls holds the numbers of the system calls that change a process group in one ABI.
type groupCalls struct{ architecture, setpgid, setsid uint32 }

// knownGroupCalls has the ABIs that one kernel can mix, because a learner need not have the meter's.
var knownGroupCalls = []groupCalls{
	{unix.AUDIT_ARCH_X86_64, 109, 112},
	{unix.AUDIT_ARCH_I386, 57, 66},
	{unix.AUDIT_ARCH_AARCH64, 154, 157},
	{unix.AUDIT_ARCH_ARM, 57, 66},
}

// runConfined calls work on a thread whose descendants can join no other process group than groupID. The meter stops that
// group at the end of a window, and a wrapper such as timeout(1) would otherwise start its own.
//
// The filter prevents accidents. It is no sandbox: the owner trusts a learner with the readings.
func runConfined(groupID int, work func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // never unlocked, so the thread exits with the goroutine
		if err := denyGroupChanges(groupID); err != nil {
			result <- fmt.Errorf("--learner needs a kernel with seccomp filters: %w", err)
		} else {
			result <- work()
		}
	}()
	return <-result
}

// denyGroupChanges installs the filter of [buildFilter] in the calling thread and its descendants.
func denyGroupChanges(groupID int) error {
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	filter := buildFilter(groupID)
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program))); errno != 0 {
		return errno
	}
	return nil
}

// buildFilter returns a program that makes setsid fail, and setpgid for any group but groupID. An ABI that is not in
// knownGroupCalls counts as the meter's own.
func buildFilter(groupID int) []unix.SockFilter {
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: architectureOffset}}
	for _, calls := range knownGroupCalls {
		block := buildCallFilter(calls, groupID)
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: calls.architecture, Jf: uint8(len(block))})
		filter = append(filter, block...)
	}
	return append(filter, buildCallFilter(groupCalls{setpgid: unix.SYS_SETPGID, setsid: unix.SYS_SETSID}, groupID)...)
}

// buildCallFilter returns the part of the program for one ABI. Every path through it returns.
func buildCallFilter(calls groupCalls, groupID int) []unix.SockFilter {
	groupOffset := uint32(secondArgumentOffset)
	if binary.NativeEndian.Uint16([]byte{0, 1}) == 1 {
		groupOffset += 4 // of the argument's low half
	}
	return []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: numberOffset},
		{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: ^uint32(x32Bit)},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: calls.setsid, Jt: 4},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: calls.setpgid, Jf: 2},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: groupOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(groupID), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
	}
}
