package csvfile

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// maxMagnitude keeps sums finite in float32 in every unit.
const maxMagnitude = 1e15

var (
	missingValueNames = []string{"", "-", "--", "\u2013", "\u2014", "?", "nan", "null", "nil", "none", "na", "n/a", "n.a.", "#n/a", "missing", "error", "offline", "unavailable", "unknown"}

	// groupedNumbers matches a number with thousands separators, by decimal mark.
	groupedNumbers = map[byte]*regexp.Regexp{
		'.': regexp.MustCompile(`^[-+]?[1-9]\d{0,2}([,'’ \x{a0}\x{202f}]\d{3})+(\.\d*)?$`),
		',': regexp.MustCompile(`^[-+]?[1-9]\d{0,2}([.'’ \x{a0}\x{202f}]\d{3})+(,\d*)?$`),
	}
)

// NumberParser parses the values of one file. In a value such as 1,234 it takes the mark for a decimal
// mark; CheckDecimalMark fails unless another value, such as 0,234 or 1,5, proves that.
type NumberParser struct {
	mark byte // '.', ',' or 0 before the first value with one
	// isProven means that mark is known to be the decimal mark, and isDeclared that the options say so.
	isProven, isDeclared bool
	// isPointConventional accepts 1.234 without proof, as in a comma-separated file.
	isPointConventional bool
	firstValue          string // the first with a mark
	firstLine           int
	remedy              string
}

// Values of the decimalMark of [NewNumberParser].
const (
	DecimalPoint = "point"
	DecimalComma = "comma"
)

// NewNumberParser returns the parser of a file with the separator. decimalMark may be empty. An error
// about the decimal mark ends with remedy.
func NewNumberParser(decimalMark string, separator rune, remedy string) NumberParser {
	switch decimalMark {
	case DecimalPoint:
		return NumberParser{mark: '.', isProven: true, isDeclared: true, remedy: remedy}
	case DecimalComma:
		return NumberParser{mark: ',', isProven: true, isDeclared: true, remedy: remedy}
	}
	return NumberParser{isPointConventional: separator == ',', remedy: remedy}
}

// CheckDecimalMark fails if the values so far leave the decimal mark ambiguous.
func (p *NumberParser) CheckDecimalMark() error {
	if p.mark == 0 || p.isProven {
		return nil
	}
	return fmt.Errorf("line %d: %q in the value %q may be a decimal mark or a thousands separator; %s", p.firstLine, p.mark, p.firstValue, p.remedy)
}

// Parse returns NaN for a missing value.
func (p *NumberParser) Parse(text string, line int) (float64, error) {
	if magnitude, hasMinusSign := strings.CutPrefix(text, "\u2212"); hasMinusSign {
		text = "-" + magnitude
	}
	if (text == "" || !isDigit(text[len(text)-1])) && slices.Contains(missingValueNames, strings.ToLower(text)) {
		return math.NaN(), nil
	}
	if err := p.observeMark(text, line); err != nil {
		return 0, err
	}
	plain := text
	if p.mark == ',' {
		plain = strings.Replace(text, ",", ".", 1)
	}
	value, isValid := ParseDecimal(plain)
	if isValid && (p.mark != ',' || !strings.Contains(text, ".")) {
		return value, nil
	}
	if value, isValid = p.parseGrouped(text); isValid {
		return value, nil
	}
	return 0, fmt.Errorf("the value %.40q is not a number of magnitude below %g; check the column, or %s", text, maxMagnitude, p.remedy)
}

// observeMark takes the last point or comma of text as its decimal mark.
func (p *NumberParser) observeMark(text string, line int) error {
	if p.isDeclared {
		return nil
	}
	index := max(strings.LastIndexByte(text, '.'), strings.LastIndexByte(text, ','))
	if index < 0 {
		return nil
	}
	if p.mark == 0 {
		p.mark, p.firstValue, p.firstLine = text[index], text, line
	}
	if text[index] != p.mark {
		return fmt.Errorf("the value %.40q and the value %.40q of line %d have different decimal marks; %s", text, p.firstValue, p.firstLine, p.remedy)
	}
	if !p.isProven {
		integer, fraction := strings.TrimLeft(text[:index], "+-"), text[index+1:]
		mayBeGrouped := len(fraction) == 3 && integer != "" && len(integer) <= 3 && integer[0] != '0'
		p.isProven = !mayBeGrouped || p.mark == '.' && p.isPointConventional
	}
	return nil
}

func (p *NumberParser) parseGrouped(text string) (value float64, isValid bool) {
	mark := p.mark
	if mark == 0 {
		mark = '.'
	}
	if !groupedNumbers[mark].MatchString(text) {
		return 0, false
	}
	return ParseDecimal(strings.Map(func(r rune) rune {
		switch {
		case r == rune(mark):
			return '.'
		case r == '-' || r >= '0' && r <= '9':
			return r
		}
		return -1
	}, text))
}

// ParseDecimal parses a finite number with a decimal point.
func ParseDecimal(text string) (value float64, isValid bool) {
	value, err := strconv.ParseFloat(text, 64)
	return value, err == nil && math.Abs(value) < maxMagnitude && strings.IndexByte(text, '_') < 0
}

// integerPattern matches an integer with thousands separators or with a fraction of zero.
var integerPattern = regexp.MustCompile(`^(?:([1-9]\d{0,2}(?:[.,'’ \x{a0}\x{202f}]\d{3})+)|(\d+))(?:[.,]00?)?$`)

// ParseUint32 parses an integer, also as a spreadsheet formats it: 12,345 or 7.0. It refuses 12,000,
// which may be 12, and 1E+05, which may be rounded.
func ParseUint32(text string) (value uint32, isValid bool) {
	parsed, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		match := integerPattern.FindStringSubmatch(text)
		if match == nil || len(text) <= len("999,000") && (strings.HasSuffix(text, ",000") || strings.HasSuffix(text, ".000")) {
			return 0, false
		}
		parsed, err = strconv.ParseUint(NormalizeName(match[1]+match[2]), 10, 32)
	}
	return uint32(parsed), err == nil
}
