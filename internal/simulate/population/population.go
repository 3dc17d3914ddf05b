// Package population expands a scenario into a fleet: which meters exist, what
// they are like, which are online in each round and how they behave there.
//
// A [Population] is a pure function of the scenario, seed included, so load
// processes that each call [New] agree without communicating. It is immutable
// and safe for concurrent use. Rounds start at 1.
package population

import (
	"math"
	"slices"

	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/scenario"
)

// Population is the fleet of one scenario.
type Population struct {
	scenario     *scenario.Scenario
	meters       []meterRecord // by ID
	groupChanges map[identity.MeterID][]GroupChange
	rounds       []Round
}

// meterRecord holds the attributes that depend on other meters. All others are
// derived from the seed and the ID on demand.
type meterRecord struct {
	segmentIndex  int32
	hotRangeIndex int32 // -1 if none
	linkIndex     int32
	groupIndex    uint8 // before any drift
	defect        Defect
}

// Defect is a fault in a meter's readings.
type Defect uint8

// The defects of readings.
const (
	DefectNone    Defect = iota
	DefectEmpty          // no readings at all
	DefectOutlier        // readings that are NaN or 1,000 times too large
)

// NoSegment is the SegmentIndex of a meter whose link is not shared.
const NoSegment = -1

// Meter holds the attributes of a meter that are the same in every round.
type Meter struct {
	ID identity.MeterID
	// Seed is for the caller's own random choices about this meter.
	Seed     uint64
	Defect   Defect
	Eligible bool // for the committee

	LinkIndex         int     // into Scenario.Links
	SegmentIndex      int     // unique across links, or NoSegment
	UplinkBytesPerS   float64 // 0 is unlimited
	DownlinkBytesPerS float64 // 0 is unlimited
	SegmentBytesPerS  float64 // 0 with NoSegment
}

// GroupChange says that a meter is in a group from Round on.
type GroupChange struct {
	Round      int
	GroupIndex int
}

// Round lists the meters of one round in ascending order of ID. Callers must
// not modify the slices.
type Round struct {
	Joined  []identity.MeterID // enrolled just before this round; empty in round 1
	Removed []identity.MeterID // removed just before this round; never online again
	Online  []identity.MeterID
}

// New generates the population of s. It fails if a group does not fit in its
// id_range or a round requires more online meters than are available.
func New(s *scenario.Scenario) (*Population, error) {
	p := &Population{
		scenario:     s,
		meters:       make([]meterRecord, s.CountMeters()),
		groupChanges: map[identity.MeterID][]GroupChange{},
	}
	if err := p.assignGroups(); err != nil {
		return nil, err
	}
	p.assignLinks()
	p.assignHotRanges()
	p.assignDefects()
	if err := p.generateRounds(); err != nil {
		return nil, err
	}
	return p, nil
}

// CountMeters returns the number of meters that are enrolled at any time of
// the run. Their IDs are consecutive from 0.
func (p *Population) CountMeters() int { return len(p.meters) }

// GetRound returns the meters of round.
func (p *Population) GetRound(round int) Round { return p.rounds[round-1] }

// GetMeter returns the attributes of meter id.
func (p *Population) GetMeter(id identity.MeterID) Meter {
	record := p.meters[id]
	link := p.scenario.Links[record.linkIndex]
	random := p.newRandom(streamMeter, int(id))
	// One factor scales both directions, as signal quality does.
	rateScale := scenario.BytesPerKbit * math.Exp(link.RateSigma*random.NormFloat64())
	return Meter{
		ID:                id,
		Seed:              random.Uint64(),
		Defect:            record.defect,
		Eligible:          record.isEligible(),
		LinkIndex:         int(record.linkIndex),
		SegmentIndex:      int(record.segmentIndex),
		UplinkBytesPerS:   link.UplinkKbitPerS * rateScale,
		DownlinkBytesPerS: link.DownlinkKbitPerS * rateScale,
		SegmentBytesPerS:  link.SegmentKbitPerS * scenario.BytesPerKbit,
	}
}

func (r meterRecord) isEligible() bool { return r.linkIndex == 0 }

// GetGroupIndex returns the index into Scenario.Groups of the true group of
// meter id in round. Round 0 gives the group before any drift.
func (p *Population) GetGroupIndex(id identity.MeterID, round int) int {
	groupIndex := int(p.meters[id].groupIndex)
	for _, change := range p.groupChanges[id] {
		if change.Round <= round {
			groupIndex = change.GroupIndex
		}
	}
	return groupIndex
}

// GetProfile returns the profile of meter id in round. Round 0 gives the
// profile before any drift.
func (p *Population) GetProfile(id identity.MeterID, round int) synthetic.Profile {
	return p.scenario.Groups[p.GetGroupIndex(id, round)].Profile
}

// ListGroupChanges returns the drift of meter id, in order of rounds.
func (p *Population) ListGroupChanges(id identity.MeterID) []GroupChange {
	return slices.Clone(p.groupChanges[id])
}

// SelectProcess returns the index of the load process, out of processCount,
// that runs meter id. All meters of a segment get the same process.
func (p *Population) SelectProcess(id identity.MeterID, processCount int) int {
	if segmentIndex := p.meters[id].segmentIndex; segmentIndex != NoSegment {
		return int(segmentIndex) % processCount
	}
	return int(id) % processCount
}

// SelectFaultMeters returns the online meters, in ascending order of ID, that
// Scenario.Faults[faultIndex] affects. Its target must be scenario.TargetMeters.
func (p *Population) SelectFaultMeters(faultIndex int) []identity.MeterID {
	fault := p.scenario.Faults[faultIndex]
	candidates := slices.DeleteFunc(slices.Clone(p.GetRound(fault.Round).Online), func(id identity.MeterID) bool {
		return !fault.Target.IDRange.Contains(int(id))
	})
	selected := sampleFraction(p.newRandom(streamFault, faultIndex), candidates, fault.Target.Fraction)
	slices.Sort(selected)
	return selected
}
