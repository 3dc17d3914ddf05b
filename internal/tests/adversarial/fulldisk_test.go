package adversarial

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/keyholder"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/policy"
)

type fullDisk struct{ *store.Memory }

func (fullDisk) Save(string, []byte) error { return syscall.ENOSPC }

func TestWitnessExpiresOnFullDisk(t *testing.T) {
	t.Parallel()
	runUpload(t, func(u *uploadRun) {
		u.leaveUploadPending()
		u.announcement.Cursor = protocol.Cursor{}
		u.editConfig = func(config *meter.Config) { config.Store = fullDisk{u.disk} }
		_, _ = u.participate(61 * time.Minute) // ends with the timeout
		u.expectErasedWitness()
		u.editConfig = nil
		u.expectOutcomeAtSeal()
	})
}

func TestKeyShareExpiresOnFullDisk(t *testing.T) {
	t.Parallel()
	getRecording(t).finished.resume(t, func(s *script) {
		member := s.listMembers(99, 100)[0]
		config := s.newConfig(member)
		config.Store = fullDisk{s.disks[member]}
		time.Sleep(2 * policy.DefaultShareLifetime)
		if _, err := meter.New(config); err != nil || s.hasSecrets(member) {
			s.t.Fatalf("the start has error %v, and the disk has secrets: %v; expected neither", err, s.hasSecrets(member))
		}
		state, err := keyholder.LoadState(s.disks[member])
		requireNoError(s.t, err)
		if requireNoError(s.t, state.Begin(s.round.ID, newSeed(), time.Hour)); state.IsActive(s.round.ID) {
			s.t.Error("the member has a second seed for the round")
		}
	})
}

// temporarilyFullDisk refuses to save until end.
type temporarilyFullDisk struct {
	*store.Memory
	end atomic.Int64 // in Unix seconds
}

func (d *temporarilyFullDisk) Save(name string, value []byte) error {
	if time.Now().Unix() < d.end.Load() {
		return syscall.ENOSPC
	}
	return d.Memory.Save(name, value)
}

// The replica loses the first proof attempt, so the meter has to count a second commitment in its ledger.
func TestKeyHolderUploadsAfterAStorageError(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		disk, config := &temporarilyFullDisk{Memory: new(store.Memory)}, s.newConfig(s.listMembers(0, 1)[0])
		s.announcement.Phase, s.opensUploadAtOnce, s.progress = protocol.PhaseCheckIn, true, protocol.Progress{}
		config.Store = disk
		config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			if request.Route == protocol.RouteProjections && disk.end.CompareAndSwap(0, time.Now().Add(20*time.Second).Unix()) {
				return client.Response{Status: int(protocol.NoAttempt)}, nil
			}
			return s.serve(ctx, request, send)
		}
		booted, err := meter.New(config)
		requireNoError(s.t, err)
		s.runMeterFor(booted, time.Minute)
		ledger := booted.GetLedger()
		if outcome := ledger.GetLastResult().Outcome; disk.end.Load() == 0 || outcome != meter.OutcomeReceipted {
			s.t.Errorf("outcome is %q after a full disk until %d, expected a receipt", outcome, disk.end.Load())
		}
	})
}
