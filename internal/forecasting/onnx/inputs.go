package onnx

import (
	"encoding/json"
	"fmt"
	"slices"

	"blindcohort/internal/forecasting/calendar"
	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
)

// Batch holds the inputs of an exported model for consecutive days of one home.
type Batch struct {
	Dates  []weather.Date
	Inputs Inputs
}

// Inputs has the graph's input tensors, under their names.
type Inputs struct {
	Context  [][]float32   `json:"context"`
	Features [][][]float32 `json:"features"`
	Base     [][][]float32 `json:"base"`
	Scale    []float32     `json:"scale"`
}

// BuildBatch returns the inputs for dayCount days of home from firstDayIndex on. series may be nil.
func BuildBatch(home *readings.Hourly, series *weather.Series, holidays calendar.Holidays, firstDayIndex, dayCount int) (*Batch, error) {
	batch, builder := Batch{}, features.Builder{Holidays: holidays}
	for dayIndex := firstDayIndex; dayIndex < firstDayIndex+dayCount; dayIndex++ {
		date, example, inputs := weather.ConvertToDate(home.GetDate(dayIndex)), new(features.Example), &batch.Inputs
		if !features.HasHistory(home, dayIndex) {
			return nil, fmt.Errorf("inputs of %v: %w", date, forecast.ErrNoHistory)
		}
		builder.Build(example, home, series, dayIndex, features.WindowDayCount)
		batch.Dates = append(batch.Dates, date)
		inputs.Context = append(inputs.Context, example.Input.Context[:])
		inputs.Features = append(inputs.Features, slices.Collect(slices.Chunk(example.Input.Features[:], models.HourCount)))
		inputs.Base = append(inputs.Base, slices.Collect(slices.Chunk(example.Base[:], models.HourCount)))
		inputs.Scale = append(inputs.Scale, example.Scale)
	}
	return &batch, nil
}

// MarshalJSON implements [json.Marshaler] with the format of docs/export.md.
func (b *Batch) MarshalJSON() ([]byte, error) {
	dates := make([]string, len(b.Dates))
	for index, date := range b.Dates {
		dates[index] = date.String()
	}
	return json.Marshal(map[string]any{"dates": dates, "inputs": b.Inputs})
}
