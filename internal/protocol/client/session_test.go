package client

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
)

// responder answers one request. The connection is closed afterwards.
type responder func(conn net.Conn, request *http.Request)

func respondWith(response string) responder {
	return func(conn net.Conn, _ *http.Request) { _, _ = io.WriteString(conn, response) }
}

func respondStatus(status int, header, body string) responder {
	return respondWith(fmt.Sprintf("HTTP/1.1 %d X\r\nConnection: close\r\n%sContent-Length: %d\r\n\r\n%s", status, header, len(body), body))
}

func staySilent(conn net.Conn, _ *http.Request) { _, _ = io.Copy(io.Discard, conn) }

// scriptedGroup is three in-memory replicas. Each new connection gets the next responder; a nil one refuses it.
type scriptedGroup struct {
	serverTLS, clientTLS *tls.Config
	responders           []responder
	addresses            []string // in the order of the connections
}

func newScriptedGroup(t testing.TB) *scriptedGroup {
	issuer, err := authority.New()
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := issuer.IssueServer("test")
	if err != nil {
		t.Fatal(err)
	}
	node, err := identity.ParseNode(certificate, issuer.GetTrust())
	if err != nil {
		t.Fatal(err)
	}
	g := &scriptedGroup{serverTLS: node.NewPublicTLS(), clientTLS: issuer.GetTrust().NewMeterTLS()}
	g.serverTLS.SessionTicketsDisabled = true // a pipe has no buffer for them
	return g
}

func (g *scriptedGroup) dial(_ context.Context, address string) (net.Conn, error) {
	respond := g.responders[min(len(g.addresses), len(g.responders)-1)]
	if g.addresses = append(g.addresses, address); respond == nil {
		return nil, errors.New("connection refused")
	}
	local, remote := net.Pipe()
	go func() {
		defer remote.Close()
		conn := tls.Server(remote, g.serverTLS)
		if request, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
			respond(conn, request)
		}
	}()
	return local, nil
}

// newSession returns a session that starts at replica "a".
func (g *scriptedGroup) newSession() *Session {
	session := New(Options{TLS: g.clientTLS, Dial: g.dial}).NewSession([]string{"a", "b", "c"})
	session.index, session.isDescending = 0, false
	return session
}

var testRequest = Request{Route: protocol.RouteBundle, Arguments: []any{0}}

func TestSendFailsOverAndResumes(t *testing.T) {
	succeed := respondStatus(200, "", "abcdef")
	deferRequest := respondStatus(429, "Retry-After: 2\r\nReturn-Ms: 1500\r\n", "")
	recommend := func(address string) responder { return respondStatus(503, "Next-Replica: "+address+"\r\n", "") }
	interrupt := func(header string) responder {
		return respondWith("HTTP/1.1 200 X\r\n" + header + "Content-Length: 6\r\n\r\nabc")
	}
	serveRange := func(content, tag string) responder {
		return func(conn net.Conn, request *http.Request) {
			if validator := request.Header.Get("If-Range"); request.Header.Get("Range") == "bytes=3-" && (validator == "" || validator == tag) {
				respondStatus(206, "", content[3:])(conn, request)
			} else {
				respondStatus(200, "", content)(conn, request)
			}
		}
	}
	for name, test := range map[string]struct {
		responders             []responder
		addresses, body        string
		code                   protocol.Code
		minElapsed, maxElapsed time.Duration
	}{
		"refused connection":   {[]responder{nil, nil, succeed}, "abc", "abcdef", 0, 0, 100 * time.Millisecond},
		"unavailable":          {[]responder{respondStatus(503, "", ""), succeed}, "ab", "abcdef", 0, 0, 100 * time.Millisecond},
		"next replica":         {[]responder{recommend("c"), recommend("b"), succeed}, "aca", "abcdef", 0, 0, 100 * time.Millisecond},
		"unknown next replica": {[]responder{recommend("router.invalid:80"), succeed}, "ab", "abcdef", 0, 0, 100 * time.Millisecond},
		"overloaded":           {[]responder{respondStatus(429, "Retry-After: 2\r\n", ""), succeed}, "aa", "abcdef", 0, time.Second, 3 * time.Second},
		"return time":          {[]responder{deferRequest, deferRequest, deferRequest, succeed}, "aaaa", "abcdef", 0, 4500 * time.Millisecond, 4500 * time.Millisecond},
		"excessive delay":      {[]responder{respondStatus(429, "Return-Ms: 9999999\r\n", ""), succeed}, "aa", "abcdef", 0, protocol.MaxReturnDelay, protocol.MaxReturnDelay},
		"final refusal":        {[]responder{respondStatus(410, "", "ended")}, "a", "", protocol.Closed, 0, 0},
		"redirect":             {[]responder{respondStatus(307, "Location: https://router.invalid/\r\n", ""), succeed}, "a", "", 307, 0, 0},
		"silent replicas":      {[]responder{staySilent, staySilent, succeed}, "abc", "abcdef", 0, 3 * baseTimeout, 3*baseTimeout + time.Second},
		"oversized response":   {[]responder{respondWith("HTTP/1.1 200 X\r\nContent-Length: 9999999999\r\n\r\n"), succeed}, "aa", "abcdef", 0, 0, time.Second},
		"resumed download":     {[]responder{interrupt("Etag: 1\r\n"), nil, serveRange("???def", "1")}, "aab", "abcdef", 0, 0, time.Second},
		"changed content":      {[]responder{interrupt("Etag: 1\r\n"), serveRange("uvwxyz", "2")}, "aa", "uvwxyz", 0, 0, time.Second},
		"untagged content":     {[]responder{interrupt("Etag: 1\r\n"), interrupt(""), serveRange("uvwxyz", "2")}, "aaa", "uvwxyz", 0, 0, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				group, start := newScriptedGroup(t), time.Now()
				group.responders = test.responders
				body, err := group.newSession().Send(t.Context(), testRequest)
				if string(body) != test.body || protocol.GetCode(err) != test.code || (err == nil) != (test.code == 0) {
					t.Errorf("body is %q and error is %v, expected %q and code %d", body, err, test.body, test.code)
				}
				addresses, elapsed := strings.Join(group.addresses, ""), time.Since(start)
				if addresses != test.addresses || elapsed < test.minElapsed || elapsed > test.maxElapsed {
					t.Errorf("tried replicas %q in %v, expected %q in %v to %v", addresses, elapsed, test.addresses, test.minElapsed, test.maxElapsed)
				}
			})
		})
	}
}

func TestSlowResponseDoesNotTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newScriptedGroup(t)
		group.responders = []responder{func(conn net.Conn, _ *http.Request) {
			time.Sleep(10 * time.Second) // the server holds the request
			for part := range slices.Chunk([]byte("HTTP/1.1 200 X\r\nConnection: close\r\nContent-Length: 6\r\n\r\nabcdef"), 2) {
				time.Sleep(baseTimeout * 9 / 10)
				_, _ = conn.Write(part)
			}
		}}
		request := testRequest
		request.Wait = 10 * time.Second
		if response, err := group.newSession().Try(t.Context(), request); err != nil || string(response.Body) != "abcdef" {
			t.Errorf("body is %q and error is %v", response.Body, err)
		}
	})
}

func TestOnlyPinnedRequestReturnsEarlyFromDeferredConnection(t *testing.T) {
	for isPinned, expected := range map[bool]time.Duration{false: time.Minute, true: urgentReturnStep} {
		synctest.Test(t, func(t *testing.T) {
			var addresses []string
			start, request := time.Now(), testRequest
			request.IsPinned = isPinned
			_, err := New(Options{Intercept: func(_ context.Context, request *Request, _ Sender) (Response, error) {
				if addresses = append(addresses, request.Address); len(addresses) > 1 {
					return Response{Status: http.StatusOK}, nil
				}
				return convertConnectError(tls.RecordHeaderError{RecordHeader: protocol.NewConnectionDeferral(time.Minute)})
			}}).NewSession([]string{"a", "b", "c"}).Send(t.Context(), request)
			if elapsed := time.Since(start); err != nil || (elapsed-expected).Abs() > time.Second || isPinned && addresses[0] != addresses[1] {
				t.Errorf("the request went to %v in %v with error %v, expected %v", addresses, elapsed, err, expected)
			}
		})
	}
}

func TestUnansweredConnectionsBackOffSteeply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delays []time.Duration
		lastEnd := time.Now()
		session := New(Options{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			delays = append(delays, time.Since(lastEnd))
			<-ctx.Done()
			lastEnd = time.Now()
			return nil, ctx.Err()
		}}).NewSession([]string{"a", "b", "c"})
		if _, err := session.Send(t.Context(), testRequest); !errors.Is(err, ErrUnreachable) || delays[1] > 100*time.Millisecond || slices.Min(delays[2:]) < baseTimeout {
			t.Errorf("error is %v after the delays %v, expected one quick failover and then seconds", err, delays)
		}
	})
}

// The machine dies after the request's header. The session dials it again, because it may hold part of the body.
func TestUploadLeavesADeadMachineWithinTheFailoverTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newScriptedGroup(t)
		group.responders = []responder{func(net.Conn, *http.Request) { <-t.Context().Done() }, func(conn net.Conn, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			respondStatus(http.StatusOK, "", "")(conn, request)
		}}
		session, returnCount := group.newSession(), 0
		session.client.options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if address == "a" && len(group.addresses) > 0 {
				returnCount++
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return group.dial(ctx, address)
		}
		startTime := time.Now()
		_, err := session.Send(t.Context(), Request{Route: protocol.RouteRecord, Arguments: []any{0}, Body: [][]byte{make([]byte, 1<<20)}, IsSignaled: true})
		if elapsed := time.Since(startTime); err != nil || returnCount != 1 || elapsed > protocol.SilenceTimeout {
			t.Errorf("error = %v after %v and %d returns, expected success within %v and one return", err, elapsed, returnCount, protocol.SilenceTimeout)
		}
	})
}

func TestLongOutageCostsFewAttemptsAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newScriptedGroup(t)
		group.responders = []responder{nil}
		if _, err := group.newSession().Send(t.Context(), testRequest); !errors.Is(err, ErrUnreachable) || len(group.addresses) > 100 {
			t.Errorf("error is %v after %d attempts, expected ErrUnreachable after at most 100", err, len(group.addresses))
		}
	})
}

func TestDeadlineDuringAnAttemptKeepsTheEarlierFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newScriptedGroup(t)
		group.responders = []responder{respondStatus(http.StatusServiceUnavailable, "", "no leader"), staySilent}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := group.newSession().Send(ctx, testRequest); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "no leader") {
			t.Errorf("error is %v, expected the deadline and the first replica's answer", err)
		}
	})
}

func TestConfiguredConnectionCheckIsApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, errRejected := newScriptedGroup(t), errors.New("the server is rejected")
		group.responders = []responder{respondStatus(http.StatusOK, "", "")}
		group.clientTLS.VerifyConnection = func(tls.ConnectionState) error { return errRejected }
		if _, err := group.newSession().Try(t.Context(), testRequest); !errors.Is(err, errRejected) {
			t.Errorf("error is %v, expected %v", err, errRejected)
		}
	})
}

// The servers before wire version 5 exchange keys only on X25519, so they never see the version of a meter's request.
func TestHandshakeWithAnEarlierReleaseNamesTheUpgrade(t *testing.T) {
	for name, test := range map[string]struct {
		editServer        func(*tls.Config)
		isUpgradeExpected bool
	}{
		"no P-256":       {func(config *tls.Config) { config.CurvePreferences = []tls.CurveID{tls.X25519} }, true},
		"no certificate": {func(config *tls.Config) { config.Certificates, config.GetCertificate = nil, nil }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			group := newScriptedGroup(t)
			group.responders = []responder{staySilent}
			test.editServer(group.serverTLS)
			_, err := group.newSession().Try(t.Context(), testRequest)
			if _, isTransient := errors.AsType[*transientError](err); !isTransient || strings.Contains(err.Error(), "upgrade blindcohort on the server") != test.isUpgradeExpected {
				t.Errorf("%s: error is %v, expected a transient one that names the upgrade: %t", name, err, test.isUpgradeExpected)
			}
		})
	}
}

func FuzzResponse(f *testing.F) {
	f.Add([]byte("HTTP/1.1 200 OK\r\nEtag: 1\r\nRetry-After: 1\r\nContent-Length: 2\r\n\r\nab"))
	f.Add([]byte("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n"))
	configs := newScriptedGroup(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		group, request := *configs, testRequest
		group.responders, request.MaxResponseSize = []responder{respondWith(string(data))}, 16
		session := group.newSession()
		defer session.Close()
		if response, _ := session.Try(t.Context(), request); len(response.Body) > request.MaxResponseSize || !bytes.Contains(data, response.Body) {
			t.Errorf("body is %q", response.Body)
		}
	})
}
