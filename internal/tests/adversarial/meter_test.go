package adversarial

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/clustertest"
	"blindcohort/learner"
)

type learnerFunc func(context.Context, learner.Input) (learner.Update, error)

func (f learnerFunc) ComputeUpdate(ctx context.Context, input learner.Input) (learner.Update, error) {
	return f(ctx, input)
}

// observeUpload returns what the server sees of an upload by a meter with the given learner, and what
// the meter encrypted.
func observeUpload(t *testing.T, learner learner.Learner) (exchanges []exchange, upload plaintext) {
	t.Helper()
	getRecording(t).attested.resume(t, func(s *script) {
		s.learner = learner
		if isObtained, err := probeUpload(s); !isObtained || err != nil {
			s.t.Fatalf("the meter uploaded: %v, error: %v; expected an upload", isObtained, err)
		}
		exchanges, upload = s.exchanges, s.plaintexts[s.findTargetMeter()]
	})
	// A proof starts again if no mask fits, with a probability below 2^-11 that is the same for every meter.
	if index := slices.IndexFunc(exchanges, func(e exchange) bool { return e.route == protocol.RouteCommitment }); index >= 0 &&
		exchanges[index+1].route == protocol.RouteRecord {
		return observeUpload(t, learner)
	}
	return exchanges, upload
}

func TestTrafficDoesNotRevealGroup(t *testing.T) {
	t.Parallel()
	expected, _ := observeUpload(t, clustertest.ConstantLearner(largeSlot))
	for _, slot := range []int{thinSlot, emptySlot} {
		exchanges, upload := observeUpload(t, clustertest.ConstantLearner(slot))
		if upload.contribution.Slot != slot || upload.contribution.Weight != 1 {
			t.Errorf("contribution has slot %d and weight %d, expected %d and 1", upload.contribution.Slot, upload.contribution.Weight, slot)
		}
		if !slices.Equal(exchanges, expected) {
			t.Errorf("slot %d has the exchanges %+v, slot %d has %+v", slot, exchanges, largeSlot, expected)
		}
	}
	t.Run("bundle without all models", func(t *testing.T) {
		getRecording(t).attested.runAttacks(t, probeUpload,
			attack{"one model", func(s *script) { s.bundle.Models = s.bundle.Models[:len(s.bundle.Models)/slotCount] }, "refusing bundle"})
	})
}

// Each learner behaves as one would if an adversarial bundle broke the model of its group. The server must
// see exactly the exchanges of a healthy meter.
func TestFailedTrainingIsInvisible(t *testing.T) {
	t.Parallel()
	healthy := clustertest.ConstantLearner(thinSlot)
	fillWith := func(value float32) learnerFunc {
		return func(_ context.Context, input learner.Input) (learner.Update, error) {
			return learner.Update{SlotIndex: thinSlot, Values: slices.Repeat([]float32{value}, input.Spec.Dimension)}, nil
		}
	}
	delayBy := func(delay time.Duration) learnerFunc {
		return func(ctx context.Context, input learner.Input) (learner.Update, error) {
			time.Sleep(delay)
			return healthy.ComputeUpdate(ctx, input)
		}
	}
	expected, _ := observeUpload(t, healthy)
	for _, test := range []struct {
		name           string
		learner        learner.Learner
		expectedWeight int
	}{
		{"slow", delayBy(meter.DefaultTrainingTime / 2), 1},
		{"huge values", fillWith(math.MaxFloat32), 1},
		{"late", delayBy(2 * meter.DefaultTrainingTime), 0},
		{"NaN", fillWith(float32(math.NaN())), 0},
		{"infinite", fillWith(float32(math.Inf(1))), 0},
		{"no readings", forecast.NewLearner(nil), 0},
		{"slot out of range", clustertest.ConstantLearner(-1), 0},
		{"panic", learnerFunc(func(context.Context, learner.Input) (learner.Update, error) { panic("index out of range") }), 0},
		{"real learner overflows", learnerFunc(trainOnOverflowingModels), 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			exchanges, upload := observeUpload(t, test.learner)
			if !slices.Equal(exchanges, expected) {
				t.Errorf("exchanges are %+v, a healthy meter has %+v", exchanges, expected)
			}
			isZero := !slices.ContainsFunc(upload.contribution.Values, func(value int32) bool { return value != 0 })
			if weight := upload.contribution.Weight; weight != test.expectedWeight || isZero != (weight == 0) {
				t.Errorf("contribution has weight %d and is zero: %v, expected weight %d", weight, isZero, test.expectedWeight)
			}
		})
	}
}

// trainOnOverflowingModels runs the real learner on weights beyond any that a bundle can encode.
func trainOnOverflowingModels(ctx context.Context, input learner.Input) (learner.Update, error) {
	for _, model := range input.Models {
		for index := range model {
			model[index] = math.MaxFloat32
		}
	}
	return forecast.NewLearner(&readings.Hourly{Start: time.Now(), KWh: slices.Repeat([]float32{1}, 60*24)}).ComputeUpdate(ctx, input)
}

func TestServerSubstitutesPolicy(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.runAttacks(t, probeUpload,
		attack{"less noise", func(s *script) { s.task.Policy.NoiseMultiplier /= 10 }, "not signed by authority"},
		attack{"new budget epoch", func(s *script) { s.task.Policy.BudgetEpoch++ }, "not signed by authority"},
		attack{"another authority", func(s *script) {
			task, err := newAuthority(s.t).SignPolicy(s.task.Policy)
			requireNoError(s.t, err)
			s.task = *task
		}, "not signed by authority"},
		attack{"honest meters revoked", func(s *script) { s.task.Revocations.MeterIDs = []identity.MeterID{0} }, "not signed by authority"},
		attack{"round beyond the policy, for another draw", func(s *script) {
			s.announcement.Round = protocol.NewRoundID(s.task.Policy.Sequence, math.MaxUint32)
			s.bundle.Version = s.announcement.Round
		}, "4294967295"})
}

// The meter has trained in round 2.5 under revocation list 1. The server then announces a later round.
func TestServerRollsBackBundleOrTask(t *testing.T) {
	t.Parallel()
	var (
		trained       *snapshot
		targetMeterID identity.MeterID
	)
	original := getRecording(t).attested
	// probeCheckIn also checks that a refused bundle does not replace the stored one.
	probeCheckIn := func(s *script) (bool, error) {
		s.bootMeters(targetMeterID)
		s.waitUntilIdle()
		_, hasCheckedIn := s.checkIns[targetMeterID]
		rebooted, err := meter.New(s.newConfig(targetMeterID))
		requireNoError(s.t, err)
		if _, stored := rebooted.GetBundle(); !hasCheckedIn && stored.ComputeDigest() != original.bundle.ComputeDigest() {
			s.t.Errorf("the stored bundle has changed, to version %v", stored.Version)
		}
		return hasCheckedIn, s.homes[targetMeterID].Err
	}
	original.resume(t, func(s *script) {
		task, err := s.authority.SignRevocations(&s.task, policy.Revocations{Sequence: 1, MeterIDs: []identity.MeterID{zeroMeter}})
		requireNoError(s.t, err)
		targetMeterID, s.task = s.findTargetMeter(), *task
		targetMeter, err := meter.New(s.newConfig(targetMeterID))
		requireNoError(s.t, err)
		requireNoError(s.t, targetMeter.Refresh(s.t.Context(), s.round.ID))
		s.openRound(task, s.round.ID.GetNumber()+1)
		trained = s.takeSnapshot()
	})
	if t.Failed() {
		return
	}
	trained.runAttacks(t, probeCheckIn,
		attack{"older bundle", func(s *script) { s.bundle.Version = original.bundle.Version - 1 }, "refusing bundle"},
		attack{"same version, other content", func(s *script) { s.bundle.Version, s.bundle.Step = original.bundle.Version, 2 }, "refusing bundle"},
		attack{"bundle of an unsigned task", func(s *script) { s.bundle.Version = protocol.NewRoundID(3, 1) }, "refusing bundle"},
		attack{"undecodable bundle", func(s *script) { s.bundle.Models = nil }, "refusing bundle"},
		attack{"older task", func(s *script) { s.task = *s.signTask(s.t, 1) }, "task 1 is older"},
		attack{"second policy with the same sequence", func(s *script) { s.task = *s.signTask(s.t, 2) }, "different policy"},
		attack{"later list without the revocation", func(s *script) {
			task, err := s.authority.SignRevocations(&s.task, policy.Revocations{Sequence: 2})
			requireNoError(s.t, err)
			s.task = *task
		}, "omits 1 revoked meters"},
		attack{"older revocation list", func(s *script) { s.task = original.task }, "revocation list 0 is older"})
}

// The authority has revoked a stolen key and signed a policy after that. The meter has seen neither.
func TestServerPairsPolicyWithOldRevocations(t *testing.T) {
	t.Parallel()
	var revoked *snapshot
	original := getRecording(t).attested
	original.resume(t, func(s *script) {
		next := s.signTask(s.t, 3)
		next.Policy.MinRevocationSequence = 1
		task, err := s.authority.SignRevocations(next, policy.Revocations{Sequence: 1, MeterIDs: []identity.MeterID{zeroMeter}})
		requireNoError(s.t, err)
		s.openRound(task, 1)
		revoked = s.takeSnapshot()
	})
	if t.Failed() {
		return
	}
	probeCheckIn := func(s *script) (bool, error) {
		s.bootMeters(0)
		s.waitUntilIdle()
		return len(s.checkIns) > 0, s.homes[0].Err
	}
	revoked.runAttacks(t, probeCheckIn, attack{"empty list", func(s *script) {
		s.task.Revocations, s.task.RevocationsSignature = original.task.Revocations, original.task.RevocationsSignature
	}, "revocation list 0 with its lease is not signed"})
}

// A false directory must not cut a meter off once the breach has ended.
func TestMeterRecoversFromFalseDirectory(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		targetMeterID, directory := s.findTargetMeter(), s.announcement.Directory
		s.disks[targetMeterID] = new(store.Memory)
		s.announcement.Phase, s.opensUploadAtOnce = protocol.PhaseCheckIn, true
		s.announcement.Directory = protocol.Directory{Coordinator: []string{"false.invalid:1"}, Shards: [][]string{{"false.invalid:1"}}}
		targetMeter, err := meter.New(s.newConfig(targetMeterID))
		requireNoError(s.t, err)
		_, err = targetMeter.Participate(s.t.Context())
		s.checkRefusal(err, `refusing to dial ["false.invalid:1"`)
		s.announcement.Directory = protocol.Directory{Coordinator: []string{retiredAddress}, Shards: [][]string{{retiredAddress}}}
		if _, err := targetMeter.Participate(s.t.Context()); !errors.Is(err, client.ErrUnreachable) {
			s.t.Fatalf("error is %v, expected the false directory to be unreachable", err)
		}
		s.renumberRound(s.round.ID.GetNumber()) // the same draw, in which the target has no role
		s.announcement.Directory = directory
		if result, err := targetMeter.Participate(s.t.Context()); result.Outcome != meter.OutcomeReceipted {
			s.t.Errorf("outcome is %q with error %v, expected a receipt", result.Outcome, err)
		}
	})
}

// The server replays one round to a meter whose disk is restored from each point of that round.
func TestRestoredMeterNeverReusesRandomness(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		targetMeterID := s.findTargetMeter()
		s.learner = clustertest.ConstantLearner(largeSlot)
		disk := &backedUpDisk{Memory: new(store.Memory)}
		config := s.newConfig(targetMeterID)
		config.Store, s.announcement.Phase, s.opensUploadAtOnce = disk, protocol.PhaseCheckIn, true
		home := clustertest.Home{Config: config}
		home.Participate(s.t.Context())
		requireNoError(s.t, home.Err)
		first := s.ciphertexts[targetMeterID]

		// With another update, a reused c1 would disclose the difference between the two.
		s.learner = clustertest.ConstantLearner(thinSlot)
		parameters, outcomes := s.session.Parameters, map[string]int{}
		for backupIndex, backup := range disk.backups {
			s.disks[targetMeterID] = backup
			_, err := s.requestUpload(targetMeterID)
			requireNoError(s.t, err)
			switch second := s.ciphertexts[targetMeterID]; {
			case second == nil:
				outcomes["no upload"]++
			case bytes.Equal(first, second):
				outcomes["same bytes"]++
			case parameters.HashHeaders(first) != parameters.HashHeaders(second):
				outcomes["new randomness"]++
			default:
				s.t.Errorf("backup %d encrypted a second plaintext with the same c1", backupIndex)
			}
		}
		if len(outcomes) != 3 {
			s.t.Errorf("outcomes are %v, expected backups from before the encryption, before the receipt and after it", outcomes)
		}
	})
}

// backedUpDisk takes a backup after every write.
type backedUpDisk struct {
	*store.Memory
	backups []*store.Memory
}

func (d *backedUpDisk) Save(name string, value []byte) error {
	err := d.Memory.Save(name, value)
	d.backups = append(d.backups, d.Clone())
	return err
}

func TestVerifierOfAnAbsentRangeNeedsOneAnnouncement(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		home := clustertest.Home{Config: s.newConfig(s.listMeters(s.round, protocol.NewVerifierRole(s.announcement.RangeCount))[0])}
		home.Config.Store, s.announcement.Phase, s.opensUploadAtOnce = new(store.Memory), protocol.PhaseCheckIn, true
		home.Participate(s.t.Context())
		polls := slices.DeleteFunc(slices.Clone(s.exchanges), func(e exchange) bool { return e.route != protocol.RouteAnnouncement })
		if home.Result.Outcome != meter.OutcomeReceipted || len(polls) != 1 {
			s.t.Errorf("outcome is %q with error %v after the exchanges %+v", home.Result.Outcome, home.Err, s.exchanges)
		}
	})
}
