package e2e_test

import (
	"context"
	"math"
	"net"
	"slices"
	"testing"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server"
	"blindcohort/internal/simulate/link"
	"blindcohort/internal/tests/clustertest"
)

// follower has the means to make one replica fall behind. Each method returns the function that repairs it.
type follower struct {
	disk     *stallingFS
	outbound *link.Link // the connections on which it sends to its peers
}

func (f *follower) stallDisk() (repair func()) {
	f.disk.mutex.Lock()
	return f.disk.mutex.Unlock
}

func (f *follower) cutOff() (repair func()) { return f.outbound.Partition() }

// TestFollowerThatFallsBehindEndsItsHeldRequests holds a meter's request on a follower, which meters can
// still reach. The meter must be told to move well before its request would time out.
func TestFollowerThatFallsBehindEndsItsHeldRequests(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*follower) func(){"stalled disk": (*follower).stallDisk, "cut off": (*follower).cutOff} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, followers := &diskCluster{t: t}, map[*localcluster.Server]*follower{}
			c.Cluster = clustertest.Start(t, clustertest.Options{EditEnvironment: func(member *localcluster.Server, environment *server.Environment) {
				f := &follower{&stallingFS{FS: environment.FS}, link.New(link.Config{})}
				dial := f.outbound.WrapDialer(func(ctx context.Context, _, address string) (net.Conn, error) { return control.DialTCP(ctx, address) })
				followers[member], environment.FS = f, f.disk
				environment.Dial = func(ctx context.Context, address string) (net.Conn, error) { return dial(ctx, "tcp", address) }
			}})
			c.ctx = c.NewContext()
			_, err := c.WaitForStatus(c.ctx, localcluster.HasCaughtUp)
			c.Check(err)
			shard := c.Layout.Groups[1]
			member := shard[(slices.Index(shard, c.findLeader(1))+1)%len(shard)]

			session, result := client.New(client.Options{TLS: c.Trust.NewClientTLS()}).NewSession([]string{member.PublicListenAddress}), make(chan error)
			defer session.Close()
			go func() {
				_, err := session.Try(c.ctx, client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{int64(math.MaxInt64), 0}, Wait: protocol.MaxWait})
				result <- err
			}()
			c.waitUntil("the request to be held", func() bool {
				status, err := c.Client.NewGroup(member.PeerListenAddress).GetReplicaStatus(c.ctx)
				return err == nil && status.RequestCount > 0
			})
			repair := fail(followers[member])
			c.AllowOneRound(c.ctx)
			if err := <-result; protocol.GetCode(err) != protocol.Unavailable {
				t.Errorf("the held request ended with error %v, expected status %d", err, protocol.Unavailable)
			}

			repair()
			c.Check(control.Retry(c.ctx, func() error {
				_, err := session.Try(c.ctx, client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{0, 0}})
				return err
			}))
		})
	}
}
