package worker

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

const (
	// A read is blocked after defaultIdleTickLimit ticks without progress. A ticker drops the ticks of a stopped
	// process, so they measure running time.
	progressInterval     = 100 * time.Millisecond
	defaultIdleTickLimit = 20
	// maxBlockedReadCount limits the threads that blocked reads occupy. The worker then exits, and is replaced.
	maxBlockedReadCount = 16
)

var errReadBlocked = errors.New("a read of the file does not return; check its file system")

// progressContext records the calls of Err, which the reader makes about once per millisecond of work.
type progressContext struct {
	context.Context //nolint:containedctx // it is a derived context
	hasProgress     atomic.Bool
}

func (c *progressContext) Err() error {
	c.hasProgress.Store(true)
	return c.Context.Err()
}

// readMonitor abandons blocked reads, because a system call cannot be canceled.
type readMonitor struct{ runningCount atomic.Int32 }

// runRead returns the result of read, however slow that is, or [errReadBlocked]. In the latter case, read may
// still write to the variables that it has captured.
func (m *readMonitor) runRead(ctx context.Context, idleTickLimit int, read func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	monitored, result := &progressContext{Context: ctx}, make(chan error, 1)
	m.runningCount.Add(1)
	go func() {
		defer m.runningCount.Add(-1)
		result <- catchPanic(func() error { return read(monitored) })
	}()
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for idleTickCount := 0; idleTickCount < idleTickLimit; {
		select {
		case err := <-result:
			return err
		case <-ticker.C:
			if idleTickCount++; monitored.hasProgress.Swap(false) {
				idleTickCount = 0
			}
		}
	}
	return errReadBlocked
}
