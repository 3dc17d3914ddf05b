package readings

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"strings"

	"blindcohort/internal/platform/csvfile"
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
	line int
	// document numbers the feeds of a ZIP archive from 1.
	document       int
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

// linkIndex finds entries by link. Feeds may reuse a link, so the referring entry's own feed comes first.
type linkIndex map[linkKey]*feedEntry

// linkKey has the document 0 for the last entry of any feed.
type linkKey struct {
	document int
	link     string
}

func (l linkIndex) addEntry(link string, entry *feedEntry) {
	l[linkKey{entry.document, link}], l[linkKey{0, link}] = entry, entry
}

func (l linkIndex) findEntry(link string, from *feedEntry) *feedEntry {
	return cmp.Or(l[linkKey{from.document, link}], l[linkKey{0, link}])
}

// feed indexes the entries of a Green Button file.
type feed struct {
	usagePoints, readingTypes, blocks []*feedEntry
	// These map a "related" link to the entry that has it, and a "self" link to the reading type.
	usagePointsByLink, meterReadingsByLink, readingTypesByLink linkIndex
	// usagePointCounts counts the usage points by the last segment of their link.
	usagePointCounts                       map[string]int
	documentCount, entryCount, sampleCount int
}

func readGreenButton(text *csvfile.Text, c *collector) error {
	c.setIntervalFormat("green_button", csvfile.BaseUTC)
	f := &feed{
		usagePointsByLink:   linkIndex{},
		meterReadingsByLink: linkIndex{},
		readingTypesByLink:  linkIndex{},
		usagePointCounts:    map[string]int{},
	}
	decoder := xml.NewDecoder(text)
	// The text is already decoded, whatever its declaration says.
	decoder.CharsetReader = func(_ string, input io.Reader) (io.Reader, error) { return input, nil }
	if err := f.parseEntries(decoder, text); err != nil {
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

func (f *feed) parseEntries(decoder *xml.Decoder, text *csvfile.Text) error {
	var entry *feedEntry
	for depth := 0; depth <= maxXMLDepth; {
		text.StartRecord()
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
			if depth == 0 {
				f.documentCount++
			}
			if element.Name.Local == "entry" {
				entry = &feedEntry{document: f.documentCount}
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
	start, err := csvfile.ConvertUnixTime(reading.Start)
	if err != nil || start.Minute < minReadingMinute {
		return fmt.Errorf("timePeriod/start is %d, expected a Unix time in the years 1980 to 2099", reading.Start)
	}
	if reading.Duration > 3600 || reading.Duration%60 != 0 || !isValidInterval(int(max(0, reading.Duration)/60)) {
		if e.unsupportedReading == nil {
			e.unsupportedReading = fmt.Errorf("line %d: the duration is %d seconds, expected a number of minutes that is %s", line, reading.Duration, expectedIntervals)
		}
		return nil
	}
	text := strings.TrimSpace(reading.Value)
	value, isValid := csvfile.ParseDecimal(text)
	if text == "" {
		value = math.NaN()
	} else if !isValid {
		return fmt.Errorf("the value is %.40q, expected a number", text)
	}
	e.samples = append(e.samples, sample{value: value, minute: start.Minute, line: uint32(line), intervalMinutes: uint8(reading.Duration / 60)})
	return nil
}

func (f *feed) addEntry(entry *feedEntry) error {
	if f.entryCount++; f.entryCount > maxEntryCount {
		return fmt.Errorf("the feed exceeds the limit of %d entries", maxEntryCount)
	}
	for _, link := range entry.related {
		if entry.usagePoint != nil {
			f.usagePointsByLink.addEntry(link, entry)
		}
		if entry.isMeterReading {
			f.meterReadingsByLink.addEntry(link, entry)
		}
	}
	if entry.usagePoint != nil {
		f.usagePoints = append(f.usagePoints, entry)
		f.usagePointCounts[path.Base(entry.self)]++
	}
	if entry.readingType != nil {
		f.readingTypes = append(f.readingTypes, entry)
		if other := f.readingTypesByLink[linkKey{entry.document, entry.self}]; other != nil && entry.self != "" && *other.readingType != *entry.readingType {
			return fmt.Errorf("the ReadingType %.80q differs from that of line %d with the same link; export each meter to a file of its own", entry.self, other.line)
		}
		f.readingTypesByLink.addEntry(entry.self, entry)
	}
	if len(entry.samples) > 0 || entry.unsupportedReading != nil {
		f.blocks = append(f.blocks, entry)
	}
	return nil
}
