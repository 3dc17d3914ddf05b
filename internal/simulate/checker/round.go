package checker

import (
	"fmt"
	"math"
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/history"
)

// round is everything that was observed about one round.
type round struct {
	roundTraffic
	id           protocol.RoundID
	run          *run
	sessions     []*session
	sessionsByID map[identity.MeterID]*session
	result       *history.Result // nil if the round never ended
	resultCount  int

	policy     *policy.Policy      // nil without a result
	parameters *lattice.Parameters // nil without a result or a roster

	// receipts holds the first receipt that any server issued to each meter, even one lost in transit.
	receipts map[identity.MeterID]*protocol.Receipt
	slots    []slotSum // of the contributions with receipts
	// dishonestCount is the number of changed uploads with receipts. They contribute to every slot.
	dishonestCount int
}

// slotSum is the plaintext sum of one slot.
type slotSum struct {
	memberCount   int
	noisedCount   int64
	dishonestPart int64 // of noisedCount
	projection    history.Projection
}

func (r *round) deriveFacts(authority identity.PublicKey) error {
	r.receipts = map[identity.MeterID]*protocol.Receipt{}
	for _, s := range r.sessions {
		if s.heldReceipt != nil {
			r.receipts[s.meterID] = s.heldReceipt
		}
	}
	for _, attempt := range r.uploads {
		if attempt.receipt != nil && r.receipts[attempt.meterID] == nil {
			r.receipts[attempt.meterID] = attempt.receipt
		}
	}
	if r.result == nil {
		return nil
	}
	task := new(policy.Task)
	if err := wire.Unmarshal(r.result.Task, task); err != nil {
		return err
	}
	if err := task.Verify(authority); err != nil {
		return err
	}
	r.policy = &task.Policy
	if rosterSize := r.result.Summary.RosterCount; rosterSize > 0 {
		var err error
		if r.parameters, err = lattice.Derive(r.policy.GetLatticeSpec(rosterSize)); err != nil {
			return err
		}
	}
	return r.sumSlots()
}

func (r *round) sumSlots() error {
	slotCount := r.policy.Recipe.SlotCount
	r.slots = make([]slotSum, slotCount)
	for _, s := range r.sessions {
		c := s.contribution
		if c == nil {
			continue
		}
		if len(c.Counts) != slotCount || len(c.Noised) != slotCount || len(r.getUnrounded(c)) != slotCount || c.Slot < 0 || c.Slot >= slotCount {
			return fmt.Errorf("the contribution of meter %d does not fit slot_count %d", s.meterID, slotCount)
		}
		if r.receipts[s.meterID] == nil {
			continue
		}
		if c.Dishonesty == "" {
			r.slots[c.Slot].memberCount += c.Weight
		} else {
			r.dishonestCount++
		}
		for slot := range r.slots {
			r.slots[slot].noisedCount += int64(c.Counts[slot])
			r.slots[slot].projection.Add(c.Noised[slot])
			if c.Dishonesty != "" {
				r.slots[slot].dishonestPart += int64(c.Counts[slot])
			}
		}
	}
	return nil
}

// listReleased returns, by slot, whether the coordinator published a total.
func (r *round) listReleased() []bool {
	isReleased := make([]bool, len(r.slots))
	for slot := range isReleased {
		isReleased[slot] = slot < len(r.result.Totals) && len(r.result.Totals[slot].Values) > 0
	}
	return isReleased
}

func (r *round) isPublished() bool {
	return r.result != nil && (r.result.Summary.Outcome == control.Published || slices.Contains(r.listReleased(), true))
}

// listSenders returns the key holders that sent a message of the given kind.
func (r *round) listSenders(kind protocol.MessageKind) map[identity.MeterID]bool {
	senders := map[identity.MeterID]bool{}
	for _, message := range r.messages {
		if message.kind == kind {
			senders[message.meterID] = true
		}
	}
	return senders
}

// getMinContributorCount returns the number of uploads below which the round must not be decrypted.
func (r *round) getMinContributorCount() int {
	const roundingTolerance = 1e-9
	return int(math.Ceil(r.policy.MinUploadFraction*float64(r.result.Summary.RosterCount) - roundingTolerance))
}

// computeInflationAllowance returns the documented part of the release threshold, in meters, that covers
// inflated counts. A version 1 policy has none.
func (r *round) computeInflationAllowance() float64 {
	if r.policy.IsVersion1 {
		return 0
	}
	countMargin := math.Ceil(countMarginSigmas * r.computeNoiseSigma())
	return float64(min(r.policy.GetRoundKeyBound(), minGroupSize-1)) * countMargin / float64(r.parameters.GetClipNorm())
}

// computeNoiseSigma returns the documented sigma of one meter's noise.
func (r *round) computeNoiseSigma() float64 {
	honestCount := r.getMinContributorCount() - r.policy.GetRoundKeyBound()
	return max(minNoiseSigma, r.policy.NoiseMultiplier*float64(r.parameters.GetClipNorm())/math.Sqrt(float64(honestCount)))
}
