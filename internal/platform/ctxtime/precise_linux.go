package ctxtime

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// sleepThread blocks the calling thread for duration, on a high-resolution timer of the kernel.
func sleepThread(duration time.Duration) {
	remaining := unix.NsecToTimespec(int64(duration))
	for duration > 0 && errors.Is(unix.Nanosleep(&remaining, &remaining), unix.EINTR) {
		duration = time.Duration(remaining.Nano())
	}
}
