package operator

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/releasedtest"
)

// newUnreachableClient returns a client whose every dial fails, and a keyring that its trust file lacks. That file
// is a symbolic link to shared.pem, which has mode 0640.
func newUnreachableClient(t *testing.T) (*Client, *identity.Keyring) {
	t.Chdir(t.TempDir())
	issuer, err := authority.Create("authority")
	releasedtest.Check(t, err)
	certificate, err := issuer.IssueOperator("operator")
	releasedtest.Check(t, errors.Join(err, os.WriteFile("operator.pem", certificate, 0o600), os.WriteFile("shared.pem", issuer.GetTrustPEM(), 0o600),
		os.Chmod("shared.pem", 0o640), os.Symlink("shared.pem", "trust.pem")))
	client, err := Connect(Settings{TrustPath: "trust.pem", CertificatePath: "operator.pem", CoordinatorAddresses: []string{"a.example:1"}})
	releasedtest.Check(t, err)
	client.control = control.NewClient(client.Trust.NewClientTLS(), func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED })
	registry, err := authority.OpenRegistry("authority")
	releasedtest.Check(t, err)
	releasedtest.Check(t, errors.Join(registry.RevokeCertificates(nil, []string{"a"}), registry.Close()))
	return client, registry.GetTrust().GetKeyring()
}

func TestForcedKeyringKeepsTrustFilePermissionsAndLink(t *testing.T) {
	client, keyring := newUnreachableClient(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := client.PublishTask(ctx, &control.TaskChange{Task: policy.Task{Keyring: *keyring}}, PublishOptions{ForcesKeyring: true}, func(string, error) {}); !errors.Is(err, context.Canceled) {
		t.Fatalf("error is %v, expected the cancellation", err)
	}
	trust, err := identity.LoadTrust("shared.pem")
	releasedtest.Check(t, err)
	info, err := os.Stat("trust.pem")
	releasedtest.Check(t, err)
	if sequence := trust.GetKeyring().Sequence; sequence != keyring.Sequence || info.Mode() != 0o640 {
		t.Errorf("the link's target has keyring %d, and the mode is %#o; expected %d and 0640", sequence, info.Mode(), keyring.Sequence)
	}
}

func TestUnreachableReplicaLeavesTimeToPublishTheTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, keyring := newUnreachableClient(t)
		ctx, cancel := context.WithTimeout(t.Context(), keyringTimeout)
		defer cancel()
		startTime, warningCount := time.Now(), 0
		client.sendKeyring(ctx, client.settings.CoordinatorAddresses, keyring, func(string, error) { warningCount++ })
		if elapsed := time.Since(startTime); elapsed > keyringTimeout/2 || warningCount != 1 {
			t.Errorf("%d warnings after %v, expected 1 within half of the command's timeout %v", warningCount, elapsed, keyringTimeout)
		}
	})
}

func TestSaveTrustKeepsTheOwner(t *testing.T) {
	client, _ := newUnreachableClient(t)
	ownerID := cmp.Or(os.Geteuid(), 4711) // only root can write another user's file
	releasedtest.Check(t, errors.Join(os.Chown("shared.pem", ownerID, -1), client.saveTrust()))
	var status syscall.Stat_t
	if releasedtest.Check(t, syscall.Stat("trust.pem", &status)); int(status.Uid) != ownerID {
		t.Errorf("the owner is %d, expected %d", status.Uid, ownerID)
	}
}

func TestUnconfirmedTaskChangesTheTrustFileOnlyIfForced(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			client, keyring := newUnreachableClient(t)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			startTime := time.Now()
			err := client.PublishTask(ctx, &control.TaskChange{Task: policy.Task{Keyring: *keyring}}, PublishOptions{ForcesKeyring: isForced}, func(address string, _ error) {
				if elapsed := time.Since(startTime); !isForced || elapsed > 2*keyringTimeout {
					t.Errorf("with isForced %t, the keyring was sent to %s until %v", isForced, address, elapsed)
				}
			})
			if !errors.Is(err, syscall.ECONNREFUSED) {
				t.Errorf("with isForced %t, the error is %v, expected a refused connection", isForced, err)
			}
			trust, err := identity.LoadTrust("trust.pem")
			if releasedtest.Check(t, err); (trust.GetKeyring().Sequence > 0) != isForced {
				t.Errorf("with isForced %t, the trust file has keyring %d", isForced, trust.GetKeyring().Sequence)
			}
		})
	}
}
