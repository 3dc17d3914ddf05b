package coordinator

import (
	"fmt"
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// dispute is a complaint without proof. One of its two parties is dishonest, and it does not show which.
type dispute struct{ MemberIndex, DealerIndex int }

// Code implements [wire.Message].
func (d *dispute) Code(c *wire.Codec) {
	c.Int(&d.MemberIndex)
	c.Int(&d.DealerIndex)
}

// suspicionThreshold is how many members must dispute a deal before its dealer is suspected. One stolen key
// then makes nobody a suspect, and dealers that stay below it cannot stall a round; see docs/spec/deals.md.
const suspicionThreshold = 2

// addDispute is a complaint without proof. It also lists the dealer as suspected.
type addDispute struct{ addComplaint }

func (a *addDispute) Apply(s *State, _ []byte) error {
	if err := a.addComplaint.Apply(s, nil); err != nil {
		return err
	}
	if s.round.countDisputes(a.DealerIndex) >= suspicionThreshold {
		s.faults, _ = s.mergeFaults(s.newDealerFault(a.DealerIndex, control.FaultDisputedDeal))
	}
	return nil
}

// newComplaint returns the command for a verified complaint.
func newComplaint(sender fromMember, dealerIndex int, isProved bool) command {
	complaint := addComplaint{sender, dealerIndex, isProved}
	if isProved {
		return &complaint
	}
	return &addDispute{complaint}
}

// recordDispute returns the number of members that have disputed the deal. It stops recording at
// [lattice.Threshold] members, one of which is honest.
func (r *roundState) recordDispute(added dispute) (memberCount int) {
	if r.countDisputes(added.DealerIndex) < lattice.Threshold && !slices.Contains(r.disputes, added) {
		r.disputes = append(slices.Clip(r.disputes), added)
	}
	return r.countDisputes(added.DealerIndex)
}

func (r *roundState) countDisputes(dealerIndex int) (count int) {
	for _, known := range r.disputes {
		if known.DealerIndex == dealerIndex {
			count++
		}
	}
	return count
}

// hasDisputedDeal reports whether a member has disputed one of the stored deals.
func (r *roundState) hasDisputedDeal() bool {
	return slices.ContainsFunc(r.listDeals(), func(deal *protocol.Deal) bool { return r.countDisputes(deal.DealerIndex) > 0 })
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
