package external

import (
	"os"

	"golang.org/x/sys/unix"
)

// hasUnreadInput reports whether pipe is known to hold a byte.
func hasUnreadInput(pipe *os.File) bool {
	size, err := unix.IoctlGetUint32(int(pipe.Fd()), unix.TIOCINQ)
	return err == nil && size > 0
}
