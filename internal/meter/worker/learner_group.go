package worker

import (
	"context"
	"sync"
	"syscall"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/platform/subprocess"
)

// The meter must be scheduled to stop a learner, and each runnable thread of that competes with it. The learner therefore has
// the lowest priority in the second half of its window, or in the last maxLowPriorityTime. It has the meter's before, so that
// other programs cannot starve it. journal/learner-priority.md compares the alternatives.
const (
	maxLowPriorityTime = time.Second
	// priorityInterval bounds the time for which a learner that starts late keeps the meter's priority.
	priorityInterval = 20 * time.Millisecond
)

// openLearnerWindow kills what an earlier window has left in group, and lets a new learner run in it. The result stops that.
// ctx has the window's deadline.
func openLearnerWindow(ctx context.Context, group *subprocess.Group) (closeWindow func()) {
	group.SendSignal(syscall.SIGKILL)
	ctx, cancel := context.WithCancel(ctx)
	var lowering sync.WaitGroup
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		remainingTime := time.Until(deadline)
		lowering.Go(func() {
			for delay := remainingTime - min(remainingTime/2, maxLowPriorityTime); ctxtime.Sleep(ctx, delay) == nil; delay = priorityInterval {
				group.LowerPriority()
			}
		})
	}
	return func() {
		group.SendSignal(syscall.SIGSTOP) // after SIGKILL, the release of its memory would run outside the window
		cancel()
		lowering.Wait()
	}
}
