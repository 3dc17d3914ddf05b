package httpapi

import (
	"context"
	"errors"
	"time"

	"blindcohort/internal/protocol/control"
)

// A moved meter stays pending for movedRoundTripCount round trips and movedTimeoutMargin, in which its hello reaches the next replica.
const (
	movedRoundTripCount = 3
	movedTimeoutMargin  = 200 * time.Millisecond
)

var errHandshakeMoved = errors.New("the connection was moved to another replica")

// ServeHandshakeMove is the handler of [control.RouteHandshakeMove].
func (a *Admission) ServeHandshakeMove(ctx context.Context, call *Call) error {
	var move control.HandshakeMove
	if err := call.ReadMessage(ctx, control.MaxMessageSize, &move); err != nil {
		return err
	}
	a.moveHandshakes(move.Count)
	return nil
}

func (a *Admission) moveHandshakes(maxCount int) {
	for range maxCount {
		select {
		case a.handshakeMoves <- struct{}{}:
		default:
			return
		}
	}
}

func (c *meterConn) recordMove() {
	c.progress.recordMove(movedRoundTripCount*c.admission.congestion.measureRoundTripTime(c.Conn) + movedTimeoutMargin)
}

// deferImmediately answers the hello of c with the shortest deferral, and closes c.
func (c *meterConn) deferImmediately() {
	a := c.admission
	if publisher := a.publisher.Load(); publisher != nil {
		current, _ := publisher.watch.Get()
		current.counts.deferredConnectionCount.Add(1)
	}
	c.recordMove()
	c.sendDeferral(time.Millisecond)
	_ = c.Close()
}
