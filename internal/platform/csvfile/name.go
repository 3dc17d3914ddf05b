package csvfile

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// SplitWords returns the runs of letters and digits in name, in lower case and without accents.
func SplitWords(name string) []string {
	name = strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Mn, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(name))
	return strings.FieldsFunc(name, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// NormalizeName gives names that differ in letter case, accents, spaces and punctuation the same form.
func NormalizeName(name string) string {
	return strings.Join(SplitWords(name), "")
}

// NamesTotal reports whether name has a word such as "total".
func NamesTotal(name string) bool {
	return containsWord(name, "total", "totals", "subtotal", "sum", "summe", "gesamt", "totaal", "totale")
}

func containsWord(name string, words ...string) bool {
	return slices.ContainsFunc(SplitWords(name), func(word string) bool { return slices.Contains(words, word) })
}

// zonePattern matches the zone in a name such as utc_timestamp, timeUTC or "Start (GMT+10:00)".
var zonePattern = regexp.MustCompile(`(?:(?:^|\PL)(?i:utc|gmt)|UTC|GMT|Utc|Gmt|(?i:utc)\b)(?: ?([-+]\d{1,4}(?::\d\d)?))?`)

// suffixPattern matches an offset and the text after it, such as "(UTC+01:00) Amsterdam, Berlin" or
// "(UTC+1 with DST)".
var suffixPattern = regexp.MustCompile(`(?i)\(?(?:utc|gmt) ?[-+]\d[\d:]*(.*)`)

// hasQualifiedOffset reports whether the offset in name is followed by text that may change its meaning.
func hasQualifiedOffset(name string) bool {
	neutralWords := []string{"coordinated", "universal", "date", "datetime", "time", "timestamp", "start", "end", "from", "to"}
	match := suffixPattern.FindStringSubmatch(name)
	return match != nil && slices.ContainsFunc(SplitWords(match[1]), func(word string) bool { return !slices.Contains(neutralWords, word) })
}

// FindHeaderOffset returns the first UTC offset that the name of a column at indexes states. A negative
// index is skipped. An offset beside zone's city only describes local time. Any other text after an offset
// may imply daylight saving time or exclude it, and is an error if that matters in zone. zone may be nil.
func FindHeaderOffset(header []string, zone *time.Location, indexes ...int) (minutes int16, isStated bool, err error) {
	for _, index := range indexes {
		if index < 0 {
			continue
		}
		name := header[index]
		switch minutes, isStated = findNamedOffset(name); {
		case !isStated:
		case namesCity(name, zone):
			return 0, false, nil
		case !hasQualifiedOffset(name):
			return minutes, true, nil
		case zone != nil && getSeasonOffsets(zone) != [2]int16{minutes, minutes}:
			return 0, false, fmt.Errorf("column %.80q may have local times or a fixed offset, and names no city of the zone %s; "+
				"for local times pass a --time-zone whose city it names, or remove the offset from its name, and otherwise remove the text after the offset", name, zone)
		}
	}
	return 0, false, nil
}

// namesCity reports whether text has the city of zone, which may be nil.
func namesCity(text string, zone *time.Location) bool {
	area, city := path.Split(zone.String())
	return area != "" && area != "Etc/" && strings.Contains(NormalizeName(text), NormalizeName(city))
}

// getSeasonOffsets returns zone's UTC offsets in January and July, in minutes.
func getSeasonOffsets(zone *time.Location) (offsets [2]int16) {
	for index, month := range []time.Month{time.January, time.July} {
		_, seconds := time.Date(time.Now().Year(), month, 1, 0, 0, 0, 0, zone).Zone()
		offsets[index] = int16(seconds / 60)
	}
	return offsets
}

// findNamedOffset returns the UTC offset in a column's name. "GMT/BST" has none.
func findNamedOffset(name string) (minutes int16, isStated bool) {
	match := zonePattern.FindStringSubmatch(name)
	if match == nil || containsWord(name, "bst", "local") {
		return 0, false
	}
	s := scanner("UTC" + match[1])
	return s.scanOffset()
}

// FindZoneColumn returns the index of the column that gives each row's time zone, or -1.
func FindZoneColumn(header []string) int {
	return slices.IndexFunc(header, func(name string) bool {
		return slices.Contains([]string{"timezone", "tz", "zeitzone", "tijdzone"}, NormalizeName(name))
	})
}

// parseZoneCell returns the offset that a cell such as UTC or +01:00 states. The name of a region states
// none, and neither does GMT, which alternates with BST.
func parseZoneCell(cell string) (minutes int16, isStated bool) {
	if cell == "" || cell == "GMT" {
		return 0, false
	}
	s := scanner(strings.Replace(cell, "Etc/UTC", "UTC", 1))
	minutes, isStated = s.scanOffset()
	return minutes, isStated && s == ""
}

// NormalizeTimeName is like [NormalizeName], but omits the words that state a zone.
func NormalizeTimeName(name string) string {
	if hasQualifiedOffset(name) {
		name = suffixPattern.ReplaceAllString(name, "")
	}
	normalized := NormalizeName(zonePattern.ReplaceAllString(name, " "))
	return strings.TrimPrefix(strings.TrimSuffix(normalized, "local"), "local")
}
