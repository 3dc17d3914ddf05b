package replica

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// getDirectoryID returns the device and the inode of directory, or "" if it is not on the real file system.
func getDirectoryID(directory string) string {
	var status unix.Stat_t
	if unix.Stat(directory, &status) != nil {
		return ""
	}
	return fmt.Sprintf("%d:%d", status.Dev, status.Ino)
}

// isSeparateTmpfs reports whether directory is in a tmpfs that does not hold dataDirectory, which may be missing.
// Another disk would not do, because a machine's volumes are often restored together.
func isSeparateTmpfs(directory, dataDirectory string) bool {
	var (
		fileSystem         unix.Statfs_t
		status, dataStatus unix.Stat_t
	)
	if unix.Statfs(directory, &fileSystem) != nil || fileSystem.Type != unix.TMPFS_MAGIC || unix.Stat(directory, &status) != nil {
		return false
	}
	return unix.Stat(dataDirectory, &dataStatus) != nil || dataStatus.Dev != status.Dev
}
