package coordinator

import (
	"context"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// Meters choose their replicas at random, so the slowest would end check-in alone. Its backlog waits for the TLS handshake, and
// has cost it almost nothing yet. journal/check-in-tail.md has the measurements.
const (
	// minHandshakeExcess is about what a slow replica completes between two polls.
	minHandshakeExcess = 64
	// maxQueueStatusAge limits the age of a status that counts, and the time of a move.
	maxQueueStatusAge = 5 * pollInterval
)

// balanceHandshakes moves meters from a shard's replica, which has just reported status, if others have shorter queues during check-in.
func (m *monitor) balanceHandshakes(ctx context.Context, path replicaPath, status *control.ReplicaStatus) {
	if directive, _ := m.publisher.GetDirective(); directive.Announcement.Phase != protocol.PhaseCheckIn || status.Group == control.CoordinatorGroup {
		return
	}
	if move := m.planHandshakeMove(status); move.Count > 0 {
		ctx, cancel := context.WithTimeout(ctx, maxQueueStatusAge)
		defer cancel()
		_ = path.SendHandshakeMove(ctx, move) // the next poll shows a failure
	}
}

// planHandshakeMove shortens the queue of source to the mean of its own and those of the replicas that have served more meters. One that
// has served fewer may have an empty queue only because meters cannot reach it.
func (m *monitor) planHandshakeMove(source *control.ReplicaStatus) control.HandshakeMove {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	group := m.groups[source.Group]
	if group == nil {
		return control.HandshakeMove{}
	}
	totalLength, replicaCount := source.QueuedHandshakeCount, 1
	for index := range group.replicas {
		target := &group.replicas[index]
		if status := &target.status; status.IsServing && status.Round == source.Round && status.BundleRequestCount > source.BundleRequestCount &&
			status.DeferredCount <= source.DeferredCount+minHandshakeExcess && time.Since(target.answerTime) <= maxQueueStatusAge {
			totalLength, replicaCount = totalLength+status.QueuedHandshakeCount, replicaCount+1
		}
	}
	// The lengths of equally busy replicas differ by chance, and a move between those would only add connections.
	excess := source.QueuedHandshakeCount - totalLength/replicaCount
	if excess < max(minHandshakeExcess, source.QueuedHandshakeCount/5) {
		return control.HandshakeMove{}
	}
	return control.HandshakeMove{Count: excess}
}
