package adversarial

import (
	"context"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/meter"
	"blindcohort/internal/tests/clustertest"
)

// runForAnHour boots the home's meter from its disk, and reports whether it checked in.
func (s *script) runForAnHour(home *clustertest.Home) (hasCheckedIn bool) {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Hour)
	defer cancel()
	home.Participate(ctx)
	_, hasCheckedIn = s.checkIns[home.Config.Credential.MeterID]
	return hasCheckedIn
}

// A copy of the authority from before each change signs a task with a higher sequence number and a new lease.
func TestServerRollsKeyringBack(t *testing.T) {
	t.Parallel()
	for name, changeKeyring := range map[string]func(*authority.Registry) error{
		"revoked certificate": func(r *authority.Registry) error { return r.RevokeCertificates(nil, []string{"shard-0.2"}) },
		"receipt key":         (*authority.Registry).RotateReceiptKey,
	} {
		t.Run(name, func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				directory, taskPolicy := s.t.TempDir(), s.task.Policy
				older, err := authority.Create(directory)
				requireNoError(s.t, err)
				registry, err := authority.OpenRegistry(directory)
				requireNoError(s.t, err)
				defer registry.Close()
				requireNoError(s.t, changeKeyring(registry))
				current, err := authority.Open(directory)
				requireNoError(s.t, err)
				openRound := func(issuer *authority.Authority) {
					taskPolicy.Sequence, taskPolicy.ReceiptKey = taskPolicy.Sequence+1, issuer.GetReceiptKey()
					task, err := issuer.SignPolicy(taskPolicy)
					requireNoError(s.t, err)
					s.openRound(task, 1)
				}

				openRound(current)
				home, hasCheckedIn, _ := s.runNewMeter(func(config *meter.Config) {
					id, keys := config.Credential.MeterID, config.Keys.GetPublicKeys()
					config.Trust, config.Credential, config.Cache = older.GetTrust(), older.Enroll(id, keys, false), nil
				})
				if !hasCheckedIn {
					s.t.Fatalf("the meter has not checked in: %v", home.Err)
				}
				if openRound(older); s.runForAnHour(home) {
					s.t.Error("the meter checked in under the replaced keyring")
				}
				s.checkRefusal(home.Err, "keyring 0 is older than keyring 1")
			})
		})
	}
}
