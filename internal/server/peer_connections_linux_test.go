package server

import (
	"log/slog"
	"testing"
	"time"

	"blindcohort/internal/platform/sendqueue"
	"blindcohort/internal/tests/releasedtest"
)

func TestPeerConnectionExposesItsSendQueue(t *testing.T) {
	t.Parallel()
	s := &server{environment: NewEnvironment(slog.New(slog.DiscardHandler))}
	listener, err := s.environment.Listen("127.0.0.1:0")
	releasedtest.Check(t, err)
	defer listener.Close()
	conn, err := s.dialPeer(t.Context(), listener.Addr().String())
	releasedtest.Check(t, err)
	defer conn.Close()

	writtenSize := 0
	for buffer := make([]byte, 1<<20); err == nil || writtenSize == 0; { // until both buffers are full
		var size int
		releasedtest.Check(t, conn.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		size, err = conn.Write(buffer)
		writtenSize += size
	}
	if queuedSize := sendqueue.CountUnacknowledgedBytes(conn); queuedSize == 0 || queuedSize > writtenSize {
		t.Errorf("the send queue has %d bytes, expected a part of the %d that the peer has not read", queuedSize, writtenSize)
	}
}
