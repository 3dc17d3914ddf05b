package adversarial

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/policy"
)

// openRoundAt announces the check-in of the round whose number has drawIndex and a time that is offset from now.
func (s *script) openRoundAt(offset time.Duration, drawIndex uint32) {
	s.t.Helper()
	number, err := s.task.Policy.ComputeNumber(time.Now().Add(offset), drawIndex)
	requireNoError(s.t, err)
	s.openRound(s.round.Task, number)
}

// renumberRound opens a round of the current time, whose key holders have confirmed the previous round's key.
func (s *script) renumberRound(drawIndex uint32) {
	s.t.Helper()
	s.renumberRoundAtStep(drawIndex, 1)
}

func (s *script) renumberRoundAtStep(drawIndex, step uint32) {
	s.t.Helper()
	key := s.key
	s.openRoundAt(0, drawIndex)
	s.bundle.Step = step
	s.key = protocol.RoundKey{Certificate: key.Certificate, PublicKey: key.PublicKey}
	s.key.Certificate.BundleDigest = s.bundle.ComputeDigest()
	for _, meterID := range s.listMeters(s.round, protocol.KeyHolderRole)[:policy.ConfirmationQuorum] {
		s.key.Confirmations = append(s.key.Confirmations, s.newConfirmation(s.meters[meterID]))
	}
}

func (s *script) hasServed(route protocol.Route) bool {
	return slices.ContainsFunc(s.exchanges, func(e exchange) bool { return e.route == route })
}

// The server has known the round's key holders for its age, in which it could steal their identity keys.
func TestMeterJoinsNoRoundWhoseCommitteeIsLongKnown(t *testing.T) {
	t.Parallel()
	for age, isCurrent := range map[time.Duration]bool{time.Hour - time.Second: true, time.Hour + time.Second: false, 7 * 24 * time.Hour: false} {
		getRecording(t).attested.resume(t, func(s *script) {
			time.Sleep(age)
			home, hasCheckedIn, hasUploaded := s.runNewMeter(keepConfig)
			if hasCheckedIn != isCurrent || hasUploaded != isCurrent || (home.Result.Outcome == meter.OutcomeMissed) == isCurrent {
				s.t.Errorf("after %v: checked in %v, uploaded %v, outcome %q, error %v", age, hasCheckedIn, hasUploaded, home.Result.Outcome, home.Err)
			}
		})
	}
}

func TestMeterThatIsAheadOfItsShardReportsAWrongClock(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		s.clockOffset = -2 * time.Hour
		time.Sleep(2 * time.Hour)
		if home, hasCheckedIn, _ := s.runNewMeter(keepConfig); hasCheckedIn || home.Result.Outcome != meter.OutcomeWrongClock {
			s.t.Errorf("checked in %v with outcome %q, expected false and wrong_clock", hasCheckedIn, home.Result.Outcome)
		}
	})
}

func TestMeterEncryptsOnlyWithinTheShareLifetimeOfItsCheckIn(t *testing.T) {
	t.Parallel()
	for delay, isExpected := range map[time.Duration]bool{policy.DefaultShareLifetime - 2*time.Minute: true, policy.DefaultShareLifetime: false} {
		getRecording(t).attested.resume(t, func(s *script) {
			targetMeterID := s.findTargetMeter()
			s.disks[targetMeterID], s.announcement.Phase = new(store.Memory), protocol.PhaseCheckIn
			s.dropUploads(targetMeterID)
			s.bootMeters(targetMeterID)
			s.waitUntilIdle()
			time.Sleep(delay)
			s.announcement.Phase = protocol.PhaseUpload
			s.waitUntilIdle()
			if _, hasUploaded := s.records[targetMeterID]; hasUploaded != isExpected {
				s.t.Errorf("uploaded after %v: %v, expected %v", delay, hasUploaded, isExpected)
			}
		})
	}
}

func TestServerCannotAdvanceMeterByOverAnHour(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		offset              time.Duration
		isAnnouncementFalse bool
	}{
		"last draw":                   {offset: policy.DefaultLeaseDays*24*time.Hour - time.Second},
		"just over an hour":           {offset: time.Hour + time.Minute},
		"behind a false announcement": {offset: 24 * time.Hour, isAnnouncementFalse: true},
	} {
		t.Run(name, func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				current := s.round.ID
				if s.openRoundAt(test.offset, 0); test.isAnnouncementFalse {
					s.announcement.Round = current
				}
				home, hasCheckedIn, _ := s.runNewMeter(keepConfig)
				if hasCheckedIn || !errors.Is(home.Err, meter.ErrWrongClock) {
					s.t.Errorf("checked in: %v, error: %v; expected false and ErrWrongClock", hasCheckedIn, home.Err)
				}
				if s.openRoundAt(0, 0); !s.runForAnHour(home) {
					s.t.Errorf("the meter has not joined the next honest round: %v", home.Err)
				}
			})
		})
	}
}

// The recorded round has draw 5. A later number of the same interval has the same committee.
func TestMeterUsesNoDrawTwice(t *testing.T) {
	t.Parallel()
	for drawIndex, isExpected := range map[uint32]bool{4: false, 5: false, 6: true} {
		getRecording(t).attested.resume(t, func(s *script) {
			targetMeterID := s.findTargetMeter()
			s.openRoundAt(time.Minute, drawIndex)
			s.bootMeters(targetMeterID)
			s.waitUntilIdle()
			if _, hasCheckedIn := s.checkIns[targetMeterID]; hasCheckedIn != isExpected {
				s.t.Errorf("checked in to draw %d: %v, expected %v", drawIndex, hasCheckedIn, isExpected)
			}
		})
	}
}

func TestRenumberedBundleIsNotDownloadedAgain(t *testing.T) {
	t.Parallel()
	for step, isDownloadExpected := range map[uint32]bool{1: false, 2: true} {
		getRecording(t).attested.resume(t, func(s *script) {
			config := s.newConfig(s.findTargetMeter())
			s.openRoundAt(time.Minute, 6)
			s.bundle.Step = step
			booted, err := meter.New(config)
			requireNoError(s.t, err)
			requireNoError(s.t, booted.Refresh(s.t.Context(), s.round.ID))
			rebooted, err := meter.New(config)
			requireNoError(s.t, err)
			if _, bundle := rebooted.GetBundle(); bundle.ComputeDigest() != s.bundle.ComputeDigest() {
				s.t.Errorf("step %d: the stored bundle %v is not the published one", step, bundle.Version)
			}
			if s.hasServed(protocol.RouteBundle) != isDownloadExpected || s.hasServed(protocol.RouteUnchangedBundle) == isDownloadExpected {
				s.t.Errorf("step %d: the exchanges are %v, expected a download: %v", step, s.exchanges, isDownloadExpected)
			}
		})
	}
}

// The cluster may have returned with disks that predate the receipt, and continued with a higher number.
func TestMeterPresentsItsLastReceiptAfterARenumbering(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		var presentationCount atomic.Int64
		var announcedRound atomic.Uint64
		config, receiptRound := s.newConfig(s.findTargetMeter()), s.round.ID
		s.openRoundAt(time.Minute, 6)
		announcedRound.Store(uint64(s.round.ID))
		config.OnBundle = func(*policy.Task, *protocol.Bundle) { presentationCount.Store(0) }
		config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			if request.Route != protocol.RouteAnnouncement {
				return s.serve(ctx, request, send)
			}
			if request.Receipt != nil && request.Receipt.Round == receiptRound {
				presentationCount.Add(1)
			}
			return newResponse(&protocol.Announcement{
				Cursor:     protocol.Cursor{Round: protocol.RoundID(announcedRound.Load())},
				TaskDigest: s.task.ComputeDigest(), BundleDigest: s.bundle.ComputeDigest(), Directory: s.announcement.Directory,
			}), ctxtime.Sleep(ctx, request.Wait)
		}
		booted, err := meter.New(config)
		requireNoError(s.t, err)
		if s.runMeterFor(booted, 10*time.Minute); presentationCount.Load() != 1 {
			s.t.Errorf("the meter has presented its receipt %d times under the new version, expected once", presentationCount.Load())
		}
		announcedRound.Store(uint64(receiptRound))
		if s.runMeterFor(booted, 10*time.Minute); presentationCount.Load() < 10 {
			s.t.Errorf("the meter has presented its receipt %d times, expected that in every poll of a shard that is behind it", presentationCount.Load())
		}
	})
}
