package csvfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
)

const daylightSavingNames = `daylight[ _-]?savings?|(\b|_)dst(\b|_)|summer[ _-]?time|sommerzeit|zomertijd`

var (
	// titleZonePattern matches a title such as "Time zone: UTC" or "All times are in UTC".
	titleZonePattern = regexp.MustCompile(`(?i)(time[ _]?zone|times(tamps)?( are)?( in)?)\W*utc[^\w+-]*$`)
	// zoneNamePattern matches a region (group 1), an offset (group 2 or 3), UTC or GMT.
	zoneNamePattern = regexp.MustCompile(`\b([A-Z][a-z]+(?:/[A-Z][\w+-]*)+)|` +
		`(?i:(?:time[ _]?zone|zeitzone|tijdzone|tz|utc|gmt)(?:[ _]?offset)?[ :=]*([-+]\d{1,4}(?::\d\d)?)|([-+]\d\d:\d\d)|(?:\b|_)(?:utc|gmt)(?:\b|_))`)
	// titleClockPattern matches a time of day with its own offset, if any.
	titleClockPattern = regexp.MustCompile(`(?i)(^|[^-+\d])\d\d?:\d\d[\d:.]*( ?[ap]m)? ?\(?(utc|gmt|\w\w?st\b)?([-+][\d:]+)?`)
	// standardTimePattern matches text that may say that the timestamps ignore daylight saving time, and
	// localTimePattern the uses of the same words that cannot.
	standardTimePattern = regexp.MustCompile(`(?i:` + daylightSavingNames + `|(standard|winter)[ _-]?time|(winter|normal)zeit|wintertijd)|\b(A[CE]|NZ|[CEMP])ST\b`)
	localTimePattern    = regexp.MustCompile(`(?i)(^|[,;])\W*(` + daylightSavingNames + `)([ _]?(time|enabled|adjusted|applied|observed))*\W+(yes|true|on)\W*($|[,;])|` +
		`(british|european) summer time|time[ -]of[ -](use|day)|\w+st ?/ ?\w+dt`)
	// variablePattern matches what differs between the titles of a file's sections: dates, times, totals and page numbers.
	variablePattern = regexp.MustCompile(`(?i)\b\d{4}([-/.]\d\d?){2}|\b(\d\d?[-/.]){2}\d{2,4}\b|\b20\d\d-\d\d\b|\d\d?:\d\d(:\d\d)?|\b(page|day|week|rows|records|total[\pL ]*)\W*\d[\d.,]*|` +
		`(\b\d\d?\w{0,2}[ .-]+)?\b(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(tember)?|oct(ober)?|(nov|dec)(ember)?)\b(\W+\d\d?(st|nd|rd|th)?\b)?(\W+20\d\d\b)?|` +
		`\b(mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(day)?\b`)
)

// HasUTCTitle reports whether a title row says that the timestamps are in UTC.
func (r *Rows) HasUTCTitle() bool {
	return slices.ContainsFunc(r.Titles, func(row []string) bool { return titleZonePattern.MatchString(strings.Join(row, " ")) })
}

// TitleZone is an offset or a region that a title names. It is never applied, because the title may not describe the timestamps.
type TitleZone struct {
	Location *time.Location
	Title    []string
	line     int
	text     string
}

// ListTitleZones returns the zones in the titles that are not skipped, except the offset of a time of day, as in "Created 10:00 UTC".
// A title that may deny daylight saving time names the standard time of homeZone, if that is not nil, and reduces each region to its own.
func (r *Rows) ListTitleZones(homeZone *time.Location, isSkipped func(title []string) bool) []TitleZone {
	var standardZones, zones []TitleZone
	for index, title := range r.Titles {
		if isSkipped(title) {
			continue
		}
		text := localTimePattern.ReplaceAllString(titleClockPattern.ReplaceAllString(strings.Join(title, ","), " "), " ")
		if text = standardTimePattern.FindString(text); text != "" && homeZone != nil {
			standardZones = append(standardZones, TitleZone{Location: homeZone, Title: title, line: r.titleLines[index], text: text})
		}
		for _, match := range zoneNamePattern.FindAllStringSubmatch(titleClockPattern.ReplaceAllString(strings.Join(title, " "), " "), maxTitleRowCount) {
			s := scanner("UTC" + match[2] + match[3])
			location, err := time.LoadLocation(match[1]) // The empty name is UTC.
			if minutes, _ := s.scanOffset(); minutes != 0 {
				location = getFixedZone(int(minutes))
			}
			if err == nil {
				zones = append(zones, TitleZone{Location: location, Title: title, line: r.titleLines[index], text: match[0]})
			}
		}
	}
	if zones = slices.Concat(standardZones, zones); len(standardZones) > 0 {
		for index, z := range zones {
			_, january := time.Date(time.Now().Year(), time.January, 1, 0, 0, 0, 0, z.Location).Zone()
			_, july := time.Date(time.Now().Year(), time.July, 1, 0, 0, 0, 0, z.Location).Zone()
			zones[index].Location = getFixedZone(min(january, july) / 60)
		}
	}
	return zones
}

// getFixedZone returns a zone whose name completes the advice "pass --time-zone".
func getFixedZone(offsetMinutes int) *time.Location {
	if location, err := time.LoadLocation(fmt.Sprintf("Etc/GMT%+d", -offsetMinutes/60)); err == nil && offsetMinutes%60 == 0 {
		return location
	}
	return time.FixedZone("with a region that has this offset all year", offsetMinutes*60)
}

// FindZoneConflict returns the first of zones in which t is another instant than in zone, or nil. A nil zone conflicts only with UTC.
func FindZoneConflict(zones []TitleZone, t Timestamp, zone *time.Location) *TitleZone {
	getInstant := func(location *time.Location) int64 {
		return time.Date(1970, 1, 1, 0, int(t.Minute), 0, 0, location).Unix()
	}
	for index, z := range zones {
		if t.Base == BaseWallClock && (zone == nil && z.Location == time.UTC || zone != nil && getInstant(zone) != getInstant(z.Location)) {
			return &zones[index]
		}
	}
	return nil
}

// NewConflictError returns the error for a result of [FindZoneConflict], with a remedy for each interpretation.
func (z *TitleZone) NewConflictError(titleRemedy, localRemedy string) error {
	return fmt.Errorf("the title in line %d names %q, so the timestamps may not be in --time-zone; if they are in the title's zone, %s; if they are local times, %s",
		z.line, z.text, titleRemedy, localRemedy)
}

// IsTitleRow reports whether a row that is unreadable as data has only one cell of text, or repeats a title
// apart from its dates and amounts.
func (r *Rows) IsTitleRow(row []string) bool {
	maskVariables := func(cells []string) string {
		return variablePattern.ReplaceAllString(strings.TrimPrefix(strings.Join(TrimEmptyCells(cells), "\t"), "\ufeff"), "")
	}
	if row = TrimEmptyCells(row); len(row) == 1 && !valuePattern.MatchString(row[0]) {
		return true
	}
	text := maskVariables(row)
	return slices.ContainsFunc(r.Titles, func(title []string) bool {
		return slices.Equal(TrimEmptyCells(title), row) || strings.ContainsFunc(text, unicode.IsLetter) && maskVariables(title) == text
	})
}
