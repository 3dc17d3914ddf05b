package client

import (
	"context"
	"net"
	"syscall"
	"time"

	"blindcohort/internal/platform/sendqueue"
)

// NewDialer returns a dialer with the socket options of the default [Options.Dial].
func NewDialer() *net.Dialer {
	// Keep-alive probes would cost 18 MB a month on an idle connection. Every request has a timeout instead.
	return &net.Dialer{KeepAlive: -1, Control: sendqueue.DelayAcknowledgments}
}

// newPausingDialer returns a [NewDialer] that waits for the permit of its context before it connects to an address.
func newPausingDialer() *net.Dialer {
	dialer := NewDialer()
	dialer.ControlContext = func(ctx context.Context, network, address string, socket syscall.RawConn) error {
		if permit, exists := ctx.Value(connectPermitKey{}).(chan struct{}); exists {
			select {
			case <-permit:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return dialer.Control(network, address, socket)
	}
	return dialer
}

// connectPermitKey is the context key of a channel that delivers a value unless [Request.OnIdle] is running. A dial to a name
// with several addresses connects to each in turn, and a server could time such a packet to measure the work in that call.
type connectPermitKey struct{}

// dialAddress opens the TCP connection of request, and calls its OnIdle every idleCallInterval meanwhile.
func (c *Client) dialAddress(ctx context.Context, request *Request, timeout time.Duration) (conn net.Conn, err error) {
	dialContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	dial := func(ctx context.Context) (net.Conn, error) {
		if request.keptDials != nil {
			return request.keptDials.dial(ctx, c, request)
		}
		return c.options.Dial(ctx, request.Address)
	}
	if request.OnIdle == nil {
		return dial(dialContext)
	}
	permit, done := make(chan struct{}), make(chan struct{})
	if request.keptDials != nil {
		permit = request.keptDials.permit
	}
	go func() {
		defer close(done)
		conn, err = dial(context.WithValue(dialContext, connectPermitKey{}, permit))
	}()
	timer := time.NewTimer(idleCallInterval)
	defer timer.Stop()
	for {
		select {
		case <-done:
			return conn, err
		case permit <- struct{}{}:
		case <-timer.C:
			request.OnIdle(ctx)
			timer.Reset(idleCallInterval)
		}
	}
}
