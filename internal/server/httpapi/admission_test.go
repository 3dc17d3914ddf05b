package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"blindcohort/internal/protocol"
)

// newConnection returns a function that requests a future announcement over one connection.
func newConnection(ctx context.Context, admission *Admission) func() *httptest.ResponseRecorder {
	mux := http.NewServeMux()
	NewDirectivePublisher().Register(NewRouter(mux).Require(admission.CheckRate))
	ctx = context.WithValue(ctx, connectionKey{}, admission.newMeterConn(new(pooledConn)))
	return func() *httptest.ResponseRecorder {
		method, path := protocol.RouteAnnouncement.Expand(1, 0)
		request, response := httptest.NewRequestWithContext(ctx, method, path, nil), httptest.NewRecorder()
		mux.ServeHTTP(response, request)
		return response
	}
}

func TestRequestRateIsLimitedPerConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission(100)
		flood, servedCount := newConnection(t.Context(), admission), 0
		for range 10 * connectionRequestBurst {
			if response := flood(); response.Code == http.StatusOK {
				servedCount++
			}
		}
		if other := newConnection(t.Context(), admission)(); servedCount != connectionRequestBurst || other.Code != http.StatusOK {
			t.Errorf("%d requests were served, expected %d; another connection gets status %d", servedCount, connectionRequestBurst, other.Code)
		}
	})
}
