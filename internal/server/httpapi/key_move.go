package httpapi

import (
	"sync/atomic"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// A moved request for the round key frees its active connection at once, so the next parked one follows it. The move takes the front
// of the queue, which shortens every wait as much as taking its end would. A meter that cannot reach the other replica
// returns to the end, and is not moved again before all others have had their turn.

// maxMovedAllowance excludes slow meters. On a new connection they would not be pending until their first signed record.
const maxMovedAllowance = protocol.MaxRetryGap

func (c *Call) hasMovableAllowance() bool {
	allowance := c.GetAllowance()
	return allowance != 0 && allowance <= maxMovedAllowance
}

// keyMove is the part of a [control.UploadMove] that applies to requests for the round key.
type keyMove struct {
	refusal        error
	expiry         time.Time
	remainingCount atomic.Int64
}

// MoveKeyRequests replaces the previous move.
func (b *DirectivePublisher) MoveKeyRequests(move control.UploadMove) {
	next := &keyMove{refusal: move.NewRefusal(), expiry: time.Now().Add(2 * control.UploadMoveInterval)}
	next.remainingCount.Store(int64(move.KeyRequestCount))
	b.keyMove.Store(next)
}

// CountQueuedPolls returns [control.ReplicaStatus.QueuedPollCount].
func (a *Admission) CountQueuedPolls() int { return a.queue.countPolls() }

// applyKeyMove returns the refusal of a request for the round key if it moves, and otherwise nil.
func (b *DirectivePublisher) applyKeyMove(call *Call) error {
	move, conn := b.keyMove.Load(), getMeterConn(call.request)
	if move == nil || conn == nil || !call.hasMovableAllowance() || time.Now().After(move.expiry) {
		return nil
	}
	if conn.admission.CountQueuedPolls() == 0 || move.remainingCount.Add(-1) < 0 {
		return nil
	}
	call.disconnect()
	return move.refusal
}
