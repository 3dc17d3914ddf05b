package ctxtime

import (
	"context"
	"time"
)

// preciseSleepTime is the last part of [SleepUntil], which the kernel times and a context cannot cut short.
const preciseSleepTime = 20 * time.Millisecond

// SleepUntil returns at end, or returns the cause of ctx if that is done first. When it returns does not
// depend on when it was called. With [Sleep] it does: the runtime waits whole milliseconds from the call,
// so the excess discloses the duration of the work before it, modulo a millisecond.
func SleepUntil(ctx context.Context, end time.Time) error {
	// Linux extends a wait by up to 0.5% of its length, which must stay below preciseSleepTime.
	for time.Until(end) > preciseSleepTime {
		if err := Sleep(ctx, min(time.Until(end)-preciseSleepTime, time.Second)); err != nil {
			return err
		}
	}
	sleepThread(time.Until(end))
	time.Sleep(time.Until(end)) // returns at once, except on a test's fake clock
	return nil
}
