package scenario

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// KeyError reports an unknown or missing key, or an invalid value.
type KeyError struct {
	Line   int    // 0 if unknown
	Key    string // such as "faults[1].progress"; array indexes start at 0
	Value  string // empty if the key is absent
	Reason string
}

func (e *KeyError) Error() string {
	message := e.Key
	if e.Value != "" {
		message += " = " + e.Value
	}
	if e.Line > 0 {
		message = fmt.Sprintf("line %d: %s", e.Line, message)
	}
	return message + ": " + e.Reason
}

// document is the state that the tables of one file share. Only the first
// error is kept; a read that fails returns its default, so callers continue
// without checking.
type document struct {
	lines  map[string]int // by key path
	tables []*table
	err    *KeyError
}

// table reads typed values from one TOML table and records which keys were
// requested, so that all others can be reported as unknown.
type table struct {
	document  *document
	path      string
	values    map[string]any
	knownKeys map[string]bool
}

func (d *document) newTable(path string, values map[string]any) *table {
	t := &table{document: d, path: path, values: values, knownKeys: map[string]bool{}}
	d.tables = append(d.tables, t)
	return t
}

// getError returns the error to report. An unknown key takes precedence,
// because a misspelled key is the usual cause of a missing one.
func (d *document) getError() error {
	for _, t := range d.tables {
		for _, key := range slices.Sorted(maps.Keys(t.values)) {
			if !t.knownKeys[key] {
				known := strings.Join(slices.Sorted(maps.Keys(t.knownKeys)), ", ")
				return t.newError(key, "unknown key; the keys of this table are "+known)
			}
		}
	}
	if d.err != nil {
		return d.err
	}
	return nil
}

func joinPath(path, key string) string {
	if path == "" {
		return key
	}
	return path + "." + key
}

func indexPath(path string, index int) string { return fmt.Sprintf("%s[%d]", path, index) }

func (t *table) newError(key, reason string) *KeyError {
	err := &KeyError{Key: joinPath(t.path, key), Reason: reason, Line: t.document.lines[t.path]}
	if value, ok := t.values[key]; ok {
		err.Line, err.Value = t.document.lines[err.Key], formatValue(value)
	}
	return err
}

func formatValue(value any) string {
	switch value := value.(type) {
	case string:
		return strconv.Quote(value)
	case map[string]any:
		return "{...}"
	case []any:
		const maxElementCount = 8
		var elements []string
		for _, element := range value[:min(len(value), maxElementCount)] {
			elements = append(elements, formatValue(element))
		}
		if len(value) > maxElementCount {
			elements = append(elements, "...")
		}
		return "[" + strings.Join(elements, ", ") + "]"
	}
	return fmt.Sprint(value)
}

// rejectKey records an error for key, unless there is an earlier error.
func (t *table) rejectKey(key, format string, arguments ...any) {
	if t.document.err == nil {
		t.document.err = t.newError(key, fmt.Sprintf(format, arguments...))
	}
}

func (t *table) hasKey(key string) bool {
	t.knownKeys[key] = true
	_, ok := t.values[key]
	return ok
}

func (t *table) requireKeys(keys ...string) {
	for _, key := range keys {
		if !t.hasKey(key) {
			t.rejectKey(key, "required key is missing")
		}
	}
}

// restrictKeys rejects keys unless allowed is true; condition describes it.
func (t *table) restrictKeys(allowed bool, condition string, keys ...string) {
	for _, key := range keys {
		if t.hasKey(key) && !allowed {
			t.rejectKey(key, "applies only with %s", condition)
		}
	}
}

// readTable returns the table at key, which is empty if key is absent.
func (t *table) readTable(key string) *table {
	values, ok := t.values[key].(map[string]any)
	if t.hasKey(key) && !ok {
		t.rejectKey(key, "expected a table")
	}
	return t.document.newTable(joinPath(t.path, key), values)
}

// readTables returns the array of tables at key. A single table counts as an
// array of one.
func (t *table) readTables(key string) []*table {
	if !t.hasKey(key) {
		return nil
	}
	elements, ok := t.values[key].([]any)
	if !ok {
		return []*table{t.readTable(key)}
	}
	var tables []*table
	for index, element := range elements {
		values, ok := element.(map[string]any)
		if !ok {
			t.rejectKey(key, "expected an array of tables")
			break
		}
		tables = append(tables, t.document.newTable(indexPath(joinPath(t.path, key), index), values))
	}
	return tables
}

// valueType converts and validates one TOML value.
type valueType[T any] struct {
	description string // completes "expected ..."
	convert     func(value any) (T, bool)
}

func readValue[T any](t *table, key string, expected valueType[T], defaultValue T) T {
	if !t.hasKey(key) {
		return defaultValue
	}
	value, ok := expected.convert(t.values[key])
	if !ok {
		t.rejectKey(key, "expected %s", expected.description)
		return defaultValue
	}
	return value
}

func readPerRound[T any](t *table, key string, expected valueType[T], roundCount int) PerRound[T] {
	return readValue(t, key, valueType[PerRound[T]]{
		description: fmt.Sprintf("%s, or an array of round_count = %d such values", expected.description, roundCount),
		convert: func(value any) (PerRound[T], bool) {
			if _, isArray := value.([]any); isArray {
				return convertArray(value, expected, roundCount)
			}
			scalar, ok := expected.convert(value)
			return PerRound[T]{scalar}, ok
		},
	}, nil)
}

func convertArray[T any](value any, expected valueType[T], length int) ([]T, bool) {
	elements, ok := value.([]any)
	if !ok || len(elements) != length {
		return nil, false
	}
	result := make([]T, length)
	for index, element := range elements {
		if result[index], ok = expected.convert(element); !ok {
			return nil, false
		}
	}
	return result, true
}

const (
	maxNumber   = 1e9
	maxDuration = 365 * 24 * time.Hour
)

var (
	stringType   = newExactType[string]("a string")
	booleanType  = newExactType[bool]("true or false")
	seedType     = newExactType[int64]("an integer")
	fractionType = newNumberType(0, 1)
	positiveType = newOpenNumberType(0, maxNumber)

	secondsType      = newDurationType(time.Second, 0)
	timeoutType      = newDurationType(time.Second, time.Millisecond)
	millisecondsType = newDurationType(time.Millisecond, 0)
)

func newExactType[T any](description string) valueType[T] {
	return valueType[T]{description, func(value any) (T, bool) {
		result, ok := value.(T)
		return result, ok
	}}
}

func newIntegerType(low, high int) valueType[int] {
	return valueType[int]{fmt.Sprintf("an integer from %d to %d", low, high), func(value any) (int, bool) {
		integer, ok := value.(int64)
		return int(integer), ok && int64(low) <= integer && integer <= int64(high)
	}}
}

// convertNumber returns NaN, which fails every range check, for a non-number.
func convertNumber(value any) float64 {
	switch value := value.(type) {
	case int64:
		return float64(value)
	case float64:
		return value
	}
	return math.NaN()
}

func newNumberType(low, high float64) valueType[float64] {
	return valueType[float64]{fmt.Sprintf("a number from %g to %g", low, high), func(value any) (float64, bool) {
		number := convertNumber(value)
		return number, low <= number && number <= high
	}}
}

func newOpenNumberType(low, high float64) valueType[float64] {
	return valueType[float64]{fmt.Sprintf("a number above %g and below %g", low, high), func(value any) (float64, bool) {
		number := convertNumber(value)
		return number, low < number && number < high
	}}
}

func newDurationType(unit, low time.Duration) valueType[time.Duration] {
	numberType := newNumberType(float64(low)/float64(unit), float64(maxDuration/unit))
	return valueType[time.Duration]{numberType.description, func(value any) (time.Duration, bool) {
		number, ok := numberType.convert(value)
		return time.Duration(math.Round(number * float64(unit))), ok
	}}
}

func newEnumType[T any](values ...T) valueType[T] {
	names := make([]string, len(values))
	for index, value := range values {
		names[index] = fmt.Sprint(value)
	}
	return valueType[T]{"one of " + strings.Join(names, ", "), func(value any) (T, bool) {
		name, _ := value.(string)
		index := slices.Index(names, name)
		return values[max(index, 0)], index >= 0
	}}
}

func newIDRangeType(meterCount int) valueType[IDRange] {
	description := fmt.Sprintf("[start, end] with 0 <= start < end <= %d, the number of meters", meterCount)
	return valueType[IDRange]{description, func(value any) (IDRange, bool) {
		bounds, ok := convertArray(value, newIntegerType(0, meterCount), 2)
		if !ok {
			return IDRange{}, false
		}
		return IDRange{Start: bounds[0], End: bounds[1]}, bounds[0] < bounds[1]
	}}
}

func newRoundRangeType(roundCount int) valueType[[]int] {
	description := fmt.Sprintf("[first, last] with 1 <= first <= last <= round_count = %d", roundCount)
	return valueType[[]int]{description, func(value any) ([]int, bool) {
		bounds, ok := convertArray(value, newIntegerType(1, roundCount), 2)
		return bounds, ok && bounds[0] <= bounds[1]
	}}
}
