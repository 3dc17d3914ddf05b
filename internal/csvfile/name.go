package csvfile

import (
	"regexp"
	"slices"
	"strings"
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

// FindNamedOffset returns the UTC offset that a column's name states. "GMT/BST" states none.
func FindNamedOffset(name string) (minutes int16, isStated bool) {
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

// ParseZoneCell returns the offset that a cell such as UTC or +01:00 states. The name of a region states
// none, and neither does GMT, which alternates with BST.
func ParseZoneCell(cell string) (minutes int16, isStated bool) {
	if cell == "" || cell == "GMT" {
		return 0, false
	}
	s := scanner(strings.Replace(cell, "Etc/UTC", "UTC", 1))
	minutes, isStated = s.scanOffset()
	return minutes, isStated && s == ""
}

// titleZonePattern matches a title such as "Time zone: UTC" or "All times are in UTC".
var titleZonePattern = regexp.MustCompile(`(?i)(time[ _]?zone|times(tamps)?( are)?( in)?)\W*utc[^\w+-]*$`)

// HasUTCTitle reports whether a title row says that the timestamps are in UTC.
func (r *Rows) HasUTCTitle() bool {
	return slices.ContainsFunc(r.Titles, func(row []string) bool { return titleZonePattern.MatchString(strings.Join(row, " ")) })
}

// NormalizeTimeName is like [NormalizeName], but omits the words that state a zone.
func NormalizeTimeName(name string) string {
	normalized := NormalizeName(zonePattern.ReplaceAllString(name, " "))
	return strings.TrimPrefix(strings.TrimSuffix(normalized, "local"), "local")
}
