package control

import (
	"cmp"
	"context"
	"slices"

	"blindcohort/internal/identity"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
)

// RouteFaults returns the [MeterFaults] that one replica of a shard has observed since it started.
const RouteFaults protocol.Route = "GET /v2/faults"

// MaxFaultCount bounds every list of faults. The oldest entry is dropped first.
const MaxFaultCount = 2048

// FaultKind names signed messages that no correct meter sends, whatever its link.
type FaultKind string

// The kinds of fault.
const (
	// FaultInvalidUpload is a ciphertext that is malformed or fails an equation of its proof.
	FaultInvalidUpload FaultKind = "invalid_upload"
	// FaultAbandonedProofs is a series of commitments that neither a bad link nor an occasional reboot explains.
	// docs/operations.md has the rules.
	FaultAbandonedProofs FaultKind = "abandoned_proofs"
	// FaultInvalidDeal is a deal that a key holder proved invalid, or that 20 key holders complained about.
	FaultInvalidDeal FaultKind = "invalid_deal"
)

// FaultKinds lists every [FaultKind].
var FaultKinds = []FaultKind{FaultInvalidUpload, FaultAbandonedProofs, FaultInvalidDeal}

// MeterFault is the latest fault of one kind by one meter.
type MeterFault struct {
	MeterID identity.MeterID `json:"meter_id"`
	Kind    FaultKind        `json:"fault"`
	Round   protocol.RoundID `json:"round_id"`
}

// Code implements [wire.Message].
func (f *MeterFault) Code(c *wire.Codec) {
	f.MeterID.Code(c)
	c.String((*string)(&f.Kind))
	if f.Round.Code(c); !slices.Contains(FaultKinds, f.Kind) {
		c.Failf("fault kind %q is unknown", f.Kind)
	}
}

// MeterFaults has one entry per meter and kind, the oldest first.
type MeterFaults []MeterFault

// Code implements [wire.Message].
func (l *MeterFaults) Code(c *wire.Codec) {
	c.LimitList(MaxFaultCount)
	wire.List(c, (*[]MeterFault)(l))
}

// Merge returns a new list with the faults of both, and whether it differs from l. The result depends on
// neither the order nor the repetition of calls.
func (l MeterFaults) Merge(others ...MeterFault) (merged MeterFaults, isChanged bool) {
	compareSubjects := func(a, b MeterFault) int {
		return cmp.Or(cmp.Compare(a.MeterID, b.MeterID), cmp.Compare(a.Kind, b.Kind))
	}
	merged = slices.Concat(l, others)
	slices.SortFunc(merged, func(a, b MeterFault) int { return cmp.Or(compareSubjects(a, b), cmp.Compare(b.Round, a.Round)) })
	merged = slices.CompactFunc(merged, func(a, b MeterFault) bool { return compareSubjects(a, b) == 0 })
	slices.SortStableFunc(merged, func(a, b MeterFault) int { return cmp.Compare(a.Round, b.Round) })
	merged = merged[max(len(merged)-MaxFaultCount, 0):]
	return merged, !slices.Equal(merged, l)
}

// ListMeterIDs returns the distinct meters in ascending order.
func (l MeterFaults) ListMeterIDs() (meterIDs []identity.MeterID) {
	for _, fault := range l {
		meterIDs = append(meterIDs, fault.MeterID)
	}
	slices.Sort(meterIDs)
	return slices.Compact(meterIDs)
}

// GetFaults returns the faults that a replica of a shard has observed.
func (g Group) GetFaults(ctx context.Context) (*MeterFaults, error) {
	return fetch[MeterFaults](ctx, g, RouteFaults)
}
