package e2e_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server"
	"blindcohort/internal/server/overview"
	"blindcohort/internal/simulate/link"
	"blindcohort/internal/tests/clustertest"
)

// linkRecoveryTimeout bounds the time in which the coordinator must reach every replica again.
const linkRecoveryTimeout = 15 * time.Second

// machineCluster places replica i+1 of every group on machine i.
type machineCluster struct {
	diskCluster
	links [3][3]*link.Link // by the machine that accepts, and the machine that dials
	// shardLinks carry the connections from the coordinator to the shard, by the machine that dials.
	shardLinks [3]*link.Link
	// dropsLargeWrites applies to the connections from the coordinator to the shard, and is indexed like links.
	dropsLargeWrites [3][3]atomic.Bool
}

// machineRoles holds the indexes of the three machines.
type machineRoles struct{ coordinatorLeader, shardLeader, other int }

func startMachineCluster(t *testing.T) *machineCluster {
	c := &machineCluster{diskCluster: diskCluster{t: t}}
	for target := range c.links {
		c.shardLinks[target] = link.New(link.Config{})
		for source := range c.links[target] {
			c.links[target][source] = link.New(link.Config{})
		}
	}
	var serversByAddress sync.Map
	c.Cluster = clustertest.Start(t, clustertest.Options{EditEnvironment: func(member *localcluster.Server, environment *server.Environment) {
		environment.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			value, _ := serversByAddress.Load(address)
			target, hasStarted := value.(*localcluster.Server)
			if !hasStarted {
				return nil, syscall.ECONNREFUSED
			}
			dial := c.links[target.ID-1][member.ID-1].WrapDialer(new(net.Dialer).DialContext)
			if member.Group == control.CoordinatorGroup && target.Group != member.Group {
				conn, err := c.shardLinks[member.ID-1].WrapDialer(dial)(ctx, "tcp", address)
				if err != nil {
					return nil, err
				}
				return &sizeLimitedConn{Conn: conn, dropsLargeWrites: &c.dropsLargeWrites[target.ID-1][member.ID-1]}, nil
			}
			return dial(ctx, "tcp", address)
		}
		serversByAddress.Store(member.PeerListenAddress, member)
	}})
	c.ctx = c.NewContext()
	return c
}

// separateLeaders restarts the shard's leader until it is on another machine than the coordinator's.
func (c *machineCluster) separateLeaders() machineRoles {
	for {
		_, err := c.WaitForStatus(c.ctx, localcluster.HasCaughtUp)
		c.Check(err)
		coordinator, shard := c.findLeader(0), c.findLeader(1)
		if coordinator.ID != shard.ID {
			return machineRoles{int(coordinator.ID - 1), int(shard.ID - 1), int(5 - coordinator.ID - shard.ID)}
		}
		c.StopServer(shard)
		c.StartServer(shard)
	}
}

// expectCompleteStatus requires that an operator who cannot reach the coordinator's leader soon gets a
// status in which every replica has answered.
func (c *machineCluster) expectCompleteStatus(roles machineRoles) {
	ctx, cancel := context.WithTimeout(c.ctx, linkRecoveryTimeout)
	defer cancel()
	addresses := slices.Delete(localcluster.ListPeerAddresses(c.Layout.Groups[0]), roles.coordinatorLeader, roles.coordinatorLeader+1)
	c.Check(control.Retry(ctx, func() error {
		report, err := overview.Fetch(ctx, c.Client, addresses)
		if err != nil {
			return err
		}
		for _, member := range overview.ListReplicas(report.Status) {
			if member.Error != "" {
				return protocol.Errorf(protocol.Unavailable, "replica %d of %s: %s", member.ID, member.Group, member.Error)
			}
		}
		return nil
	}))
}

// TestRoundCompletesDespiteOneFailedLink cuts a link at the first request of a route, and repairs it only
// after the round.
func TestRoundCompletesDespiteOneFailedLink(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("runs one round for each of seven faults")
	}
	betweenLeaders := func(r machineRoles) [][2]int {
		return [][2]int{{r.coordinatorLeader, r.shardLeader}, {r.shardLeader, r.coordinatorLeader}}
	}
	for name, test := range map[string]struct {
		route     protocol.Route
		listLinks func(machineRoles) [][2]int // pairs of source and target
	}{
		"between the leaders in check-in":       {protocol.RouteCheckIn, betweenLeaders},
		"between the leaders in key generation": {protocol.RouteMessage, betweenLeaders},
		"between the leaders in upload":         {protocol.RouteCiphertext, betweenLeaders},
		"from the coordinator's leader to the shard's in upload": {protocol.RouteCiphertext, func(r machineRoles) [][2]int {
			return betweenLeaders(r)[:1]
		}},
		"from the shard's leader to the coordinator's in upload": {protocol.RouteCommitment, func(r machineRoles) [][2]int {
			return betweenLeaders(r)[1:]
		}},
		"between the coordinator's leader and the third machine after the seal": {protocol.RouteRange, func(r machineRoles) [][2]int {
			return [][2]int{{r.coordinatorLeader, r.other}, {r.other, r.coordinatorLeader}}
		}},
		"between the shard's leader and the third machine in upload": {protocol.RouteCommitment, func(r machineRoles) [][2]int {
			return [][2]int{{r.shardLeader, r.other}, {r.other, r.shardLeader}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startMachineCluster(t)
			roles := c.separateLeaders()
			cutLinks := sync.OnceFunc(func() {
				for _, pair := range test.listLinks(roles) {
					t.Cleanup(c.links[pair[1]][pair[0]].Partition())
				}
			})
			for _, home := range c.Homes {
				home.Config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
					if request.Route == test.route {
						cutLinks()
					}
					return send(ctx, request)
				}
			}
			summary := c.RunRound(c.ctx)
			if summary.Outcome != control.Published || summary.ReceiptCount != len(c.Homes) {
				t.Errorf("summary is %+v, expected a result from all %d homes", summary, len(c.Homes))
			}
			t.Logf("phases: %v", summary.Phases)
			c.expectCompleteStatus(roles)
		})
	}
}

func TestRoundCompletesWhileTheLeaderCannotReachTheShard(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("runs a round")
	}
	c := startMachineCluster(t)
	leaderIndex := int(c.findLeader(0).ID - 1)
	t.Cleanup(c.shardLinks[leaderIndex].Partition())
	if summary := c.RunRound(c.ctx); summary.Outcome != control.Published {
		t.Errorf("summary is %+v, expected a result", summary)
	}
	c.expectCompleteStatus(machineRoles{coordinatorLeader: leaderIndex})
}

// sizeLimitedConn simulates an MTU black hole: after a write that needs a full packet, the peer receives nothing more.
type sizeLimitedConn struct {
	net.Conn
	dropsLargeWrites *atomic.Bool
	isStalled        atomic.Bool
}

func (c *sizeLimitedConn) Write(data []byte) (int, error) {
	const maxPacketSize = 1400
	if c.isStalled.Load() || len(data) > maxPacketSize && c.dropsLargeWrites.Load() {
		c.isStalled.Store(true)
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// Every path drops large packets at first, which the status must report. Then only the link between the leaders does.
func TestRoundCompletesDespiteALinkThatDropsLargePackets(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("runs a round")
	}
	c := startMachineCluster(t)
	roles := c.separateLeaders()
	for target := range c.dropsLargeWrites {
		for source := range c.dropsLargeWrites[target] {
			c.dropsLargeWrites[target][source].Store(true)
		}
	}
	var repair sync.WaitGroup
	repair.Go(func() {
		ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
		defer cancel()
		_, err := c.WaitForStatus(ctx, func(status *control.Status) bool {
			return strings.Contains(status.WaitingFor, "the leader of shard-0 has not accepted")
		})
		if err != nil {
			t.Errorf("the status does not report the failed directive: %v", err)
		}
		for target := range c.dropsLargeWrites {
			for source := range c.dropsLargeWrites[target] {
				c.dropsLargeWrites[target][source].Store(target == roles.shardLeader && source == roles.coordinatorLeader)
			}
		}
	})
	defer repair.Wait()
	if summary := c.RunRound(c.ctx); summary.Outcome != control.Published || summary.ReceiptCount != len(c.Homes) {
		t.Errorf("summary is %+v, expected a result from all %d homes", summary, len(c.Homes))
	}
}
