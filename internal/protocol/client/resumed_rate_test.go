package client

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// Each connection carries a part of 8 KiB in 2 s. An outage of several attempts follows the first.
func TestDownloadInSmallPartsMeasuresItsRate(t *testing.T) {
	const partSize, partCount, partTime = 8 << 10, 3, 2 * time.Second
	servePart := func(status, index int) responder {
		return func(conn net.Conn, _ *http.Request) {
			_, _ = fmt.Fprintf(conn, "HTTP/1.1 %d X\r\nEtag: 1\r\nContent-Length: %d\r\n\r\n", status, (partCount-index)*partSize)
			time.Sleep(partTime)
			_, _ = fmt.Fprint(conn, strings.Repeat("x", partSize))
		}
	}
	synctest.Test(t, func(t *testing.T) {
		group := newScriptedGroup(t)
		group.responders = []responder{servePart(200, 0), staySilent, staySilent, servePart(206, 1), servePart(206, 2)}
		session := group.newSession()
		defer session.Close()
		body, err := session.Send(t.Context(), testRequest)
		if err != nil || len(body) != partCount*partSize {
			t.Fatalf("the body has %d bytes and the error is %v, expected %d bytes", len(body), err, partCount*partSize)
		}
		if actual, expected := session.client.EstimateTransferTime(len(body)-firstRecordSize), partCount*partTime; (actual - expected).Abs() > time.Millisecond {
			t.Errorf("the estimate is %v, expected %v", actual, expected)
		}
	})
}
