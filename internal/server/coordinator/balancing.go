package coordinator

import (
	"context"
	"math"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// balanceUploads moves meters from a shard's replica, which has just reported status, if another would finish much earlier.
// moveTime is the time of the last move from that replica.
func (m *monitor) balanceUploads(ctx context.Context, path replicaPath, status *control.ReplicaStatus, moveTime *time.Time) {
	if time.Since(*moveTime) < control.UploadMoveInterval || status.Group == control.CoordinatorGroup {
		return
	}
	planMove := m.planUploadMove
	if directive, _ := m.publisher.GetDirective(); directive.Announcement.Phase == protocol.PhaseCheckIn {
		planMove = m.planCheckInMove
	}
	if move := planMove(status); move.CountMeters() > 0 {
		*moveTime = time.Now()
		ctx, cancel := context.WithTimeout(ctx, control.UploadMoveInterval)
		defer cancel()
		_ = path.SendUploadMove(ctx, move) // the next poll shows a failure
	}
}

// planUploadMove returns the largest move from source.
func (m *monitor) planUploadMove(source *control.ReplicaStatus) (move control.UploadMove) {
	m.visitMoveTargets(source, func(target *control.ReplicaStatus, address string) {
		if candidate := control.ComputeUploadMove(source, target); candidate.CountMeters() > move.CountMeters() {
			move = candidate
			move.Address = address
		}
	})
	return move
}

// planCheckInMove prefers the target with the fewest connections, because a meter also uploads where it has checked in.
func (m *monitor) planCheckInMove(source *control.ReplicaStatus) (move control.UploadMove) {
	minConnectionCount := math.MaxInt
	m.visitMoveTargets(source, func(target *control.ReplicaStatus, address string) {
		if candidate := control.ComputeCheckInMove(source, target); candidate.CountMeters() > 0 && target.ConnectionCount < minConnectionCount {
			move, minConnectionCount = candidate, target.ConnectionCount
			move.Address = address
		}
	})
	return move
}

// visitMoveTargets calls visit for each replica of source's group that serves under the same directive, and has answered recently.
func (m *monitor) visitMoveTargets(source *control.ReplicaStatus, visit func(target *control.ReplicaStatus, address string)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	group := m.groups[source.Group]
	if group == nil {
		return
	}
	for index := range group.replicas {
		target := &group.replicas[index]
		if target.status.IsServing && target.status.Revision == source.Revision && time.Since(target.answerTime) <= control.UploadMoveInterval {
			visit(&target.status.ReplicaStatus, group.members[index].PublicAddress)
		}
	}
}
