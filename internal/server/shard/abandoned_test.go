package shard_test

import (
	"math"
	"testing"

	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/uploadtest"
	"blindcohort/internal/server/shard/shardtest"
)

// The real prover sends these requests for a ciphertext whose body had a bit flipped before signing,
// because no mask fits. So does a dishonest meter that waits for a favorable first seed.
func TestMeterThatAbandonsEveryPermittedAttemptIsListed(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.meter.upload.AddToBody(0, 0, 1)
		for replicaIndex := range shardtest.ReplicaCount {
			for range protocol.MaxMeterAttemptCount {
				a := r.newAttempt(r.meter, replicaIndex, validitytest.Strategy{})
				r.check(a.RunSteps(uploadtest.RecordStep, uploadtest.CommitmentStep))
			}
		}
		r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
		if faults := r.ListFaults(); len(faults) != 1 {
			t.Errorf("the faults are %v after 9 abandoned attempts and no receipt, expected meter %d", faults, r.meter.id)
		}
	})
}

// abandonAttempts starts an attempt of the first meter on each of those replicas in turn.
func (r *uploadRound) abandonAttempts(replicaIndexes ...int) {
	for _, index := range replicaIndexes {
		r.check(r.newAttempt(r.meter, index, validitytest.Strategy{}).RunSteps(uploadtest.RecordStep, uploadtest.CommitmentStep))
	}
}

func (r *uploadRound) uploadTo(replicaIndex int) {
	r.finishAttempt(r.newAttempt(r.meter, replicaIndex, validitytest.Strategy{KeepsTrueF: true}), uploadtest.RecordStep)
}

func TestAbandonedAttemptsAreJudgedAtTheSeal(t *testing.T) {
	const roundCount = 12
	restartEvery := func(period int) func(*uploadRound, int) {
		return func(r *uploadRound, number int) {
			if (number-1)%period == 0 {
				r.abandonAttempts(0, 0)
			}
		}
	}
	// abandonOtherRecord signs a second ciphertext with the same c1.
	abandonOtherRecord := func(r *uploadRound) {
		r.meter.upload.AddToBody(0, 0, 1)
		r.abandonAttempts(0)
		r.meter.upload.AddToBody(0, 0, math.MaxUint64)
	}
	for name, test := range map[string]struct {
		runUploadPhase      func(r *uploadRound, number int)
		expectedRoundNumber int // in which the meter is first listed; 0 for never
		expectedKind        control.FaultKind
	}{
		"bad link that never delivers": {func(r *uploadRound, _ int) { r.abandonAttempts(0, 1, 2) }, 0, ""},
		"two reboots and a receipt":    {func(r *uploadRound, _ int) { r.abandonAttempts(0, 0); r.uploadTo(0) }, 0, ""},
		"three reboots and a receipt":  {func(r *uploadRound, _ int) { r.abandonAttempts(0, 0, 0); r.uploadTo(1) }, 0, ""},
		"reboot, mask that does not fit and lost link": {func(r *uploadRound, number int) {
			if number == 1 {
				r.abandonAttempts(0, 0)
				r.check(r.newAttempt(r.meter, 0, validitytest.Strategy{KeepsTrueF: true}).RunSteps(uploadtest.RecordStep, uploadtest.ProjectionsStep))
			}
		}, 0, ""},
		"reboot in every third round": {restartEvery(3), 0, ""},
		"replica restarts": {func(r *uploadRound, _ int) {
			for range 3 {
				r.RestartReplica(0)
				r.abandonAttempts(0)
			}
		}, 0, ""},
		"round that is never sealed": {func(r *uploadRound, _ int) {
			r.abandonAttempts(0, 0, 0)
			r.openRound(r.round.ID + 1)
		}, 0, ""},
		"three attempts on one replica": {func(r *uploadRound, _ int) { r.abandonAttempts(1, 1, 1) }, 1, control.FaultAbandonedAttempts},
		"three answered attempts in every round": {func(r *uploadRound, _ int) {
			for range protocol.MaxMeterAttemptCount {
				r.check(r.newAttempt(r.meter, 0, validitytest.Strategy{KeepsTrueF: true}).RunSteps(uploadtest.RecordStep, uploadtest.ProjectionsStep))
			}
		}, 3, control.FaultAbandonedAttempts},
		"two attempts in every round":        {restartEvery(1), 3, control.FaultAbandonedAttempts},
		"two attempts in every second round": {restartEvery(2), 9, control.FaultAbandonedAttempts},
		"second record on the same replica":  {func(r *uploadRound, _ int) { abandonOtherRecord(r); r.uploadTo(0) }, 1, control.FaultForbiddenAttempt},
		"second record on another replica":   {func(r *uploadRound, _ int) { abandonOtherRecord(r); r.uploadTo(1) }, 1, control.FaultForbiddenAttempt},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runUploadRound(t, func(r *uploadRound) {
				for number := 1; number <= roundCount; number++ {
					test.runUploadPhase(r, number)
					r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
					faults := r.ListFaults()
					if number == test.expectedRoundNumber {
						if expected := (control.MeterFault{MeterID: r.meter.id, Kind: test.expectedKind, Round: r.round.ID}); len(faults) != 1 || faults[0] != expected {
							r.t.Errorf("the faults are %v after round %d, expected %v", faults, number, expected)
						}
						return
					} else if len(faults) > 0 {
						r.t.Fatalf("the faults are %v after round %d, expected none", faults, number)
					}
					r.openRound(r.round.ID + 1)
				}
			})
		})
	}
}
