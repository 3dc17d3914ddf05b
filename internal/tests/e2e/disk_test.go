package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/platform/vfs/faultfs"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server"
	"blindcohort/internal/tests/clustertest"
)

// diskCluster is a cluster whose disks can fail. A restart repairs a disk and loses its unsynced writes.
type diskCluster struct {
	*clustertest.Cluster
	t     *testing.T
	ctx   context.Context
	disks map[*localcluster.Server]*faultfs.FS
}

func TestDiskFaults(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("takes over a minute under the race detector")
	}
	c := &diskCluster{t: t, disks: map[*localcluster.Server]*faultfs.FS{}}
	c.Cluster = clustertest.Start(t, clustertest.Options{ExpectsServerFailures: true, EditEnvironment: func(member *localcluster.Server, environment *server.Environment) {
		c.disks[member] = faultfs.New(environment.FS)
		environment.FS = c.disks[member]
	}})
	c.ctx = c.NewContext()
	c.checkMinorityFailure()
	c.checkMajorityFailure()
}

// checkMinorityFailure fills the disk of the shard's leader and fails the coordinator leader's syncs,
// both in the middle of the uploads.
func (c *diskCluster) checkMinorityFailure() {
	coordinator, shard := c.findLeader(0), c.findLeader(1)
	var uploadCount atomic.Int64
	c.interceptRequests(func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
		if request.Route == protocol.RouteCiphertext && uploadCount.Add(1) == int64(len(c.Homes)/2) {
			c.disks[shard].SetWriteError(syscall.ENOSPC)
			c.disks[coordinator].SetSyncError(syscall.EIO)
		}
		return send(ctx, request)
	})
	if summary := c.RunRound(c.ctx); summary.Outcome != control.Published {
		c.t.Fatalf("summary is %+v, expected a result", summary)
	}
	c.restartAfterStop(coordinator, shard)
	_, err := c.WaitForStatus(c.ctx, localcluster.HasCaughtUp)
	c.Check(err)
}

// checkMajorityFailure fails the syncs of both followers before the first upload.
func (c *diskCluster) checkMajorityFailure() {
	var (
		leader           = c.findLeader(1)
		followers        []*localcluster.Server
		disks            []*faultfs.FS
		injection        sync.Once
		refusalCount     atomic.Int64
		receiptCount     atomic.Int64
		ciphertextVolume atomic.Int64
	)
	for _, member := range c.Layout.Groups[1] {
		if member != leader {
			followers, disks = append(followers, member), append(disks, c.disks[member])
		}
	}
	c.interceptRequests(func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
		if request.Route != protocol.RouteCiphertext {
			return send(ctx, request)
		}
		injection.Do(func() {
			for _, disk := range disks {
				disk.SetSyncError(syscall.EIO)
			}
			ciphertextVolume.Store(int64(len(request.Body[0]) * len(c.Homes)))
		})
		response, err := send(ctx, request)
		if err == nil && response.Status == http.StatusOK {
			receiptCount.Add(1)
		} else {
			refusalCount.Add(1)
		}
		return response, err
	})
	round := c.OpenRound(c.ctx)
	wait := c.StartHomes(c.ctx)
	c.waitUntil("uploads to fail", func() bool { return refusalCount.Load() >= 100 || receiptCount.Load() > 0 })
	time.Sleep(2 * time.Second)
	if count := receiptCount.Load(); count > 0 {
		c.t.Errorf("%d receipts were issued while only one replica could sync", count)
	}
	c.restartAfterStop(followers...)
	summary := c.WaitForSummary(c.ctx, round)
	wait()
	c.CheckTotals(c.ctx, summary)
	if summary.Outcome != control.Published {
		c.t.Errorf("summary is %+v, expected a result", summary)
	}

	for _, member := range c.Layout.Groups[1] {
		c.waitUntil(member.GetName()+" to delete the round's ciphertexts", func() bool {
			status, err := c.Client.NewGroup(member.PeerListenAddress).GetReplicaStatus(c.ctx)
			return err == nil && status.Round > round && measureDirectory(member.DataDirectory) < ciphertextVolume.Load()/2
		})
	}
}

func (c *diskCluster) interceptRequests(intercept func(context.Context, *client.Request, client.Sender) (client.Response, error)) {
	for _, home := range c.Homes {
		home.Config.Network.Intercept = intercept
	}
}

func (c *diskCluster) findLeader(groupIndex int) (leader *localcluster.Server) {
	c.waitUntil("a leader", func() bool {
		for _, leader = range c.Layout.Groups[groupIndex] {
			if status, err := c.Client.NewGroup(leader.PeerListenAddress).GetReplicaStatus(c.ctx); err == nil && status.IsLeader {
				return true
			}
		}
		return false
	})
	return leader
}

// restartAfterStop requires that each server stops by itself, and starts it again.
func (c *diskCluster) restartAfterStop(members ...*localcluster.Server) {
	for _, member := range members {
		c.waitUntil(member.GetName()+" to stop", func() bool {
			_, err := c.Client.NewGroup(member.PeerListenAddress).GetReplicaStatus(c.ctx)
			return errors.Is(err, syscall.ECONNREFUSED)
		})
		c.StopServer(member)
		c.StartServer(member)
	}
}

func (c *diskCluster) waitUntil(subject string, isDone func() bool) {
	c.t.Helper()
	c.Check(control.Retry(c.ctx, func() error {
		if !isDone() {
			return fmt.Errorf("waiting for %s", subject)
		}
		return nil
	}))
}

// measureDirectory returns the total size of the files under path, ignoring those deleted meanwhile.
func measureDirectory(path string) (size int64) {
	_ = filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}
