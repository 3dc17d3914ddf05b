package adversarial

import (
	"context"
	"errors"
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/keyholder"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
)

// hasSecrets reports whether the meter's disk holds a seed or a key share.
func (s *script) hasSecrets(meterID identity.MeterID) bool {
	s.t.Helper()
	state, err := keyholder.LoadState(s.disks[meterID])
	requireNoError(s.t, err)
	seed, keyShare := state.GetSecrets()
	return seed != keyshare.Seed{} || len(keyShare) > 0
}

// restartShareLifetime gives the meter's secrets the stored age of new ones.
func (s *script) restartShareLifetime(meterID identity.MeterID) {
	s.t.Helper()
	const ageName = "key-holder-age"
	disk := new(store.Memory)
	state, err := keyholder.LoadState(disk)
	requireNoError(s.t, errors.Join(err, state.Begin(s.round.ID, newSeed(), s.task.Policy.ShareLifetime)))
	age, err := disk.Load(ageName)
	requireNoError(s.t, errors.Join(err, s.disks[meterID].Save(ageName, age)))
}

// The server never reports the end of the round to member 99, whose ticket is a few minutes old.
func TestSecretsExpireWithoutTheServer(t *testing.T) {
	t.Parallel()
	const margin = 20 * time.Minute
	recorded := getRecording(t)
	runWithoutServer := func(run func(context.Context, *meter.Meter) error) func(*script, identity.MeterID) {
		return func(s *script, member identity.MeterID) {
			config := s.newConfig(member)
			config.Network.Intercept = func(context.Context, *client.Request, client.Sender) (client.Response, error) {
				return client.Response{}, errors.New("connection refused")
			}
			booted, err := meter.New(config)
			requireNoError(s.t, err)
			go func() {
				for s.t.Context().Err() == nil {
					_ = run(s.t.Context(), booted)
				}
			}()
		}
	}
	stallIn := func(phase protocol.Phase) func(*script, identity.MeterID) {
		return func(s *script, member identity.MeterID) {
			s.bootMeters(member)
			s.enterPhase(phase)
		}
	}
	for _, test := range []struct {
		name  string
		from  *snapshot
		start func(*script, identity.MeterID)
	}{
		{"the server withholds the committee", recorded.checkedIn, stallIn(protocol.PhaseRoster)},
		{"the server stalls the upload phase", recorded.finished, stallIn(protocol.PhaseUpload)},
		{"the server announces that the round is not open", recorded.finished, func(s *script, member identity.MeterID) {
			s.announcement.Phase = protocol.PhaseIdle
			stallIn(protocol.PhaseIdle)(s, member)
		}},
		{"no server answers Participate", recorded.finished, runWithoutServer(func(ctx context.Context, booted *meter.Meter) error {
			_, err := booted.Participate(ctx)
			return err
		})},
		{"no server answers Refresh", recorded.finished, runWithoutServer(func(ctx context.Context, booted *meter.Meter) error {
			return booted.Refresh(ctx, 0)
		})},
	} {
		t.Run(test.name, func(t *testing.T) {
			test.from.resume(t, func(s *script) {
				member := s.listMembers(99, 100)[0]
				test.start(s, member)
				if time.Sleep(policy.DefaultShareLifetime - margin); !s.hasSecrets(member) {
					s.t.Fatalf("the secrets are erased %v before the end of their lifetime", margin)
				}
				if time.Sleep(margin); s.hasSecrets(member) {
					s.t.Errorf("the secrets are on the disk after %v", policy.DefaultShareLifetime)
				}
			})
		})
	}
}

func TestSecretsExpireAtBoot(t *testing.T) {
	t.Parallel()
	for downtime, expected := range map[time.Duration]bool{time.Hour: true, policy.DefaultShareLifetime + 10*time.Minute: false, year: false} {
		getRecording(t).finished.resume(t, func(s *script) {
			member := s.listMembers(99, 100)[0]
			time.Sleep(downtime)
			_, err := meter.New(s.newConfig(member))
			if actual := s.hasSecrets(member); err != nil || actual != expected {
				s.t.Errorf("after a downtime of %v the disk has secrets: %v, with error %v; expected %v", downtime, actual, err, expected)
			}
		})
	}
}
