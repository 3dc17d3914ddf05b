// Package spooltest puts a spool on a file system that can fail and lose power.
package spooltest

import (
	"context"
	"io"

	"blindcohort/internal/meter/spool"
	"blindcohort/internal/platform/vfs/memfs"
)

// FS implements [spool.FS] for one writer at a time.
type FS struct{ *memfs.FS }

// OpenForWriting implements [spool.FS].
func (f FS) OpenForWriting(path string) (spool.WritableFile, error) { return f.Open(path) }

// WaitForLock implements [spool.FS]. It fails instead of waiting.
func (f FS) WaitForLock(_ context.Context, directory string) (io.Closer, error) {
	return f.Lock(directory)
}
