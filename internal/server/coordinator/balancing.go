package coordinator

import (
	"context"
	"time"

	"blindcohort/internal/protocol/control"
)

// balanceUploads moves meters from a shard's replica, which has just reported status, if another would finish much earlier.
// moveTime is the time of the last move from that replica.
func (m *monitor) balanceUploads(ctx context.Context, path replicaPath, status *control.ReplicaStatus, moveTime *time.Time) {
	if time.Since(*moveTime) < control.UploadMoveInterval {
		return
	}
	if move := m.planUploadMove(status); move.CountMeters() > 0 {
		*moveTime = time.Now()
		ctx, cancel := context.WithTimeout(ctx, control.UploadMoveInterval)
		defer cancel()
		_ = path.SendUploadMove(ctx, move) // the next poll shows a failure
	}
}

// planUploadMove returns the largest move from source to a replica that serves under the same directive, and has answered recently.
func (m *monitor) planUploadMove(source *control.ReplicaStatus) (move control.UploadMove) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	group := m.groups[source.Group]
	if group == nil {
		return move
	}
	for index := range group.replicas {
		target := &group.replicas[index]
		if !target.status.IsServing || target.status.Revision != source.Revision || time.Since(target.answerTime) > control.UploadMoveInterval {
			continue
		}
		if candidate := control.ComputeUploadMove(source, &target.status.ReplicaStatus); candidate.CountMeters() > move.CountMeters() {
			move = candidate
			move.Address = group.members[index].PublicAddress
		}
	}
	return move
}
