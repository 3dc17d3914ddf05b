package population

import (
	"cmp"
	"fmt"
	"slices"

	"blindcohort/internal/protocol/identity"
)

// assignGroups gives each group its exact share of the initial meters, at
// random IDs within its range. Meters that join later draw a group by share.
func (p *Population) assignGroups() error {
	s := p.scenario
	random := p.newRandom(streamGroups, 0)
	shares, order := make([]float64, len(s.Groups)), make([]int, len(s.Groups))
	for index, group := range s.Groups {
		shares[index], order[index] = group.Share, index
	}
	// Narrow ranges choose first, so that a range around them cannot fill them.
	slices.SortStableFunc(order, func(a, b int) int {
		rangeA, rangeB := s.Groups[a].IDRange, s.Groups[b].IDRange
		return cmp.Compare(rangeA.End-rangeA.Start, rangeB.End-rangeB.Start)
	})
	memberCounts := apportionCount(s.EnrolledCount, shares)
	assigned := make([]bool, s.EnrolledCount)
	var candidates []identity.MeterID
	for _, groupIndex := range order {
		idRange, memberCount := s.Groups[groupIndex].IDRange, memberCounts[groupIndex]
		candidates = candidates[:0]
		for id := idRange.Start; id < min(idRange.End, s.EnrolledCount); id++ {
			if !assigned[id] {
				candidates = append(candidates, identity.MeterID(id))
			}
		}
		if len(candidates) < memberCount {
			return fmt.Errorf("groups[%d].id_range = [%d, %d]: the group has %d members, but only %d IDs are unassigned",
				groupIndex, idRange.Start, idRange.End, memberCount, len(candidates))
		}
		for _, id := range sampleCount(random, candidates, memberCount) {
			assigned[id], p.meters[id].groupIndex = true, uint8(groupIndex)
		}
	}
	for id := s.EnrolledCount; id < len(p.meters); id++ {
		p.meters[id].groupIndex = uint8(drawIndex(random, shares))
	}
	return nil
}

// assignLinks gives the links consecutive ranges of the initial meters. Meters
// that join later draw a link by share and continue its last segment.
func (p *Population) assignLinks() {
	links := p.scenario.Links
	shares := make([]float64, len(links))
	for index, link := range links {
		shares[index] = link.Share
	}
	meterCounts, openSegments := make([]int, len(links)), make([]int32, len(links))
	id, segmentCount := 0, int32(0)
	assignNextMeter := func(linkIndex int) {
		record := &p.meters[id]
		record.linkIndex, record.segmentIndex = int32(linkIndex), NoSegment
		if segmentSize := links[linkIndex].MetersPerSegment; segmentSize > 0 {
			if meterCounts[linkIndex]%segmentSize == 0 {
				openSegments[linkIndex] = segmentCount
				segmentCount++
			}
			record.segmentIndex = openSegments[linkIndex]
		}
		meterCounts[linkIndex]++
		id++
	}
	for linkIndex, count := range apportionCount(p.scenario.EnrolledCount, shares) {
		for range count {
			assignNextMeter(linkIndex)
		}
	}
	for random := p.newRandom(streamLinks, 0); id < len(p.meters); {
		assignNextMeter(drawIndex(random, shares))
	}
}

// assignHotRanges gives each meter the last hot range that contains it.
func (p *Population) assignHotRanges() {
	for id := range p.meters {
		p.meters[id].hotRangeIndex = -1
	}
	for index, hotRange := range p.scenario.HotRanges {
		for id := hotRange.IDRange.Start; id < hotRange.IDRange.End; id++ {
			p.meters[id].hotRangeIndex = int32(index)
		}
	}
}

func (p *Population) assignDefects() {
	data, random := p.scenario.Data, p.newRandom(streamDefects, 0)
	if data.EmptyFraction > 0 {
		candidates := p.filterMeters(func(id identity.MeterID) bool {
			return !p.hasExactOnlineCount(int(p.meters[id].groupIndex))
		})
		for _, id := range sampleFraction(random, candidates, data.EmptyFraction) {
			p.meters[id].defect = DefectEmpty
		}
	}
	if data.OutlierFraction > 0 {
		candidates := p.filterMeters(func(id identity.MeterID) bool { return p.meters[id].defect == DefectNone })
		count := min(scaleCount(len(p.meters), data.OutlierFraction), len(candidates))
		for _, id := range sampleCount(random, candidates, count) {
			p.meters[id].defect = DefectOutlier
		}
	}
}

func (p *Population) hasExactOnlineCount(groupIndex int) bool {
	return p.scenario.Groups[groupIndex].OnlineCount.IsSet()
}

// filterMeters returns the IDs for which isSelected is true, in ascending order.
func (p *Population) filterMeters(isSelected func(identity.MeterID) bool) []identity.MeterID {
	var ids []identity.MeterID
	for id := range identity.MeterID(len(p.meters)) {
		if isSelected(id) {
			ids = append(ids, id)
		}
	}
	return ids
}
