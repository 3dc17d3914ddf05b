package control

import (
	"context"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/platform/progress"
)

// slowLink answers with twice the size of the request, at 128 kbit/s in each direction, and stalls once stallSize bytes are left.
type slowLink struct {
	net.Conn
	ctx                      context.Context
	remainingSize, stallSize int
}

const slowLinkRate = 16_000

func (l *slowLink) RoundTrip(request *http.Request) (*http.Response, error) {
	l.ctx, l.remainingSize = request.Context(), 2*int(request.ContentLength)
	if err := ctxtime.Sleep(l.ctx, time.Duration(l.remainingSize/slowLinkRate)*time.Second); err != nil {
		return nil, err
	}
	conn := &progress.Conn{Conn: l}
	httptrace.ContextClientTrace(l.ctx).GotConn(httptrace.GotConnInfo{Conn: conn})
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(conn)}, nil
}

func (l *slowLink) Read(buffer []byte) (int, error) {
	size := min(len(buffer), slowLinkRate, l.remainingSize)
	delay := time.Duration(size) * time.Second / slowLinkRate
	if size == 0 {
		return 0, io.EOF
	} else if l.remainingSize <= l.stallSize {
		delay = time.Minute
	}
	l.remainingSize -= size
	return size, ctxtime.Sleep(l.ctx, delay)
}

func TestOnlyAStalledTransferTimesOut(t *testing.T) {
	for _, stallSize := range []int{0, 100_000} {
		synctest.Test(t, func(t *testing.T) {
			client, models := &Client{http: http.Client{Transport: &slowLink{stallSize: stallSize}}}, make([]byte, 400_000)
			response, err := client.sendWithin(t.Context(), math.MaxInt64, http.MethodPost, "https://replica.invalid", models)
			if (len(response) == 2*len(models)) != (stallSize == 0) || IsTimeout(err) != (stallSize > 0) {
				t.Errorf("with stallSize %d, the response has %d of %d bytes and the error %v", stallSize, len(response), 2*len(models), err)
			}
		})
	}
}
