package load

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestSilentDropoutClosesItsSocketOnlyAfterTheRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meterEnd, serverEnd := net.Pipe()
		lifetime, endRound := context.WithCancel(t.Context())
		defer endRound()
		conn := &shardConn{meterEnd, new(transfer), &round{lifetime: lifetime}}
		conn.transfer.isSilent.Store(true)
		_ = conn.Close()
		for _, expected := range []error{os.ErrDeadlineExceeded, io.EOF} {
			_ = serverEnd.SetReadDeadline(time.Now().Add(time.Hour))
			if _, err := serverEnd.Read(make([]byte, 1)); !errors.Is(err, expected) {
				t.Errorf("the server's read fails with %v, expected %v", err, expected)
			}
			endRound()
		}
	})
}
