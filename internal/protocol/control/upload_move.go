package control

import (
	"context"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// Meters choose their replicas at random, so the slowest would end the uploads alone. The coordinator therefore moves queued
// meters to a replica that would finish earlier. journal/upload-balancing.md has the measurements.
const (
	// RouteUploadMove is a route of a shard, for the coordinator.
	RouteUploadMove protocol.Route = "POST /upload-moves"
	// UploadMoveInterval is the shortest time between two moves from one replica.
	UploadMoveInterval = 250 * time.Millisecond

	// minMoveCount is about what a slow replica completes during a move.
	minMoveCount = 32
	// A replica whose queues last for busySeconds has enough work for now, and the rates may still change.
	busySeconds = 2
	// Remaining times whose ratio is below minTimeRatio may differ by noise. The ratio grows as both replicas work.
	minTimeRatio = 1.5
	// Download queues whose ratio is below minLengthRatio may differ by noise.
	minLengthRatio = 2
	// An idle replica shows too low a rate. It counts as at least minAssumedRate, and the source's over maxRateRatio.
	minAssumedRate, maxRateRatio = 100, 4
	// startMoveCount meters may move to a replica whatever its rate is. Any more need evidence that meters can reach it.
	startMoveCount = 128
)

// UploadMove tells a replica to send meters to the replica at Address.
type UploadMove struct {
	// KeyRequestCount is the most of the next requests for the round key that move. The replica has spent nothing on those meters.
	KeyRequestCount int
	// DownloadCount is the most meters that move from the front of the download queue.
	DownloadCount int
	// Count is the most meters that move from the end of the upload queue. They repeat their proofs.
	Count   int
	Address string
}

// Code implements [wire.Message].
func (m *UploadMove) Code(c *wire.Codec) {
	c.Int(&m.KeyRequestCount)
	c.Int(&m.DownloadCount)
	c.Int(&m.Count)
	c.String(&m.Address)
}

// CountMeters returns the number of meters of all kinds.
func (m *UploadMove) CountMeters() int { return m.KeyRequestCount + m.DownloadCount + m.Count }

// NewRefusal returns the answer to a moved meter.
func (m *UploadMove) NewRefusal() error {
	return &protocol.Error{Code: protocol.Unavailable, Message: "another replica has a shorter queue", NextAddress: m.Address}
}

// ComputeUploadMove returns a move, without its address, that brings the two replicas closer to finishing together.
func ComputeUploadMove(source, target *ReplicaStatus) (move UploadMove) {
	sourceRate := max(float64(source.UploadRate), minAssumedRate)
	targetRate := max(float64(target.UploadRate), minAssumedRate, sourceRate/maxRateRatio)
	sourceSeconds, targetSeconds := float64(source.ConnectedUploadCount)/sourceRate, float64(target.ConnectedUploadCount)/targetRate
	if float64(target.countQueuedMeters()) > busySeconds*targetRate || sourceSeconds < minTimeRatio*targetSeconds {
		return move
	}
	surplus := (sourceSeconds - targetSeconds) / (1/sourceRate + 1/targetRate)
	// A move takes half of the surplus, because the previous one or that of a third replica may not have arrived.
	count := min(int(surplus/2), max(int(float64(target.UploadRate)*2*UploadMoveInterval.Seconds()), startMoveCount))
	if count = min(count, source.countQueuedMeters()); count >= minMoveCount {
		move.KeyRequestCount = min(count, source.QueuedPollCount)
		move.DownloadCount = min(count-move.KeyRequestCount, source.QueuedDownloadCount)
		move.Count = count - move.KeyRequestCount - move.DownloadCount
	}
	return move
}

func (s *ReplicaStatus) countQueuedMeters() int {
	return s.QueuedPollCount + s.QueuedDownloadCount + s.QueuedUploadCount
}

// ComputeCheckInMove is [ComputeUploadMove] for check-in, in which only downloads move. A target that has served
// fewer meters than source may have short queues only because meters cannot reach it.
func ComputeCheckInMove(source, target *ReplicaStatus) (move UploadMove) {
	targetLength := target.QueuedDownloadCount + target.QueuedHandshakeCount + max(target.DeferredCount-source.DeferredCount, 0)
	hasServedMore := target.BundleRequestCount-target.QueuedDownloadCount > source.BundleRequestCount-source.QueuedDownloadCount
	// A move takes half of the surplus, which is half of the difference.
	if count := (source.QueuedDownloadCount - targetLength) / 4; hasServedMore && count >= minMoveCount && source.QueuedDownloadCount >= minLengthRatio*targetLength {
		move.DownloadCount = count
	}
	return move
}

// SendUploadMove makes a replica perform move. Nothing depends on its success.
func (g Group) SendUploadMove(ctx context.Context, move UploadMove) error {
	return g.post(ctx, &move, RouteUploadMove)
}
