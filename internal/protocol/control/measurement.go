package control

import (
	"context"
	"fmt"
	"slices"

	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// The operator's routes of [Group.StartMeasurement] and [Group.GetPublicData].
const (
	RouteMeasure    protocol.Route = "POST /measurement/{request}/after/{previous}"
	RoutePublicData protocol.Route = "GET /public-data"
)

// ExhaustedMeasurementReason starts the reason of a round which has shown that too few homes are left to measure.
const ExhaustedMeasurementReason = "the measurement is complete"

// NoProfileBudgetRemedy explains why a task without profile_years permits no measurement.
const NoProfileBudgetRemedy = "the task reserves no budget for load profiles: plan one with --profile-years, sign it with `blindcohort authority task` and publish it"

// InterruptedMeasurementRemedy explains the choice that [MeasurementStatus.IsInterrupted] leaves the operator.
const InterruptedMeasurementRemedy = "`blindcohort operator measure` continues the stopped measurement. A training round would end it, and the other homes " +
	"would stay unmeasured for 330 days; to accept that, run `blindcohort operator resume --rounds 1 --end-measurement`"

// MeasurementRequest starts a measurement, or continues the last one if that is recent and has results or an open round. It
// must then have the same Record.Parameters.
type MeasurementRequest struct {
	// Record has no rounds. The coordinator sets its public data, its models, its step, its budget epoch and its progress.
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
	// IsInterrupted means that the measurement has stopped early, and can continue until a training round changes its groups.
	IsInterrupted bool `json:"interrupted"`
	// LostReceiptCount is the number of uploads in rounds that have failed.
	LostReceiptCount int `json:"lost_receipt_count"`
	// Results describes the latest measurement that has released a group, which may be an earlier one. It is nil if none has.
	Results *MeasurementResults `json:"results,omitempty"`
}

// MeasurementResults identifies the load profiles that the operator's commands read.
type MeasurementResults struct {
	StartUnix  int64 `json:"start_unix"`
	RoundCount int   `json:"round_count"`
	// HasEarlierGroups means that the models have changed since, so a slot may now hold other homes.
	HasEarlierGroups bool `json:"has_earlier_groups"`
}

// HashGroups returns the [measurement.Record.ModelsDigest] of state, in the format version of record.
func HashGroups(record *measurement.Record, state *optimizer.State) wire.Digest {
	digest := HashModels(state)
	if record.IsVersion1 {
		return digest
	}
	return wire.Hash("measurement/groups", &digest, wire.Func(func(c *wire.Codec) {
		set := state.CopyModels()
		c.Bool(&set.IsShared)
		c.Int(new(state.GetRecipe().SharedRoundCount))
		for _, centroid := range set.Centroids {
			wire.Uint32(c, &centroid.Size)
			c.Float32s(&centroid.Values)
		}
	}))
}

// HasGroups reports whether meters select their slots from state as they did in the rounds of record.
func HasGroups(record *measurement.Record, state *optimizer.State) bool {
	return record.ModelsDigest == HashGroups(record, state)
}

// IsMeasuring reports whether further measurement rounds are due.
func (s *Status) IsMeasuring() bool {
	return s.Measurement != nil && s.Measurement.PlannedRoundCount > 0
}

// StartMeasurement makes the next rounds measurement rounds, even if training is paused or complete. It does not clear a halt.
func (g Group) StartMeasurement(ctx context.Context, request *MeasurementRequest) error {
	return g.postChange(ctx, request, RouteMeasure)
}

// GetPublicData returns the weather of the next round: the queued one, or else the published one. It is empty if there is none.
func (g Group) GetPublicData(ctx context.Context) ([]byte, error) {
	data, err := fetch[[]byte](ctx, g, RoutePublicData)
	if err != nil {
		return nil, err
	}
	return *data, nil
}

// HasMeasurementsOf reports whether b has every round of the results in earlier, except those that later years have displaced.
func (b *Backup) HasMeasurementsOf(earlier *Backup) bool {
	return !slices.ContainsFunc(earlier.Measurements, func(saved measurement.Record) bool {
		isDisplaced := len(b.Measurements) >= measurement.MaxYearCount && saved.StartUnix < b.Measurements[0].StartUnix
		return saved.HasResults() && !isDisplaced && !slices.ContainsFunc(b.Measurements, func(record measurement.Record) bool { return record.Extends(&saved) })
	})
}
