package control

import (
	"slices"
	"testing"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire/wiretest"
)

func TestMergeKeepsTheLatestFaultOfEachMeterAndKind(t *testing.T) {
	list, _ := MeterFaults{}.Merge(MeterFault{1, FaultInvalidUpload, 5}, MeterFault{2, FaultInvalidUpload, 4})
	others := MeterFaults{{2, FaultInvalidUpload, 6}, {1, FaultInvalidUpload, 3}, {1, FaultAbandonedAttempts, 2}}
	merged, isChanged := list.Merge(others...)
	if expected := (MeterFaults{{1, FaultAbandonedAttempts, 2}, {1, FaultInvalidUpload, 5}, {2, FaultInvalidUpload, 6}}); !isChanged || !slices.Equal(merged, expected) {
		t.Errorf("the merged list is %v and has changed: %v, expected %v and true", merged, isChanged, expected)
	}
	if _, isChanged := merged.Merge(others...); isChanged {
		t.Error("a repeated merge has changed the list")
	}
}

func TestMergeDropsTheOldestFault(t *testing.T) {
	oldest, full := MeterFault{1 << 20, FaultInvalidUpload, 1}, MeterFaults{}
	for meterID := range identity.MeterID(MaxFaultCount) {
		full = append(full, MeterFault{meterID, FaultInvalidUpload, 2})
	}
	if merged, _ := (MeterFaults{oldest}).Merge(full...); !slices.Equal(merged, full) {
		t.Errorf("the list has %d faults from %v on, expected the %d of round 2", len(merged), merged[0], MaxFaultCount)
	}
}

func TestSuspicionsDoNotEvictProvenFaults(t *testing.T) {
	older := MeterFaults{{1 << 20, FaultInvalidDeal, 1}, {1 << 20, FaultUnclassified, 2}}
	suspicions := MeterFaults{{1 << 20, FaultDisputedDeal, 3}}
	for meterID := range identity.MeterID(MaxFaultCount - 1) {
		suspicions = append(suspicions, MeterFault{meterID, FaultAbandonedAttempts, 4})
	}
	if merged, _ := older.Merge(suspicions...); !slices.Equal(merged, slices.Concat(older, suspicions[len(older):])) {
		t.Errorf("the list has %d entries and starts with %v, expected %v and the latest suspicions", len(merged), merged[:3], older)
	}
}

func FuzzMeterFault(f *testing.F) { wiretest.Fuzz(f, &MeterFault{Kind: FaultInvalidUpload}) }
