package policy

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// A breached server can replay a task until its lease ends, and then use every key that the task admits,
// whatever a later task revokes. A task may therefore admit only as many meters as its committee and its
// noise can protect. A policy for a smaller part of the fleet is a pilot's, and its task names its meters.
const (
	// MetersPerStolenKey is the number of admitted meters for which a policy must withstand one stolen key.
	MetersPerStolenKey = 1000
	// rosterSizePerStolenKey limits those keys, which add no noise, to 2.5% of the smallest roster.
	rosterSizePerStolenKey = 40

	// MaxMeterRangeCount limits [MeterRanges], which every meter downloads, to 128 KiB.
	MaxMeterRangeCount = 1 << 14
)

// OutsidePilotError says that the task with Sequence is a pilot of other meters than MeterID.
type OutsidePilotError struct {
	Sequence uint32
	MeterID  identity.MeterID
}

func (e *OutsidePilotError) Error() string {
	return fmt.Sprintf("task %d is a pilot that does not name meter %d, which waits for a task that does", e.Sequence, e.MeterID)
}

// Population counts the unrevoked meters that a task admits.
type Population struct {
	MeterCount    int `json:"meter_count"`
	EligibleCount int `json:"eligible_count"`
}

// ComputePopulationLimit returns the most meters that a task with policy p may admit. If one in
// [MetersPerStolenKey] of them is stolen, the capture bound still holds and nearly all noise remains.
func (p *Policy) ComputePopulationLimit() Population {
	meterCount := p.MinRosterSize * (MetersPerStolenKey / rosterSizePerStolenKey)
	if p.IsSampled() {
		meterCount = max(meterCount, p.findFleetKeyBound(p.MinRosterSize/rosterSizePerStolenKey)*MetersPerStolenKey)
	}
	return Population{
		MeterCount:    meterCount,
		EligibleCount: p.findStolenKeyBound(int(float64(p.MinRosterSize)/p.GetSampleProbability())) * MetersPerStolenKey,
	}
}

// CheckPopulation returns an error if population is above the limit of p.
func (p *Policy) CheckPopulation(population Population) error {
	switch limit := p.ComputePopulationLimit(); {
	case population.MeterCount > limit.MeterCount:
		return fmt.Errorf("min_roster_size %d protects at most %d meters, not %d", p.MinRosterSize, limit.MeterCount, population.MeterCount)
	case population.EligibleCount > limit.EligibleCount:
		return fmt.Errorf("min_eligible_count %d protects at most %d eligible meters over max_round %d, not %d",
			p.MinEligibleCount, limit.EligibleCount, p.MaxRound, population.EligibleCount)
	}
	return nil
}

// MeterRange is an inclusive range of meter IDs.
type MeterRange struct{ First, Last identity.MeterID }

// Code implements [wire.Message].
func (r *MeterRange) Code(c *wire.Codec) {
	r.First.Code(c)
	r.Last.Code(c)
}

// String returns "FIRST-LAST", or a single ID.
func (r MeterRange) String() string {
	if r.First == r.Last {
		return fmt.Sprintf("%d", r.First)
	}
	return fmt.Sprintf("%d-%d", r.First, r.Last)
}

// MeterRanges names the meters of a pilot, in ascending ranges that do not overlap. An empty list
// admits every meter.
type MeterRanges []MeterRange

// MergeMeterRanges returns the shortest list that names the same meters as ranges, in any order.
func MergeMeterRanges(ranges []MeterRange) (merged MeterRanges) {
	for _, next := range slices.SortedFunc(slices.Values(ranges), func(a, b MeterRange) int { return cmp.Compare(a.First, b.First) }) {
		if count := len(merged); count > 0 && uint64(next.First) <= uint64(merged[count-1].Last)+1 {
			merged[count-1].Last = max(merged[count-1].Last, next.Last)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// Code implements [wire.Message].
func (m *MeterRanges) Code(c *wire.Codec) {
	c.LimitList(MaxMeterRangeCount)
	wire.List(c, (*[]MeterRange)(m))
}

// Admits reports whether the list is empty or names the meter.
func (m MeterRanges) Admits(id identity.MeterID) bool {
	index := sort.Search(len(m), func(index int) bool { return m[index].Last >= id })
	return len(m) == 0 || index < len(m) && m[index].First <= id
}

// Validate checks the number and the order of the ranges.
func (m MeterRanges) Validate() error {
	if len(m) > MaxMeterRangeCount {
		return fmt.Errorf("pilot has %d ranges of meter IDs, above the limit %d", len(m), MaxMeterRangeCount)
	}
	for index, current := range m {
		if current.First > current.Last || index > 0 && current.First <= m[index-1].Last {
			return fmt.Errorf("the pilot's meter IDs are not strictly ascending at range %v", current)
		}
	}
	return nil
}
