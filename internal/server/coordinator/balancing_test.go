package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
)

func TestUploadsMoveOnlyToAnIdleReplicaThatServes(t *testing.T) {
	source := control.ReplicaStatus{Group: control.FormatShardGroup(0), IsServing: true, Revision: 5, QueuedUploadCount: 5000, ConnectedUploadCount: 9000, UploadRate: 900}
	for name, test := range map[string]struct {
		edit            func(*monitoredReplica)
		expectedAddress string
	}{
		"idle":             {func(*monitoredReplica) {}, "third"},
		"busy":             {func(r *monitoredReplica) { r.status.QueuedUploadCount = 2000 }, ""},
		"about to be busy": {func(r *monitoredReplica) { r.status.ConnectedUploadCount = 7000 }, ""},
		"busy with keys":   {func(r *monitoredReplica) { r.status.QueuedPollCount = 2000 }, ""},
		"slow":             {func(r *monitoredReplica) { r.status.ConnectedUploadCount, r.status.UploadRate = 3000, 300 }, ""},
		"fast":             {func(r *monitoredReplica) { r.status.ConnectedUploadCount, r.status.UploadRate = 9000, 2000 }, "third"},
		"restarted":        {func(r *monitoredReplica) { r.status.UploadRate = 0 }, "third"},
		"not served":       {func(r *monitoredReplica) { r.status.IsServing = false }, ""},
		"behind":           {func(r *monitoredReplica) { r.status.Revision-- }, ""},
		"silent":           {func(r *monitoredReplica) { r.answerTime = time.Now().Add(-time.Second) }, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			group := &monitoredGroup{
				members: []replica.Member{{PublicAddress: "first"}, {PublicAddress: "second"}, {PublicAddress: "third"}}, replicas: make([]monitoredReplica, 3),
			}
			for index, queueLength := range []int{source.QueuedUploadCount, 3000, 0} {
				status := control.MemberStatus{ReplicaStatus: source}
				status.QueuedUploadCount, status.ConnectedUploadCount = queueLength, queueLength+1000
				group.replicas[index].setStatus(time.Now(), status)
			}
			test.edit(&group.replicas[2])
			m := &monitor{groups: map[string]*monitoredGroup{source.Group: group}}
			if move := m.planUploadMove(&source); move.Address != test.expectedAddress || (move.Count > 0) != (move.Address != "") {
				t.Errorf("the third replica is %s: move is %+v, expected address %q", name, move, test.expectedAddress)
			}
		})
	}
}

func TestDownloadsMoveDuringCheckInToTheReachableReplicaWithFewerConnections(t *testing.T) {
	source := control.ReplicaStatus{Group: control.FormatShardGroup(0), IsServing: true, BundleRequestCount: 9000, QueuedDownloadCount: 6000}
	for name, test := range map[string]struct {
		edit     func(*control.MemberStatus)
		expected control.UploadMove
	}{
		"idle":             {func(*control.MemberStatus) {}, control.UploadMove{DownloadCount: 1500, Address: "third"}},
		"short queue":      {func(s *control.MemberStatus) { s.QueuedDownloadCount = 2000 }, control.UploadMove{DownloadCount: 1000, Address: "third"}},
		"more connections": {func(s *control.MemberStatus) { s.ConnectionCount = 12_000 }, control.UploadMove{DownloadCount: 1500, Address: "second"}},
		"similar queue":    {func(s *control.MemberStatus) { s.QueuedDownloadCount = 3500 }, control.UploadMove{DownloadCount: 1500, Address: "second"}},
		"busy cores":       {func(s *control.MemberStatus) { s.QueuedHandshakeCount = 3500 }, control.UploadMove{DownloadCount: 1500, Address: "second"}},
		"deferring":        {func(s *control.MemberStatus) { s.DeferredCount = 3500 }, control.UploadMove{DownloadCount: 1500, Address: "second"}},
		"unreached":        {func(s *control.MemberStatus) { s.BundleRequestCount = 0 }, control.UploadMove{DownloadCount: 1500, Address: "second"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			group := &monitoredGroup{
				members: []replica.Member{{PublicAddress: "first"}, {PublicAddress: "second"}, {PublicAddress: "third"}}, replicas: make([]monitoredReplica, 3),
			}
			for index, connectionCount := range []int{9000, 11_000, 10_000} {
				status := control.MemberStatus{ReplicaStatus: source}
				if status.ConnectionCount = connectionCount; index > 0 {
					status.QueuedDownloadCount = 0
				}
				group.replicas[index].setStatus(time.Now(), status)
			}
			test.edit(&group.replicas[2].status)
			m := &monitor{groups: map[string]*monitoredGroup{source.Group: group}}
			if move := m.planCheckInMove(&source); move != test.expected {
				t.Errorf("%s: move is %+v, expected %+v", name, move, test.expected)
			}
		})
	}
}
