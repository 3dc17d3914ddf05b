package control

import (
	"cmp"
	"context"
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// RouteFaults returns the [MeterFaults] that one replica of a shard has observed since it started.
const RouteFaults protocol.Route = "GET /faults"

// MaxFaultCount bounds every list of faults. See [MeterFaults.Merge].
const MaxFaultCount = 2048

// FaultKind classifies what a meter has signed. It is either proven or a suspicion.
type FaultKind string

// The proven kinds. No correct meter signs these messages, whatever happens to its link or its power.
const (
	// FaultInvalidUpload is a ciphertext that is malformed or fails an equation of its proof.
	FaultInvalidUpload FaultKind = "invalid_upload"
	// FaultForbiddenAttempt is a fourth proof attempt on one replica, or an attempt for a second record in one round.
	FaultForbiddenAttempt FaultKind = "forbidden_attempt"
	// FaultInvalidDeal is a deal that a key holder proved invalid, or that 20 key holders complained about.
	FaultInvalidDeal FaultKind = "invalid_deal"
)

// The suspicions. A correct meter can be the subject of each.
const (
	// FaultAbandonedAttempts is a series of proof attempts that an occasional reboot does not explain.
	// docs/spec/status.md has the rules.
	FaultAbandonedAttempts FaultKind = "abandoned_attempts"
	// FaultDisputedDeal is a deal about which fewer than 20 key holders complained without proof. They may all be dishonest.
	FaultDisputedDeal FaultKind = "disputed_deal"
	// FaultDuplicateCheckIns is a second check-in in several rounds. Two gateways probably have the meter's keys.
	FaultDuplicateCheckIns FaultKind = "duplicate_check_ins"
	// FaultUnclassified occurs only in stored data, whose writer used it for both [FaultForbiddenAttempt] and
	// [FaultAbandonedAttempts].
	FaultUnclassified FaultKind = "abandoned_proofs"
)

// The lists of all kinds.
var (
	ProvenKinds    = []FaultKind{FaultInvalidUpload, FaultForbiddenAttempt, FaultInvalidDeal}
	SuspicionKinds = []FaultKind{FaultAbandonedAttempts, FaultDisputedDeal, FaultDuplicateCheckIns, FaultUnclassified}
)

// IsProven reports whether the kind convinces the replica that observes it. Others have only that replica's word.
func (k FaultKind) IsProven() bool { return slices.Contains(ProvenKinds, k) }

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
	if f.Round.Code(c); !f.Kind.IsProven() && !slices.Contains(SuspicionKinds, f.Kind) {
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
// neither the order nor the repetition of calls. Beyond [MaxFaultCount], it drops the oldest suspicions, and
// only then the oldest entries that are or may be proven.
func (l MeterFaults) Merge(others ...MeterFault) (merged MeterFaults, isChanged bool) {
	compareSubjects := func(a, b MeterFault) int {
		return cmp.Or(cmp.Compare(a.MeterID, b.MeterID), cmp.Compare(a.Kind, b.Kind))
	}
	merged = slices.Concat(l, others)
	slices.SortFunc(merged, func(a, b MeterFault) int { return cmp.Or(compareSubjects(a, b), cmp.Compare(b.Round, a.Round)) })
	merged = slices.CompactFunc(merged, func(a, b MeterFault) bool { return compareSubjects(a, b) == 0 })
	slices.SortStableFunc(merged, func(a, b MeterFault) int { return cmp.Compare(a.Round, b.Round) })
	excessCount := len(merged) - MaxFaultCount
	merged = slices.DeleteFunc(merged, func(fault MeterFault) bool {
		if fault.Kind.IsProven() || fault.Kind == FaultUnclassified {
			return false
		}
		excessCount--
		return excessCount >= 0
	})
	merged = merged[max(len(merged)-MaxFaultCount, 0):]
	return merged, !slices.Equal(merged, l)
}

// SelectKinds returns the entries of those kinds, or nil if there is none.
func (l MeterFaults) SelectKinds(kinds ...FaultKind) (selected MeterFaults) {
	for _, fault := range l {
		if slices.Contains(kinds, fault.Kind) {
			selected = append(selected, fault)
		}
	}
	return selected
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
