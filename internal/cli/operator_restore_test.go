package cli

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"blindcohort/internal/protocol/identity"
)

// Release 39375743 wrote the backup, without weather, for 400 homes with a flat load and 400 with heat pumps.
func TestForcedKeyringPrecedesTheWeatherCheckOfARestore(t *testing.T) {
	backupPath, err := filepath.Abs("testdata/cold-groups.backup")
	s := newOfflineSession(t)
	s.requireNoError(err)
	silentListener, err := net.Listen("tcp", "127.0.0.1:0")
	s.requireNoError(err)
	defer silentListener.Close()
	address := silentListener.Addr().String()
	s.expectSuccess("authority init")
	s.expectSuccess("authority operator alice")
	s.requireNoError(os.WriteFile("trust.pem", []byte(s.readAllFiles()["authority/trust.pem"]), 0o600))
	s.expectSuccess("authority operator thief")
	s.expectSuccess("authority revoke-certificate thief.pem")
	s.expectSuccess("plan --fleet-size 800 --online-count 800 --slot-count 2 --epsilon 100 --output policy.toml")
	s.expectSuccess("authority task policy.toml --add-address " + address)

	command := newOperatorCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs(append(strings.Fields("task authority/task.bin --force-keyring --timeout 100ms "+
		"--trust trust.pem --certificate alice.pem --coordinator"), address, "--restore", backupPath))
	if err := command.Execute(); err == nil || !strings.Contains(err.Error(), "keyring 1 was already sent") {
		t.Errorf("the error is %v, expected that the keyring was sent without a leader", err)
	}
	trust, err := identity.LoadTrust("trust.pem")
	s.requireNoError(err)
	if sequence := trust.GetKeyring().Sequence; sequence != 1 {
		t.Errorf("the trust file has keyring %d, expected 1", sequence)
	}
}
