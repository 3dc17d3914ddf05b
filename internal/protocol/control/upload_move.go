package control

import (
	"context"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// Meters choose their replicas at random, so the slowest would end the uploads alone. The coordinator therefore moves queued
// meters to a replica that is about to run out of work. journal/upload-balancing.md has the measurements.
const (
	// RouteUploadMove is a route of a shard, for the coordinator.
	RouteUploadMove protocol.Route = "POST /upload-moves"
	// UploadMoveInterval is the shortest time between two moves from one replica.
	UploadMoveInterval = 250 * time.Millisecond

	// minQueueGap is about what a slow replica completes during a move. A faster one keeps more of its queue.
	minQueueGap = 128
	// A replica with a queue of busyQueueLength has enough work for now.
	busyQueueLength = 1536
	// A move takes a part of the gap, because the previous moves have not arrived, and no more than a replica can complete.
	gapDivisor, maxMoveCount = 3, 500
)

// UploadMove tells a replica to send up to the last Count meters of its upload queue to the replica at Address.
type UploadMove struct {
	Count   int
	Address string
}

// Code implements [wire.Message].
func (m *UploadMove) Code(c *wire.Codec) {
	c.Int(&m.Count)
	c.String(&m.Address)
}

// ComputeMoveCount returns how many meters should move between two replicas with these values of [ReplicaStatus.QueuedUploadCount].
func ComputeMoveCount(sourceLength, targetLength int) int {
	if sourceLength-targetLength < minQueueGap || targetLength >= busyQueueLength {
		return 0
	}
	return min((sourceLength-targetLength)/gapDivisor, maxMoveCount)
}

// SendUploadMove makes a replica perform move. Nothing depends on its success.
func (g Group) SendUploadMove(ctx context.Context, move UploadMove) error {
	return g.post(ctx, &move, RouteUploadMove)
}
