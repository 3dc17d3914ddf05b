package coordinator

import (
	"fmt"
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/identity"
	"blindcohort/internal/wire"
)

// dispute is a complaint without proof. One of its two parties is dishonest, and it does not show which.
type dispute struct{ MemberIndex, DealerIndex int }

// Code implements [wire.Message].
func (d *dispute) Code(c *wire.Codec) {
	c.Int(&d.MemberIndex)
	c.Int(&d.DealerIndex)
}

// addDispute records a dispute, and reports whether so many members have complained about its dealer that
// one of them is honest. Further disputes with that dealer are not recorded.
func (r *roundState) addDispute(added dispute) (isDealerFaulty bool) {
	memberCount := 0
	for _, known := range r.disputes {
		if known.DealerIndex == added.DealerIndex {
			memberCount++
		}
	}
	if memberCount < lattice.Threshold && !slices.Contains(r.disputes, added) {
		r.disputes = append(slices.Clip(r.disputes), added)
		memberCount++
	}
	return memberCount == lattice.Threshold
}

// describeDisputes returns a clause that names the parties to all disputes, or "" if there is none.
func (r *roundState) describeDisputes() string {
	if len(r.disputes) == 0 {
		return ""
	}
	var members, dealers []identity.MeterID
	for _, known := range r.disputes {
		members = append(members, r.committee.Tickets[known.MemberIndex].Vote.Credential.MeterID)
		dealers = append(dealers, r.committee.Tickets[known.DealerIndex].Vote.Credential.MeterID)
	}
	slices.Sort(members)
	slices.Sort(dealers)
	return fmt.Sprintf("; meters %d complained without proof about the deals of meters %d, and any of them may be honest",
		slices.Compact(members), slices.Compact(dealers))
}
