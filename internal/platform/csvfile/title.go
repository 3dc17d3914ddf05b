package csvfile

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"blindcohort/internal/platform/lazyregexp"
)

const (
	daylightSavingName = `((british|european) )?(daylight[ -]?savings?|dst|summer[ -]?time|sommerzeit|zomertijd)( ?(time|is|enabled|active|adjusted|adjustments?|applied|observed))*`
	// A statement fills a cell, a sentence or a pair of parentheses, which excludes names and addresses with the same words.
	statementStart = `(?i)(?:^|[,;:.(]| - )\W*`
	statementEnd   = ` *(?:$|[,;.()])`
	timesSubject   = `(?:(?:all|the|dates|and|interval|reading) )*(?:times|timestamps?|(?:time|readings|intervals|data) (?:are|is|in))(?: (?:are|is|always|shown|given|[a-z]+ed|in|use))*[ ,:=]+`
	allYearSuffix  = ` \(?(?:all year(?: round)?|year[ -]round|throughout the year)`
)

// standardOffsetMinutes holds the offsets that the abbreviation of a standard time can mean, the usual one first.
var standardOffsetMinutes = map[string][]int{
	"EST": {-300, 600}, "CST": {-360, -300, 480}, "MST": {-420}, "PST": {-480, 480}, "CET": {60}, "AWST": {480}, "ACST": {570}, "AEST": {600}, "NZST": {720},
}

// summerTimeRegions maps the abbreviation of a standard time to a region that combines it with daylight saving time.
var summerTimeRegions = map[string]string{
	"EST": "America/New_York", "CST": "America/Chicago", "MST": "America/Denver", "PST": "America/Los_Angeles",
	"ACST": "Australia/Adelaide", "AEST": "Australia/Sydney", "NZST": "Pacific/Auckland", "CET": "Europe/Berlin",
}

var (
	// titleZonePattern matches a title such as "Time zone: UTC" or "All times are in UTC".
	titleZonePattern = lazyregexp.Define(`(?i)(time[ _]?zone|times(tamps)?( are)?( in)?)\W*utc[^\w+-]*$`)
	// zoneNamePattern matches a region (group 1), an offset (group 2 or 3), UTC or GMT.
	zoneNamePattern = lazyregexp.Define(`\b([A-Z][a-z]+(?:/[A-Z][\w+-]*)+)|` +
		`(?i:(?:time[ _]?zone|zeitzone|tijdzone|tz|utc|gmt)(?:[ _]?offset)?[ :=]*([-+]\d{1,4}(?::\d\d)?)|([-+]\d\d:\d\d)|(?:\b|_)(?:utc|gmt)(?:\b|_))`)
	// titleClockPattern matches a time of day with its own offset, if any.
	titleClockPattern = lazyregexp.Define(`(?i)(^|[^-+\d])\d\d?:\d\d[\d:.]*( ?[ap]m)? ?\(?(utc|gmt)?([-+][\d:]+)?`)
	// denialPattern matches a statement such as "DST,No", "Ignore DST,Yes" or "Not adjusted for daylight saving".
	denialPattern = lazyregexp.Define(statementStart + `((adjust(ed)? for |observes? |uses? )?` + daylightSavingName + `\W+(no|none|false|off|disabled|ignored|nein|nee|not (applied|observed|used))` + statementEnd +
		`|ignore ` + daylightSavingName + `\W+(yes|true)|([a-z]+ )*(no|without|(not|never|no) (adjusted|adjustments?|corrected) for|not (observe|use|include)) ` + daylightSavingName + `(\W+(yes|true)|\W*$| *[;.()]))`)
	// standardTimePattern matches a statement such as "Times in EST", and captures the zone's abbreviation or name, if any.
	// "Time zone: Eastern Standard Time" and "Time zone: CET" do not match, because Windows and IANA give those names to zones with daylight saving time.
	standardTimePattern = lazyregexp.Define(statementStart + `(?:(?:` + timesSubject + `|time ?zone\W+)(?:((?:a[cew]|nz|[cemp])st)|(cet)` + allYearSuffix + `)|` +
		timesSubject + `((?:australian )?(?:eastern|central|western|mountain|pacific|new zealand) standard time)|(?:` + timesSubject + `(?:local )?|local )(?:standard|winter) time)(?:` + allYearSuffix + `)?` + statementEnd)
	// summerZonePattern matches the end of a title such as "Times in EST (EDT in summer)", and captures the standard time.
	summerZonePattern = lazyregexp.Define(`(?i)(\w+) ?[,;(] ?(?:(?:a[ce]|nz|[cemp])dt|cest) (?:in|during) (?:the )?(?:summer|daylight[ -]?savings?|dst)(?: ?time)?\W*$`)
	// variableLabels name a cell of a title that differs between a file's sections in any notation.
	variableLabels = strings.Fields(`date day week month quarter year period page total sum datum tag woche kw monat quartal jahr zeitraum
		abrechnungsmonat abrechnungszeitraum seite summe maand jaar periode totaal mois annee mes periodo mese anno
		days tage ano miesiac okres rok mesic obdobi manad maned ar kuukausi vuosi jakso invoice rechnung factuur facture factura fattura faktura`)
	// variablePattern matches what differs between the titles of a file's sections: dates, times, totals and page numbers.
	variablePattern = lazyregexp.Define(`(?i)\b\d{4}([-/.]\d\d?){2}|\b(\d\d?[-/.]){2}\d{2,4}\b|\b20\d\d[-/.]\d\d\b|\b(\d\d?[-/.]|q[1-4]\W?)20\d\d\b|\d\d?:\d\d(:\d\d)?|\b(page|day|week|rows|records|total[\pL ]*)\W*\d[\d.,]*|` +
		`(\b\d\d?\w{0,2}[ .-]+)?\b(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(tember)?|oct(ober)?|(nov|dec)(ember)?)\b(\W+\d\d?(st|nd|rd|th)?\b)?(\W+20\d\d\b)?|` +
		`\b(mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(day)?\b`)
)

// HasUTCTitle reports whether a title row says that the timestamps are in UTC.
func (r *Rows) HasUTCTitle() bool {
	return slices.ContainsFunc(r.Titles, func(row []string) bool { return titleZonePattern().MatchString(strings.Join(row, " ")) })
}

// FindOpenMeteoOffset returns the UTC offset in the title rows of an Open-Meteo export.
func (r *Rows) FindOpenMeteoOffset() (minutes int16, isStated bool) {
	for rowIndex := 1; rowIndex < len(r.Titles) && !isStated; rowIndex++ {
		names, values := r.Titles[rowIndex-1], r.Titles[rowIndex]
		if index := slices.Index(names, "utc_offset_seconds"); index >= 0 && index < len(values) {
			seconds, err := strconv.ParseInt(values[index], 10, 17)
			minutes, isStated = int16(seconds/60), err == nil
		}
	}
	return minutes, isStated
}

// TitleZone is an offset or a region that a title names. It is never applied, because the title may not describe the timestamps.
type TitleZone struct {
	Location *time.Location
	Title    []string
	line     int
	text     string
}

// HasSummerTime reports whether the zone's offset depends on the season.
func (z *TitleZone) HasSummerTime() bool {
	return hasSummerTime(z.Location)
}

// ListTitleZones returns the zones in the titles that are not skipped, except the offset of a time of day, as in "Created 10:00 UTC".
// If homeZone is not nil, a title that states standard time or denies daylight saving time is a zone too, and reduces each region to its standard time.
func (r *Rows) ListTitleZones(homeZone *time.Location, isSkipped func(title []string) bool) []TitleZone {
	var standardZones, zones []TitleZone
	for index, title := range r.Titles {
		if isSkipped(title) {
			continue
		}
		fullText := strings.ReplaceAll(strings.Join(title, ","), "_", " ")
		text, region := removeSummerZone(fullText, homeZone)
		if region != nil {
			zones = append(zones, TitleZone{Location: region, Title: title, line: r.titleLines[index], text: strings.Trim(fullText[len(text):], " ,")})
		}
		if statement := cmp.Or(standardTimePattern().FindString(text), denialPattern().FindString(text)); statement != "" && homeZone != nil {
			standardZones = append(standardZones, TitleZone{Location: findStandardZone(text, homeZone), Title: title, line: r.titleLines[index], text: strings.Trim(statement, " ,;:.()")})
		}
		for _, match := range zoneNamePattern().FindAllStringSubmatch(titleClockPattern().ReplaceAllString(strings.Join(title, " "), " "), maxTitleRowCount) {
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
		// A statement without a zone refers to the first zone that a title names.
		if index := slices.IndexFunc(zones, func(z TitleZone) bool { return z.Location != nil }); index >= 0 {
			homeZone = zones[index].Location
		}
		for index, z := range zones {
			_, seconds := getStandardTime(cmp.Or(z.Location, homeZone))
			zones[index].Location = getFixedZone(seconds / 60)
		}
	}
	return zones
}

// removeSummerZone removes a match of summerZonePattern from text if it describes homeZone or the timestamps.
// If it describes only the timestamps, region is a zone with that standard time and daylight saving time.
func removeSummerZone(text string, homeZone *time.Location) (remainder string, region *time.Location) {
	match := summerZonePattern().FindStringSubmatch(text)
	if match == nil || homeZone == nil {
		return text, nil
	}
	name := resolveAbbreviation(match[1], homeZone)
	if homeName, _ := getStandardTime(homeZone); name == homeName && hasSummerTime(homeZone) {
		return strings.TrimSuffix(text, match[0]), nil
	}
	// standardTimePattern matches CET only before allYearSuffix.
	isStatement := standardTimePattern().MatchString(text) || name == "CET" && standardTimePattern().MatchString(strings.TrimSuffix(text, match[0])+"CET all year")
	if regionName, isKnown := summerTimeRegions[name]; isKnown && isStatement {
		if region, err := time.LoadLocation(regionName); err == nil {
			return strings.TrimSuffix(text, match[0]), region
		}
	}
	return text, nil
}

// hasSummerTime reports whether location has daylight saving time this year.
func hasSummerTime(location *time.Location) bool {
	january := time.Date(time.Now().Year(), time.January, 1, 0, 0, 0, 0, location)
	return january.IsDST() || january.AddDate(0, 6, 0).IsDST()
}

// resolveAbbreviation returns name in upper case, with the prefix that Australians may omit, as in EST for AEST.
func resolveAbbreviation(name string, homeZone *time.Location) string {
	if name = strings.ToUpper(name); strings.HasPrefix(homeZone.String(), "Australia/") && standardOffsetMinutes["A"+name] != nil {
		return "A" + name
	}
	return name
}

// findStandardZone returns the zone that text names as the standard time of the timestamps, or nil.
// homeZone resolves abbreviations with several meanings, such as CST in China and EST in Australia.
func findStandardZone(text string, homeZone *time.Location) *time.Location {
	name := standardTimePattern().ReplaceAllString(standardTimePattern().FindString(text), "$1$2$3")
	if words := strings.Fields(name); len(words) > 1 {
		name = ""
		for _, word := range words {
			name += word[:1]
		}
	}
	name = resolveAbbreviation(name, homeZone)
	offsets := standardOffsetMinutes[name]
	homeName, homeSeconds := getStandardTime(homeZone)
	if offsets == nil || name == homeName || strings.HasPrefix(homeZone.String(), "Etc/") && slices.Contains(offsets, homeSeconds/60) {
		return nil
	}
	return getFixedZone(offsets[0])
}

// getStandardTime returns the abbreviation and the offset of location in this year's winter.
func getStandardTime(location *time.Location) (name string, offsetSeconds int) {
	january := time.Date(time.Now().Year(), time.January, 1, 0, 0, 0, 0, location)
	name, offsetSeconds = january.Zone()
	if julyName, julySeconds := january.AddDate(0, 6, 0).Zone(); julySeconds < offsetSeconds {
		return julyName, julySeconds
	}
	return name, offsetSeconds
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
		return variablePattern().ReplaceAllString(strings.TrimPrefix(strings.Join(TrimEmptyCells(cells), "\t"), "\ufeff"), "")
	}
	if row = TrimEmptyCells(row); len(row) == 1 && !valuePattern.MatchString(row[0]) {
		return true
	}
	text := maskVariables(row)
	for index, title := range r.Titles {
		if r.matchesTitle(row, index) || strings.ContainsFunc(text, unicode.IsLetter) && maskVariables(title) == text {
			return true
		}
	}
	return false
}

// matchesTitle reports whether row equals the title at index, apart from cells whose label, above or before
// them, is a period or a total. Some other cell must remain to compare.
func (r *Rows) matchesTitle(row []string, index int) (isMatch bool) {
	title := TrimEmptyCells(r.Titles[index])
	if len(title) != len(row) {
		return false
	}
	for column, cell := range row {
		switch {
		case strings.EqualFold(norm.NFKC.String(cell), norm.NFKC.String(title[column])):
			isMatch = isMatch || cell != ""
		case column > 0 && containsWord(title[column-1], variableLabels...):
		case index > 0 && column < len(r.Titles[index-1]) && containsWord(r.Titles[index-1][column], variableLabels...):
		default:
			return false
		}
	}
	return isMatch
}
