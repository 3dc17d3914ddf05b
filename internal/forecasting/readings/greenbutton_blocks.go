package readings

import (
	"cmp"
	"fmt"
	"math"
	"path"
	"slices"
)

// resolveBlock follows a block's links. Links are unnecessary where the feed has only one candidate.
func (f *feed) resolveBlock(block *feedEntry) (point, kind *feedEntry, err error) {
	if len(f.usagePoints) == 1 {
		point = f.usagePoints[0]
	}
	if len(f.readingTypes) == 1 {
		kind = f.readingTypes[0]
	}
	if meterReading := f.meterReadingsByLink.findEntry(block.up, block); meterReading != nil {
		point = cmp.Or(f.usagePointsByLink.findEntry(meterReading.up, meterReading), point)
		for _, link := range meterReading.related {
			kind = cmp.Or(f.readingTypesByLink.findEntry(link, meterReading), kind)
		}
	}
	if point == nil || kind == nil {
		return nil, nil, fmt.Errorf("line %d: the links of the IntervalBlock lead to no UsagePoint and ReadingType, so its meter or unit is unknown", block.line)
	}
	return point, kind, nil
}

// energyBlock is a block of interval energies of an electricity meter.
type energyBlock struct {
	*feedEntry
	point *feedEntry
	kind  *readingType
}

func (t *readingType) getChannelName() string {
	if t.FlowDirection == flowReverse {
		return "reverse"
	}
	return "forward"
}

// selectBlocks leaves out other commodities, demand, register readings and daily or monthly totals.
func (f *feed) selectBlocks(c *collector) ([]energyBlock, error) {
	var selected, skipped []energyBlock
	var reason error
	for _, block := range f.blocks {
		point, kindEntry, err := f.resolveBlock(block)
		if err != nil {
			return nil, err
		}
		kind := kindEntry.readingType
		if d, _ := c.classifyChannel(kind.getChannelName(), directionImport); d == directionIgnored {
			continue
		}
		switch {
		case point.usagePoint.ServiceKind != serviceElectricity:
			reason = fmt.Errorf("line %d: the ServiceCategory kind is %d, expected 0 (electricity)", point.line, point.usagePoint.ServiceKind)
		case kind.UOM != uomWattHours || kind.Accumulation != 0 && kind.Accumulation != accumulationDelta:
			reason = fmt.Errorf("line %d: uom is %d and accumulationBehaviour is %d, expected 72 (Wh) and 4 (per interval)", kindEntry.line, kind.UOM, kind.Accumulation)
		case kind.FlowDirection != 0 && kind.FlowDirection != flowForward && kind.FlowDirection != flowNet && kind.FlowDirection != flowReverse:
			reason = fmt.Errorf("line %d: flowDirection is %d, expected 1, 4 or 19", kindEntry.line, kind.FlowDirection)
		case kind.PowerOfTen < -12 || kind.PowerOfTen > 12:
			return nil, fmt.Errorf("line %d: powerOfTenMultiplier is %d, expected -12 to 12", kindEntry.line, kind.PowerOfTen)
		case len(block.samples) == 0:
			reason = block.unsupportedReading
		case block.unsupportedReading != nil:
			return nil, block.unsupportedReading
		default:
			selected = append(selected, energyBlock{feedEntry: block, point: point, kind: kind})
			continue
		}
		c.addWarning(WarningIgnoredData, uint32(block.line), "the IntervalBlock is skipped: %v", reason)
		skipped = append(skipped, energyBlock{feedEntry: block, point: point, kind: kind})
	}
	if len(selected) == 0 {
		return nil, reason
	}
	return selected, f.checkSkippedBlocks(c, selected, skipped)
}

// checkSkippedBlocks fails if a meter has intervals for one direction, and only totals or registers for the other.
func (f *feed) checkSkippedBlocks(c *collector, selected, skipped []energyBlock) error {
	isRead := map[channelKey]bool{}
	for _, block := range selected {
		id := normalizeMeterID(f.getMeterID(block.point))
		if isRead[channelKey{id, block.kind.getChannelName()}] = true; block.kind.FlowDirection == flowNet {
			isRead[channelKey{id, "reverse"}] = true
		}
	}
	for _, block := range skipped {
		id, name := normalizeMeterID(f.getMeterID(block.point)), block.kind.getChannelName()
		isEnergy := block.kind.UOM == uomWattHours && (block.kind.FlowDirection == flowForward || block.kind.FlowDirection == flowReverse)
		if isEnergy && !isRead[channelKey{id, name}] && (isRead[channelKey{id, "forward"}] || isRead[channelKey{id, "reverse"}]) && cmp.Or(c.selectedKey, id) == id {
			return fmt.Errorf("line %d: the %s energy of meter %q has only register readings, daily totals or another unsupported duration, so the net import is unknown; "+
				"export intervals of at most an hour, or pass --ignore-channel %[2]s", block.line, name, id)
		}
	}
	return nil
}

func (f *feed) collectBlocks(c *collector) error {
	blocks, err := f.selectBlocks(c)
	if err != nil {
		return err
	}
	netPeriods := map[*feedEntry]period{}
	for _, block := range blocks {
		if block.kind.FlowDirection == flowNet {
			p := netPeriods[block.point]
			for _, s := range block.samples {
				p.extend(s)
			}
			netPeriods[block.point] = p
		}
	}
	for _, block := range blocks {
		// While a net channel exists, it already includes the forward and reverse ones.
		if p := netPeriods[block.point]; block.kind.FlowDirection != flowNet {
			block.samples = slices.DeleteFunc(block.samples, p.contains)
		}
		meterID, name, isExport := f.getMeterID(block.point), "forward", block.kind.FlowDirection == flowReverse
		if isExport {
			name = "reverse"
		}
		scale := math.Pow10(block.kind.PowerOfTen - 3)
		for _, s := range block.samples {
			s.value *= scale
			if err := cmp.Or(c.checkCanceled(), c.add(meterID, name, isExport, s)); err != nil {
				return fmt.Errorf("line %d: %w", s.line, err)
			}
		}
		block.samples = nil
	}
	for point, p := range netPeriods {
		c.declareChannels(f.getMeterID(point), "forward", p)
	}
	return nil
}

// getMeterID returns the last segment of a usage point's link, or the whole link if that is not unique.
func (f *feed) getMeterID(point *feedEntry) string {
	if id := path.Base(point.self); f.usagePointCounts[id] <= 1 {
		return id
	}
	return point.self
}
