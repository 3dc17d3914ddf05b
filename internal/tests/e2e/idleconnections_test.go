package e2e_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/server"
	"blindcohort/internal/tests/clustertest"
)

// countingListener counts the open connections of one server, over all its listeners.
type countingListener struct {
	net.Listener
	openCount, acceptedCount *atomic.Int64
}

type countedConn struct {
	net.Conn
	release func()
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.openCount.Add(1)
	l.acceptedCount.Add(1)
	return countedConn{conn, sync.OnceFunc(func() { l.openCount.Add(-1) })}, nil
}

func (c countedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

// TestIdleConnectionsLeaveDescriptorsAndAdmitPeers opens more idle connections of each kind than a replica
// has descriptors, from the address that its peers use too. A restarted peer must still get through.
func TestIdleConnectionsLeaveDescriptorsAndAdmitPeers(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 256
	openCounts, acceptedCounts := map[*localcluster.Server]*atomic.Int64{}, map[*localcluster.Server]*atomic.Int64{}
	c := &diskCluster{t: t}
	c.Cluster = clustertest.Start(t, clustertest.Options{EditEnvironment: func(member *localcluster.Server, environment *server.Environment) {
		listen, openCount, acceptedCount := environment.Listen, new(atomic.Int64), new(atomic.Int64)
		openCounts[member], acceptedCounts[member], environment.DescriptorLimit = openCount, acceptedCount, descriptorLimit
		environment.Listen = func(address string) (net.Listener, error) {
			listener, err := listen(address)
			return countingListener{listener, openCount, acceptedCount}, err
		}
	}})
	c.ctx = c.NewContext()
	target, restarted, stopped := c.Layout.Groups[1][0], c.Layout.Groups[1][1], c.Layout.Groups[1][2]
	peerTLS := loadPeerTLS(c, stopped)

	startNothing := func(net.Conn) error { return nil }
	for name, kind := range map[string]struct {
		address string
		start   func(net.Conn) error
	}{
		"public, no handshake": {target.PublicListenAddress, startNothing},
		"operations":           {target.OperationsAddress, startNothing},
		"peer, no handshake":   {target.PeerListenAddress, startNothing},
		"peer, no request":     {target.PeerListenAddress, func(conn net.Conn) error { return tls.Client(conn, peerTLS).HandshakeContext(c.ctx) }},
		"peer, one request": {target.PeerListenAddress, func(conn net.Conn) error {
			_, err := fmt.Fprint(tls.Client(conn, peerTLS), "GET / HTTP/1.1\r\nHost: test\r\n\r\n")
			return err
		}},
	} {
		expectedCount := acceptedCounts[target].Load() + descriptorLimit
		for range descriptorLimit {
			conn, err := new(net.Dialer).DialContext(c.ctx, "tcp", kind.address)
			c.Check(err)
			context.AfterFunc(c.ctx, func() { _ = conn.Close() })
			c.Check(kind.start(conn))
		}
		c.waitUntil("the connections to be accepted", func() bool { return acceptedCounts[target].Load() >= expectedCount })
		if count := openCounts[target].Load(); count > descriptorLimit*4/5 {
			t.Fatalf("%s: the server has %d connections and %d descriptors", name, count, descriptorLimit)
		}
	}

	// The directive of the next round can be committed only over new connections to the target.
	c.StopServer(restarted)
	c.StartServer(restarted)
	c.waitUntil("the restarted replica to serve", func() bool {
		status, err := c.Client.NewGroup(restarted.PeerListenAddress).GetReplicaStatus(c.ctx)
		return err == nil && status.IsServing
	})
	c.StopServer(stopped)
	round := c.OpenRound(c.ctx)
	c.waitUntil("the target to follow the round", func() bool {
		status, err := c.Client.NewGroup(target.PeerListenAddress).GetReplicaStatus(c.ctx)
		return err == nil && status.IsServing && status.Round == round && status.AppliedIndex > 0
	})
}

func loadPeerTLS(c *diskCluster, member *localcluster.Server) *tls.Config {
	node, err := identity.LoadNode(member.CertificateFile, c.Trust)
	c.Check(err)
	return node.NewPeerClientTLS()
}
