package transport

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/replica/core"
)

// socketBufferSize is Linux's default limit, which a loss-based TCP fills if the network drops nothing.
const socketBufferSize = 4 << 20

// slowLink carries the bytes of all its connections through one queue, which drops nothing.
type slowLink struct {
	bytesPerSecond int
	roundTrip      time.Duration
	mutex          sync.Mutex
	busyUntil      time.Time
}

// enqueue returns when size bytes that are sent now will arrive.
func (l *slowLink) enqueue(size int) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.busyUntil = time.Now().Add(max(time.Until(l.busyUntil), 0) + time.Duration(size)*time.Second/time.Duration(l.bytesPerSecond))
	return l.busyUntil.Add(l.roundTrip)
}

// connect returns the far end of a connection whose near end is sender.
func (l *slowLink) connect(ctx context.Context, sender net.Conn) net.Conn {
	const packetSize = 16 << 10
	type packet struct {
		data        []byte
		arrivalTime time.Time
	}
	near, far := net.Pipe()
	packets := make(chan packet, socketBufferSize/packetSize)
	go func() {
		defer close(packets)
		for buffer := make([]byte, packetSize); ; {
			size, err := sender.Read(buffer)
			if err != nil {
				return
			}
			packets <- packet{slices.Clone(buffer[:size]), l.enqueue(size)}
		}
	}()
	go func() {
		defer near.Close()
		for next := range packets {
			select {
			case <-time.After(time.Until(next.arrivalTime)):
				_, _ = near.Write(next.data) // fails at the end of the test
			case <-ctx.Done():
			}
		}
	}()
	go func() { _, _ = io.Copy(sender, near) }()
	return far
}

func TestBulkDataFillsASlowLinkWithoutDelayingHeartbeats(t *testing.T) {
	for name, test := range map[string]struct {
		link     *slowLink
		maxDelay time.Duration // beyond the round trip
	}{
		"20 Mbit/s":             {&slowLink{bytesPerSecond: 2_500_000, roundTrip: time.Millisecond}, 450 * time.Millisecond},
		"100 Mbit/s":            {&slowLink{bytesPerSecond: 12_500_000, roundTrip: time.Millisecond}, 180 * time.Millisecond},
		"100 Mbit/s and 200 ms": {&slowLink{bytesPerSecond: 12_500_000, roundTrip: 200 * time.Millisecond}, 180 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const transferTime = 5 * time.Second
				link, recipient := test.link, newEndpoint(t, "g", 2, nil, nil)
				sender := newSender(t, "g", func(connection net.Conn) { recipient.Serve(link.connect(t.Context(), connection)) }, loadNothing)
				size, start := link.bytesPerSecond*int(transferTime/time.Second), time.Now()
				sender.Send([]core.Message{{Kind: core.KindSnapshot, To: 2, Term: 1, Snapshot: &core.Snapshot{Size: size, Data: make([]byte, size)}}})
				for {
					sendTime := time.Now()
					if sender.Send([]core.Message{heartbeat}); (<-recipient.received).Kind == core.KindSnapshot {
						break
					}
					if delay := time.Since(sendTime) - link.roundTrip; delay > test.maxDelay {
						t.Fatalf("a heartbeat was queued for %v, expected at most %v", delay, test.maxDelay)
					}
				}
				if elapsed, expected := time.Since(start), transferTime*101/100+4*link.roundTrip; elapsed > expected {
					t.Errorf("the snapshot took %v, expected at most %v", elapsed, expected)
				}
			})
		})
	}
}

func TestQueuedMessagesOfAnEarlierTermAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recipient := newEndpoint(t, "g", 2, nil, nil)
		sender := newSender(t, "g", recipient.Serve, func(*core.Message) bool {
			time.Sleep(100 * time.Millisecond)
			return true
		})
		sender.Send([]core.Message{appendCall, appendCall, {Kind: core.KindForward, To: 2}})
		synctest.Wait()
		sender.Send([]core.Message{{Kind: core.KindAppend, To: 2, Term: 2}})
		for _, expectedTerm := range []uint64{1, 0, 2} { // the first was already in transit, and a forward has no term
			if actual := <-recipient.received; actual.Term != expectedTerm {
				t.Fatalf("received %+v, expected term %d", actual, expectedTerm)
			}
		}
	})
}

// The link is fast, and the log needs 7.5 MB/s of it for 10 s. Other traffic has raised its round trip to a second.
func TestKnownIssueDelayOfOtherTrafficThrottlesTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageSize, messageCount, interval = 300_000, 250, 40 * time.Millisecond
		link, recipient := &slowLink{bytesPerSecond: 500e6, roundTrip: time.Millisecond}, newEndpoint(t, "g", 2, nil, nil)
		sender := newSender(t, "g", func(connection net.Conn) { recipient.Serve(link.connect(t.Context(), connection)) }, loadNothing)
		messages := []core.Message{{Kind: core.KindSnapshot, To: 2, Term: 1, Snapshot: &core.Snapshot{Size: messageSize, Data: make([]byte, messageSize)}}}
		sender.Send(messages)
		<-recipient.received
		link.mutex.Lock()
		link.roundTrip = time.Second
		link.mutex.Unlock()
		start := time.Now()
		go func() {
			for range messageCount {
				sender.Send(messages)
				time.Sleep(interval)
			}
		}()
		for receivedCount := 0; receivedCount < messageCount; {
			select {
			case <-recipient.received:
				receivedCount++
			case <-sender.sentSnapshots:
			}
		}
		if lag := time.Since(start) - messageCount*interval; lag < 5*time.Second {
			t.Errorf("the recipient lags by only %v; remove this known issue", lag)
		}
	})
}
