package cli

import "testing"

func TestPlanRefusesMoreProofAttemptsThanTheSoundnessCovers(t *testing.T) {
	const command = "plan --fleet-size 300000 --online-count 300000 --max-participations "
	s := newOfflineSession(t)
	s.expectSuccess(command + "32")
	s.expectRefusal(command+"240", "lower max_participations")
}

// 2,050 keys have 4,100,000 attempts: 4 on each of 5 replicas in 100 rounds.
func TestPlanCountsProofAttemptsOnFiveReplicas(t *testing.T) {
	const command = "plan --fleet-size 300000 --online-count 300000 --max-participations 100"
	s := newOfflineSession(t)
	s.expectSuccess(command, "stolen_key_bound 2050 is under 1%")
	s.expectRefusal(command+" --stolen-key-bound 2051", "lower stolen_key_bound to 2050")
}
