package progress

import (
	"io"
	"net"
	"testing"
	"time"

	"blindcohort/internal/tests/releasedtest"
)

func TestBytesInTheSendBufferCountOnceTheyAreAcknowledged(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	releasedtest.Check(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	releasedtest.Check(t, err)
	defer sender.Close()
	recipient, err := listener.Accept()
	releasedtest.Check(t, err)
	defer recipient.Close()

	var monitor Monitor
	conn, writtenSize := &Conn{Conn: sender}, 0
	monitor.Watch(conn)
	for buffer := make([]byte, 1<<20); err == nil; { // until both buffers are full
		var size int
		releasedtest.Check(t, conn.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		size, err = conn.Write(buffer)
		if writtenSize += size; writtenSize == 0 {
			err = nil
		}
	}
	if byteCount := monitor.countBytes(); byteCount >= int64(writtenSize) {
		t.Errorf("%d bytes count before the recipient reads, expected fewer than the %d written", byteCount, writtenSize)
	}
	_, err = io.CopyN(io.Discard, recipient, int64(writtenSize))
	releasedtest.Check(t, err)
	for deadline := time.Now().Add(time.Minute); monitor.countBytes() != int64(writtenSize); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes count after the recipient has read all, expected %d", monitor.countBytes(), writtenSize)
		}
	}
}
