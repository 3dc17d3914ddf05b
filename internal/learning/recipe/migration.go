package recipe

import (
	"cmp"
	"fmt"

	"blindcohort/internal/protocol/wire"
)

const version1ParametersFormat = `{"hidden_count":%d,"context_count":%d,"local_rate":%g}`

// Version1 is the recipe of policies before version 5, which could describe only the built-in forecaster.
type Version1 struct {
	SlotCount        int     `json:"slot_count"`
	RoundCount       int     `json:"round_count"`
	SharedRoundCount int     `json:"shared_round_count"`
	HiddenCount      int     `json:"hidden_count"`
	ContextCount     int     `json:"context_count"`
	SharedRate       float32 `json:"shared_rate"`
	GroupRate        float32 `json:"group_rate"`
	LocalRate        float32 `json:"local_rate"`
}

// ConvertToRecipe returns the recipe that trains exactly as v did. It checks only the fields that become parameters.
func (v Version1) ConvertToRecipe() (Recipe, error) {
	model := Model{
		Name:        fmt.Sprintf("forecaster-%dx%d", v.HiddenCount, v.ContextCount),
		WeightCount: v.HiddenCount*(v.ContextCount+52) + 96,
		Parameters:  fmt.Sprintf(version1ParametersFormat, v.HiddenCount, v.ContextCount, v.LocalRate),
	}
	r := Recipe{
		Kind: Training, Model: model, MetricCount: 1, SlotCount: v.SlotCount, RoundCount: v.RoundCount, SharedRoundCount: v.SharedRoundCount,
		SharedRate: v.SharedRate, GroupRate: v.GroupRate, Momentum: 0.8, WeightLimit: 64, WeightDecay: 0.1,
	}
	return r, cmp.Or(checkRange("hidden_count", v.HiddenCount, 1, 1024), checkRange("context_count", v.ContextCount, 1, 72), checkRange("local_rate", v.LocalRate, 0, 1))
}

// ConvertToVersion1 is the inverse of [Version1.ConvertToRecipe]. For any other recipe, the fields of the network are zero.
func (r Recipe) ConvertToVersion1() Version1 {
	v := Version1{SlotCount: r.SlotCount, RoundCount: r.RoundCount, SharedRoundCount: r.SharedRoundCount, SharedRate: r.SharedRate, GroupRate: r.GroupRate}
	_, _ = fmt.Sscanf(r.Parameters, version1ParametersFormat, &v.HiddenCount, &v.ContextCount, &v.LocalRate) // decoding rejects zeros
	return v
}

// CodeVersion1 codes r in format version 1. A decoded recipe encodes to the same bytes, so signatures and checksums hold.
func (r *Recipe) CodeVersion1(c *wire.Codec) {
	v := r.ConvertToVersion1()
	c.Version(1)
	c.Int(&v.SlotCount)
	c.Int(&v.RoundCount)
	c.Int(&v.SharedRoundCount)
	c.Int(&v.HiddenCount)
	c.Int(&v.ContextCount)
	c.Float32(&v.SharedRate)
	c.Float32(&v.GroupRate)
	c.Float32(&v.LocalRate)
	if c.IsDecoding() {
		var err error
		if *r, err = v.ConvertToRecipe(); err != nil {
			c.Failf("%w", err)
		}
	}
}
