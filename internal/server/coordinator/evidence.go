package coordinator

import (
	"errors"
	"math"
	"slices"
	"syscall"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// This file turns the replicas' evidence of single meters into the counts of the sealing rule. A meter counts once, by its latest evidence, and
// never after its upload. The last report of a process that has ended stays for the round. journal/evidence-per-meter.md has the measurements.

const (
	// closedRetryTime is the time within which a charged meter replaces a closed connection, even if an absence of 1.5 s follows.
	closedRetryTime = 3500 * time.Millisecond
	// evidenceTimePerMeter spaces the polls of one replica by the size of its report, which limits them to 180 KB a second.
	evidenceTimePerMeter = 50 * time.Microsecond
	// countTimePerMeter spaces the counts likewise.
	countTimePerMeter = 5 * time.Microsecond
)

// evidenceReport is the last report of one process.
type evidenceReport struct {
	control.UploadEvidence
	time     time.Time // of its arrival
	deadline time.Time // by which the next report must arrive
	endTime  time.Time // zero unless the process has ended
}

// evidenceSource holds the reports of one replica in one round.
type evidenceSource struct {
	latest evidenceReport
	former []evidenceReport
	// holdDeadline is the time until which meters may be returning whose evidence was lost.
	holdDeadline time.Time
}

// newEvidenceSource takes whether the polls start with the uploads. Otherwise the replica may have lost evidence before the first one.
func newEvidenceSource(now time.Time, hasSeenOpening bool) *evidenceSource {
	if hasSeenOpening {
		return &evidenceSource{latest: evidenceReport{deadline: now.Add(pollTimeout)}}
	}
	return new(evidenceSource)
}

// recordPoll takes the result of a poll, and returns the delay until the next one.
func (s *evidenceSource) recordPoll(now time.Time, evidence *control.UploadEvidence, err error, minDelay time.Duration) time.Duration {
	isFirstReport := s.latest.deadline.IsZero()
	if err != nil {
		if isFirstReport && s.holdDeadline.IsZero() {
			s.holdDeadline = now.Add(protocol.MaxRetryGap)
		} else if !isFirstReport && errors.Is(err, syscall.ECONNREFUSED) {
			s.recordEnd(now)
		}
		return minDelay
	}
	switch startTime := now.Add(-evidence.Uptime); {
	case isFirstReport && s.holdDeadline.IsZero():
		s.holdDeadline = startTime.Add(protocol.MaxRetryGap)
	case !isFirstReport && evidence.ProcessID != s.latest.ProcessID:
		s.recordEnd(startTime)
		s.former = append(s.former, s.latest)
	}
	delay := max(time.Duration(len(evidence.Meters))*evidenceTimePerMeter, minDelay)
	s.latest = evidenceReport{UploadEvidence: *evidence, time: now, deadline: now.Add(delay + pollTimeout)}
	return delay
}

// recordEnd notes that the process of the latest report has ended by endTime. If that report was overdue, the process has had meters that it lacks.
func (s *evidenceSource) recordEnd(endTime time.Time) {
	if !s.latest.endTime.IsZero() {
		return
	}
	if s.latest.endTime = endTime; endTime.After(s.latest.deadline) {
		s.holdDeadline = endTime.Add(protocol.MaxRetryGap)
	}
}

// isCurrent reports whether the source has a report that is not overdue.
func (s *evidenceSource) isCurrent(now time.Time) bool {
	return !s.latest.time.IsZero() && now.Before(s.latest.deadline)
}

// isLive reports whether the latest report is current, and its process has not ended.
func (s *evidenceSource) isLive(now time.Time) bool {
	return s.latest.endTime.IsZero() && s.isCurrent(now)
}

// estimateLostAnonymousCount returns how many anonymous connections of ended or unreachable processes are still expected. No upload can
// remove one from a last report. Meters choose their replicas at random, so the count of a process that has outlasted them bounds each
// report's. Without such a process, a whole report counts for [protocol.MaxRetryGap].
func estimateLostAnonymousCount(sources []*evidenceSource, now time.Time) (count int) {
	var (
		lostReports    []evidenceReport
		survivorCounts []int
	)
	for _, source := range sources {
		lostReports = append(lostReports, source.former...)
		if !source.isLive(now) {
			lostReports = append(lostReports, source.latest)
		} else if !slices.ContainsFunc(source.former, func(report evidenceReport) bool { return !report.time.IsZero() }) {
			survivorCounts = append(survivorCounts, source.latest.ReconnectedCount-source.latest.ExpiredCount)
		}
	}
	maxCount := math.MaxInt
	if len(survivorCounts) > 0 {
		maxCount = slices.Max(survivorCounts)
	}
	for _, report := range lostReports {
		if now.Sub(report.time) < protocol.MaxRetryGap {
			count += min(report.ReconnectedCount-report.ExpiredCount, maxCount)
		}
	}
	return count
}

// datedEvidence is a [control.MeterEvidence] on the coordinator's clock.
type datedEvidence struct {
	flags control.MeterFlags
	age   time.Duration
	// observationAge is age, but at least that of the report. It orders evidence that has an allowance.
	observationAge time.Duration
}

func (r *evidenceReport) dateEvidence(meter control.MeterEvidence, now time.Time) datedEvidence {
	reportAge := now.Sub(r.time)
	dated := datedEvidence{meter.Flags, reportAge + meter.GetAge(), reportAge + max(meter.GetAge(), 0)}
	// The end of a process closes its connections. A meter that may be charged remains expected until it shows at another replica.
	if !r.endTime.IsZero() && meter.Flags == 0 && meter.GetAge() < protocol.SilenceTimeout {
		dated.flags, dated.age = control.IsClosed, now.Sub(r.endTime)
	}
	return dated
}

func (e datedEvidence) supersedes(other datedEvidence) bool {
	if hasSigned := e.flags&control.HasSigned != 0; hasSigned != (other.flags&control.HasSigned != 0) {
		return hasSigned
	}
	return e.observationAge < other.observationAge
}

func (c *pendingCounts) addMeter(evidence datedEvidence) {
	isClosed, retryTime := evidence.flags&control.IsClosed != 0, reconnectionTime
	if evidence.age >= protocol.SilenceTimeout {
		if !isClosed {
			c.silentCount++
		}
		if evidence.flags&control.HasSigned != 0 && evidence.age < maxTurnPause {
			c.pausedCount++
		}
		return
	}
	if c.uploadCount++; evidence.flags&control.HasSigned != 0 {
		c.chargedCount, retryTime = c.chargedCount+1, closedRetryTime
	}
	if isClosed && evidence.age >= retryTime {
		c.disconnectedCount++
	}
}

// countEvidence returns the counts of one shard, and the number of meters with evidence. It removes the meters of receipts from sources.
func countEvidence(sources []*evidenceSource, receipts protocol.Bitmap, now time.Time) (counts pendingCounts, meterCount int) {
	meters := map[uint32]datedEvidence{}
	addReport := func(report *evidenceReport) {
		report.Meters = slices.DeleteFunc(report.Meters, func(meter control.MeterEvidence) bool { return receipts.Contains(int(meter.RosterIndex)) })
		for _, meter := range report.Meters {
			dated := report.dateEvidence(meter, now)
			if other, isKnown := meters[meter.RosterIndex]; !isKnown || dated.supersedes(other) {
				meters[meter.RosterIndex] = dated
			}
		}
	}
	for _, source := range sources {
		for index := range source.former {
			addReport(&source.former[index])
		}
		if addReport(&source.latest); source.isLive(now) {
			counts.silentCount += source.latest.ReconnectedCount
		}
		counts.holdTime = max(counts.holdTime, source.holdDeadline.Sub(now))
	}
	counts.silentCount += estimateLostAnonymousCount(sources, now)
	for _, evidence := range meters {
		counts.addMeter(evidence)
	}
	return counts, len(meters)
}
