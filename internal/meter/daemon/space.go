package daemon

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// minFreeSize covers the files of one round, each of which exists twice while it is replaced.
const minFreeSize = 4 << 20

// measureFreeSpace returns the bytes that an unprivileged user can write to new files on the file system of path.
func measureFreeSpace(path string) (uint64, error) {
	var usage unix.Statfs_t
	if err := unix.Statfs(path, &usage); err != nil {
		return 0, fmt.Errorf("measure the free space of %s: %w", path, err)
	}
	if usage.Files > 0 && usage.Ffree == 0 { // a file system without a limit of inodes reports none
		return 0, nil
	}
	return usage.Bavail * uint64(usage.Bsize), nil
}
