package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// dialPipe connects l to a server that runs serve on its end of a pipe.
func dialPipe(ctx context.Context, l *Link, serve func(net.Conn)) (net.Conn, error) {
	return l.WrapDialer(func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go func() {
			defer server.Close()
			serve(server)
		}()
		return client, nil
	})(ctx, "pipe", "server")
}

func mustDial(t *testing.T, l *Link, serve func(net.Conn)) net.Conn {
	t.Helper()
	c, err := dialPipe(t.Context(), l, serve)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// These servers end when the client closes, so their errors carry no information.

func serveDiscard(c net.Conn) { _, _ = io.Copy(io.Discard, c) }
func serveEcho(c net.Conn)    { _, _ = io.Copy(c, c) }

func serveBytes(data []byte) func(net.Conn) {
	return func(c net.Conn) {
		_, _ = c.Write(data)
		serveDiscard(c)
	}
}

func writeZeros(t *testing.T, c net.Conn, size int) {
	t.Helper()
	if _, err := c.Write(make([]byte, size)); err != nil {
		t.Error(err)
	}
}

func readBytes(t *testing.T, c net.Conn, size int) []byte {
	t.Helper()
	data := make([]byte, size)
	if _, err := io.ReadFull(c, data); err != nil {
		t.Error(err)
	}
	return data
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(index % 251)
	}
	return data
}

func assertElapsed(t *testing.T, start time.Time, expected, tolerance time.Duration) {
	t.Helper()
	if elapsed := time.Since(start); (elapsed - expected).Abs() > tolerance {
		t.Errorf("elapsed time = %v, expected %v within %v", elapsed, expected, tolerance)
	}
}

func assertError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Errorf("error = %v, expected %v", err, expected)
	}
}

func TestRatesAndCounters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := New(Config{UplinkBytesPerS: 1000, DownlinkBytesPerS: 4000}), time.Now()
		writeZeros(t, mustDial(t, l, serveDiscard), 10_000)
		assertElapsed(t, start, 10*time.Second, 2*time.Millisecond)
		data := generateBytes(20_000)
		if !bytes.Equal(readBytes(t, mustDial(t, l, serveBytes(data)), len(data)), data) {
			t.Error("received bytes differ from the sent bytes")
		}
		assertElapsed(t, start, 15*time.Second, 4*time.Millisecond)
		if counters := l.GetCounters(); counters != (Counters{SentBytes: 10_000, ReceivedBytes: 20_000}) {
			t.Errorf("counters = %+v", counters)
		}
	})
}

func TestSmallWritesKeepTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, start := mustDial(t, New(Config{UplinkBytesPerS: 1e6}), serveDiscard), time.Now()
		for range 10_000 {
			writeZeros(t, c, 10)
		}
		assertElapsed(t, start, 100*time.Millisecond, 2*time.Millisecond)
	})
}

func TestRoundTripPerTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		c := mustDial(t, New(Config{RTT: time.Second}), serveEcho)
		assertElapsed(t, start, time.Second, 0)
		for range 3 {
			writeZeros(t, c, 100)
			readBytes(t, c, 60)
			readBytes(t, c, 40)
		}
		assertElapsed(t, start, 4*time.Second, 0)
	})
}

func TestDeadlineLosesNoBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, start := generateBytes(1000), time.Now()
		c := mustDial(t, New(Config{DownlinkBytesPerS: 100}), serveBytes(data))
		var received bytes.Buffer
		timeoutCount := 0
		for received.Len() < len(data) {
			assertError(t, c.SetReadDeadline(time.Now().Add(700*time.Millisecond)), nil)
			if _, err := io.CopyN(&received, c, int64(len(data)-received.Len())); errors.Is(err, os.ErrDeadlineExceeded) {
				timeoutCount++
			}
		}
		if !bytes.Equal(received.Bytes(), data) || timeoutCount != 14 {
			t.Errorf("received %d bytes with %d timeouts, expected the sent bytes with 14", received.Len(), timeoutCount)
		}
		assertElapsed(t, start, 10*time.Second, 20*time.Millisecond)
	})
}

func TestBlockedWriteIsInterrupted(t *testing.T) {
	for expectedError, interrupt := range map[error]func(*Link, net.Conn){
		net.ErrClosed:          func(_ *Link, c net.Conn) { _ = c.Close() },
		os.ErrDeadlineExceeded: func(_ *Link, c net.Conn) { _ = c.SetDeadline(time.Now()) },
		ErrReset:               func(l *Link, _ net.Conn) { l.ResetConnections() },
	} {
		for _, isPartitioned := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				l, start := New(Config{UplinkBytesPerS: 10}), time.Now()
				c := mustDial(t, l, serveDiscard)
				if isPartitioned {
					l.Partition()
				}
				time.AfterFunc(1200*time.Millisecond, func() { interrupt(l, c) })
				_, err := c.Write(make([]byte, 1000))
				assertError(t, err, expectedError)
				assertElapsed(t, start, 1200*time.Millisecond, 0)
			})
		}
	}
}

func TestResetsAreUniform(t *testing.T) {
	const trialCount, size = 4000, 1000
	for name, transfer := range map[string]func(*Link) (int64, error){
		"upload": func(l *Link) (int64, error) {
			return io.Copy(mustDial(t, l, serveDiscard), bytes.NewReader(make([]byte, size)))
		},
		"download": func(l *Link) (int64, error) {
			return io.Copy(io.Discard, io.LimitReader(mustDial(t, l, serveBytes(make([]byte, size))), size))
		},
	} {
		l := New(Config{ResetProbability: 0.25, Seed: 1})
		var quartileCounts [4]int
		for range trialCount {
			l.StartTransfer(size)
			if offset, err := transfer(l); err != nil {
				assertError(t, err, ErrReset)
				quartileCounts[offset*4/size]++
			}
		}
		resetCount := 0
		for _, count := range quartileCounts {
			if resetCount += count; count < 200 || count > 300 {
				t.Errorf("%s: resets per quartile = %v, expected about 250", name, quartileCounts)
			}
		}
		if counters := l.GetCounters(); counters.ResetCount != int64(resetCount) {
			t.Errorf("%s: counters = %+v, expected %d resets", name, counters, resetCount)
		}
	}
}

func TestDisconnect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(Config{})
		c := mustDial(t, l, serveEcho)
		restoreFirst, restoreSecond := l.Disconnect(), l.Disconnect()
		restoreFirst()
		restoreFirst()
		_, err := dialPipe(t.Context(), l, serveEcho)
		assertError(t, err, ErrDisconnected)
		restoreSecond()
		_, err = c.Read(make([]byte, 1))
		assertError(t, err, ErrReset)
		writeZeros(t, mustDial(t, l, serveDiscard), 1)
	})
}

func TestPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := New(Config{}), time.Now()
		upload, download := mustDial(t, l, serveDiscard), mustDial(t, l, serveBytes(make([]byte, 2)))
		time.AfterFunc(time.Second, l.Partition())
		time.AfterFunc(3*time.Second, l.PartitionUplink())
		readBytes(t, download, 2)
		assertElapsed(t, start, time.Second, 0)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := dialPipe(ctx, l, serveEcho)
		assertError(t, err, context.DeadlineExceeded)
		writeZeros(t, upload, 1)
		assertElapsed(t, start, 3*time.Second, 0)
	})
}

func TestPartitionDelaysPeerClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := New(Config{}), time.Now()
		c := mustDial(t, l, func(net.Conn) {})
		time.AfterFunc(time.Second, l.Partition())
		_, err := c.Read(make([]byte, 1))
		assertError(t, err, io.EOF)
		assertElapsed(t, start, time.Second, 0)
	})
}

func TestHTTPSOverTCP(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil {
			_, _ = w.Write(body) // the client checks the response
		}
	}))
	defer server.Close()
	l := New(Config{UplinkBytesPerS: 2e6, DownlinkBytesPerS: 2e6, RTT: 20 * time.Millisecond, ResetProbability: 1, Seed: 1})
	client, data := server.Client(), generateBytes(100_000)
	client.Transport.(*http.Transport).DialContext = l.WrapDialer(new(net.Dialer).DialContext)
	postData := func() ([]byte, error) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, bytes.NewReader(data))
		if err != nil {
			return nil, err
		}
		response, err := client.Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		return io.ReadAll(response.Body)
	}
	start := time.Now()
	if body, err := postData(); err != nil || !bytes.Equal(body, data) {
		t.Fatalf("received %d bytes, error = %v", len(body), err)
	}
	// Three round trips (TCP, TLS, HTTP) and two transfers of 50 ms, less the
	// credit that late timers leave during the handshake.
	if elapsed := time.Since(start); elapsed < 150*time.Millisecond {
		t.Errorf("elapsed time = %v, expected at least 150ms", elapsed)
	}
	l.StartTransfer(len(data))
	if _, err := postData(); err == nil || l.GetCounters().ResetCount != 1 {
		t.Errorf("error = %v, counters = %+v, expected one reset", err, l.GetCounters())
	}
}

// nullConn accepts every write.
type nullConn struct{ net.Conn }

func (nullConn) Write(data []byte) (int, error) { return len(data), nil }

func BenchmarkUnlimitedWrite(b *testing.B) {
	c, data := newConn(New(Config{}), nullConn{}), make([]byte, 16<<10)
	for b.Loop() {
		if _, err := c.Write(data); err != nil {
			b.Fatal(err)
		}
	}
}
