// Package ctxtime waits for a time that a context can cut short.
package ctxtime

import (
	"context"
	"time"
)

// Sleep waits for duration and returns nil, or returns the cause of ctx if that is done first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
