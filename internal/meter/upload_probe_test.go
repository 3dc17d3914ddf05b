package meter

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/tests/nettest"
	"blindcohort/internal/tests/releasedtest"
)

// asymmetricConn has a separate rate, in bytes per second, for each direction.
type asymmetricConn struct {
	net.Conn
	downlinkRate, uplinkRate time.Duration
}

func (c asymmetricConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	time.Sleep(time.Duration(size) * time.Second / c.downlinkRate)
	return size, err
}

func (c asymmetricConn) Write(buffer []byte) (int, error) {
	for offset := 0; offset < len(buffer); offset += 100 {
		_ = c.SetWriteDeadline(time.Time{}) // a socket's write ends when the kernel has the bytes
		if _, err := c.Conn.Write(buffer[offset:min(offset+100, len(buffer))]); err != nil {
			return offset, err
		}
		time.Sleep(100 * time.Second / c.uplinkRate)
	}
	return len(buffer), nil
}

func TestMeterChargesOnlyIfItsUploadFitsTheOpenPhase(t *testing.T) {
	const keySize, window, sealDelay = 40 << 10, 6 * time.Minute, 30 * time.Second
	for name, test := range map[string]struct {
		downlinkRate, uplinkRate       time.Duration
		roundTripTime                  time.Duration
		queueTime                      time.Duration // of the first probe at the server
		isOnlyDialDelayed              bool          // by roundTripTime
		takesTurn, isSealed, hasOutage bool
		expectedRequestCount           int
		expectsCharge                  bool
	}{
		"a fast link":                       {downlinkRate: 1e6, uplinkRate: 1e6, expectedRequestCount: 1, expectsCharge: true},
		"a slow key":                        {downlinkRate: 900, uplinkRate: 900, expectedRequestCount: 2, expectsCharge: true},
		"a seal during a slow key":          {downlinkRate: 900, uplinkRate: 900, isSealed: true, expectedRequestCount: 2},
		"a link that is too slow":           {downlinkRate: 500, uplinkRate: 500, expectedRequestCount: 2},
		"an outage during the key":          {downlinkRate: 550, uplinkRate: 550, hasOutage: true, expectedRequestCount: 2, expectsCharge: true},
		"a turn with a free uplink":         {downlinkRate: 12_000, uplinkRate: 1000, takesTurn: true, expectedRequestCount: 2, expectsCharge: true},
		"a turn with a congested uplink":    {downlinkRate: 12_000, uplinkRate: 400, takesTurn: true, expectedRequestCount: 6},
		"a turn that needs a faster uplink": {downlinkRate: 12_000, uplinkRate: 480, takesTurn: true, expectedRequestCount: 8},
		"a turn with a very slow uplink":    {downlinkRate: 12_000, uplinkRate: 150, takesTurn: true, expectedRequestCount: 2},
		"a turn with a very slow key":       {downlinkRate: 200, uplinkRate: 12_000, takesTurn: true, expectedRequestCount: 2},
		"a turn with a slow key":            {downlinkRate: 400, uplinkRate: 12_000, takesTurn: true, expectedRequestCount: 4, expectsCharge: true},
		"a turn with a long round trip":     {downlinkRate: 12_000, uplinkRate: 640, roundTripTime: 2 * time.Second, takesTurn: true, expectedRequestCount: 2, expectsCharge: true},
		"a turn with a queued handshake":    {downlinkRate: 12_000, uplinkRate: 400, roundTripTime: 12 * time.Second, isOnlyDialDelayed: true, takesTurn: true, expectedRequestCount: 6},
		"a turn with a queued probe":        {downlinkRate: 12_000, uplinkRate: 1000, queueTime: 12 * time.Second, takesTurn: true, expectedRequestCount: 4, expectsCharge: true},
		"a seal before the second probe":    {downlinkRate: 12_000, uplinkRate: 1000, queueTime: 12 * time.Second, takesTurn: true, isSealed: true, expectedRequestCount: 3},
	} {
		runTest := func(t *testing.T) {
			serverTLS, clientTLS := newTestTLS(t)
			network, start, requestCount, isRequesting := nettest.NewNetwork(0), time.Now(), 0, false
			server := &http.Server{ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body) // the client reports a failure
				remainingTime := window - time.Since(start)
				if test.hasOutage {
					remainingTime = window
				}
				writer.Header().Set(protocol.UploadTimeHeader, strconv.FormatInt(remainingTime.Milliseconds(), 10))
				if test.isSealed && time.Since(start) > sealDelay {
					writer.WriteHeader(int(protocol.Closed))
				} else if request.Method == http.MethodGet {
					writer.Header().Set("Content-Length", strconv.Itoa(keySize))
					_, _ = writer.Write(make([]byte, keySize))
				}
			})}
			go func() { _ = server.Serve(tls.NewListener(network, serverTLS)) }() // until the server is closed
			defer func() { _ = server.Close() }()

			m := &Meter{config: Config{OnIdle: func(context.Context) {
				if isRequesting || test.expectedRequestCount <= 2 { // only the delay before a further probe is idle
					t.Error("OnIdle has run during a measurement")
				}
			}}, idling: newIdleLock()}
			m.device.Client = client.New(client.Options{
				TLS: clientTLS,
				Dial: func(ctx context.Context, address string) (net.Conn, error) {
					time.Sleep(test.roundTripTime)
					conn, err := network.Dial(ctx, address)
					return asymmetricConn{conn, test.downlinkRate, test.uplinkRate}, err
				},
				Intercept: func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
					if requestCount++; requestCount == 2 {
						time.Sleep(test.queueTime)
					}
					if !test.isOnlyDialDelayed {
						time.Sleep(test.roundTripTime)
					}
					isRequesting = true
					defer func() { isRequesting = false }()
					return send(ctx, request)
				},
			})
			m.shard = m.device.Client.NewSession([]string{"replica.invalid:1"})
			defer m.shard.Close()
			p := &participation{Meter: m, round: &protocol.Round{Task: protocoltest.NewTask(1)}, checkIn: &protocol.CheckIn{TakesTurn: test.takesTurn}}
			response, err := m.shard.Try(t.Context(), client.Request{Route: protocol.RouteRoundKey, Arguments: []any{p.round.ID}})
			releasedtest.Check(t, err)
			offer := keyOffer{deadline: response.UploadDeadline}
			fits, err := p.checkUploadFits(t.Context(), &offer, keySize, testUploadSize)
			if expected := time.Second / test.uplinkRate; fits && (offer.byteTime < expected/2 || offer.byteTime > 2*expected) {
				t.Errorf("byteTime is %v, expected about %v", offer.byteTime, expected)
			}
			if err != nil || fits != test.expectsCharge || requestCount != test.expectedRequestCount {
				t.Errorf("the result is %v with error %v after %d requests, expected %v after %d", fits, err, requestCount, test.expectsCharge, test.expectedRequestCount)
			}
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, runTest) })
	}
}
