package client

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"time"

	"blindcohort/internal/platform/sendqueue"
)

// keptDials holds the connection attempts of a charged session that have outlasted their timeouts, one per address. The session must try each
// replica within [protocol.MaxRetryGap], but its own earlier bytes can fill the link's queue, and delay every answer for longer than that.
type keptDials struct {
	attempts map[string]*dialAttempt
	answered chan *dialAttempt
	permit   chan struct{} // see connectPermitKey
}

type dialAttempt struct {
	address       string
	lifetime      context.Context
	cancel        context.CancelFunc
	conn          net.Conn
	roundTripTime time.Duration
}

func newKeptDials() *keptDials {
	return &keptDials{attempts: map[string]*dialAttempt{}, answered: make(chan *dialAttempt), permit: make(chan struct{})}
}

// dial starts an attempt for request, and returns the first connection of any attempt. If that is an earlier one's, it changes
// the address and the timeouts of request accordingly. The new attempt outlasts ctx unless another to its address is running.
func (k *keptDials) dial(ctx context.Context, client *Client, request *Request) (net.Conn, error) {
	current, failed := &dialAttempt{address: request.Address}, make(chan error, 1)
	parent, answered := ctx, k.answered
	if kept := k.attempts[current.address]; kept == nil || kept.lifetime.Err() != nil {
		parent, k.attempts[current.address] = context.WithoutCancel(ctx), current
	}
	current.lifetime, current.cancel = context.WithTimeout(parent, maxDialTimeout)
	go func() {
		defer current.cancel()
		start := time.Now()
		conn, err := client.options.Dial(current.lifetime, current.address)
		if err != nil {
			failed <- err
			return
		}
		// The kernel's measurement excludes the time until it repeated a lost SYN.
		current.conn, current.roundTripTime = conn, cmp.Or(sendqueue.MeasureRoundTripTime(conn), time.Since(start))
		select {
		case answered <- current:
		case <-current.lifetime.Done():
			_ = conn.Close() // it has carried nothing
		}
	}()
	select {
	case first := <-k.answered:
		if k.cancelAttempts(); first != current {
			request.Address, request.queueDelay = first.address, first.roundTripTime
		}
		return first.conn, nil
	case err := <-failed:
		return nil, err
	case <-ctx.Done():
		return nil, fmt.Errorf("dial %s: %w", current.address, ctx.Err())
	}
}

// cancelAttempts ends the kept attempts, and closes their connections. k may be nil.
func (k *keptDials) cancelAttempts() {
	if k == nil {
		return
	}
	for _, attempt := range k.attempts {
		attempt.cancel()
	}
	clear(k.attempts)
	k.answered = make(chan *dialAttempt) // a canceled attempt may still offer its connection
}
