package vfs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"blindcohort/internal/platform/ctxtime"
)

const lockRetryInterval = 25 * time.Millisecond

// WaitForLock takes the lock of a directory in [OS] as soon as no other process holds it.
func WaitForLock(ctx context.Context, directory string) (io.Closer, error) {
	for {
		lock, err := OS.Lock(directory)
		if !errors.Is(err, ErrLocked) {
			return lock, err
		}
		if cause := ctxtime.Sleep(ctx, lockRetryInterval); cause != nil {
			return nil, fmt.Errorf("%w: %w", cause, err)
		}
	}
}
