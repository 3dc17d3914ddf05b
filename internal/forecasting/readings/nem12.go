package readings

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"blindcohort/internal/platform/csvfile"
	"blindcohort/internal/platform/lazyregexp"
)

// NEM12 is the interval data format of the Australian Energy Market Operator. A file is a sequence of
// records, identified by their first cell:
//
//	100,NEM12,...                                                  header
//	200,NMI,configuration,register,suffix,stream,serial,unit,minutes   starts a channel
//	300,YYYYMMDD,value,...,value,quality,...                       one day of the channel
//	400,first,last,quality,...                                     quality of some of that day's intervals
//	500,...                                                        transaction details
//	900                                                            end
//
// Days are in market time, UTC+10, all year. The quality N means that the values are placeholders.
const marketOffsetMinutes = 10 * 60

// Western Australia, in UTC+8, is outside that market, so its files may use either time. westernFixedZone states that
// they use UTC+8.
const (
	westernOffsetMinutes = 8 * 60
	westernFixedZone     = "Etc/GMT-8"
)

// westernNMIPattern matches the NMIs of Western Australia's networks.
var westernNMIPattern = lazyregexp.Define(`^(?i:WAAA|80(0[1-9]|1\d|2[01]))\w{6,7}$`)

type nem12Reader struct {
	rows      *csvfile.Rows
	collector *collector
	isEnded   bool

	// These describe the channel of the last 200 record. intervalMinutes is 0 before the first.
	meterID, suffix string
	direction       direction
	scale           float64
	intervalMinutes int
	// configuration lists the suffixes of the meter, and lastDates has the latest day of each.
	configuration string
	lastDates     map[string]string

	// day holds the last 300 record until its 400 records have been read.
	day []sample
}

// isNEMRecord reports whether row can start a file. Some distributors omit the 100 and 900 records.
func isNEMRecord(row []string) bool {
	if len(row) >= 9 && row[0] == "200" && len(row[4]) == 2 {
		minutes, err := strconv.Atoi(row[8])
		return err == nil && isValidInterval(minutes)
	}
	return len(row) > 1 && row[0] == "100" && strings.HasPrefix(strings.ToUpper(row[1]), "NEM")
}

func readNEM12(rows *csvfile.Rows, c *collector) error {
	c.setIntervalFormat("nem12", csvfile.BaseOffset)
	r := &nem12Reader{rows: rows, collector: c}
	if err := r.addRecord(rows.Header); err != nil {
		return fmt.Errorf("line %d: %w", rows.Line, err)
	}
	if err := rows.VisitLines(r.visitRecord); err != nil {
		return err
	}
	if err := c.checkFaultyRows(); err != nil {
		return err
	}
	if !r.isEnded && rows.Header[0] == "100" && !c.isGrowing {
		if !r.isLastMeterComplete() {
			return fmt.Errorf("line %d: the NEM12 file ends without a 900 record and inside a meter's channels, so it is truncated; download it again, or append the line 900 to read it as it is", rows.Line)
		}
		c.addWarning(WarningInference, uint32(rows.Line), "the NEM12 file ends without a 900 record, so it may be truncated")
	}
	return r.flushDay()
}

// isLastMeterComplete reports whether each import and export channel of the last meter's configuration
// reaches the same day.
func (r *nem12Reader) isLastMeterComplete() bool {
	for index := 0; index+2 <= len(r.configuration); index += 2 {
		if suffix := r.configuration[index : index+2]; strings.ContainsAny(suffix[:1], "EB") && r.lastDates[suffix] != r.lastDates[r.suffix] {
			return false
		}
	}
	return r.lastDates[r.suffix] != ""
}

// channelRecordPattern matches a faulty line that has the start of a 200 record, or its unit and interval.
var channelRecordPattern = lazyregexp.Define(`(?i)^20{0,2}(300)?(,|$)|,[km]?(w|var?)h?,\d`)

func (r *nem12Reader) visitRecord(row []string, err error) error {
	c := r.collector
	if c.rowCount++; err == nil {
		err = r.addRecord(row)
	}
	switch {
	case err == nil:
		return nil
	case c.isGrowing && r.rows.IsUnterminated():
		c.addWarning(WarningIncompleteLine, uint32(r.rows.Line), "the last line is half-written, so it is skipped")
		return nil
	case channelRecordPattern().MatchString(strings.Join(row, ",")):
		r.intervalMinutes = 0 // The days that follow belong to an unknown channel.
	}
	for index := range r.day {
		r.day[index].value = math.NaN()
	}
	return c.skipFaultyRow(r.rows.Line, err)
}

func (r *nem12Reader) flushDay() error {
	for _, s := range r.day {
		if err := r.collector.add(r.meterID, r.suffix, r.direction == directionExport, s); err != nil {
			return err
		}
	}
	if len(r.day) > 0 && strings.Contains(r.configuration, r.suffix) {
		r.collector.declareChannels(r.meterID, r.configuration, period{r.day[0], r.day[len(r.day)-1]})
	}
	r.day = r.day[:0]
	return nil
}

func (r *nem12Reader) addRecord(row []string) error {
	if row[0] == "400" && len(csvfile.TrimEmptyCells(row)) < 9 { // A 200 record has 9 cells.
		return r.applyQuality(row)
	}
	if err := r.flushDay(); err != nil {
		return err
	}
	r.isEnded = row[0] == "900"
	isUnit := func(cell string) bool {
		return len(cell) > 1 && cell[0] > '9' && channelRecordPattern().MatchString(","+cell+",0")
	}
	if row[0] != "200" && slices.ContainsFunc(row, isUnit) || row[0] == "200" && len(csvfile.TrimEmptyCells(row)) > HoursPerDay {
		return errors.New("a second record starts inside the line")
	}
	switch row[0] {
	case "100":
		if len(row) < 2 || !strings.EqualFold(row[1], "NEM12") {
			return errors.New("the 100 record does not name the version NEM12; NEM13 files have no interval data")
		}
		r.intervalMinutes = 0
	case "200":
		return r.startChannel(row)
	case "300":
		return r.parseDay(row)
	case "500", "900":
	default:
		return fmt.Errorf("the NEM12 record type is %.40q, expected 100, 200, 300, 400, 500 or 900", row[0])
	}
	return nil
}

func (r *nem12Reader) startChannel(row []string) (err error) {
	if len(row) < 9 || row[1] == "" || len(row[4]) != 2 {
		return errors.New("the 200 record needs 9 cells, with an NMI in cell 2 and a two-character suffix in cell 5")
	}
	if row[1] != r.meterID {
		r.lastDates = map[string]string{}
	}
	r.meterID, r.configuration, r.suffix = row[1], strings.ToUpper(row[2]), strings.ToUpper(row[4])
	if r.intervalMinutes, err = strconv.Atoi(row[8]); err != nil || !isValidInterval(r.intervalMinutes) {
		return fmt.Errorf("the interval length is %.40q, expected %s", row[8], expectedIntervals)
	}
	// Reactive energy, voltage and the like have other suffixes and units.
	implied := map[byte]direction{'E': directionImport, 'B': directionExport}[r.suffix[0]]
	u, isKnown := parseUnit(row[7])
	isEnergy := isKnown && !u.isPower
	if !isEnergy && implied == directionUnknown {
		implied = directionIgnored
	}
	if r.direction, err = r.collector.classifyChannel(r.suffix, implied); err != nil {
		return err
	}
	if !isEnergy && r.direction != directionIgnored {
		return fmt.Errorf("the unit of channel %s is %.40q, expected kWh, Wh or MWh", r.suffix, row[7])
	}
	r.scale = u.scale
	return nil
}

// getMarketOffset fails if the home's zone, or without one the NMI, is Western Australian and the offset is not stated.
func (r *nem12Reader) getMarketOffset(dayMinute int32) (int16, error) {
	switch c := r.collector; {
	case c.TimeZone.String() == westernFixedZone:
		return westernOffsetMinutes, nil
	case c.TimeZone == nil && westernNMIPattern().MatchString(r.meterID), c.TimeZone != nil && c.zone.getOffset(dayMinute) == westernOffsetMinutes:
		return 0, fmt.Errorf("a NEM12 file from Western Australia does not state its UTC offset; pass --time-zone %s if its days are in UTC+8, or --time-zone Etc/GMT-10 if they are in UTC+10", westernFixedZone)
	}
	return marketOffsetMinutes, nil
}

func (r *nem12Reader) parseDay(row []string) error {
	if r.intervalMinutes == 0 {
		return errors.New("a 300 record follows no valid 200 record")
	}
	if len(row) > 1 {
		r.lastDates[r.suffix] = max(r.lastDates[r.suffix], row[1])
	}
	if r.direction == directionIgnored {
		return nil
	}
	if len(row) == 1 {
		return errors.New("the 300 record has no date")
	}
	date, err := new(csvfile.TimestampParser).Parse(row[1], r.rows.Line)
	if err != nil || len(row[1]) != len("YYYYMMDD") || strings.Trim(row[1], "0123456789") != "" || date.Minute < minReadingMinute {
		return fmt.Errorf("the date is %.40q, expected YYYYMMDD", row[1])
	}
	offsetMinutes, err := r.getMarketOffset(date.Minute)
	if err != nil {
		return err
	}
	// The day is missing, not zero, if the rest of the record is faulty.
	valueCount := minutesPerDay / r.intervalMinutes
	for index := range valueCount {
		r.day = append(r.day, sample{
			value:           math.NaN(),
			minute:          date.Minute + int32(index*r.intervalMinutes) - int32(offsetMinutes),
			line:            uint32(r.rows.Line),
			offsetMinutes:   offsetMinutes,
			intervalMinutes: uint8(r.intervalMinutes),
		})
	}
	if len(row) < valueCount+3 || row[valueCount+2] == "" || !strings.ContainsAny(row[valueCount+2][:1], "AEFNSVaefnsv") {
		return fmt.Errorf("the 300 record does not have a date, %d values and a quality flag, as %d-minute intervals require", valueCount, r.intervalMinutes)
	}
	for index, cell := range row[2 : 2+valueCount] {
		if r.rows.Separator == ';' { // A spreadsheet that writes semicolons also writes decimal commas.
			cell = strings.Replace(cell, ",", ".", 1)
		}
		value, isValid := csvfile.ParseDecimal(cell)
		if cell == "" || strings.EqualFold(row[valueCount+2], "N") {
			value = math.NaN()
		} else if !isValid {
			return fmt.Errorf("value %d is %.40q, expected a number with a decimal point", index+1, cell)
		}
		r.day[index].value = value * r.scale
	}
	return nil
}

func (r *nem12Reader) applyQuality(row []string) error {
	if r.direction == directionIgnored {
		return nil
	}
	if len(row) < 4 {
		return fmt.Errorf("the 400 record has %d cells, expected at least 4", len(row))
	}
	first, firstErr := strconv.Atoi(row[1])
	last, lastErr := strconv.Atoi(row[2])
	if firstErr != nil || lastErr != nil || first < 1 || first > last || last > len(r.day) {
		return fmt.Errorf("the 400 record covers intervals %.10q to %.10q, but the preceding 300 record has %d", row[1], row[2], len(r.day))
	}
	if strings.EqualFold(row[3], "N") {
		for index := first - 1; index < last; index++ {
			r.day[index].value = math.NaN()
		}
	}
	return nil
}
