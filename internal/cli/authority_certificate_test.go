package cli

import (
	"os"
	"testing"
)

func TestRenewalFollowsASymbolicLink(t *testing.T) {
	s := newOfflineSession(t)
	s.expectSuccess("authority init")
	s.expectSuccess("authority server target --days 30")
	s.requireNoError(os.Symlink("target.pem", "link.pem"))
	previousExpiry := s.loadNode("target.pem").Expiry()
	s.expectSuccess("authority renew link.pem")
	if _, err := os.Readlink("link.pem"); err != nil || !s.loadNode("target.pem").Expiry().After(previousExpiry) {
		t.Errorf("reading the link gives error %v, expected a link to a renewed file", err)
	}
}
