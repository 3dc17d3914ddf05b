package coordinator

import (
	"context"
	"time"

	"blindcohort/internal/protocol/control"
)

// balanceUploads moves meters from a shard's replica, which has just reported status, if another has a much shorter queue.
// moveTime is the time of the last move from that replica.
func (m *monitor) balanceUploads(ctx context.Context, path replicaPath, status *control.ReplicaStatus, moveTime *time.Time) {
	if time.Since(*moveTime) < control.UploadMoveInterval {
		return
	}
	if move := m.planUploadMove(status); move.Count > 0 {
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
		// While both have many meters that are yet to reach their queues, the difference of those is noise.
		if 2*source.ConnectedUploadCount < 3*target.status.ConnectedUploadCount {
			continue
		}
		if count := control.ComputeMoveCount(source.QueuedUploadCount, target.status.QueuedUploadCount); count > move.Count {
			move = control.UploadMove{Count: count, Address: group.members[index].PublicAddress}
		}
	}
	return move
}
