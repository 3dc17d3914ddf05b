package client

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
)

// respondUntilClosed answers every request of its connection.
func respondUntilClosed(conn net.Conn, _ *http.Request) {
	for reader, err := bufio.NewReader(conn), error(nil); err == nil; _, err = http.ReadRequest(reader) {
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
	}
}

func TestOpenConnectionEndsWithItsCertificate(t *testing.T) {
	for expected, endCertificate := range map[string]func(*tls.Config){
		"expired": func(*tls.Config) { time.Sleep(authority.DefaultValidity + time.Second) },
		"revoked": func(config *tls.Config) {
			config.VerifyConnection = func(tls.ConnectionState) error { return errors.New("revoked") }
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			group := newScriptedGroup(t)
			group.responders = []responder{respondUntilClosed}
			session := group.newSession()
			defer session.Close()
			for range 2 {
				if _, err := session.Send(t.Context(), testRequest); err != nil || len(group.addresses) != 1 {
					t.Fatalf("error is %v after %d connections, expected one connection", err, len(group.addresses))
				}
			}
			endCertificate(group.clientTLS)
			if _, err := session.Send(t.Context(), testRequest); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error is %v, expected %q", err, expected)
			}
		})
	}
}
