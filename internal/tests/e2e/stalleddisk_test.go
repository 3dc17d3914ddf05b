package e2e_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server"
	"blindcohort/internal/tests/clustertest"
)

// stallingFS blocks every sync while its mutex is locked.
type stallingFS struct {
	vfs.FS
	mutex sync.RWMutex
}

type stallingFile struct {
	vfs.File
	fs *stallingFS
}

func (s *stallingFS) Create(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := s.FS.Create(path, mode)
	return stallingFile{file, s}, err
}

func (f stallingFile) Sync() error {
	f.fs.mutex.RLock()
	defer f.fs.mutex.RUnlock()
	return f.File.Sync()
}

// TestMetersLeaveAFollowerWhoseDiskStalls needs every meter in the roster, and stalls a follower of the
// shard at the first check-in. The follower still answers its leader and its meters.
func TestMetersLeaveAFollowerWhoseDiskStalls(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("takes over a minute under the race detector")
	}
	c, disks := &diskCluster{t: t}, map[*localcluster.Server]*stallingFS{}
	c.Cluster = clustertest.Start(t, clustertest.Options{EditEnvironment: func(member *localcluster.Server, environment *server.Environment) {
		disks[member] = &stallingFS{FS: environment.FS}
		environment.FS = disks[member]
	}})
	ctx, cancel := context.WithTimeout(c.NewContext(), 4*time.Minute)
	defer cancel()
	c.ctx = ctx

	shard := c.Layout.Groups[1]
	disk := disks[shard[(slices.Index(shard, c.findLeader(1))+1)%len(shard)]]
	stall := sync.OnceFunc(disk.mutex.Lock)
	defer disk.mutex.Unlock()
	defer stall()
	c.interceptRequests(func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
		if request.Route == protocol.RouteCheckIn {
			stall()
		}
		return send(ctx, request)
	})
	if summary := c.RunRound(ctx); summary.Outcome != control.Published {
		t.Errorf("summary is %+v, expected a result", summary)
	}
}
