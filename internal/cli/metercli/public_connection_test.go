package metercli

import (
	"strings"
	"testing"
)

func TestServerAddressNeedsPort(t *testing.T) {
	for address, isValid := range map[string]bool{"a.example:7400": true, "[::1]:7400": true, "a.example": false, "::1": false, "https://a.example:7400": false} {
		_, _, err := (&PublicConnection{trustPath: "trust.pem", addresses: []string{address}}).ResolveFlags()
		if (err == nil) != isValid || err != nil && !strings.Contains(err.Error(), "expected HOST:PORT") {
			t.Errorf("--server %s has error %v, expected validity %v", address, err, isValid)
		}
	}
}
