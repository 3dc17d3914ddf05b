// Package tomlfile decodes TOML files that people edit. It skips a byte order mark, and its errors name
// the line.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/pelletier/go-toml/v2"
)

// Decode stores the document data in target.
func Decode(data []byte, target any) error { return locateError(newDecoder(data).Decode(target)) }

// DecodeStrict is like [Decode], but refuses a key for which target has no field.
func DecodeStrict(data []byte, target any) error {
	return locateError(newDecoder(data).DisallowUnknownFields().Decode(target))
}

// TrimByteOrderMark returns data without the mark that Windows editors write at the start of a file.
func TrimByteOrderMark(data []byte) []byte { return bytes.TrimPrefix(data, []byte("\uFEFF")) }

func newDecoder(data []byte) *toml.Decoder {
	return toml.NewDecoder(bytes.NewReader(TrimByteOrderMark(data)))
}

func locateError(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := &unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("line %d: key %q is unknown", line, first.Key()[len(first.Key())-1])
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := invalid.Position()
		return fmt.Errorf("line %d, column %d: %w", line, column, err)
	}
	return err
}
