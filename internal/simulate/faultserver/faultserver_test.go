package faultserver

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestOutageStallsItsDirections(t *testing.T) {
	peers := newNetwork()
	near, far := net.Pipe()
	defer far.Close()
	go func() { _, _ = io.Copy(io.Discard, far) }()
	go func() { _, _ = far.Write(make([]byte, 100)) }()
	conn, err := peers.wrap(t.Context(), func(context.Context) (net.Conn, error) { return near, nil })
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for _, test := range []struct {
		outage            Outage
		canRead, canWrite bool
	}{{OutageOutbound, true, false}, {OutageInbound, false, true}, {OutageBoth, false, false}, {OutageNone, true, true}} {
		peers.setOutage(test.outage)
		checkOperation := func(name string, operation func([]byte) (int, error), isPossible bool) {
			timeout := 50 * time.Millisecond
			if isPossible {
				timeout = time.Minute
			}
			_ = conn.SetDeadline(time.Now().Add(timeout))
			if _, err := operation(make([]byte, 1)); isPossible && err != nil || !isPossible && !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%s under outage %d returned %v", name, test.outage, err)
			}
		}
		checkOperation("read", conn.Read, test.canRead)
		checkOperation("write", conn.Write, test.canWrite)
	}
}
