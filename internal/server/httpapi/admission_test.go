package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
)

// newConnection returns a function that requests a future announcement over one connection.
func newConnection(ctx context.Context, admission *Admission) func(wait string) (*httptest.ResponseRecorder, time.Duration) {
	mux := http.NewServeMux()
	NewBoard().Register(NewRouter(mux).Require(admission.CheckRate))
	ctx = context.WithValue(ctx, connectionKey{}, admission.newMeterConn(new(pooledConn)))
	return func(wait string) (*httptest.ResponseRecorder, time.Duration) {
		method, path := protocol.RouteAnnouncement.Expand(1, 0)
		request, response, start := httptest.NewRequestWithContext(ctx, method, path, nil), httptest.NewRecorder(), time.Now()
		request.Header.Set(protocol.WaitHeader, wait)
		mux.ServeHTTP(response, request)
		return response, time.Since(start)
	}
}

func TestCrowdedServerRefusesInsteadOfHolding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission(100)
		send := newConnection(t.Context(), admission)
		admission.pool.connectionCount.Store(75)
		if response, elapsed := send("999999"); response.Code != http.StatusOK || elapsed != protocol.MaxWait {
			t.Errorf("status is %d after %v, expected 200 after %v", response.Code, elapsed, protocol.MaxWait)
		}
		admission.pool.connectionCount.Store(76)
		response, elapsed := send("999999")
		if header := response.Header(); response.Code != http.StatusTooManyRequests || elapsed > 0 || header.Get("Retry-After") == "" || header.Get("Connection") != "close" {
			t.Errorf("status is %d with header %v after %v, expected 429 with a retry hint at once", response.Code, header, elapsed)
		}
	})
}

func TestRequestRateIsLimitedPerConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission(100)
		flood, servedCount := newConnection(t.Context(), admission), 0
		for range 10 * connectionRequestBurst {
			if response, _ := flood("0"); response.Code == http.StatusOK {
				servedCount++
			}
		}
		if other, _ := newConnection(t.Context(), admission)("0"); servedCount != connectionRequestBurst || other.Code != http.StatusOK {
			t.Errorf("%d requests were served, expected %d; another connection gets status %d", servedCount, connectionRequestBurst, other.Code)
		}
	})
}
