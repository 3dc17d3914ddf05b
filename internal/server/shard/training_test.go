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
	if !deadline.isPending(1, now.Add(time.Minute)) || deadline.isPending(1, now.Add(time.Hour)) || deadline.isPending(2, now) {
		t.Errorf("endTime is in %v, expected an hour that counts only in round 1", deadline.endTime.Sub(now))
	}
	deadline.extend(2, now.Add(time.Second))
	deadline.extend(1, now.Add(time.Hour))
	if !deadline.isPending(2, now) || deadline.isPending(2, now.Add(time.Second)) {
		t.Errorf("endTime is in %v in round %v, expected a second in round 2", deadline.endTime.Sub(now), deadline.round)
	}
}
