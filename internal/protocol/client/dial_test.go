package client

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestIdleCallsContinueDuringADialAndAHandshake(t *testing.T) {
	for name, dial := range map[string]func(context.Context, string) (net.Conn, error){
		"dial": func(ctx context.Context, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
		"handshake": func(context.Context, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, far) }() // until near is closed
			return near, nil
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			callCount := 0
			request := &Request{Address: "replica.invalid:1", OnIdle: func(context.Context) { callCount++ }}
			_, err := New(Options{TLS: &tls.Config{ServerName: "replica.invalid"}, Dial: dial}).connect(t.Context(), request, time.Minute, time.Minute)
			if err == nil || callCount < 59 {
				t.Errorf("a hung %s has ended with error %v after %d calls of OnIdle, expected one a second for a minute", name, err, callCount)
			}
		})
	}
}

// idleSocket is a [syscall.RawConn] without a descriptor.
type idleSocket struct{}

func (idleSocket) Control(func(uintptr)) error    { return nil }
func (idleSocket) Read(func(uintptr) bool) error  { return nil }
func (idleSocket) Write(func(uintptr) bool) error { return nil }

func TestDialerConnectsToNoFurtherAddressDuringAnIdleCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callTime = 600 * time.Millisecond
		start := time.Now()
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			time.Sleep(idleCallInterval + callTime/2) // until the first address refuses
			if err := newPausingDialer().ControlContext(ctx, "tcp4", address, idleSocket{}); err != nil || time.Since(start) != idleCallInterval+callTime {
				t.Errorf("the dialer connects after %v with error %v, expected the end of the call", time.Since(start), err)
			}
			return nil, io.EOF
		}
		request := &Request{OnIdle: func(context.Context) { time.Sleep(callTime) }}
		_, _ = New(Options{Dial: dial}).dialAddress(t.Context(), request, time.Minute) // returns the error of dial
	})
}

func TestMinRoundTripTimeExcludesIdleCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialTime time.Duration
		client := New(Options{TLS: &tls.Config{ServerName: "replica.invalid"}, Dial: func(context.Context, string) (net.Conn, error) {
			time.Sleep(dialTime)
			near, far := net.Pipe()
			return near, far.Close()
		}})
		for _, step := range []struct {
			dialTime, expected time.Duration
			onIdle             func(context.Context)
		}{
			{dialTime: 2 * time.Second, onIdle: func(context.Context) { time.Sleep(time.Minute) }},
			{dialTime: 3 * time.Second, expected: 3 * time.Second},
			{dialTime: 2 * time.Second, expected: 2 * time.Second},
			{dialTime: 9 * time.Second, expected: 2 * time.Second},
		} {
			dialTime = step.dialTime
			_, _ = client.connect(t.Context(), &Request{OnIdle: step.onIdle}, time.Hour, time.Hour) // only the TLS handshake fails
			if actual := client.GetMinRoundTripTime(); actual != step.expected {
				t.Errorf("the round trip is %v after a dial of %v, expected %v", actual, step.dialTime, step.expected)
			}
		}
	})
}
