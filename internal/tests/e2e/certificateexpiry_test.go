package e2e_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/tests/clustertest"
)

// dialPeer opens a connection to member's peer listener, which the end of the test closes.
func (s operatorShell) dialPeer(ctx context.Context, node *identity.Node, member *localcluster.Server) (net.Conn, error) {
	conn, err := (&tls.Dialer{Config: node.NewPeerClientTLS()}).DialContext(ctx, "tcp", member.PeerListenAddress)
	if err == nil {
		s.t.Cleanup(func() { _ = conn.Close() })
	}
	return conn, err
}

// requestReplicaStatus returns nil if the replica answers on conn with status 200.
func requestReplicaStatus(conn net.Conn) error {
	method, path := control.RouteReplica.Expand()
	fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: test\r\n\r\n", method, path)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func TestExpiredCertificateLosesOpenConnections(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{ExpectsServerFailures: true})
	ctx, coordinator, validity := s.NewContext(), s.Layout.Groups[0], 2*time.Second
	operator, err := identity.ParseNode(s.readFile(s.Layout.Directory, localcluster.OperatorFileName), s.Trust)
	s.Check(err)
	config, startTime := operator.NewPeerClientTLS(), time.Now()
	config.Time = func() time.Time { return startTime } // this client can still ask the expired replica
	client := control.NewClient(config, control.DialTCP)
	defer client.Close()
	getStatus := func(member *localcluster.Server) (*control.ReplicaStatus, error) {
		return client.NewGroup(member.PeerListenAddress).GetReplicaStatus(ctx)
	}

	expiring := coordinator[2]
	var node *identity.Node
	var conn net.Conn
	s.Check(control.Retry(ctx, func() error {
		validity *= 2 // until the machine is fast enough
		s.StopServer(expiring)
		file, err := s.Authority.Issue(identity.RoleServer, "expiring", validity)
		s.Check(errors.Join(err, os.WriteFile(expiring.CertificateFile, file, 0o600)))
		if node, err = identity.ParseNode(file, s.Trust); err != nil {
			return err
		}
		s.StartServer(expiring)
		ctx, cancel := context.WithDeadline(ctx, node.GetExpiry())
		defer cancel()
		return control.Retry(ctx, func() error {
			if status, err := getStatus(expiring); err != nil || !status.IsServing {
				return errors.New("the replica is not serving")
			}
			if conn, err = s.dialPeer(ctx, node, coordinator[0]); err != nil {
				return err
			}
			return requestReplicaStatus(conn)
		})
	}))
	time.Sleep(time.Until(node.GetExpiry()) + 10*time.Millisecond)
	if requestReplicaStatus(conn) == nil {
		t.Error("a replica has answered the expired certificate")
	}

	s.expectSuccess("operator pause --timeout 5m")
	s.Check(control.Retry(ctx, func() error {
		status, err := getStatus(expiring)
		if err == nil && status.IsServing {
			return errors.New("the expired replica is still serving")
		}
		return err
	}))
	var commitIndexes []uint64
	for _, member := range coordinator {
		s.Check(control.Retry(ctx, func() error {
			status, err := getStatus(member)
			if err == nil {
				commitIndexes = append(commitIndexes, status.CommitIndex)
			}
			return err
		}))
	}
	if commitIndexes[2] >= max(commitIndexes[0], commitIndexes[1]) {
		t.Errorf("the commit indexes are %v, expected the expired replica 3 to lack the last command", commitIndexes)
	}
}
