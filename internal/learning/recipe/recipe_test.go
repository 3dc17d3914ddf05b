package recipe

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"blindcohort/internal/protocol/wire"
)

func TestDefaultModelFitsFourBlocks(t *testing.T) {
	r, err := New(8, 240, 0)
	if err != nil {
		t.Fatal(err)
	}
	if r.ParameterCount() < 4000 || r.Dimension() > 4096 {
		t.Errorf("parameter count is %d and dimension %d, expected both from 4000 to 4096", r.ParameterCount(), r.Dimension())
	}
}

func TestNewReachesEveryParameterCount(t *testing.T) {
	for count := MinParameterCount; count <= MaxParameterCount; count++ {
		r, err := New(8, 1, count)
		if err != nil || r.ParameterCount() < count || 100*r.ParameterCount() > 105*count {
			t.Fatalf("New(%d) has %d parameters, error %v", count, r.ParameterCount(), err)
		}
	}
}

func TestLastRoundTrainsGroups(t *testing.T) {
	for roundCount := 1; roundCount <= 300; roundCount++ {
		if r, err := New(8, roundCount, 0); err != nil || r.IsSharedRound(uint32(roundCount)) {
			t.Fatalf("round_count %d: shared_round_count is %d, error %v", roundCount, r.SharedRoundCount, err)
		}
	}
}

func TestValidateNamesField(t *testing.T) {
	for name, corrupt := range map[string]func(*Recipe){
		"slot_count":         func(r *Recipe) { r.SlotCount = 0 },
		"round_count":        func(r *Recipe) { r.RoundCount = MaxRoundCount + 1 },
		"shared_round_count": func(r *Recipe) { r.SharedRoundCount = 11 },
		"hidden_count":       func(r *Recipe) { r.HiddenCount = math.MaxInt32 },
		"context_count":      func(r *Recipe) { r.ContextCount = MaxContextCount + 1 },
		"group_rate":         func(r *Recipe) { r.GroupRate = float32(math.NaN()) },
		"local_rate":         func(r *Recipe) { r.LocalRate = -1 },
	} {
		r, _ := New(8, 10, 0)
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
	r, _ := New(8, 240, 0)
	f.Add(wire.Marshal(&r))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded Recipe
		if wire.Unmarshal(data, &decoded) != nil || decoded.Validate() != nil {
			return
		}
		if !bytes.Equal(wire.Marshal(&decoded), data) || decoded.Dimension() <= 0 {
			t.Errorf("recipe %+v does not round-trip", decoded)
		}
	})
}
