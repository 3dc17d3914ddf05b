package shard_test

import (
	"testing"

	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/uploadtest"
	"blindcohort/internal/server/shard/shardtest"
)

func TestMeterTakesPartInAtMostMaxParticipationsRounds(t *testing.T) {
	abandonOnEveryReplica := func(r *uploadRound) {
		r.check(r.meter.upload.Apply(validitytest.InflatedCount, 500))
		for index := range shardtest.ReplicaCount {
			r.check(r.newAttempt(r.meter, index, validitytest.Strategy{}).RunSteps(uploadtest.RecordStep, uploadtest.PolynomialHashStep))
		}
	}
	for name, runUploadPhase := range map[string]func(*uploadRound){
		"uploads at the proved bounds": func(r *uploadRound) {
			r.check(r.meter.upload.Apply(validitytest.AtBound, 0))
			r.uploadTo(0)
		},
		"abandoned attempts": func(r *uploadRound) {
			abandonOnEveryReplica(r)
			r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
		},
		"abandoned attempts in rounds that are never sealed": abandonOnEveryReplica,
		// A correct meter is charged once per round, so it must not reach the limit sooner.
		"reboots and failovers before each receipt": func(r *uploadRound) {
			r.abandonAttempts(0, 0, 0, 1, 1, 2)
			r.uploadTo(2)
			r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runUploadRound(t, func(r *uploadRound) {
				for number := 1; number <= r.round.Task.Policy.MaxParticipations; number++ {
					r.openRound(r.round.ID + 1) // a check-in alone does not count
					r.openRound(r.round.ID + 1)
					runUploadPhase(r)
				}
				r.openCheckIn(r.round.ID + 1)
				for index := range shardtest.ReplicaCount {
					r.RestartReplica(index)
				}
				_, err := r.checkIn(r.meter.id)
				r.expectError(err, protocol.LimitReached, "max_participations")
				_, err = r.checkIn(r.other.id)
				r.check(err)

				r.round.Task = protocoltest.NewTask(2)
				r.openRound(protocol.NewRoundID(2, 1))
			})
		})
	}
}
