package checker

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"
)

const (
	// excerptLength is the number of elements of a secret from which needles are made.
	excerptLength = 48
	// minDistinctByteCount excludes needles, such as runs of zeros, that public data could contain.
	minDistinctByteCount = 6
)

// newSecretScanner returns a scanner for the run's secrets and controls, and the number of secrets' needles.
func newSecretScanner(r *run) (result *scanner, needleCount int) {
	result = newScanner()
	for _, part := range r.parts {
		for _, control := range part.controls {
			result.add(control)
		}
		for _, s := range part.secrets {
			for name, encodings := range encodeSecret(s) {
				description := fmt.Sprintf("the %s of meter %d in round %v", name, s.meterID, s.roundID)
				for _, encoding := range encodings {
					if len(encoding) >= needleSize && countDistinctBytes(encoding[:needleSize]) >= minDistinctByteCount {
						result.add(&needle{content: encoding[:needleSize], description: description})
						needleCount++
					}
				}
			}
		}
	}
	return result, needleCount
}

// encodeSecret returns, for each field, the forms in which a program would write excerpts of it.
func encodeSecret(s secret) map[string][][]byte {
	encodings := map[string][][]byte{
		"readings":         encodeFloats(s.Readings),
		"update":           encodeFloats(s.Update),
		"quantized update": encodeIntegers(s.Quantized),
		"key holder seed":  encodeBytes(s.KeyHolderSeed),
		"key share":        encodeBytes(s.KeyShare[len(s.KeyShare)/2:]), // An earlier release recorded a header first.
	}
	for _, values := range s.Noised {
		encodings["noised update"] = append(encodings["noised update"], encodeIntegers(values)...)
	}
	return encodings
}

// listExcerpts returns the start, the middle and the end of values.
func listExcerpts[T any](values []T) [][]T {
	if len(values) <= excerptLength {
		return [][]T{values}
	}
	last := len(values) - excerptLength
	return [][]T{values[:excerptLength], values[last/2:][:excerptLength], values[last:]}
}

func encodeFloats(values []float32) (encodings [][]byte) {
	for _, excerpt := range listExcerpts(values) {
		encodings = append(encodings, encodeBinary[float32](excerpt)...)
		encodings = append(encodings, encodeBinary[float64](excerpt)...)
		encodings = append(encodings, encodeText(excerpt)...)
	}
	return encodings
}

func encodeIntegers(values []int32) (encodings [][]byte) {
	for _, excerpt := range listExcerpts(values) {
		encodings = append(encodings, encodeBinary[int8](excerpt)[0])
		encodings = append(encodings, encodeBinary[int16](excerpt)...)
		encodings = append(encodings, encodeBinary[int32](excerpt)...)
		encodings = append(encodings, encodeText(excerpt)...)
	}
	return encodings
}

func encodeBytes(content []byte) [][]byte {
	encodings := [][]byte{content, hex.AppendEncode(nil, content)}
	for alignment := range min(3, len(content)) {
		encodings = append(encodings, base64.StdEncoding.AppendEncode(nil, content[alignment:]))
	}
	return append(encodings, encodeText(content[:min(len(content), excerptLength)])...)
}

// encodeBinary returns values as an array of Element, in both byte orders.
func encodeBinary[Element int8 | int16 | int32 | float32 | float64, T int32 | float32](values []T) [][]byte {
	converted := make([]Element, len(values))
	for index, value := range values {
		converted[index] = Element(value)
	}
	little, _ := binary.Append(nil, binary.LittleEndian, converted) // fails only for types of variable size
	big, _ := binary.Append(nil, binary.BigEndian, converted)
	return [][]byte{little, big}
}

// encodeText returns values in decimal, separated as by fmt and as by JSON or CSV.
func encodeText[T any](values []T) [][]byte {
	text := strings.Trim(fmt.Sprint(values), "[]")
	return [][]byte{[]byte(text), []byte(strings.ReplaceAll(text, " ", ","))}
}
