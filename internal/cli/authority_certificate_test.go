package cli

import (
	"os"
	"testing"

	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
)

func TestRenewalFollowsASymbolicLink(t *testing.T) {
	s := newOfflineSession(t)
	s.expectSuccess("authority init")
	s.expectSuccess("authority server target --days 30")
	s.requireNoError(os.Symlink("target.pem", "link.pem"))
	previousExpiry := s.loadNode("target.pem").GetExpiry()
	s.expectSuccess("authority renew link.pem")
	if _, err := os.Readlink("link.pem"); err != nil || !s.loadNode("target.pem").GetExpiry().After(previousExpiry) {
		t.Errorf("reading the link gives error %v, expected a link to a renewed file", err)
	}
}

func TestTaskOutputFollowsASymbolicLink(t *testing.T) {
	s := newOfflineSession(t)
	s.requireNoError(os.WriteFile("target.bin", wire.Marshal(protocoltest.NewTask(1)), 0o600))
	s.requireNoError(os.Symlink("target.bin", "link.bin"))
	if path, err := new(authorityCommands).checkTaskOutputPath("link.bin"); err != nil || path != "target.bin" {
		t.Errorf("the output path is %q with error %v, expected target.bin", path, err)
	}
}
