package csvfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// otherOffsetMinutes adds the offsets of the abbreviations that [standardOffsetMinutes] does not give.
var otherOffsetMinutes = map[string]int{"GMT": 0, "BST": 60, "CEST": 120, "EEST": 180, "MEZ": 60, "MESZ": 120, "HST": -600, "JST": 540}

// namedRegions maps the [NormalizeName] of a zone's common name, or of its name on Windows, to a region.
var namedRegions = map[string]string{
	"et": "America/New_York", "ept": "America/New_York", "eastern": "America/New_York", "easterntime": "America/New_York", "est5edt": "America/New_York",
	"ct": "America/Chicago", "cpt": "America/Chicago", "central": "America/Chicago", "centraltime": "America/Chicago", "cst6cdt": "America/Chicago",
	"mt": "America/Denver", "mpt": "America/Denver", "mountain": "America/Denver", "mountaintime": "America/Denver", "mst7mdt": "America/Denver",
	"pt": "America/Los_Angeles", "ppt": "America/Los_Angeles", "pacific": "America/Los_Angeles", "pacifictime": "America/Los_Angeles", "pst8pdt": "America/Los_Angeles",
	"uk": "Europe/London", "gb": "Europe/London", "gmtstandardtime": "Europe/London",
	"weuropestandardtime": "Europe/Berlin", "romancestandardtime": "Europe/Paris", "centraleuropestandardtime": "Europe/Budapest",
	"centraleuropeanstandardtime": "Europe/Warsaw", "flestandardtime": "Europe/Helsinki", "gtbstandardtime": "Europe/Bucharest",
	"usmountainstandardtime": "America/Phoenix", "indiastandardtime": "Asia/Kolkata", "chinastandardtime": "Asia/Shanghai",
}

var (
	regionPattern = regexp.MustCompile(`\b(?:[A-Z][a-z]+|US)(?:/[A-Z][\w+-]*)+`)
	// numericOffsetPattern matches an offset whose prefix is not the zone GMT.
	numericOffsetPattern = regexp.MustCompile(`(?i)gmt ?[-+]\d`)
)

// listLocations returns the zones that text names. A timestamp may be in any of them, as under "EST/EDT". homeZone may be nil.
func listLocations(text string, homeZone *time.Location) (locations []*time.Location) {
	for _, name := range regionPattern.FindAllString(text, maxTitleRowCount) {
		if location, err := time.LoadLocation(name); err == nil {
			locations, text = append(locations, location), strings.Replace(text, name, " ", 1)
		}
	}
	for _, word := range SplitWords(numericOffsetPattern.ReplaceAllString(text, " ")) {
		locations = append(locations, resolveZoneWord(strings.ToUpper(word), homeZone)...)
	}
	return locations
}

// resolveZoneWord returns the zones that an abbreviation in upper case can mean.
func resolveZoneWord(word string, homeZone *time.Location) (locations []*time.Location) {
	if slices.Contains([]string{"CET", "EET", "WET"}, word) { // IANA's zones of these names have daylight saving time
		location, _ := time.LoadLocation(word)
		return []*time.Location{location}
	}
	if homeZone == nil {
		homeZone = time.UTC
	}
	for _, month := range []time.Month{time.January, time.July} {
		if name, seconds := time.Date(time.Now().Year(), month, 1, 0, 0, 0, 0, homeZone).Zone(); name == word && word != "UTC" {
			return []*time.Location{getFixedZone(seconds / 60)}
		}
	}
	if minutes, isKnown := otherOffsetMinutes[word]; isKnown {
		return []*time.Location{getFixedZone(minutes)}
	}
	shiftMinutes := 0
	if prefix, isDaylight := strings.CutSuffix(word, "DT"); isDaylight {
		word, shiftMinutes = prefix+"ST", 60
	}
	for _, minutes := range standardOffsetMinutes[resolveAbbreviation(word, homeZone)] {
		if locations = append(locations, getFixedZone(minutes+shiftMinutes)); !strings.HasPrefix(homeZone.String(), "Etc/") {
			break // only a fixed home zone selects one of the rarer meanings
		}
	}
	return locations
}

// listInstants returns the Unix times at which the clocks of location show minute: none if they skip it, and two if they repeat it.
func listInstants(minute int32, location *time.Location) (instants []int64) {
	const day = 24 * 60 * 60
	wallSeconds := int64(minute) * 60
	for _, nearby := range []int64{wallSeconds - day, wallSeconds + day} {
		_, offset := time.Unix(nearby, 0).In(location).Zone()
		instant := wallSeconds - int64(offset)
		if _, actual := time.Unix(instant, 0).In(location).Zone(); actual == offset && !slices.Contains(instants, instant) {
			instants = append(instants, instant)
		}
	}
	return instants
}

// ListInstants returns the instants that t can be in zone, in ascending order. A time that the clocks skip has none.
func (t Timestamp) ListInstants(zone *time.Location) (instants []time.Time) {
	if t.Base != BaseWallClock {
		return []time.Time{time.Unix(int64(t.Minute)*60, 0).In(zone)}
	}
	for _, instant := range listInstants(t.Minute, zone) {
		instants = append(instants, time.Unix(instant, 0).In(zone))
	}
	return instants
}

// agreesWithHomeZone reports whether t is the same instant in one of locations and in homeZone. A nil homeZone disagrees only with UTC.
func agreesWithHomeZone(t Timestamp, locations []*time.Location, homeZone *time.Location) bool {
	if homeZone == nil {
		return slices.ContainsFunc(locations, func(location *time.Location) bool { return getSeasonOffsets(location) != [2]int16{} })
	}
	homeInstants := listInstants(t.Minute, homeZone)
	return len(homeInstants) == 0 || slices.ContainsFunc(locations, func(location *time.Location) bool {
		// The end of an interval may be written on the clock of its start.
		return slices.ContainsFunc([]int32{t.Minute, t.Minute - 1}, func(minute int32) bool {
			return slices.ContainsFunc(listInstants(minute, location), func(instant int64) bool { return slices.Contains(listInstants(minute, homeZone), instant) })
		})
	})
}

// ZoneStatements holds what the names of a table's time columns and the cells of its zone column say about the zone.
// An offset is applied. Any other zone must agree with the home's, because files also label local times with the standard time's name.
type ZoneStatements struct {
	homeZone      *time.Location
	name          string
	nameLocations []*time.Location
	cellRemedy    string
	lastCell      string
	cellLocations []*time.Location
}

// NewZoneStatements takes the names at timeIndexes, except negative ones. cellRemedy says how to disregard the zone column.
func NewZoneStatements(header []string, homeZone *time.Location, cellRemedy string, timeIndexes ...int) *ZoneStatements {
	z := &ZoneStatements{homeZone: homeZone, cellRemedy: cellRemedy}
	for _, index := range timeIndexes {
		if index >= 0 && z.nameLocations == nil {
			z.name, z.nameLocations = header[index], listLocations(header[index], homeZone)
		}
	}
	return z
}

// ApplyTo gives t the offset in cell, which may be empty. It fails if a stated zone would change t, or is unknown.
func (z *ZoneStatements) ApplyTo(t *Timestamp, cell string) error {
	if minutes, isStated := parseZoneCell(cell); isStated {
		t.AssumeOffset(minutes)
	}
	if t.Base != BaseWallClock {
		return nil
	}
	if z.nameLocations != nil && !agreesWithHomeZone(*t, z.nameLocations, z.homeZone) {
		return z.newConflictError(fmt.Sprintf("column %.80q", z.name), z.nameLocations[0], "remove the zone from the column's name")
	}
	if cell == "" || cell == "-" || strings.EqualFold(cell, "n/a") || strings.EqualFold(cell, "null") {
		return nil
	}
	if cell != z.lastCell {
		z.lastCell, z.cellLocations = strings.Clone(cell), z.listCellLocations(cell)
	}
	if z.cellLocations == nil {
		return fmt.Errorf("the time zone %.40q is unknown; write an offset such as +01:00 or a region such as Europe/Berlin, or for local times %s", cell, z.cellRemedy)
	}
	if !agreesWithHomeZone(*t, z.cellLocations, z.homeZone) {
		return z.newConflictError(fmt.Sprintf("the cell %.40q", cell), z.cellLocations[0], z.cellRemedy)
	}
	return nil
}

// listCellLocations also knows "local", the home's city, and Windows' names of regions, such as "Eastern Standard Time".
func (z *ZoneStatements) listCellLocations(cell string) []*time.Location {
	if region, isKnown := namedRegions[NormalizeName(cell)]; isKnown {
		return listLocations(region, z.homeZone)
	}
	if locations := listLocations(cell, z.homeZone); locations != nil {
		return locations
	}
	if z.homeZone == nil && containsWord(cell, "local") {
		return []*time.Location{getFixedZone(60)} // any zone but UTC
	}
	if containsWord(cell, "local") || namesCity(cell, z.homeZone) {
		return []*time.Location{z.homeZone}
	}
	var initials []byte
	for _, word := range SplitWords(cell) {
		initials = append(initials, word[0])
	}
	if region, isKnown := summerTimeRegions[strings.ToUpper(string(initials))]; isKnown {
		return listLocations(region, z.homeZone)
	}
	return nil
}

func (z *ZoneStatements) newConflictError(subject string, location *time.Location, localRemedy string) error {
	if z.homeZone == nil {
		return errors.New(subject + " states the time zone UTC, so the local time is unknown; pass the home's zone, as in --time-zone Europe/London")
	}
	return fmt.Errorf("%s states a time zone in which this timestamp is another instant than in %s; if the timestamps are in the stated zone, write its offset instead, as in UTC+10, "+
		"or pass --time-zone %s; if they are local times, %s", subject, z.homeZone, location, localRemedy)
}

// ZoneReader applies everything that a table states about its zone, for a reader whose only option is the homes' zone.
type ZoneReader struct {
	homeZone      *time.Location
	zoneIndex     int
	offsetMinutes int16
	hasOffset     bool
	titleZones    []TitleZone
	statements    *ZoneStatements
}

// NewZoneReader takes the columns that form a timestamp, except negative indexes. homeZone may be nil.
func (r *Rows) NewZoneReader(homeZone *time.Location, timeIndexes ...int) (*ZoneReader, error) {
	z := &ZoneReader{
		homeZone:   homeZone,
		zoneIndex:  FindZoneColumn(r.Header),
		titleZones: r.ListTitleZones(homeZone, func([]string) bool { return false }),
		statements: NewZoneStatements(r.Header, homeZone, "delete the zone's column", timeIndexes...),
	}
	var err error
	z.offsetMinutes, z.hasOffset, err = FindHeaderOffset(r.Header, homeZone, timeIndexes...)
	if !z.hasOffset {
		z.offsetMinutes, z.hasOffset = r.FindOpenMeteoOffset()
	}
	z.hasOffset = z.hasOffset || r.HasUTCTitle()
	return z, err
}

// ApplyTo gives t, which is that of row, the stated offset. It fails if another statement would change t. A date alone names
// a local day, whatever the table's zone.
func (z *ZoneReader) ApplyTo(t *Timestamp, row []string) error {
	if t.IsDateOnly {
		return nil
	}
	cell := ""
	if z.zoneIndex >= 0 && z.zoneIndex < len(row) {
		cell = row[z.zoneIndex]
	}
	if _, isOffset := parseZoneCell(cell); z.hasOffset && !isOffset {
		t.AssumeOffset(z.offsetMinutes)
	}
	if err := z.statements.ApplyTo(t, cell); err != nil {
		return err
	}
	conflict := FindZoneConflict(z.titleZones, *t, z.homeZone)
	if conflict == nil {
		return nil
	}
	offset := time.Date(1970, 1, 1, 0, int(t.Minute), 0, 0, conflict.Location).Format("-07:00")
	titleRemedy := "add its offset to the time column's name, as in \"time (UTC" + offset + ")\""
	if conflict.HasSummerTime() {
		titleRemedy = "export them in UTC, or append to each the offset of its season, here " + offset
	}
	return conflict.NewConflictError(titleRemedy, "remove the title")
}
