package overview_test

import (
	"context"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

// The leader is paused, and the other replicas fail until they have elected a new one.
func TestFetchLeavesTimeToAskAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 5 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		client := control.NewClient(nil, func(_ context.Context, address string) (net.Conn, error) {
			if address == "127.0.0.1:1" {
				<-ctx.Done()
			}
			return nil, syscall.ECONNREFUSED
		})
		defer client.Close()
		startTime := time.Now()
		_, err := overview.Fetch(ctx, client, []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"})
		if elapsed := time.Since(startTime); err == nil || elapsed > timeout/2 {
			t.Errorf("the error is %v after %v, expected one within half of the timeout %v", err, elapsed, timeout)
		}
	})
}
