package readings

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"slices"
	"strings"
)

// A Green Button (NAESB ESPI) file is an Atom feed whose entries, in any order, refer to each other
// by links. An entry's "up" link equals a "related" link of its parent:
//
//	UsagePoint <- MeterReading <- IntervalBlock (holds IntervalReadings)
//	              MeterReading -> ReadingType   (a "related" link to its "self" link)
const (
	maxXMLDepth   = 32
	maxEntryCount = 1_000_000

	// Codes of the ESPI enumerations.
	serviceElectricity = 0
	uomWattHours       = 72
	accumulationDelta  = 4
	flowForward        = 1
	flowNet            = 4
	flowReverse        = 19
)

type readingType struct {
	Accumulation  int `xml:"accumulationBehaviour"`
	FlowDirection int `xml:"flowDirection"`
	PowerOfTen    int `xml:"powerOfTenMultiplier"`
	UOM           int `xml:"uom"`
}

type usagePoint struct {
	ServiceKind int `xml:"ServiceCategory>kind"`
}

type intervalReading struct {
	Start    int64  `xml:"timePeriod>start"`
	Duration int64  `xml:"timePeriod>duration"`
	Value    string `xml:"value"`
}

// feedEntry is what the reader keeps of an Atom entry.
type feedEntry struct {
	line           int
	self, up       string
	related        []string
	usagePoint     *usagePoint
	readingType    *readingType
	isMeterReading bool
	// samples hold unscaled values.
	samples []sample
	// unsupportedReading is the error for the first reading whose duration is not supported.
	unsupportedReading error
}

// feed indexes the entries of a Green Button file.
type feed struct {
	usagePoints, readingTypes, blocks []*feedEntry
	// These map a "related" link to the entry that has it, and a "self" link to the reading type.
	usagePointsByLink, meterReadingsByLink, readingTypesByLink map[string]*feedEntry
	// usagePointCounts counts the usage points by the last segment of their link.
	usagePointCounts        map[string]int
	entryCount, sampleCount int
}

func readGreenButton(text io.Reader, c *collector) error {
	c.setIntervalFormat("green_button", baseUTC)
	f := &feed{
		usagePointsByLink:   map[string]*feedEntry{},
		meterReadingsByLink: map[string]*feedEntry{},
		readingTypesByLink:  map[string]*feedEntry{},
		usagePointCounts:    map[string]int{},
	}
	limiter := &limitedReader{source: text}
	decoder := xml.NewDecoder(limiter)
	// The text is already decoded, whatever its declaration says.
	decoder.CharsetReader = func(_ string, input io.Reader) (io.Reader, error) { return input, nil }
	if err := f.parseEntries(decoder, limiter); err != nil {
		line, _ := decoder.InputPos()
		return fmt.Errorf("line %d: %w", line, err)
	}
	if len(f.blocks) == 0 {
		return errors.New("the XML has no IntervalReading in an Atom entry, so it is not a Green Button usage feed")
	}
	if len(f.usagePoints) == 0 {
		f.usagePoints = []*feedEntry{{usagePoint: &usagePoint{}, self: unnamedMeterID}}
	}
	return f.collectBlocks(c)
}

func (f *feed) parseEntries(decoder *xml.Decoder, limiter *limitedReader) error {
	var entry *feedEntry
	for depth := 0; depth <= maxXMLDepth; {
		limiter.startRecord()
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		switch element := token.(type) {
		case xml.StartElement:
			isConsumed := false
			if element.Name.Local == "entry" {
				entry = &feedEntry{}
				entry.line, _ = decoder.InputPos()
			} else if entry != nil {
				isConsumed, err = f.parseElement(decoder, &element, entry)
			}
			if !isConsumed {
				depth++
			}
		case xml.EndElement:
			if depth--; element.Name.Local == "entry" && entry != nil {
				err = f.addEntry(entry)
				entry = nil
			}
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("the XML exceeds the nesting limit of %d", maxXMLDepth)
}

// parseElement reports whether it has also read the element's content and end tag.
func (f *feed) parseElement(decoder *xml.Decoder, element *xml.StartElement, entry *feedEntry) (isConsumed bool, err error) {
	switch element.Name.Local {
	case "link":
		return true, entry.parseLink(decoder, element)
	case "UsagePoint":
		return true, decoder.DecodeElement(&entry.usagePoint, element)
	case "ReadingType":
		return true, decoder.DecodeElement(&entry.readingType, element)
	case "IntervalReading":
		if f.sampleCount++; f.sampleCount > maxSampleCount {
			return true, errTooManyValues
		}
		return true, entry.parseReading(decoder, element)
	case "MeterReading":
		entry.isMeterReading = true
	}
	return false, nil
}

func (e *feedEntry) parseLink(decoder *xml.Decoder, element *xml.StartElement) error {
	var link struct {
		Relation string `xml:"rel,attr"`
		Target   string `xml:"href,attr"`
	}
	if err := decoder.DecodeElement(&link, element); err != nil {
		return err
	}
	switch target := strings.TrimRight(strings.TrimSpace(link.Target), "/"); link.Relation {
	case "self":
		e.self = target
	case "up":
		e.up = target
	case "related":
		e.related = append(e.related, target)
	}
	return nil
}

func (e *feedEntry) parseReading(decoder *xml.Decoder, element *xml.StartElement) error {
	line, _ := decoder.InputPos()
	var reading intervalReading
	if err := decoder.DecodeElement(&reading, element); err != nil {
		return fmt.Errorf("IntervalReading: %w", err)
	}
	start, err := convertUnixTime(reading.Start)
	if err != nil {
		return fmt.Errorf("timePeriod/start: %w", err)
	}
	if reading.Duration > 3600 || reading.Duration%60 != 0 || !isValidInterval(int(max(0, reading.Duration)/60)) {
		if e.unsupportedReading == nil {
			e.unsupportedReading = fmt.Errorf("line %d: the duration is %d seconds, expected %s minutes", line, reading.Duration, expectedIntervals)
		}
		return nil
	}
	text := strings.TrimSpace(reading.Value)
	value, isValid := parseDecimal(text)
	if text == "" {
		value = math.NaN()
	} else if !isValid {
		return fmt.Errorf("the value is %.40q, expected a number", text)
	}
	e.samples = append(e.samples, sample{value: value, minute: start.minute, line: uint32(line), intervalMinutes: uint8(reading.Duration / 60)})
	return nil
}

func (f *feed) addEntry(entry *feedEntry) error {
	if f.entryCount++; f.entryCount > maxEntryCount {
		return fmt.Errorf("the feed exceeds the limit of %d entries", maxEntryCount)
	}
	for _, link := range entry.related {
		if entry.usagePoint != nil {
			f.usagePointsByLink[link] = entry
		}
		if entry.isMeterReading {
			f.meterReadingsByLink[link] = entry
		}
	}
	if entry.usagePoint != nil {
		f.usagePoints = append(f.usagePoints, entry)
		f.usagePointCounts[path.Base(entry.self)]++
	}
	if entry.readingType != nil {
		f.readingTypes = append(f.readingTypes, entry)
		f.readingTypesByLink[entry.self] = entry
	}
	if len(entry.samples) > 0 || entry.unsupportedReading != nil {
		f.blocks = append(f.blocks, entry)
	}
	return nil
}

// resolveBlock follows a block's links. Links are unnecessary where the feed has only one candidate.
func (f *feed) resolveBlock(block *feedEntry) (point, kind *feedEntry, err error) {
	if len(f.usagePoints) == 1 {
		point = f.usagePoints[0]
	}
	if len(f.readingTypes) == 1 {
		kind = f.readingTypes[0]
	}
	if meterReading := f.meterReadingsByLink[block.up]; meterReading != nil {
		point = cmp.Or(f.usagePointsByLink[meterReading.up], point)
		for _, link := range meterReading.related {
			kind = cmp.Or(f.readingTypesByLink[link], kind)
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

// selectBlocks leaves out other commodities, demand, register readings and daily or monthly totals.
func (f *feed) selectBlocks() ([]energyBlock, error) {
	var selected []energyBlock
	var reason error
	for _, block := range f.blocks {
		point, kindEntry, err := f.resolveBlock(block)
		if err != nil {
			return nil, err
		}
		switch kind := kindEntry.readingType; {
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
		}
	}
	if len(selected) == 0 {
		return nil, reason
	}
	return selected, nil
}

func (f *feed) collectBlocks(c *collector) error {
	blocks, err := f.selectBlocks()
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
			if err := c.add(meterID, name, isExport, s); err != nil {
				return fmt.Errorf("line %d: %w", s.line, err)
			}
		}
		block.samples = nil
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
