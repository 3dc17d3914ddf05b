package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/learning/rotation"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/httpapi"
)

// A measurement round differs from a training round only in its bundle and in what becomes of its totals. While a measurement
// is active, every publication puts its record into the bundle, and the allowance neither limits nor counts the rounds.

// measurementState holds the measurements, oldest first. Only the last can be active.
type measurementState struct {
	records           []measurement.Record
	plannedRoundCount int // 0 unless the last record is active
}

// Code implements [wire.Message].
func (m *measurementState) Code(c *wire.Codec) {
	wire.List(c, &m.records)
	c.Int(&m.plannedRoundCount)
}

func (m *measurementState) isActive() bool { return m.plannedRoundCount > 0 }

// getLast returns nil if there is no record.
func (m *measurementState) getLast() *measurement.Record {
	if len(m.records) == 0 {
		return nil
	}
	return &m.records[len(m.records)-1]
}

func (m *measurementState) replaceLast(record measurement.Record) {
	m.records = append(slices.Clip(m.records[:len(m.records)-1]), record)
}

// encodeActive returns the [protocol.Bundle.Measurement] of the next round.
func (m *measurementState) encodeActive() []byte {
	if !m.isActive() {
		return nil
	}
	return m.getLast().EncodeForMeters()
}

func (s *State) newMeasurementStatus(now time.Time) *control.MeasurementStatus {
	m := &s.measurement
	last := m.getLast()
	if last == nil {
		return nil
	}
	status := &control.MeasurementStatus{
		StartUnix: last.StartUnix, RoundCount: len(last.Rounds), ReceiptCount: last.CountReceipts(), PlannedRoundCount: m.plannedRoundCount,
		LostReceiptCount: last.Progress.LostReceiptCount, IsInterrupted: s.isMeasurementInterrupted(now),
	}
	if latest, err := measurement.FindLatest(m.records); err == nil {
		status.Results = &control.MeasurementResults{StartUnix: latest.StartUnix, RoundCount: len(latest.Rounds), HasEarlierGroups: !control.HasGroups(latest, s.optimizer)}
	}
	return status
}

// isMeasurementInterrupted returns [control.MeasurementStatus.IsInterrupted]. A measurement without results can start again at any time.
func (s *State) isMeasurementInterrupted(now time.Time) bool {
	last := s.measurement.getLast()
	if last == nil || s.measurement.isActive() || s.checkTaskPermits(last) != nil {
		return false
	}
	roundCount, hasResults := len(last.Rounds), last.HasResults()
	if s.round.phase != protocol.PhaseIdle && s.bundle.IsMeasurement() {
		roundCount, hasResults = roundCount+1, true
	}
	return hasResults && roundCount < cmp.Or(last.Progress.RoundLimit, measurement.DefaultRoundCount) && s.hasUnmeasuredRoster(last) &&
		!strings.HasPrefix(s.getLastSummary().Reason, control.ExhaustedMeasurementReason) &&
		last.IsCurrent(now) && last.BudgetEpoch == s.task.Policy.BudgetEpoch && control.HasGroups(last, s.optimizer)
}

// canTrainingEndMeasurement reports whether the measurement is interrupted, and the task has a training step left.
func (s *State) canTrainingEndMeasurement(now time.Time) bool {
	return s.isMeasurementInterrupted(now) && int(s.bundle.Step) <= s.task.Policy.Recipe.RoundCount
}

// hasOutdatedMeasurement reports whether the bundle must be published again before a round opens.
func (s *State) hasOutdatedMeasurement() bool {
	return !slices.Equal(s.bundle.Measurement, s.measurement.encodeActive())
}

// hasUnmeasuredRoster reports whether enough homes for a round can be left.
func (s *State) hasUnmeasuredRoster(record *measurement.Record) bool {
	return record.CountUnmeasuredHomes() >= s.task.Policy.MinRosterSize
}

// planMeasurement activates the last record, unless it is complete or the task cannot run it.
func (s *State) planMeasurement(roundCount int) {
	last := s.measurement.getLast()
	if s.measurement.plannedRoundCount = roundCount; len(last.Rounds) >= roundCount || !s.hasUnmeasuredRoster(last) || s.hasVersion6Rules && s.checkTaskPermits(last) != nil {
		s.measurement.plannedRoundCount = 0
	}
}

// checkTaskPermits returns an error unless the current task can run the rounds of record.
func (s *State) checkTaskPermits(record *measurement.Record) error {
	switch {
	case s.task == nil || s.task.Policy.ProfileYears == 0:
		return protocol.Errorf(protocol.Conflict, "%s", control.NoProfileBudgetRemedy)
	case record.ValueCount > s.task.Policy.Recipe.GetUploadDimension():
		return protocol.Errorf(protocol.Conflict, "the measurement has %d values, and the task's updates only %d: publish a task without --halve-gradients, or with a larger model",
			record.ValueCount, s.task.Policy.Recipe.GetUploadDimension())
	}
	return nil
}

// abandonImpossibleMeasurement ends an open measurement round that the task cannot run, or returns nil. An earlier release
// kept a measurement active under a task with shorter uploads.
func (s *State) abandonImpossibleMeasurement() *finishRound {
	if s.bundle.IsMeasurement() {
		if err := s.checkTaskPermits(s.measurement.getLast()); err != nil {
			return s.newFinish(control.Abandoned, err.Error())
		}
	}
	return nil
}

// measuredRosterReason starts the reason of a round whose online meters seem to have uploaded already.
const measuredRosterReason = "most online homes have uploaded"

// explainSmallMeasurementRoster returns the reason of a measurement round that lacks a roster. It starts with
// [control.ExhaustedMeasurementReason] only if the uploads explain the absent meters. onlineCount includes meters that went offline after
// fetching the bundle, so the previous round must have shown the same.
func (s *State) explainSmallMeasurementRoster(rosterSize, onlineCount int) string {
	record, minSize := s.measurement.getLast(), s.task.Policy.MinRosterSize
	uploadCount, usualOnlineCount := record.CountReceipts()+record.Progress.LostReceiptCount, onlineCount
	if len(record.Rounds) > 0 {
		usualOnlineCount = max(onlineCount, record.Rounds[0].ReceiptCount)
	}
	counts := fmt.Sprintf("%d meters checked in, %d were online, and a round needs %d", rosterSize, max(onlineCount, rosterSize), minSize)
	const remedy = "; `blindcohort operator pause` stops the measurement"
	switch {
	case onlineCount-uploadCount >= minSize:
		return counts + "; the others went offline, have slow links, run an earlier release or have uploaded in another measurement, as `blindcohort meter status` shows" + remedy
	case onlineCount >= minSize && int64(rosterSize)*int64(usualOnlineCount) < int64(minSize)*int64(onlineCount):
		if strings.HasPrefix(s.getLastSummary().Reason, measuredRosterReason) {
			return fmt.Sprintf("%s, because %d homes have uploaded and too few others take part: %s", control.ExhaustedMeasurementReason, uploadCount, counts)
		}
		return fmt.Sprintf("%s, which the next round must confirm: %s%s", measuredRosterReason, counts, remedy)
	}
	return counts + "; meters are offline" + remedy
}

// isProfileCounted reports whether the task's spending already has the one upload that a home makes in the open round's measurement.
func (s *State) isProfileCounted() bool {
	if !s.bundle.IsMeasurement() {
		return false
	}
	record := s.measurement.getLast()
	return record.Progress.LastUploadTask == s.task.Policy.Sequence && s.getRoundTime().Sub(record.GetStartTime()) < measurement.MinInterval-maxStartOffset
}

func (s *State) getRoundTime() time.Time {
	return s.task.Policy.GetRoundTime(s.bundle.Version.GetNumber())
}

// recordMeasuredRound adds the totals of the open measurement round, if it has any. It reports whether the round has only
// shown that too few homes are left, which completes the measurement and is no failure.
func (s *State) recordMeasuredRound(finish *finishRound) (isExhausted bool) {
	record, summary := *s.measurement.getLast(), &finish.Summary
	switch {
	case finish.Result != nil:
		record.Rounds = append(slices.Clip(record.Rounds), s.decodeMeasuredRound(finish.Result.Totals))
	case s.hasVersion6Rules:
		isExhausted = strings.HasPrefix(summary.Reason, control.ExhaustedMeasurementReason)
	default:
		isExhausted = len(record.Rounds) > 0 && !finish.ByOperator && s.round.phase == protocol.PhaseRoster && summary.RosterCount < s.task.Policy.MinRosterSize
	}
	if !record.IsVersion1 && (s.round.phase >= protocol.PhaseUpload || summary.Outcome == control.Unknown) {
		record.Progress.LastUploadUnix, record.Progress.LastUploadTask = s.getRoundTime().Unix(), s.task.Policy.Sequence
		if finish.Result == nil {
			record.Progress.LostReceiptCount += summary.ReceiptCount
		}
	}
	if s.measurement.replaceLast(record); isExhausted {
		s.measurement.plannedRoundCount = 0
	} else if finish.Result != nil || s.hasVersion6Rules {
		s.planMeasurement(s.measurement.plannedRoundCount)
	}
	return isExhausted
}

// decodeMeasuredRound is deterministic on every architecture, like the optimizer.
func (s *State) decodeMeasuredRound(totals control.Totals) measurement.Round {
	parameters, dimension := s.round.committeeContext.Parameters, s.task.Policy.Recipe.GetUploadDimension()
	meterVariance := float64(parameters.GetNoiseSigma()*parameters.GetNoiseSigma()) + float64(parameters.GetRoundingVariance())
	round := measurement.Round{ReceiptCount: s.round.sum.ContributorCount, Slots: make([]measurement.Slot, len(totals))}
	round.NoiseSigma = math.Sqrt(float64(round.ReceiptCount)*meterVariance) / rotation.Scale(dimension, parameters.GetClipNorm())
	for index, total := range totals {
		if size, mean := optimizer.Total(total).DecodeMean(dimension, s.bundle.Step, parameters.GetClipNorm()); mean != nil {
			round.Slots[index] = measurement.Slot{Size: size, Mean: slices.Clone(mean[:s.measurement.getLast().ValueCount])}
		}
	}
	return round
}

// carryMeasurements follows a publication. It adds the results of source, which may be nil, and stops a measurement that the
// task no longer permits or whose groups have changed.
func (s *State) carryMeasurements(source *control.Backup) {
	if source != nil {
		for _, restored := range source.Measurements {
			s.measurement.restoreRecord(restored)
		}
	}
	if last := s.measurement.getLast(); s.measurement.isActive() {
		taskPolicy := &s.task.Policy
		if s.planMeasurement(s.measurement.plannedRoundCount); taskPolicy.ProfileYears == 0 || taskPolicy.BudgetEpoch != last.BudgetEpoch || !control.HasGroups(last, s.optimizer) {
			s.measurement.plannedRoundCount = 0
		}
	}
	s.bundle.Measurement = s.measurement.encodeActive()
}

// restoreRecord adds restored, unless it is invalid, has no results or a record already has all its rounds.
func (m *measurementState) restoreRecord(restored measurement.Record) {
	if restored.Validate() != nil || !restored.HasResults() || slices.ContainsFunc(m.records, func(record measurement.Record) bool { return record.Extends(&restored) }) {
		return
	}
	records := slices.DeleteFunc(slices.Clone(m.records), func(record measurement.Record) bool { return restored.Extends(&record) })
	records = append(records, restored)
	slices.SortStableFunc(records, func(a, b measurement.Record) int { return cmp.Compare(a.StartUnix, b.StartUnix) })
	m.records, m.plannedRoundCount = records[max(len(records)-measurement.MaxYearCount, 0):], 0
}

// followTraining ties a measurement that has not had a round to the models of a training round that was open at its start.
func (m *measurementState) followTraining(models *optimizer.State) {
	if m.isActive() {
		record := *m.getLast()
		if !record.IsVersion1 {
			record.Step++
		}
		if record.ModelsDigest = control.HashGroups(&record, models); len(record.Rounds) > 0 {
			m.plannedRoundCount = 0 // its earlier rounds had other groups
		} else {
			m.replaceLast(record)
		}
	}
}

type setPlots struct{ control.Plots }

func (p *setPlots) Apply(s *State, _ []byte) error {
	s.plots = &p.Plots
	return nil
}

func (s *Service) servePlots(ctx context.Context, call *httpapi.Call, _ *State) error {
	const maxSize = 256 << 10
	command := new(setPlots)
	if err := call.ReadMessage(ctx, maxSize, command); err != nil {
		return err
	}
	return s.proposeRequest(ctx, call, command)
}
