package server

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/httpapi"
)

// pipeListener accepts in-memory connections, after it has returned each of its errors once.
type pipeListener struct {
	net.Listener
	errors  []syscall.Errno
	backlog chan net.Conn
	close   func()
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if len(l.errors) > 0 {
		err := &net.OpError{Op: "accept", Err: os.NewSyscallError("accept4", l.errors[0])}
		l.errors = l.errors[1:]
		return nil, err
	}
	if conn, ok := <-l.backlog; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.close()
	return nil
}

// connectToHandler serves handler as the route "POST /", and returns a client's connection.
func connectToHandler(t *testing.T, handler httpapi.Handler, acceptErrors ...syscall.Errno) net.Conn {
	t.Helper()
	logger, mux, backlog := slog.New(slog.DiscardHandler), http.NewServeMux(), make(chan net.Conn, 1)
	httpapi.NewRouter(mux)("POST /", handler)
	socket := &pipeListener{errors: acceptErrors, backlog: backlog, close: sync.OnceFunc(func() { close(backlog) })}
	running := listener{(&server{environment: Environment{Logger: logger}}).newHTTPServer(mux), httpapi.NewPool(1).WrapListener(socket, logger)}
	client, accepted := net.Pipe()
	backlog <- accepted
	go func() {
		if err := running.serve(); err != nil {
			t.Errorf("the listener stopped: %v", err)
			_ = client.Close()
		}
	}()
	t.Cleanup(running.close)
	return client
}

func writeRequestHeader(conn net.Conn, bodySize int) {
	fmt.Fprintf(conn, "POST /v5/ HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n", bodySize)
}

// readResponse returns the final response, with its body read.
func readResponse(t *testing.T, source io.Reader) (isClosing bool) {
	t.Helper()
	for reader := bufio.NewReader(source); ; {
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			t.Fatalf("no response: %v", err)
		}
		_, err = io.Copy(io.Discard, response.Body)
		if _ = response.Body.Close(); err != nil || response.StatusCode > http.StatusOK {
			t.Fatalf("status is %d and the body's error is %v, expected a complete response with status 200", response.StatusCode, err)
		}
		if response.StatusCode == http.StatusOK {
			return response.Close
		}
	}
}

func TestSlowBodyAndLongWaitKeepTheirResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bodySize = 100
		conn := connectToHandler(t, func(ctx context.Context, call *httpapi.Call) error {
			if _, err := call.ReadBody(ctx, make([]byte, bodySize)); err != nil {
				return err
			}
			return call.SignalDuring(20*time.Minute, func() error {
				time.Sleep(time.Hour)
				return ctx.Err()
			})
		})
		writeRequestHeader(conn, bodySize)
		for range bodySize {
			time.Sleep(30 * time.Second)
			fmt.Fprint(conn, "x")
		}
		readResponse(t, conn)
	})
}

// slowReader waits a second before each read.
type slowReader struct{ io.Reader }

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Second)
	return r.Reader.Read(buffer)
}

func TestOnlyAStalledDownloadTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := make([]byte, 16<<20)
		conn := connectToHandler(t, func(_ context.Context, call *httpapi.Call) error {
			return call.WriteMessage(wire.Func(func(c *wire.Codec) { c.Bytes(&inbox) }))
		})
		writeRequestHeader(conn, 0)
		readResponse(t, slowReader{conn})

		writeRequestHeader(conn, 0)
		time.Sleep(10 * time.Minute)
		if size, err := conn.Read(make([]byte, 1)); err == nil {
			t.Errorf("read %d bytes after a pause of 10 minutes, expected a closed connection", size)
		}
	})
}

func TestListenerSurvivesFailedAccepts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := connectToHandler(t, func(context.Context, *httpapi.Call) error { return nil },
			syscall.EMFILE, syscall.ENOBUFS, syscall.ENOMEM, syscall.EPROTO, syscall.EHOSTUNREACH, syscall.EPERM)
		writeRequestHeader(conn, 0)
		readResponse(t, conn)
	})
}

// The interruption may come after the last byte, and then cancels the context of the whole connection.
func TestConnectionIsNotReusedAfterAnInterruptedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := connectToHandler(t, func(ctx context.Context, call *httpapi.Call) error {
			ctx, cancel := context.WithCancel(ctx)
			cancel()
			_, err := call.ReadBody(ctx, nil)
			return err
		})
		if writeRequestHeader(conn, 0); !readResponse(t, conn) {
			t.Error("the response keeps the connection open")
		}
	})
}

func TestConnectionLimitsLeaveDescriptorsForFiles(t *testing.T) {
	for descriptorLimit, expected := range map[int]connectionLimits{
		256:   {publicCount: 108, anonymousCount: 32, peerCount: 32, operationsCount: 16},
		1024:  {publicCount: 434, anonymousCount: 128, peerCount: 128, operationsCount: 64},
		65536: {publicCount: defaultMaxConnectionCount, anonymousCount: 512, peerCount: 512, operationsCount: 256},
	} {
		if actual := newConnectionLimits(descriptorLimit, defaultMaxConnectionCount); actual != expected {
			t.Errorf("limits for %d descriptors are %+v, expected %+v", descriptorLimit, actual, expected)
		}
	}
}
