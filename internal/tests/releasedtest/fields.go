package releasedtest

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"blindcohort/internal/learning/recipe"
)

// Fields names several values for [Release.CheckFields].
type Fields map[string]any

// CheckFields compares value with expected/NAME.txt. Each line of that file is "PATH = VALUE", where
// PATH is a dot-separated list of field names, list indexes and map keys, and "#" is a list's length.
// Fields that the file does not list are not compared, so a type may gain fields.
//
// renames are pairs of an old and a new substring of PATH, for fields that have been renamed or moved.
func (r Release) CheckFields(t testing.TB, name string, value any, renames ...string) {
	t.Helper()
	replacer := strings.NewReplacer(slices.Concat(renames, []string{"undle.Weather", "undle.PublicData"})...)
	for line := range strings.Lines(string(r.ReadFile(t, "expected/"+name+".txt"))) {
		path, expected, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " = ")
		path = replacer.Replace(path)
		if actual := formatValue(r.findValue(reflect.ValueOf(value), path)); actual != expected {
			t.Errorf("%s: %s is %s, expected %s", name, path, actual, expected)
		}
	}
}

// dereference follows pointers and interfaces until one is nil.
func dereference(value reflect.Value) reflect.Value {
	for (value.Kind() == reflect.Pointer || value.Kind() == reflect.Interface) && !value.IsNil() {
		value = value.Elem()
	}
	return value
}

// restoreRecipe converts a recipe to the fields that the release had, and returns any other value unchanged.
func (r Release) restoreRecipe(value reflect.Value) reflect.Value {
	if r == Fifth || value.Type() != reflect.TypeFor[recipe.Recipe]() {
		return value
	}
	if value.CanAddr() { // it may be in an unexported field
		value = reflect.NewAt(value.Type(), value.Addr().UnsafePointer()).Elem()
	}
	current, _ := reflect.TypeAssert[recipe.Recipe](value)
	return reflect.ValueOf(current.ConvertToVersion1())
}

// findValue returns the zero Value if path does not exist.
func (r Release) findValue(value reflect.Value, path string) reflect.Value {
	for step := range strings.SplitSeq(path, ".") {
		switch value = dereference(value); value.Kind() {
		case reflect.Struct:
			value = r.restoreRecipe(value).FieldByName(step)
		case reflect.Map:
			value = value.MapIndex(reflect.ValueOf(step))
		case reflect.Slice, reflect.Array:
			if step == "#" {
				return reflect.ValueOf(value.Len())
			}
			index, err := strconv.Atoi(step)
			if err != nil || index >= value.Len() {
				return reflect.Value{}
			}
			value = value.Index(index)
		default:
			return reflect.Value{}
		}
	}
	return dereference(value)
}

// formatValue formats a scalar or a list of scalars. It calls no String method, since those may change.
func formatValue(value reflect.Value) string {
	switch kind := value.Kind(); {
	case kind == reflect.Invalid:
		return "absent"
	case kind == reflect.Pointer || kind == reflect.Interface:
		return "nil"
	case kind == reflect.Bool:
		return strconv.FormatBool(value.Bool())
	case kind == reflect.String:
		return strconv.Quote(value.String())
	case value.CanInt():
		return strconv.FormatInt(value.Int(), 10)
	case value.CanUint():
		return strconv.FormatUint(value.Uint(), 10)
	case value.CanFloat():
		return strconv.FormatFloat(value.Float(), 'g', -1, value.Type().Bits())
	case kind == reflect.Slice || kind == reflect.Array:
		return formatList(value)
	}
	return "a " + value.Type().String()
}

// formatList abbreviates a long list to its length and a digest of its formatted elements.
func formatList(list reflect.Value) string {
	const maxLiteralCount = 8
	elements := make([]string, list.Len())
	for index := range elements {
		elements[index] = formatValue(list.Index(index))
	}
	text := "[" + strings.Join(elements, " ") + "]"
	if len(elements) <= maxLiteralCount {
		return text
	}
	digest := sha256.Sum256([]byte(text))
	return fmt.Sprintf("%d elements, digest %x", len(elements), digest[:8])
}
