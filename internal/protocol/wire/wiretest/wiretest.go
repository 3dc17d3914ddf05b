// Package wiretest tests and fuzzes implementations of [wire.Message].
package wiretest

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"

	"blindcohort/internal/protocol/wire"
)

// Fuzz checks that the decoders of the samples' types never panic and accept only canonical encodings.
//
// Each sample is a pointer. Its exported fields that are zero get arbitrary values first, and it must
// then survive a round trip, which shows that its Code method omits no field.
func Fuzz(f *testing.F, samples ...wire.Message) {
	newMessage := func(index int) wire.Message {
		message, _ := reflect.TypeAssert[wire.Message](reflect.New(reflect.TypeOf(samples[index]).Elem()))
		return message
	}
	for index, sample := range samples {
		Fill(sample)
		encoded, decoded := wire.Marshal(sample), newMessage(index)
		if err := wire.Unmarshal(encoded, decoded); err != nil || !reflect.DeepEqual(decoded, sample) {
			f.Fatalf("%T changed in a round trip, with error %v:\n%+v\n%+v", sample, err, sample, decoded)
		}
		f.Add(uint8(index), encoded)
		f.Add(uint8(index), encoded[:len(encoded)-1])
	}
	f.Fuzz(func(t *testing.T, index uint8, data []byte) {
		message := newMessage(int(index) % len(samples))
		if err := wire.Unmarshal(data, message); err != nil {
			if !errors.Is(err, wire.ErrMalformed) {
				t.Fatalf("%T: error %q does not wrap ErrMalformed", message, err)
			}
		} else if encoded := wire.Marshal(message); !bytes.Equal(encoded, data) {
			t.Fatalf("%T accepted %x, but its canonical encoding is %x", message, data, encoded)
		}
	})
}

// Fill gives every exported field of *pointer that is zero a small value that is not. It leaves
// fields named IsVersion1, IsVersion2 and so on alone, because an older format lacks some of the other fields.
func Fill(pointer any) {
	var counter uint8
	fillValue(reflect.ValueOf(pointer).Elem(), &counter)
}

func fillValue(value reflect.Value, counter *uint8) {
	*counter = *counter%97 + 1
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			field, declaration := value.Field(index), value.Type().Field(index)
			if field.IsZero() && (field.CanSet() || declaration.Anonymous) && !strings.HasPrefix(declaration.Name, "IsVersion") {
				fillValue(field, counter)
			}
		}
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem(), counter)
	case reflect.Slice, reflect.Array:
		if value.Kind() == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		}
		for index := range value.Len() {
			fillValue(value.Index(index), counter)
		}
	case reflect.Bool:
		value.SetBool(true)
	default: // a number or a string
		value.Set(reflect.ValueOf(*counter).Convert(value.Type()))
	}
}
