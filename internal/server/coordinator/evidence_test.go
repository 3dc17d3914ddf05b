package coordinator

import (
	"context"
	"strconv"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
)

const (
	// uploadedCount meters, those with the lowest indexes, upload within uploadSeconds.
	uploadedCount, uploadSeconds = 970, 5
	isSigned                     = control.HasKey | control.HasSigned
)

// evidenceScript returns the answer of one of two replicas at a time of the phase.
type evidenceScript func(replicaIndex int, seconds float64) (control.UploadEvidence, error)

// newMeterEvidence returns count meters from firstIndex on, whose last evidence is age seconds old.
func newMeterEvidence(firstIndex, count int, flags control.MeterFlags, age float64) (meters []control.MeterEvidence) {
	for index := range count {
		meters = append(meters, control.MeterEvidence{RosterIndex: uint32(firstIndex + index), Flags: flags, AgeMilliseconds: int32(1000 * age)})
	}
	return meters
}

// findEvidenceClosingTime returns when the uploads end. The collector starts at startSeconds, and the leaders change at electionSeconds.
func findEvidenceClosingTime(startSeconds float64, electionSeconds []float64, poll evidenceScript) float64 {
	state, group := newPhaseState(protocol.PhaseUpload), control.FormatShardGroup(0)
	state.round.shardCount, state.round.checkpoints = 1, make([]shardCheckpoint, 1)
	collector, replicas := newEvidenceCollector(state, startSeconds == 0), make([]monitoredReplica, 2)
	m := &monitor{groups: map[string]*monitoredGroup{group: {replicas: replicas}}}
	_, closingTime := findCommandWithElections(state, electionSeconds, func(seconds float64, observed *observations) {
		for index := range replicas {
			member := replica.Member{PeerAddress: strconv.Itoa(index)}
			evidence, err := poll(index, seconds)
			status := control.ReplicaStatus{Group: group, Round: state.bundle.Version, IsServing: true, UptimeSeconds: evidence.Uptime.Seconds(), ActiveUploadCount: len(evidence.Meters)}
			if replicas[index].setStatus(observed.now, newMemberStatus(group, member, &status, err)); seconds >= startSeconds {
				collector.addSource(0, member.PeerAddress, observed.now)
				collector.shards[0][member.PeerAddress].recordPoll(observed.now, &evidence, err, pollInterval)
			}
		}
		observed.shards = m.addShards(1, state.bundle.Version, observed.now)
		observed.shards.unavailable, observed.shards.receiptCount = nil, countArrivals(seconds, uploadSeconds, uploadedCount)
		for index := range observed.shards.receiptCount {
			state.round.checkpoints[0].ReceiptBitmap = state.round.checkpoints[0].ReceiptBitmap.Add(index)
		}
		collector.addCounts(&observed.shards, state, observed.now)
	})
	return closingTime
}

func newEvidence(meters []control.MeterEvidence) (control.UploadEvidence, error) {
	return control.UploadEvidence{ProcessID: 1, Uptime: time.Hour, Meters: meters}, nil
}

func TestEvidenceOfAMeterSetsTheWait(t *testing.T) {
	for name, test := range map[string]struct {
		count             int
		flags             control.MeterFlags
		seconds, expected float64
	}{
		"0.5% are silent":                    {5, isSigned, 4, 6},
		"0.6% are silent":                    {6, isSigned, 2, 25},
		"2.5% have been silent for a minute": {25, control.HasKey, -60, 25},
		"0.6% are silent without the key":    {6, 0, 1, 25},
		"0.6% have an allowance":             {6, control.HasKey, 100, 25},
		"2% have an allowance":               {20, control.HasKey, 30, 50},
		"0.6% have closed":                   {6, control.HasKey | control.IsClosed, 4.5, 6.5},
		"0.6% have signed and closed":        {6, isSigned | control.IsClosed, 4, 7.5},
		"1.5% have signed and closed":        {15, isSigned | control.IsClosed, 2, 6},
		"1.6% have signed and closed":        {16, isSigned | control.IsClosed, 2, 8},
		"1.6% have closed with return times": {16, isSigned | control.IsClosed, 12, 18},
	} {
		t.Run(name, func(t *testing.T) {
			checkClosingTime(t, findEvidenceClosingTime(0, nil, func(_ int, seconds float64) (control.UploadEvidence, error) {
				return newEvidence(newMeterEvidence(uploadedCount, test.count, test.flags, seconds-test.seconds)) // at both replicas
			}), test.expected)
		})
	}
}

// Replica 0 reports meters until it is killed at second 2.5. It serves again in a new process from second 4 on, if restarts is true.
func TestKilledReplicaIsRememberedByMeter(t *testing.T) {
	for name, test := range map[string]struct {
		meters, survivorMeters []control.MeterEvidence
		expected               float64
	}{
		"its pending meters upload elsewhere":  {meters: newMeterEvidence(600, 370, isSigned, 0), expected: 6},
		"its silent meters upload elsewhere":   {meters: newMeterEvidence(600, 370, control.HasKey, 7), expected: 6},
		"2.5% are absent after their records":  {meters: newMeterEvidence(uploadedCount, 25, isSigned, 0), expected: 25},
		"2.5% are absent with the key":         {meters: newMeterEvidence(uploadedCount, 25, control.HasKey, 0), expected: 25},
		"2.5% are absent without the key":      {meters: newMeterEvidence(uploadedCount, 25, 0, 0), expected: 8.5},
		"1% are absent without the key":        {meters: newMeterEvidence(uploadedCount, 10, 0, 0), expected: 6},
		"1% were silent without the key":       {meters: newMeterEvidence(uploadedCount, 10, 0, 7), expected: 25},
		"1% had dropped out":                   {meters: newMeterEvidence(uploadedCount, 10, isSigned|control.IsClosed, 1), expected: 6},
		"1% drop out at the survivor":          {newMeterEvidence(uploadedCount, 10, isSigned, -10), newMeterEvidence(uploadedCount, 10, isSigned|control.IsClosed, 0), 6.5},
		"1% with an allowance drop out there":  {newMeterEvidence(uploadedCount, 10, control.HasKey, -30), newMeterEvidence(uploadedCount, 10, isSigned|control.IsClosed, 0), 6.5},
		"1% had closed a connection elsewhere": {newMeterEvidence(uploadedCount, 10, isSigned, 0), newMeterEvidence(uploadedCount, 10, isSigned|control.IsClosed, 2), 25},
	} {
		for _, restarts := range []bool{false, true} {
			for _, electionSeconds := range [][]float64{nil, {2.55}} {
				t.Run(name, func(t *testing.T) {
					checkClosingTime(t, findEvidenceClosingTime(0, electionSeconds, func(replicaIndex int, seconds float64) (control.UploadEvidence, error) {
						switch {
						case replicaIndex == 1 && seconds >= 3:
							meters := append([]control.MeterEvidence(nil), test.survivorMeters...)
							for index := range meters {
								meters[index].AgeMilliseconds += int32(1000 * (seconds - 3))
							}
							return newEvidence(meters)
						case replicaIndex == 1:
							return newEvidence(nil)
						case seconds <= 2.5:
							return newEvidence(append([]control.MeterEvidence(nil), test.meters...))
						case seconds < 4 || !restarts:
							return control.UploadEvidence{}, errRefused
						}
						return control.UploadEvidence{ProcessID: 2, Uptime: time.Duration((seconds - 3) * float64(time.Second))}, nil
					}), test.expected)
				})
			}
		}
	}
}

func TestUploadsWaitForReconnectedMeters(t *testing.T) {
	for name, test := range map[string]struct {
		count                                int
		expirySeconds, killSeconds, expected float64
	}{
		"0.5%":                     {5, isNeverClosed, isNeverClosed, 6},
		"0.6%":                     {6, isNeverClosed, isNeverClosed, 25},
		"thousands":                {5000, isNeverClosed, isNeverClosed, 25},
		"0.6% that expire":         {6, 21, isNeverClosed, 25},
		"0.6% at a killed replica": {6, isNeverClosed, 2, 6},
	} {
		t.Run(name, func(t *testing.T) {
			checkClosingTime(t, findEvidenceClosingTime(0, nil, func(replicaIndex int, seconds float64) (control.UploadEvidence, error) {
				if replicaIndex == 1 {
					return newEvidence(nil)
				} else if seconds >= test.killSeconds {
					return control.UploadEvidence{}, errRefused
				}
				return control.UploadEvidence{ProcessID: 1, Uptime: time.Hour, ReconnectedCount: test.count, ExpiredCount: test.count * countArrivals(seconds, test.expirySeconds, 1)}, nil
			}), test.expected)
		})
	}
}

// Each replica reports reconnected meters until it restarts. The new processes know none.
func TestReconnectedMetersOfEndedProcessesRemainExpected(t *testing.T) {
	for name, test := range map[string]struct {
		counts         [2]int
		restartSeconds [2]float64
		expected       float64
	}{
		"both replicas restart":          {[2]int{3, 3}, [2]float64{2, 2}, 22},
		"a rolling restart":              {[2]int{3, 3}, [2]float64{2, 3}, 22},
		"only 0.5% were reconnected":     {[2]int{3, 2}, [2]float64{2, 3}, 6},
		"the survivor lacks as many":     {[2]int{3, 3}, [2]float64{2, isNeverClosed}, 22},
		"the survivor's meters are back": {[2]int{300, 2}, [2]float64{2, isNeverClosed}, 6},
	} {
		t.Run(name, func(t *testing.T) {
			checkClosingTime(t, findEvidenceClosingTime(0, nil, func(replicaIndex int, seconds float64) (control.UploadEvidence, error) {
				if uptime := seconds - test.restartSeconds[replicaIndex]; uptime > 0 {
					return control.UploadEvidence{ProcessID: 2, Uptime: time.Duration(uptime * float64(time.Second))}, nil
				}
				return control.UploadEvidence{ProcessID: 1, Uptime: time.Hour, ReconnectedCount: test.counts[replicaIndex]}, nil
			}), test.expected)
		})
	}
}

// Replica 0 has no meters. It gives err from second 1 on, refuses connections from refusalSeconds on, and starts again at restartSeconds.
func TestLostEvidenceLengthensTheWait(t *testing.T) {
	for name, test := range map[string]struct {
		startSeconds                             float64
		err                                      error
		refusalSeconds, restartSeconds, expected float64
	}{
		"the collector has seen the kill":           {0, nil, 1, isNeverClosed, 6},
		"the replica was down before the uploads":   {0, nil, 0, 3, 6},
		"the collector starts late":                 {3, nil, isNeverClosed, isNeverClosed, 6},
		"the collector starts after the kill":       {3, nil, 1, isNeverClosed, 23},
		"the collector starts after the restart":    {3, nil, 1, 2, 22},
		"the last report is overdue at the kill":    {0, context.DeadlineExceeded, 4, isNeverClosed, 24},
		"the last report is overdue at the restart": {0, context.DeadlineExceeded, 4, 4, 24},
	} {
		t.Run(name, func(t *testing.T) {
			checkClosingTime(t, findEvidenceClosingTime(test.startSeconds, nil, func(replicaIndex int, seconds float64) (control.UploadEvidence, error) {
				switch {
				case replicaIndex == 1:
				case seconds >= test.restartSeconds:
					return control.UploadEvidence{ProcessID: 2, Uptime: time.Duration((seconds - test.restartSeconds) * float64(time.Second))}, nil
				case seconds >= test.refusalSeconds:
					return control.UploadEvidence{}, errRefused
				case seconds >= 1 && test.err != nil:
					return control.UploadEvidence{}, test.err
				}
				return newEvidence(nil)
			}), test.expected)
		})
	}
}

func TestServingReplicaWithoutCurrentEvidenceHasAnUnknownCount(t *testing.T) {
	state, now := newPhaseState(protocol.PhaseUpload), time.Now()
	state.round.shardCount = 1
	expectCount := func(situation string, collector *evidenceCollector, elapsed time.Duration, expected int) {
		t.Helper()
		member := control.MemberStatus{ReplicaStatus: control.ReplicaStatus{IsServing: true}, PeerAddress: "a"}
		shards := shardTotals{available: []control.GroupStatus{{Name: control.FormatShardGroup(0), Replicas: []control.MemberStatus{member}}}}
		if collector.addCounts(&shards, state, now.Add(elapsed)); shards.pending.uploadCount != expected {
			t.Errorf("%s: uploadCount is %d, expected %d", situation, shards.pending.uploadCount, expected)
		}
	}
	collector := newEvidenceCollector(state, true)
	expectCount("without a collector", nil, 0, unknownCounts.uploadCount)
	expectCount("without a source", collector, 0, unknownCounts.uploadCount)
	source := collector.addSource(0, "a", now)
	expectCount("without a report", collector, 0, unknownCounts.uploadCount)
	source.recordPoll(now, &control.UploadEvidence{ProcessID: 1, Uptime: time.Hour}, nil, pollInterval)
	expectCount("with a report", collector, pollTimeout, 0)
	expectCount("with an overdue report", collector, pollTimeout+pollInterval, unknownCounts.uploadCount)
}

// BenchmarkCountEvidence has three replicas at their connection limit, and a roster of a million.
func BenchmarkCountEvidence(b *testing.B) {
	var sources []*evidenceSource
	for index := range 3 {
		sources = append(sources, newEvidenceSource(time.Now(), true))
		sources[index].recordPoll(time.Now(), &control.UploadEvidence{ProcessID: 1, Meters: newMeterEvidence(300_000*index, 17_000, isSigned, 0)}, nil, pollInterval)
	}
	receipts := protocol.Bitmap{}.Add(999_999)
	for b.Loop() {
		countEvidence(sources, receipts, time.Now())
	}
}
