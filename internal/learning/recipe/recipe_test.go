package recipe

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"blindcohort/internal/protocol/wire"
)

var testModel = Model{Name: "test", WeightCount: 100}

func TestLastRoundTrainsGroups(t *testing.T) {
	for roundCount := 1; roundCount <= 300; roundCount++ {
		if r, err := New(testModel, 8, roundCount); err != nil || r.IsSharedRound(uint32(roundCount)) {
			t.Fatalf("round_count %d: shared_round_count is %d, error %v", roundCount, r.SharedRoundCount, err)
		}
	}
}

func TestValidateNamesField(t *testing.T) {
	for name, corrupt := range map[string]func(*Recipe){
		"slot_count":         func(r *Recipe) { r.SlotCount = 0 },
		"round_count":        func(r *Recipe) { r.RoundCount = MaxRoundCount + 1 },
		"shared_round_count": func(r *Recipe) { r.SharedRoundCount = 11 },
		"weight_count":       func(r *Recipe) { r.WeightCount = math.MaxInt32 },
		"metric_count":       func(r *Recipe) { r.MetricCount = 0 },
		"kind":               func(r *Recipe) { r.Kind = "" },
		"name":               func(r *Recipe) { r.Name = "two words" },
		"weight_limit":       func(r *Recipe) { r.WeightLimit = MaxWeightLimit + 1 },
		"group_rate":         func(r *Recipe) { r.GroupRate = float32(math.NaN()) },
		"weight_decay":       func(r *Recipe) { r.WeightDecay = -1 },
	} {
		r, _ := New(testModel, 8, 10)
		corrupt(&r)
		if err := r.Validate(); err == nil || !strings.Contains(err.Error(), ": "+name+" is") {
			t.Errorf("error is %v, expected one about %s", err, name)
		}
	}
}

func TestLossRoundTrip(t *testing.T) {
	for loss, expected := range map[float32]float32{0: 0, 0.25: 0.25, 1.5: 1.5, 1e9: maxLoss} {
		if encoded := EncodeLoss(loss); DecodeLoss(encoded) != expected || encoded*encoded > 0.25 {
			t.Errorf("loss %v encodes to %v and decodes to %v", loss, encoded, DecodeLoss(encoded))
		}
	}
}

func FuzzDecode(f *testing.F) {
	r, _ := New(testModel, 8, 240)
	f.Add(wire.Marshal(&r))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded Recipe
		if wire.Unmarshal(data, &decoded) != nil || decoded.Validate() != nil {
			return
		}
		if !bytes.Equal(wire.Marshal(&decoded), data) || decoded.GetDimension() <= 0 {
			t.Errorf("recipe %+v does not round-trip", decoded)
		}
	})
}
