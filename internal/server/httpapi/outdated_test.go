package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
)

func TestOutdatedClientsAreCountedOnceUntilTheyUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clients OutdatedClients
		expectCountAfterRequest := func(address string, version, expected int) {
			t.Helper()
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("/v%d/unknown", version), nil)
			request.RemoteAddr = address
			if err := clients.RefuseUnknownRoute(t.Context(), &Call{request: request}); err == nil || clients.CountAddresses() != expected {
				t.Errorf("%s with version %d: the count is %d with error %v, expected %d and a refusal", address, version, clients.CountAddresses(), err, expected)
			}
		}
		expectCountAfterRequest("192.0.2.1:1", protocol.WireVersion, 0)
		expectCountAfterRequest("192.0.2.1:1", protocol.WireVersion+1, 0)
		expectCountAfterRequest("192.0.2.1:1", protocol.WireVersion-1, 1)
		expectCountAfterRequest("192.0.2.1:2", protocol.WireVersion-1, 1)
		expectCountAfterRequest("192.0.2.2:1", 1, 2)
		time.Sleep(outdatedPeriod)
		expectCountAfterRequest("192.0.2.1:3", 1, 2)
		time.Sleep(outdatedPeriod)
		expectCountAfterRequest("192.0.2.2:1", protocol.WireVersion, 1)
		time.Sleep(outdatedPeriod)
		expectCountAfterRequest("192.0.2.1:1", protocol.WireVersion, 0)
	})
}
