package client

import (
	"context"
	"time"

	"blindcohort/internal/platform/ctxtime"
)

// idleCallInterval is the time between the calls of [Request.OnIdle] during a long wait.
const idleCallInterval = time.Second

// Sleep returns after duration, or with an error when ctx is done. Meanwhile it calls onIdle, unless that is nil.
func Sleep(ctx context.Context, duration time.Duration, onIdle func(context.Context)) error {
	end := time.Now().Add(duration)
	for onIdle != nil && time.Until(end) > idleCallInterval {
		if err := ctxtime.Sleep(ctx, idleCallInterval); err != nil {
			return err
		}
		onIdle(ctx)
	}
	return ctxtime.Sleep(ctx, time.Until(end))
}
