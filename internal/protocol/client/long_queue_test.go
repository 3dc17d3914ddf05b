package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
)

// This test passes only while its bug shows. The bytes of an abandoned transfer delay every later packet of the meter.
func TestKnownIssueChargedMeterCannotConnectBehindALongQueue(t *testing.T) {
	const queueDelay = maxChargedSilence + 2*time.Second
	for _, isCharged := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			isAnswered := false
			dial := func(ctx context.Context, _ string) (net.Conn, error) {
				if err := ctxtime.Sleep(ctx, queueDelay); err != nil {
					return nil, err
				}
				isAnswered = true
				cancel()
				return nil, errors.New("the connection attempt was answered")
			}
			session := New(Options{Dial: dial}).NewSession([]string{"first.invalid:1", "second.invalid:1", "third.invalid:1"})
			session.IsCharged = isCharged
			if _, err := session.Send(ctx, Request{Route: protocol.RouteRecord, Arguments: []any{0}}); isAnswered == isCharged {
				t.Errorf("with IsCharged %v, isAnswered is %v and the error is %v; expected only an uncharged session to wait long enough", isCharged, isAnswered, err)
			}
		})
	}
}
