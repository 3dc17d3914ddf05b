package readings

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
	missingValueNames = []string{"", "-", "nan", "null", "na", "n/a", "#n/a", "none"}

	// groupedNumbers matches a number with thousands separators, by decimal mark.
	groupedNumbers = map[byte]*regexp.Regexp{
		'.': regexp.MustCompile(`^[-+]?[1-9]\d{0,2}([,' \x{a0}\x{202f}]\d{3})+(\.\d*)?$`),
		',': regexp.MustCompile(`^[-+]?[1-9]\d{0,2}([.' \x{a0}\x{202f}]\d{3})+(,\d*)?$`),
	}
)

// numberParser parses the values of one file. In a value such as 1,234 it takes the mark for a decimal
// mark; checkDecimalMark fails unless another value, such as 0,234 or 1,5, proves that.
type numberParser struct {
	mark byte // '.', ',' or 0 before the first value with one
	// isProven means that mark is known to be the decimal mark, and isDeclared that the options say so.
	isProven, isDeclared bool
	// isPointConventional accepts 1.234 without proof, as in a comma-separated file.
	isPointConventional bool
	firstValue          string // the first with a mark
	firstLine           int
}

func newNumberParser(decimalMark string, separator rune) numberParser {
	switch decimalMark {
	case DecimalPoint:
		return numberParser{mark: '.', isProven: true, isDeclared: true}
	case DecimalComma:
		return numberParser{mark: ',', isProven: true, isDeclared: true}
	}
	return numberParser{isPointConventional: separator == ','}
}

func (p *numberParser) checkDecimalMark() error {
	if p.mark == 0 || p.isProven {
		return nil
	}
	return fmt.Errorf("line %d: %q in the value %q may be a decimal mark or a thousands separator; pass --decimal-mark point or comma", p.firstLine, p.mark, p.firstValue)
}

// parse returns NaN for a missing value.
func (p *numberParser) parse(text string, line int) (float64, error) {
	if magnitude, hasMinusSign := strings.CutPrefix(text, "\u2212"); hasMinusSign {
		text = "-" + magnitude
	}
	if err := p.observeMark(text, line); err != nil {
		return 0, err
	}
	plain := text
	if p.mark == ',' {
		plain = strings.Replace(text, ",", ".", 1)
	}
	value, isValid := parseDecimal(plain)
	if isValid && (p.mark != ',' || !strings.Contains(text, ".")) {
		return value, nil
	}
	if slices.Contains(missingValueNames, strings.ToLower(text)) {
		return math.NaN(), nil
	}
	if value, isValid = p.parseGrouped(text); isValid {
		return value, nil
	}
	return 0, fmt.Errorf("the value %.40q is not a number of magnitude below %g; check the column, and --decimal-mark", text, maxMagnitude)
}

// observeMark takes the last point or comma of text as its decimal mark.
func (p *numberParser) observeMark(text string, line int) error {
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
		return fmt.Errorf("the value %.40q and the value %.40q of line %d have different decimal marks; pass --decimal-mark point or comma", text, p.firstValue, p.firstLine)
	}
	if !p.isProven {
		integer, fraction := strings.TrimLeft(text[:index], "+-"), text[index+1:]
		mayBeGrouped := len(fraction) == 3 && integer != "" && len(integer) <= 3 && integer[0] != '0'
		p.isProven = !mayBeGrouped || p.mark == '.' && p.isPointConventional
	}
	return nil
}

func (p *numberParser) parseGrouped(text string) (value float64, isValid bool) {
	mark := p.mark
	if mark == 0 {
		mark = '.'
	}
	if !groupedNumbers[mark].MatchString(text) {
		return 0, false
	}
	return parseDecimal(strings.Map(func(r rune) rune {
		switch {
		case r == rune(mark):
			return '.'
		case r == '-' || r >= '0' && r <= '9':
			return r
		}
		return -1
	}, text))
}

// parseDecimal parses a finite number with a decimal point.
func parseDecimal(text string) (value float64, isValid bool) {
	value, err := strconv.ParseFloat(text, 64)
	return value, err == nil && math.Abs(value) < maxMagnitude && strings.IndexByte(text, '_') < 0
}
