package vfs

import (
	"cmp"
	"fmt"
	"io/fs"
	"syscall"
)

// RewriteFile is [WriteFileAtomic] on [OS] for a file that keeps the permissions, the owner and the group of original.
// If the process may not assign those, the file is unchanged.
func RewriteFile(path string, content []byte, original fs.FileInfo) error {
	status := original.Sys().(*syscall.Stat_t)
	return ReplaceFile(OS, path, Buffered, func(file File) error {
		if err := cmp.Or(file.(osFile).Chown(int(status.Uid), int(status.Gid)), file.(osFile).Chmod(original.Mode().Perm())); err != nil {
			return fmt.Errorf("keep owner %d, group %d and mode %#o: %w", status.Uid, status.Gid, original.Mode().Perm(), err)
		}
		return writeAndSync(file, [][]byte{content})
	})
}
