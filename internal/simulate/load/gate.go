package load

import (
	"context"
	"sync/atomic"
	"time"

	"blindcohort/internal/platform/ctxtime"
)

// uploadGate holds encrypted uploads until the driver releases them, so that the servers set the rate
// of receipts, and not the meters' encryption.
type uploadGate struct {
	heldCount atomic.Int64 // meters that have reached the gate
	opened    chan struct{}
	// Set before opened is closed.
	openTime time.Time
	spread   time.Duration
}

// open spreads the uploads over the given time. Call it once.
func (g *uploadGate) open(spread time.Duration) {
	g.openTime, g.spread = time.Now(), spread
	close(g.opened)
}

// waitForRelease returns when the gate is open and the given fraction of the spread has passed.
func (g *uploadGate) waitForRelease(ctx context.Context, fraction float64) error {
	g.heldCount.Add(1)
	select {
	case <-g.opened:
		return ctxtime.Sleep(ctx, time.Until(g.openTime.Add(time.Duration(fraction*float64(g.spread)))))
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
