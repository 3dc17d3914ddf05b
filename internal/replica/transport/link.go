package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"blindcohort/internal/platform/coalesce"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/replica/core"
	"blindcohort/internal/replica/queue"
)

const (
	redialInterval = 100 * time.Millisecond
	// maxQueuedBytes is a backstop: Raft's flow control normally keeps a queue far shorter.
	maxQueuedBytes = 256 << 20
	// messageOverhead is added to a message's commands when counting queued bytes.
	messageOverhead = 4 << 10
)

// link is an outbound connection, redialed when needed, and its queue.
type link struct {
	linkID
	transport   *Transport
	queue       *queue.Queue[core.Message]
	queuedBytes atomic.Int64
	term        atomic.Uint64 // of the latest append or snapshot in the queue
	isFailing   bool          // a failure has been logged, and the peer has not answered since
}

func newLink(transport *Transport, id linkID) *link {
	return &link{linkID: id, transport: transport, queue: queue.New[core.Message]()}
}

func measureMessage(message *core.Message) int64 {
	size := int64(messageOverhead)
	for index := range message.Entries {
		size += int64(len(message.Entries[index].Command))
	}
	return size
}

func (l *link) enqueue(message core.Message) {
	if l.isBulk && message.Term != 0 {
		l.term.Store(message.Term)
	}
	// The leader waits for the outcome of a snapshot, whose data is not loaded yet.
	if l.queuedBytes.Load() < maxQueuedBytes || message.Snapshot != nil {
		l.queuedBytes.Add(measureMessage(&message))
		l.queue.Push(message)
	}
}

// release removes message from the count of queued bytes and drops its payloads.
func (l *link) release(message *core.Message) {
	l.queuedBytes.Add(-measureMessage(message))
	*message = core.Message{}
}

func (l *link) run() {
	ctx, config := l.transport.ctx, &l.transport.config
	for {
		messages := l.queue.Wait(ctx.Done())
		if messages == nil {
			return
		}
		unsent, err := l.connectAndSend(messages)
		if ctx.Err() != nil {
			return
		}
		if !l.isFailing && !l.isBulk {
			config.Logger.Warn("peer is unreachable", "peer", l.peerID, "error", err)
		}
		l.isFailing = true
		unsent = append(unsent, l.queue.PopAll()...)
		for index := range unsent {
			l.release(&unsent[index])
		}
		if l.isBulk {
			config.ReportLoss(l.peerID)
		} else {
			config.ReportDisconnect(l.peerID)
		}
		_ = ctxtime.Sleep(ctx, redialInterval) // the loop sees the cancellation
	}
}

// connectAndSend sends messages, and then those in the queue, until the connection fails.
func (l *link) connectAndSend(messages []core.Message) (unsent []core.Message, err error) {
	config := &l.transport.config
	connection, err := l.dial()
	if err != nil {
		return messages, err
	}
	ctx, cancel := context.WithCancelCause(l.transport.ctx)
	coalescer := coalesce.Find(connection)
	context.AfterFunc(ctx, func() {
		if coalescer != nil {
			_ = coalescer.Close() // interrupts a write that the TLS layer is unaware of
		}
		_ = connection.Close()
	})
	hasAnswered, limit := make(chan bool), newWindow()
	go func() {
		answerCount, err := readAnswers(connection, limit)
		cancel(err)
		hasAnswered <- answerCount > 0
	}()

	output := newEncoder(&windowWriter{ctx: ctx, connection: connection, coalescer: coalescer, window: limit})
	output.writeFrame(&hello{
		group: config.Group, from: config.ID, to: l.peerID, address: l.transport.getAddress(config.ID), isBulk: l.isBulk,
	})
	for ; messages != nil; messages = l.queue.Wait(ctx.Done()) {
		coalescer.Hold()
		hasSnapshot := false
		for index, message := range messages {
			l.release(&messages[index])
			switch {
			case ctx.Err() != nil:
			case message.Term != 0 && message.Term < l.term.Load(): // the recipient would discard it, and the new term waits
			case config.Load(&message):
				output.writeMessage(&message)
				hasSnapshot = hasSnapshot || message.Snapshot != nil
			default:
				config.ReportLoss(l.peerID)
			}
		}
		if err := errors.Join(output.flush(), coalescer.Release()); err != nil {
			cancel(err)
		} else if hasSnapshot {
			config.ReportSnapshotSent(l.peerID)
		}
	}
	if <-hasAnswered {
		l.isFailing = false
	}
	return nil, context.Cause(ctx)
}

func (l *link) dial() (net.Conn, error) {
	address := l.transport.getAddress(l.peerID)
	if address == "" {
		return nil, fmt.Errorf("the address of member %d is unknown", l.peerID)
	}
	ctx, cancel := context.WithTimeout(l.transport.ctx, silenceTimeout)
	defer cancel()
	connection, err := l.transport.config.Dial(ctx, address)
	if secure, ok := connection.(*tls.Conn); ok && err == nil {
		// A handshake on first use would deadlock, with its messages held by the coalesce.Conn.
		if err := secure.HandshakeContext(ctx); err != nil {
			return nil, errors.Join(err, secure.Close())
		}
	}
	return connection, err
}

// readAnswers passes acknowledgements to limit. It returns when the connection fails or is silent for silenceTimeout.
func readAnswers(connection net.Conn, limit *window) (answerCount int, err error) {
	var buffer [16]byte
	for err == nil {
		if err = connection.SetReadDeadline(time.Now().Add(silenceTimeout)); err == nil {
			var count int
			count, err = connection.Read(buffer[:])
			answerCount += count
			for range bytes.Count(buffer[:count], []byte{acknowledgementByte}) {
				limit.recordAcknowledgement()
			}
		}
	}
	return answerCount, err
}
