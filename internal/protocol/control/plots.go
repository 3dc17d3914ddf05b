package control

import (
	"context"
	"math"
	"slices"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// RoutePlots is the operator's route of [Group.SetPlots].
const RoutePlots protocol.Route = "POST /measurement/plots/{request}/after/{previous}"

const maxPlotCount, maxPlotValueCount = 8, 96

// Plots shows a measurement on the dashboard. Servers cannot interpret a measurement, so the operator's tools derive them.
type Plots struct {
	// StartUnix and RoundCount identify the results from which the plots were derived.
	StartUnix  int64  `json:"start_unix"`
	RoundCount int    `json:"round_count"`
	Caption    string `json:"caption"`
	Plots      []Plot `json:"plots"`
}

// Plot is a line chart whose horizontal axis is the index of the values.
type Plot struct {
	Title     string     `json:"title"`
	Unit      string     `json:"unit"`
	AxisLabel string     `json:"axis_label"`
	Lines     []PlotLine `json:"lines"`
}

// PlotLine holds the values of one slot.
type PlotLine struct {
	SlotIndex int       `json:"slot_index"`
	Label     string    `json:"label"`
	Values    []float32 `json:"values"`
	// Margin is the distance from each value that holds 95% of its noise, or 0 if that is unknown.
	Margin float32 `json:"margin"`
}

// marginsFlag is set in the encoded round count of plots whose lines end with their margin. Earlier releases have none.
const marginsFlag = 1 << 30

// Code implements [wire.Message].
func (p *Plots) Code(c *wire.Codec) {
	wire.Uint64(c, &p.StartUnix)
	flaggedCount := p.RoundCount
	if slices.ContainsFunc(p.Plots, func(plot Plot) bool { return len(plot.Lines) > 0 && plot.Lines[0].Margin != 0 }) {
		flaggedCount |= marginsFlag
	}
	if c.Int(&flaggedCount); c.IsDecoding() {
		p.RoundCount = flaggedCount &^ marginsFlag
	}
	c.String(&p.Caption)
	c.LimitList(maxPlotCount)
	wire.ListFunc(c, &p.Plots, func(c *wire.Codec, plot *Plot) {
		c.String(&plot.Title)
		c.String(&plot.Unit)
		c.String(&plot.AxisLabel)
		c.LimitList(recipe.MaxSlotCount)
		wire.ListFunc(c, &plot.Lines, func(c *wire.Codec, line *PlotLine) {
			if line.code(c); flaggedCount&marginsFlag != 0 {
				codeFiniteValue(c, &line.Margin)
			}
		})
	})
}

// code omits Margin.
func (l *PlotLine) code(c *wire.Codec) {
	c.Int(&l.SlotIndex)
	c.String(&l.Label)
	c.LimitList(maxPlotValueCount)
	wire.ListFunc(c, &l.Values, codeFiniteValue)
}

func codeFiniteValue(c *wire.Codec, value *float32) {
	if c.Float32(value); !(math.Abs(float64(*value)) <= math.MaxFloat32) {
		c.Failf("value is %v, expected a finite number", *value)
	}
}

// SetPlots replaces the dashboard's plots.
func (g Group) SetPlots(ctx context.Context, plots *Plots) error {
	return g.postChange(ctx, plots, RoutePlots)
}
