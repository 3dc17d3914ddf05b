package protocol_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"blindcohort/internal/protocol"
)

func TestRefusalOfUnknownPathNamesTheOlderSide(t *testing.T) {
	for _, test := range []struct {
		path string
		code protocol.Code
		text string
	}{
		{"/v1/backup", protocol.Malformed, "upgrade blindcohort on this device"},
		{"/v2/backup", protocol.Malformed, "upgrade blindcohort on this device"},
		{"/v4/backup", protocol.Malformed, "upgrade blindcohort on this device"},
		{"/v200/backup", protocol.Unavailable, "upgrade blindcohort on the server"},
		{"/v5/unknown", protocol.NotFound, "no such route"},
		{"/v2", protocol.NotFound, "no such route"},
		{"/version/2", protocol.NotFound, "no such route"},
	} {
		if err := protocol.RefusePath(test.path); protocol.GetCode(err) != test.code || !strings.Contains(err.Error(), test.text) {
			t.Errorf("%s: refusal is %q with code %d, expected %q with code %d", test.path, err, protocol.GetCode(err), test.text, test.code)
		}
	}
}

func TestReleasedServerIsUnavailableUntilUpgraded(t *testing.T) {
	released, response := http.NewServeMux(), httptest.NewRecorder()
	released.HandleFunc("POST /v2/rounds/{round}/records", func(http.ResponseWriter, *http.Request) {})
	method, path := protocol.RouteRecord.Expand(protocol.NewRoundID(1, 1))
	released.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), method, path, nil))
	if code, text := protocol.ParseRefusal(response.Code, response.Body.Bytes()); code != protocol.Unavailable || !strings.Contains(text, "upgrade blindcohort on the server") {
		t.Errorf("refusal is %q with code %d, expected the upgrade step with code %d", text, code, protocol.Unavailable)
	}
	if code, _ := protocol.ParseRefusal(http.StatusNotFound, []byte("meter 7 is not in the roster")); code != protocol.NotFound {
		t.Errorf("code is %d, expected %d", code, protocol.NotFound)
	}
}
