package httpapi

import (
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
)

// maxEvidenceAge keeps an age and an allowance within the range of [control.MeterEvidence.AgeMilliseconds].
const maxEvidenceAge = 24 * time.Hour

// CheckInEvidence is the evidence on the connection of a meter's check-in. Its RosterIndex is not set.
type CheckInEvidence struct {
	MeterID identity.MeterID
	control.MeterEvidence
}

// GetEvidence returns the age of the connection's last evidence, with the flag [control.IsClosed] if that applies.
func (p *Progress) GetEvidence() control.MeterEvidence {
	now, evidence := readMonotonicTime(), control.MeterEvidence{}
	p.hasTimedOutAt(now) // updates isSilent and acknowledgmentTime
	evidenceTime := max(p.transferTime.Load()+p.allowance.Load(), p.acknowledgmentTime.Load())
	if closeTime := p.closeTime.Load(); closeTime != nil && !p.IsSilent() {
		if evidence.Flags = control.IsClosed; !p.isCharged.Load() || evidenceTime < *closeTime { // a charged meter keeps its return time
			evidenceTime = *closeTime
		}
	}
	evidence.AgeMilliseconds = int32(min(max(time.Duration(now-evidenceTime), -maxEvidenceAge), maxEvidenceAge).Milliseconds())
	return evidence
}

// ListCheckInEvidence returns the meters that may still sign a record of round on the connection of their check-in, and adds the reconnected ones
// to report. No more of those count than [Call.RecordSigner] has authenticated, so unsigned requests alone delay no seal.
func (a *Admission) ListCheckInEvidence(round protocol.RoundID, report *control.UploadEvidence) (meters []CheckInEvidence) {
	t := &a.pending
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.round != round { // the leader's next status poll sets it
		return nil
	}
	t.pruneLocked(readMonotonicTime())
	upload, recentCount := protocol.Cursor{Round: round, Phase: protocol.PhaseUpload}, 0
	for _, p := range t.entries {
		switch target := p.target.Load(); {
		case target != nil && upload.IsBefore(*target) || p.isCharged.Load():
		case t.isInRosterLocked(p):
			evidence := p.GetEvidence()
			if t.hasKeyLocked(p) {
				evidence.Flags |= control.HasKey
			}
			meters = append(meters, CheckInEvidence{p.checkIn.meterID, evidence})
		case t.hasKeyLocked(p):
			if report.ReconnectedCount++; p.GetEvidence().GetAge() < protocol.MaxRetryGap {
				recentCount++
			}
		}
	}
	report.ReconnectedCount = min(report.ReconnectedCount, len(t.reconnectedIDs))
	report.ExpiredCount = max(report.ReconnectedCount-recentCount, 0)
	return meters
}
