// Package ctxtime waits for a time that a context can cut short.
package ctxtime

import (
	"context"
	"time"
)

// Sleep waits for duration and returns nil, or returns the cause of ctx if that is done first.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 { // under testing/synctest, such a timer can crash the race detector
		return context.Cause(ctx)
	}
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
