package adversarial

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/shard"
	"blindcohort/internal/tests/clustertest"
)

// breachedReplica has taken over the certificate and the disk of a member of shard 0. It takes part in
// Raft, where it can propose any entry, and serves nothing else.
type breachedReplica struct{ node atomic.Pointer[replica.Node] }

func breachReplica(t *testing.T, cluster *clustertest.Cluster) *breachedReplica {
	t.Helper()
	member := cluster.Layout.Groups[1][0]
	cluster.StopServer(member)
	stolen, err := identity.LoadNode(member.CertificateFile, cluster.Trust)
	requireNoError(t, err)
	clientTLS, serverTLS := stolen.NewPeerClientTLS(), stolen.NewPeerServerTLS()
	clientTLS.NextProtos, serverTLS.NextProtos = []string{"blindcohort-raft/1"}, []string{"blindcohort-raft/1"}

	config := replica.Config{
		FS: vfs.OS, Directory: member.DataDirectory, WitnessDirectory: member.WitnessDirectory, Group: member.Group, ID: member.ID,
		Logger: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return (&tls.Dialer{Config: clientTLS}).DialContext(ctx, "tcp", address)
		},
	}
	for _, peer := range member.Members {
		config.Members = append(config.Members, replica.Member(peer))
	}
	breached := new(breachedReplica)
	openNode := func() error {
		service := shard.NewService(0, cluster.Trust.GetKey(), stolen.GetReceiptSigner(), 0, member.DataDirectory, slog.New(slog.DiscardHandler))
		config.StateMachine = service.GetStateMachine()
		node, err := replica.Open(config)
		if err == nil {
			service.Attach(node)
			breached.node.Store(node)
		}
		return err
	}
	requireNoError(t, openNode())
	var group sync.WaitGroup
	group.Go(func() {
		if err := breached.declineLeadership(t.Context(), openNode); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() {
		group.Wait()
		_ = breached.node.Load().Close()
	})
	listener, err := tls.Listen("tcp", member.PeerListenAddress, serverTLS)
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go breached.node.Load().ServeConn(conn)
		}
	}()
	return breached
}

// declineLeadership restarts the node whenever it has won an election, until ctx is done. It answers no
// polls, and the coordinator opens no round without the answer of the shard's leader.
func (b *breachedReplica) declineLeadership(ctx context.Context, openNode func() error) (err error) {
	for err == nil && ctxtime.Sleep(ctx, 50*time.Millisecond) == nil {
		if node := b.node.Load(); node.GetStatus().IsLeader {
			_ = node.Close() // transfers the leadership
			err = openNode()
		}
	}
	return err
}

// addUpload commits the log entry of an upload that nobody has verified.
func (b *breachedReplica) addUpload(ctx context.Context, round protocol.RoundID, record protocol.Record, ciphertext []byte) error {
	const formatVersion, addUploadKind = 1, 2
	for {
		err := b.node.Load().Propose(ctx, []byte{formatVersion, addUploadKind}, wire.Marshal(&round), wire.Marshal(&record), ciphertext)
		if err == nil || protocol.IsFinal(err) {
			return err
		}
		if err := ctxtime.Sleep(ctx, 50*time.Millisecond); err != nil {
			return err
		}
	}
}
