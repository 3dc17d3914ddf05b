// Package transport carries messages between the replicas of a group, on a best-effort basis.
//
// A replica dials two connections to each peer and only sends on them: a bulk connection for
// entries and snapshots, and a control connection for everything else, so that heartbeats and votes
// never wait behind a large message. The recipient returns one keepalive byte at a fixed interval,
// and acknowledges what it has read; see window.go.
package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica/core"
)

const (
	keepaliveInterval = 500 * time.Millisecond
	// silenceTimeout limits a dial, the wait for a hello and the wait for a keepalive. Without it, a
	// healed partition would last until TCP's next retransmission, which can be minutes away.
	silenceTimeout = 3 * time.Second
)

// Config configures a [Transport]. Its functions are called concurrently.
type Config struct {
	Group  string
	ID     uint64
	Dial   func(ctx context.Context, address string) (net.Conn, error)
	Logger *slog.Logger
	// Load adds the payloads that a message lacks, and returns false to drop it.
	Load func(*core.Message) bool
	// Receive handles an inbound message. An error closes the connection, so the sender reports a loss.
	Receive func(core.Message) error
	// ReportLoss is called when bulk messages to the peer id may have been lost.
	ReportLoss func(id uint64)
	// ReportSnapshotSent is called when a snapshot has been written to the connection to the peer id. Every
	// snapshot leads to this call or to ReportLoss, unless the sender leads a later term by then.
	ReportSnapshotSent func(id uint64)
	// ReportDisconnect is called when the control connection to the peer id ends or is refused.
	ReportDisconnect func(id uint64)
}

// linkID identifies one of the two connections to or from a peer.
type linkID struct {
	peerID uint64
	isBulk bool
}

// Transport is one replica's set of connections. It is safe for concurrent use.
type Transport struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup

	mutex     sync.Mutex
	addresses map[uint64]string
	links     map[linkID]*link
	inbound   map[linkID]net.Conn
	// payloadCounts holds the bytes of commands and snapshots from each peer.
	payloadCounts map[uint64]*atomic.Uint64
}

// New returns a Transport that dials on demand.
func New(config Config) *Transport {
	ctx, cancel := context.WithCancel(context.Background())
	return &Transport{
		config: config, ctx: ctx, cancel: cancel,
		addresses: map[uint64]string{}, links: map[linkID]*link{}, inbound: map[linkID]net.Conn{},
		payloadCounts: map[uint64]*atomic.Uint64{},
	}
}

// SetAddresses sets the peer addresses of members, which may include this replica.
func (t *Transport) SetAddresses(members []core.Member) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, member := range members {
		t.addresses[member.ID] = member.PeerAddress
	}
}

func (t *Transport) getAddress(id uint64) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.addresses[id]
}

func (t *Transport) getPayloadCount(id uint64) *atomic.Uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.payloadCounts[id] == nil {
		t.payloadCounts[id] = new(atomic.Uint64)
	}
	return t.payloadCounts[id]
}

// CountReceivedBytes returns the bytes of commands and snapshots that have arrived from the peer id.
func (t *Transport) CountReceivedBytes(id uint64) uint64 { return t.getPayloadCount(id).Load() }

// Send queues messages and never blocks.
func (t *Transport) Send(messages []core.Message) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	for _, message := range messages {
		id := linkID{peerID: message.To, isBulk: message.IsBulk()}
		if t.links[id] == nil {
			t.links[id] = newLink(t, id)
			t.group.Go(t.links[id].run)
		}
		t.links[id].enqueue(message)
	}
}

// Serve receives from an authenticated inbound connection until that or the Transport is closed.
func (t *Transport) Serve(connection net.Conn) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	reader := bufio.NewReaderSize(&acknowledgingReader{connection: connection}, bufferSize)
	handshakeMessage, err := t.acceptHello(connection, reader)
	if err != nil {
		if ctx.Err() == nil {
			t.config.Logger.Warn("refused a peer connection", "remote", connection.RemoteAddr().String(), "error", err)
		}
		return
	}
	go sendKeepalives(ctx, connection)
	for payloadCount := t.getPayloadCount(handshakeMessage.from); ; {
		message, err := readMessage(reader, payloadCount)
		if errors.Is(err, wire.ErrMalformed) {
			t.config.Logger.Warn("closing a peer connection", "peer", handshakeMessage.from, "error", err)
		}
		if err != nil || ctx.Err() != nil {
			return
		}
		message.From, message.To = handshakeMessage.from, handshakeMessage.to
		if err := t.config.Receive(message); err != nil {
			t.config.Logger.Error("refused a message", "peer", handshakeMessage.from, "error", err)
			return
		}
	}
}

// acceptHello checks the first frame, and closes the connection that this one supersedes.
func (t *Transport) acceptHello(connection net.Conn, reader *bufio.Reader) (hello, error) {
	var handshakeMessage hello
	if err := connection.SetDeadline(time.Now().Add(silenceTimeout)); err != nil {
		return handshakeMessage, err
	}
	if err := readFrame(reader, &handshakeMessage); err != nil {
		return handshakeMessage, err
	}
	if handshakeMessage.group != t.config.Group || handshakeMessage.to != t.config.ID || handshakeMessage.from == t.config.ID || handshakeMessage.from == 0 {
		return handshakeMessage, fmt.Errorf("the connection is from member %d to member %d of group %q, but this is member %d of group %q",
			handshakeMessage.from, handshakeMessage.to, handshakeMessage.group, t.config.ID, t.config.Group)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.addresses[handshakeMessage.from] == "" {
		t.addresses[handshakeMessage.from] = handshakeMessage.address
	}
	id := linkID{peerID: handshakeMessage.from, isBulk: handshakeMessage.isBulk}
	if previous := t.inbound[id]; previous != nil {
		_ = previous.SetDeadline(time.Now()) // fails only if it is closed already
	}
	t.inbound[id] = connection
	return handshakeMessage, connection.SetDeadline(time.Time{})
}

func sendKeepalives(ctx context.Context, connection net.Conn) {
	for {
		if _, err := connection.Write([]byte{keepaliveByte}); err != nil || ctxtime.Sleep(ctx, keepaliveInterval) != nil {
			return
		}
	}
}

// Close closes all connections. Load is not called after it returns.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.group.Wait()
}
