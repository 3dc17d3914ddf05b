package vectors

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the files in testdata/vectors")

const vectorDirectory = "../../../testdata/vectors"

// object is a JSON object. Its values are converted by toJSON.
type object = map[string]any

func TestVectors(t *testing.T) {
	f := newFixture(t)
	for name, generate := range map[string]func(*testing.T) object{
		"messages":   f.generateMessages,
		"identity":   f.generateIdentity,
		"tasks":      f.generateTasks,
		"sample":     f.generateSample,
		"parameters": f.generateParameters,
		"primitives": f.generatePrimitives,
		"learning":   f.generateLearning,
		"round":      f.generateRound,
		"encryption": f.generateEncryption,
		"inclusion":  f.generateInclusion,
		"proof":      f.generateProof,
		"counts":     generateCounts,
	} {
		t.Run(name, func(t *testing.T) {
			actual, path := marshalVectors(t, generate(t)), filepath.Join(vectorDirectory, name+".json")
			if *shouldUpdate && !t.Failed() {
				requireNoError(t, os.WriteFile(path, actual, 0o644))
			}
			expected, err := os.ReadFile(path)
			requireNoError(t, err)
			if !bytes.Equal(actual, expected) {
				offset := countCommonPrefix(actual, expected)
				t.Errorf("%s differs from the product at line %d; if the change is deliberate, revise docs/spec/wire and run this test with -update",
					path, bytes.Count(expected[:offset], []byte("\n"))+1)
			}
		})
	}
}

var (
	numberArrayPattern  = regexp.MustCompile(`\[[-+.,e\d\s]+\]`)
	wordBoundaryPattern = regexp.MustCompile(`([a-z\d])([A-Z])|([A-Z])([A-Z][a-z]{2})`)
)

// marshalVectors returns indented JSON in which an array of numbers takes one line.
func marshalVectors(t *testing.T, content object) []byte {
	encoded, err := json.MarshalIndent(toJSON(reflect.ValueOf(content)), "", "  ")
	requireNoError(t, err)
	removeSpace := func(array []byte) []byte { return bytes.Join(bytes.Fields(array), nil) }
	return append(numberArrayPattern.ReplaceAllFunc(encoded, removeSpace), '\n')
}

// toJSON applies the conventions of the vectors: byte strings in hexadecimal, 64-bit integers as
// decimal strings, and field names in snake case.
func toJSON(value reflect.Value) any {
	switch value.Kind() {
	case reflect.Invalid:
		return nil
	case reflect.Interface, reflect.Pointer:
		return toJSON(value.Elem())
	case reflect.Int64:
		return strconv.FormatInt(value.Int(), 10)
	case reflect.Uint64:
		return strconv.FormatUint(value.Uint(), 10)
	case reflect.Float32:
		return value.Float() // exact as a binary64
	case reflect.Array, reflect.Slice:
		return convertList(value)
	case reflect.Map:
		converted := object{}
		for key, element := range value.Seq2() {
			converted[key.String()] = toJSON(element)
		}
		return converted
	case reflect.Struct:
		converted := object{}
		for _, field := range reflect.VisibleFields(value.Type()) {
			if field.IsExported() && !field.Anonymous {
				name := strings.ToLower(wordBoundaryPattern.ReplaceAllString(field.Name, "${1}${3}_${2}${4}"))
				converted[name] = toJSON(value.FieldByIndex(field.Index))
			}
		}
		return converted
	default:
		return value.Interface()
	}
}

func convertList(list reflect.Value) any {
	if list.Type().Elem().Kind() == reflect.Uint8 {
		data := make([]byte, list.Len())
		reflect.Copy(reflect.ValueOf(data), list)
		return hex.EncodeToString(data)
	}
	converted := make([]any, list.Len())
	for index := range converted {
		converted[index] = toJSON(list.Index(index))
	}
	return converted
}

// summarizeVector describes a long vector of integers by its first elements and a hash of all.
func summarizeVector[T any](values []T) object {
	hash, first := sha256.New(), make([]string, 4)
	for _, value := range values {
		fmt.Fprintln(hash, value)
	}
	for index := range first {
		first[index] = fmt.Sprint(values[index])
	}
	return object{"first": first, "sha256": hash.Sum(nil)}
}

// describeEdit returns the shortest splice that turns original into modified.
func describeEdit(original, modified []byte) object {
	offset := countCommonPrefix(original, modified)
	removed, inserted := original[offset:], modified[offset:]
	for len(removed) > 0 && len(inserted) > 0 && removed[len(removed)-1] == inserted[len(inserted)-1] {
		removed, inserted = removed[:len(removed)-1], inserted[:len(inserted)-1]
	}
	return object{"offset": offset, "remove_count": len(removed), "insert": inserted}
}

func countCommonPrefix(left, right []byte) (size int) {
	for size < min(len(left), len(right)) && left[size] == right[size] {
		size++
	}
	return size
}

// declareInvalid completes an invalid case, given the product's verdict on it. The error must contain
// expectedCause, so that the case fails for the reason that its name gives.
func declareInvalid(t *testing.T, name string, err error, expectedCause string, fields object) object {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedCause) {
		t.Errorf("case %q: error is %v, expected one that contains %q", name, err, expectedCause)
	}
	fields["name"], fields["valid"] = name, false
	return fields
}

// declareValid completes a valid case, given the product's verdict on it.
func declareValid(t *testing.T, name string, err error, fields object) object {
	t.Helper()
	if err != nil {
		t.Errorf("case %q: %v", name, err)
	}
	fields["name"], fields["valid"] = name, true
	return fields
}

// replaceByte returns a copy of data with value at offset.
func replaceByte(data []byte, offset int, value byte) []byte {
	modified := bytes.Clone(data)
	modified[offset] = value
	return modified
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
