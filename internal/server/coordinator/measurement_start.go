package coordinator

import (
	"context"
	"slices"
	"time"

	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/httpapi"
)

// maxStartOffset is the most by which the start of a measurement may differ from the coordinator's clock.
const maxStartOffset = 24 * time.Hour

// startMeasurement either takes effect with all of its parameters, or is refused.
type startMeasurement struct{ control.MeasurementRequest }

func (m *startMeasurement) Apply(s *State, _ []byte) error {
	if err := s.checkTaskPermits(&m.Record); err != nil {
		return err
	}
	if s.hasPublishableChanges() && !s.measurement.isActive() {
		return protocol.Errorf(protocol.Unavailable, "the measurement waits for the operator's changes to be published")
	}
	record, last := m.Record, s.measurement.getLast()
	record.PublicData, record.ModelsDigest, record.BudgetEpoch = s.bundle.PublicData, control.HashGroups(&record, s.optimizer), s.task.Policy.BudgetEpoch
	isRoundOpen := s.round.phase != protocol.PhaseIdle && s.bundle.IsMeasurement()
	var err error
	switch {
	case !s.hasVersion6Rules:
		err = s.startMeasurementUnderVersion5Rules(record, m.RoundCount)
	case isRoundOpen || last != nil && last.HasResults() && last.IsCurrent(record.GetStartTime()):
		err = s.continueMeasurement(&m.MeasurementRequest)
	default:
		err = s.addMeasurement(record, m.RoundCount)
	}
	if err == nil {
		s.planMeasurement(m.RoundCount)
		s.revision++
	}
	return err
}

// continueMeasurement applies request to the last record. Homes have used its parameters, but HomeCount only scales the results.
func (s *State) continueMeasurement(request *control.MeasurementRequest) error {
	record := *s.measurement.getLast()
	if record.HomeCount = request.Record.HomeCount; !record.IsVersion1 {
		record.Progress.RoundLimit = request.RoundCount
	}
	startDay, expiryDay := record.GetStartTime().Format(time.DateOnly), record.GetExpiryTime().Format(time.DateOnly)
	switch {
	case record.BudgetEpoch != s.task.Policy.BudgetEpoch: // a meter of an earlier release would upload into it again
		return protocol.Errorf(protocol.Conflict, "the measurement of %s cannot continue, because the budgets have been reset; "+
			"its homes can upload again from %s", startDay, expiryDay)
	case request.Record.Parameters != record.Parameters && record.HasResults():
		return protocol.Errorf(protocol.Conflict, "the measurement of %s has results with other parameters, and its homes can upload again from %s: "+
			"to continue it, omit --mean-load, --day-count and --last-day", startDay, expiryDay)
	case request.Record.Parameters != record.Parameters:
		return protocol.Errorf(protocol.Conflict, "round %v measures with other parameters: to change them, run `blindcohort operator pause`, and "+
			"`blindcohort operator abandon` before its uploads open", s.bundle.Version)
	case !control.HasGroups(&record, s.optimizer) && len(record.Rounds) < request.RoundCount && s.hasUnmeasuredRoster(&record):
		return protocol.Errorf(protocol.Conflict, "the measurement of %s cannot continue, because the models that define its groups have changed; "+
			"its homes can upload again from %s", startDay, expiryDay)
	}
	s.measurement.replaceLast(record)
	return nil
}

// addMeasurement stores record. It replaces a last one without results, whose homes still count as measured.
func (s *State) addMeasurement(record measurement.Record, roundCount int) error {
	record.Step, record.Progress = s.bundle.Step, measurement.Progress{RoundLimit: roundCount}
	record.PublicData = s.getNewestWeather() // the operator has checked the period against it, and it is published before the next round
	records := slices.Clip(s.measurement.records)
	if last := s.measurement.getLast(); last != nil && !last.HasResults() {
		records = slices.Clip(records[:len(records)-1])
		if count := last.CountReceipts() + last.Progress.LostReceiptCount; count > 0 && last.IsCurrent(record.GetStartTime()) {
			record.Progress.LostReceiptCount, record.Progress.LastUploadUnix = count, last.Progress.LastUploadUnix
			if !s.hasUnmeasuredRoster(&record) {
				return protocol.Errorf(protocol.Conflict, "%d of the %d homes have uploaded in rounds without a result, and the others are fewer than min_roster_size %d; "+
					"they can upload again from %s", count, record.HomeCount, s.task.Policy.MinRosterSize, last.GetExpiryTime().Format(time.DateOnly))
			}
		}
	}
	if record.IsVersion1 {
		return protocol.Errorf(protocol.Conflict, "a new measurement has format version 1, expected 2: repeat the command with this release")
	} else if err := s.checkHomeCount(&record); err != nil {
		return err
	}
	s.measurement.records = appendBounded(records, record, measurement.MaxYearCount)
	return nil
}

func (s *State) checkHomeCount(record *measurement.Record) error {
	if !s.hasUnmeasuredRoster(record) {
		return protocol.Errorf(protocol.Conflict, "the home count %d is below min_roster_size %d: pass the number of enrolled homes as --home-count",
			record.HomeCount, s.task.Policy.MinRosterSize)
	}
	return nil
}

// startMeasurementUnderVersion5Rules replays a log entry of an earlier release.
func (s *State) startMeasurementUnderVersion5Rules(record measurement.Record, roundCount int) error {
	switch last := s.measurement.getLast(); {
	case s.measurement.isActive():
	case last != nil && last.HasResults() && last.BudgetEpoch == record.BudgetEpoch && last.IsCurrent(record.GetStartTime()):
		if last.ModelsDigest != record.ModelsDigest && len(last.Rounds) < roundCount && s.hasUnmeasuredRoster(last) {
			return protocol.Errorf(protocol.Conflict, "the models that define the measurement's groups have changed")
		}
	case s.round.phase != protocol.PhaseIdle && s.bundle.IsMeasurement():
		return protocol.Errorf(protocol.Conflict, "round %v of an earlier measurement is still open", s.bundle.Version)
	case !s.hasUnmeasuredRoster(&record):
		return s.checkHomeCount(&record)
	case last != nil && !last.HasResults():
		s.measurement.replaceLast(record)
	default:
		s.measurement.records = appendBounded(slices.Clip(s.measurement.records), record, measurement.MaxYearCount)
	}
	return nil
}

func (s *Service) serveMeasure(ctx context.Context, call *httpapi.Call, _ *State) error {
	command := new(startMeasurement)
	if err := call.ReadMessage(ctx, control.MaxMessageSize, command); err != nil {
		return err
	}
	if err := command.Validate(); err != nil {
		return protocol.Errorf(protocol.Malformed, "%v", err)
	}
	if offset := time.Since(command.Record.GetStartTime()).Abs(); offset > maxStartOffset {
		return protocol.Errorf(protocol.Conflict, "the operator's clock differs from the coordinator's by %v: correct it", offset.Round(time.Minute))
	}
	return s.proposeRequest(ctx, call, command)
}

func (s *Service) servePublicData(_ context.Context, call *httpapi.Call, state *State) error {
	return call.WriteJSON(state.getNewestWeather())
}
