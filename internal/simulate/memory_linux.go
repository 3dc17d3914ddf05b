package simulate

import "golang.org/x/sys/unix"

// getMemorySize returns the machine's memory in bytes.
func getMemorySize() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // fails only for an invalid pointer
	return int64(info.Totalram) * int64(info.Unit)
}
