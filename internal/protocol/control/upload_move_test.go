package control

import "testing"

func TestMovePrefersKeyRequestsAndFollowsTheTargetsRate(t *testing.T) {
	fast := ReplicaStatus{ConnectedUploadCount: 3000, QueuedUploadCount: 2000, UploadRate: 3000}
	for name, test := range map[string]struct {
		source, target ReplicaStatus
		expected       UploadMove
	}{
		"parked meters":         {ReplicaStatus{ConnectedUploadCount: 5000, QueuedPollCount: 4000, UploadRate: 1000}, fast, UploadMove{KeyRequestCount: 1500}},
		"both queues":           {ReplicaStatus{ConnectedUploadCount: 5000, QueuedPollCount: 500, QueuedUploadCount: 3000, UploadRate: 1000}, fast, UploadMove{KeyRequestCount: 500, Count: 1000}},
		"queued downloads":      {ReplicaStatus{ConnectedUploadCount: 5000, QueuedDownloadCount: 900, QueuedUploadCount: 3000, UploadRate: 1000}, fast, UploadMove{DownloadCount: 900, Count: 600}},
		"target with downloads": {ReplicaStatus{ConnectedUploadCount: 9000, QueuedUploadCount: 4000, UploadRate: 300}, ReplicaStatus{ConnectedUploadCount: 3000, QueuedDownloadCount: 3000, UploadRate: 1000}, UploadMove{}},
		"computing meters":      {ReplicaStatus{ConnectedUploadCount: 5000, UploadRate: 1000}, fast, UploadMove{}},
		"unproven target":       {ReplicaStatus{ConnectedUploadCount: 9000, QueuedPollCount: 4000, UploadRate: 3000}, ReplicaStatus{}, UploadMove{KeyRequestCount: startMoveCount}},
		"start of a phase":      {ReplicaStatus{ConnectedUploadCount: 13000, QueuedPollCount: 12000}, ReplicaStatus{ConnectedUploadCount: 13000, QueuedPollCount: 9000, UploadRate: 900}, UploadMove{}},
	} {
		if move := ComputeUploadMove(&test.source, &test.target); move != test.expected {
			t.Errorf("%s: the move is %+v, expected %+v", name, move, test.expected)
		}
	}
}
