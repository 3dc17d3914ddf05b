package control

import (
	"context"
	"fmt"
	"slices"

	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// RouteMeasure is the operator's route of [Group.StartMeasurement].
const RouteMeasure protocol.Route = "POST /measurement/{request}/after/{previous}"

// NoProfileBudgetRemedy explains why a task without profile_years permits no measurement.
const NoProfileBudgetRemedy = "the task reserves no budget for load profiles: plan one with --profile-years, sign it with `blindcohort authority task` and publish it"

// MeasurementRequest starts a measurement, or continues the last one if that has results and is recent.
type MeasurementRequest struct {
	// Record has no rounds. The coordinator sets its public data, its models and its budget epoch.
	Record measurement.Record
	// RoundCount is the most rounds that the measurement gets, those of earlier requests included.
	RoundCount int
}

// Code implements [wire.Message].
func (m *MeasurementRequest) Code(c *wire.Codec) {
	m.Record.Code(c)
	c.Int(&m.RoundCount)
}

// Validate reports the first field that is out of range.
func (m *MeasurementRequest) Validate() error {
	if m.RoundCount < 1 || m.RoundCount > measurement.MaxRoundCount {
		return fmt.Errorf("the round count is %d, expected 1 to %d", m.RoundCount, measurement.MaxRoundCount)
	} else if len(m.Record.Rounds) > 0 {
		return fmt.Errorf("a new measurement has %d rounds, expected none", len(m.Record.Rounds))
	}
	return m.Record.Validate()
}

// MeasurementStatus describes the last measurement.
type MeasurementStatus struct {
	StartUnix int64 `json:"start_unix"`
	// RoundCount is the number of decrypted rounds, and ReceiptCount the sum of their uploads.
	RoundCount   int `json:"round_count"`
	ReceiptCount int `json:"receipt_count"`
	// PlannedRoundCount is 0 unless further rounds are due.
	PlannedRoundCount int `json:"planned_round_count"`
}

// IsMeasuring reports whether further measurement rounds are due.
func (s *Status) IsMeasuring() bool {
	return s.Measurement != nil && s.Measurement.PlannedRoundCount > 0
}

// StartMeasurement makes the next rounds measurement rounds, even if training is paused or complete. It does not clear a halt.
func (g Group) StartMeasurement(ctx context.Context, request *MeasurementRequest) error {
	return g.postChange(ctx, request, RouteMeasure)
}

// HasMeasurementsOf reports whether b has every round of the latest results in earlier.
func (b *Backup) HasMeasurementsOf(earlier *Backup) bool {
	latest, err := measurement.FindLatest(earlier.Measurements)
	return err != nil || slices.ContainsFunc(b.Measurements, func(record measurement.Record) bool { return record.Extends(latest) })
}
