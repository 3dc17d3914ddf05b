package external

import (
	"encoding/binary"
	"testing"

	"golang.org/x/sys/unix"
)

// runFilter interprets the instructions that [buildFilter] uses, because one machine cannot make the calls of every ABI.
func runFilter(t *testing.T, filter []unix.SockFilter, architecture, number uint32, secondArgument uint64) uint32 {
	data := make([]byte, 64)
	binary.NativeEndian.PutUint32(data, number)
	binary.NativeEndian.PutUint32(data[4:], architecture)
	binary.NativeEndian.PutUint64(data[24:], secondArgument)
	for index, value := 0, uint32(0); ; index++ {
		switch instruction := filter[index]; instruction.Code {
		case unix.BPF_LD | unix.BPF_W | unix.BPF_ABS:
			value = binary.NativeEndian.Uint32(data[instruction.K:])
		case unix.BPF_ALU | unix.BPF_AND | unix.BPF_K:
			value &= instruction.K
		case unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K:
			if value == instruction.K {
				index += int(instruction.Jt)
			} else {
				index += int(instruction.Jf)
			}
		case unix.BPF_RET | unix.BPF_K:
			return instruction.K
		default:
			t.Fatalf("instruction %d has the unknown code %#x", index, instruction.Code)
		}
	}
}

func TestFilterDeniesOnlyGroupChangesInEveryABI(t *testing.T) {
	const groupID = 1234
	filter := buildFilter(groupID)
	for name, abi := range map[string]struct{ architecture, firstNumber, setpgid, setsid uint32 }{
		"x86-64":  {unix.AUDIT_ARCH_X86_64, 0, 109, 112},
		"x32":     {unix.AUDIT_ARCH_X86_64, 1 << 30, 109, 112},
		"i386":    {unix.AUDIT_ARCH_I386, 0, 57, 66},
		"arm64":   {unix.AUDIT_ARCH_AARCH64, 0, 154, 157},
		"ARMv7":   {unix.AUDIT_ARCH_ARM, 0, 57, 66},
		"unknown": {unix.AUDIT_ARCH_RISCV64, 0, unix.SYS_SETPGID, unix.SYS_SETSID},
	} {
		for number := range uint32(512) {
			for _, argument := range []uint64{0, groupID} {
				isAllowed := runFilter(t, filter, abi.architecture, abi.firstNumber+number, argument) == unix.SECCOMP_RET_ALLOW
				if isDenied := number == abi.setsid || number == abi.setpgid && argument != groupID; isAllowed == isDenied {
					t.Errorf("%s: call %d with the argument %d is allowed: %t, expected the opposite", name, number, argument, isAllowed)
				}
			}
		}
	}
}
