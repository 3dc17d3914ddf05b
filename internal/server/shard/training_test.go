package shard

import (
	"testing"
	"time"
)

func TestTrainingDeadlineIsTheLatestOfItsRound(t *testing.T) {
	var deadline trainingDeadline
	now := time.Now()
	deadline.extend(1, now.Add(time.Hour))
	deadline.extend(1, now.Add(time.Second))
	if deadline.getRemainder(1, now.Add(time.Minute)) != 59*time.Minute || deadline.getRemainder(1, now.Add(2*time.Hour)) != 0 || deadline.getRemainder(2, now) != 0 {
		t.Errorf("endTime is in %v, expected an hour that counts only in round 1", deadline.endTime.Sub(now))
	}
	deadline.extend(2, now.Add(time.Second))
	deadline.extend(1, now.Add(time.Hour))
	if deadline.getRemainder(2, now) != time.Second || deadline.getRemainder(2, now.Add(time.Second)) != 0 {
		t.Errorf("endTime is in %v in round %v, expected a second in round 2", deadline.endTime.Sub(now), deadline.round)
	}
}
