package transport

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/replica/core"
)

// endpoint records what a Transport reports. Its connections are in-memory pipes.
type endpoint struct {
	*Transport
	received                           chan core.Message
	losses, disconnects, sentSnapshots chan uint64
}

func newEndpoint(t *testing.T, group string, id uint64, accept func(net.Conn), load func(*core.Message) bool) *endpoint {
	t.Helper()
	e := &endpoint{
		received: make(chan core.Message, 16),
		losses:   make(chan uint64, 16), disconnects: make(chan uint64, 16), sentSnapshots: make(chan uint64, 16),
	}
	e.Transport = New(Config{
		Group: group, ID: id, Logger: slog.New(slog.DiscardHandler), Load: load,
		Dial: func(context.Context, string) (net.Conn, error) {
			local, remote := net.Pipe()
			go accept(remote)
			return local, nil
		},
		Receive:            func(message core.Message) error { e.received <- message; return nil },
		ReportLoss:         func(id uint64) { e.losses <- id },
		ReportSnapshotSent: func(id uint64) { e.sentSnapshots <- id },
		ReportDisconnect:   func(id uint64) { e.disconnects <- id },
	})
	t.Cleanup(e.Close)
	return e
}

func newSender(t *testing.T, group string, accept func(net.Conn), load func(*core.Message) bool) *endpoint {
	t.Helper()
	sender := newEndpoint(t, group, 1, accept, load)
	sender.SetAddresses([]core.Member{{ID: 1, PeerAddress: "one"}, {ID: 2, PeerAddress: "two"}})
	return sender
}

func loadNothing(*core.Message) bool { return true }

var (
	heartbeat  = core.Message{Kind: core.KindHeartbeat, To: 2, Term: 1, Leader: new(core.LeaderState)}
	appendCall = core.Message{Kind: core.KindAppend, To: 2, Term: 1}
)

func TestHeartbeatOvertakesABlockedAppend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recipient := newEndpoint(t, "g", 2, nil, nil)
		sender := newSender(t, "g", recipient.Serve, func(message *core.Message) bool {
			if message.IsBulk() {
				time.Sleep(time.Second)
			}
			return true
		})
		sender.Send([]core.Message{appendCall, heartbeat})
		for _, expected := range []core.Kind{core.KindHeartbeat, core.KindAppend} {
			if actual := <-recipient.received; actual.Kind != expected || actual.From != 1 {
				t.Fatalf("received %+v, expected kind %d from member 1", actual, expected)
			}
		}
		time.Sleep(time.Minute)
		if count := len(sender.losses) + len(sender.disconnects); count != 0 {
			t.Errorf("idle connections caused %d failure reports", count)
		}
		if address := recipient.getAddress(1); address != "one" {
			t.Errorf("learned address = %q, expected that of the hello", address)
		}
	})
}

func TestSilentPeerIsReportedAfterTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := newSender(t, "g", func(net.Conn) {}, loadNothing)
		start := time.Now()
		sender.Send([]core.Message{appendCall, heartbeat})
		if lossID, disconnectID := <-sender.losses, <-sender.disconnects; lossID != 2 || disconnectID != 2 || time.Since(start) != silenceTimeout {
			t.Fatalf("reported members %d and %d after %v", lossID, disconnectID, time.Since(start))
		}
	})
}

func TestEverySnapshotHasAnOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 4 * bufferSize
		recipient, isReleased, start := newEndpoint(t, "g", 2, nil, nil), false, time.Now()
		sender := newSender(t, "g", func(connection net.Conn) {
			time.Sleep(time.Second)
			recipient.Serve(connection)
		}, func(*core.Message) bool { return !isReleased })
		snapshot := core.Message{Kind: core.KindSnapshot, To: 2, Term: 1, Snapshot: &core.Snapshot{Size: size, Data: make([]byte, size)}}
		sender.Send([]core.Message{snapshot})
		if id := <-sender.sentSnapshots; id != 2 || time.Since(start) != time.Second {
			t.Errorf("reported a snapshot for member %d after %v, expected member 2 after the transfer's 1s", id, time.Since(start))
		}
		isReleased = true
		sender.Send([]core.Message{snapshot})
		if synctest.Wait(); len(sender.losses) != 1 || len(sender.sentSnapshots) != 0 {
			t.Errorf("a dropped snapshot caused %d loss reports and %d success reports, expected 1 and 0", len(sender.losses), len(sender.sentSnapshots))
		}
	})
}

func TestPeerOfAnotherGroupIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recipient := newEndpoint(t, "g", 2, nil, nil)
		sender := newSender(t, "other", recipient.Serve, loadNothing)
		sender.Send([]core.Message{heartbeat})
		<-sender.disconnects
		if len(recipient.received) != 0 {
			t.Fatal("a message of another group was received")
		}
	})
}
