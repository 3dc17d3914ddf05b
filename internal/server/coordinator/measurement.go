package coordinator

import (
	"cmp"
	"context"
	"math"
	"slices"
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
	return wire.Marshal(m.getLast())
}

func (m *measurementState) newStatus() *control.MeasurementStatus {
	last := m.getLast()
	if last == nil {
		return nil
	}
	return &control.MeasurementStatus{StartUnix: last.StartUnix, RoundCount: len(last.Rounds), ReceiptCount: last.CountReceipts(), PlannedRoundCount: m.plannedRoundCount}
}

// hasOutdatedMeasurement reports whether the bundle must be published again before a round opens.
func (s *State) hasOutdatedMeasurement() bool {
	return !slices.Equal(s.bundle.Measurement, s.measurement.encodeActive())
}

// hasUnmeasuredRoster reports whether enough homes for a round can be left.
func (s *State) hasUnmeasuredRoster(record *measurement.Record) bool {
	return record.HomeCount-record.CountReceipts() >= s.task.Policy.MinRosterSize
}

// planMeasurement activates the last record, unless it is complete.
func (s *State) planMeasurement(roundCount int) {
	last := s.measurement.getLast()
	if s.measurement.plannedRoundCount = roundCount; len(last.Rounds) >= roundCount || !s.hasUnmeasuredRoster(last) {
		s.measurement.plannedRoundCount = 0
	}
}

type startMeasurement struct{ control.MeasurementRequest }

func (m *startMeasurement) Apply(s *State, _ []byte) error {
	if err := s.checkMeasurable(&m.Record); err != nil {
		return err
	}
	record, last := m.Record, s.measurement.getLast()
	record.PublicData, record.ModelsDigest, record.BudgetEpoch = s.bundle.PublicData, control.HashModels(s.optimizer), s.task.Policy.BudgetEpoch
	switch {
	case s.measurement.isActive():
	case last != nil && last.IsCurrent(record.GetStartTime(), record.BudgetEpoch):
		if last.ModelsDigest != record.ModelsDigest && len(last.Rounds) < m.RoundCount && s.hasUnmeasuredRoster(last) {
			return protocol.Errorf(protocol.Conflict, "the measurement of %s cannot continue, because the models that define its groups have changed; "+
				"its homes can upload again from %s", last.GetStartTime().Format(time.DateOnly), last.GetStartTime().Add(measurement.MinInterval).Format(time.DateOnly))
		}
	case s.round.phase != protocol.PhaseIdle && s.bundle.IsMeasurement():
		return protocol.Errorf(protocol.Conflict, "round %v of an earlier measurement is still open", s.bundle.Version)
	case !s.hasUnmeasuredRoster(&record):
		return protocol.Errorf(protocol.Conflict, "the home count %d is below min_roster_size %d: pass the number of enrolled homes as --home-count",
			record.HomeCount, s.task.Policy.MinRosterSize)
	case last != nil && !last.HasResults():
		s.measurement.replaceLast(record)
	default:
		s.measurement.records = appendBounded(slices.Clip(s.measurement.records), record, measurement.MaxYearCount)
	}
	s.planMeasurement(m.RoundCount)
	s.revision++
	return nil
}

func (s *State) checkMeasurable(record *measurement.Record) error {
	switch {
	case s.task == nil || s.task.Policy.ProfileYears == 0:
		return protocol.Errorf(protocol.Conflict, "%s", control.NoProfileBudgetRemedy)
	case record.ValueCount > s.task.Policy.Recipe.GetUploadDimension():
		return protocol.Errorf(protocol.Conflict, "the measurement has %d values, and the task's updates only %d", record.ValueCount, s.task.Policy.Recipe.GetUploadDimension())
	case s.hasPublishableChanges() && !s.measurement.isActive():
		return protocol.Errorf(protocol.Unavailable, "the measurement waits for the operator's changes to be published")
	}
	return nil
}

// recordMeasuredRound adds the totals of the open measurement round, if it has any. It reports whether the round has only
// shown that too few homes are left, which completes the measurement and is no failure.
func (s *State) recordMeasuredRound(finish *finishRound) (isExhausted bool) {
	record := *s.measurement.getLast()
	if finish.Result == nil {
		isExhausted = len(record.Rounds) > 0 && !finish.ByOperator && s.round.phase == protocol.PhaseRoster && finish.Summary.RosterCount < s.task.Policy.MinRosterSize
		if isExhausted {
			s.measurement.plannedRoundCount = 0
		}
		return isExhausted
	}
	record.Rounds = append(slices.Clip(record.Rounds), s.decodeMeasuredRound(finish.Result.Totals))
	s.measurement.replaceLast(record)
	s.planMeasurement(s.measurement.plannedRoundCount)
	return false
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
		if s.planMeasurement(s.measurement.plannedRoundCount); taskPolicy.ProfileYears == 0 || taskPolicy.BudgetEpoch != last.BudgetEpoch || last.ModelsDigest != control.HashModels(s.optimizer) {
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
		if record.ModelsDigest = control.HashModels(models); len(record.Rounds) > 0 {
			m.plannedRoundCount = 0 // its earlier rounds had other groups
		} else {
			m.replaceLast(record)
		}
	}
}

func (s *Service) serveMeasure(ctx context.Context, call *httpapi.Call, _ *State) error {
	command := new(startMeasurement)
	if err := call.ReadMessage(ctx, control.MaxMessageSize, command); err != nil {
		return err
	}
	if err := command.Validate(); err != nil {
		return protocol.Errorf(protocol.Malformed, "%v", err)
	}
	if offset := time.Since(command.Record.GetStartTime()).Abs(); offset > 24*time.Hour {
		return protocol.Errorf(protocol.Conflict, "the operator's clock differs from the coordinator's by %v: correct it", offset.Round(time.Minute))
	}
	return s.proposeRequest(ctx, call, command)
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
