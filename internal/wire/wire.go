// Package wire is the binary encoding of every message and stored record.
//
// A type describes its format once, in a Code method that passes each field to a [Codec]. The same
// method then serves [Marshal] and [Unmarshal]. The encoding is canonical, so encoded values can be
// hashed and signed:
//
//	integer       fixed width, big endian
//	float         IEEE 754 bits, big endian
//	bool          one byte, 0 or 1
//	fixed bytes   the bytes
//	bytes, string uint32 length, then the bytes
//	list          uint32 element count, then the elements
//	optional      bool, then the value if true
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Message is a value with a binary format.
type Message interface {
	// Code passes every field to c in wire order. It must not write to the value when encoding.
	Code(c *Codec)
}

// Pointer constrains P to a *T that is a [Message].
type Pointer[T any] interface {
	*T
	Message
}

// Codec encodes or decodes fields. After the first decoding error all methods do nothing.
type Codec struct {
	buffer   []byte // the output so far, or the unread input
	decoding bool
	err      error
}

// Marshal returns the encoding of message.
func Marshal(message Message) []byte { return Append(nil, message) }

// Append appends the encoding of message to buffer.
func Append(buffer []byte, message Message) []byte {
	c := Codec{buffer: buffer}
	message.Code(&c)
	return c.buffer
}

// Unmarshal decodes all of data into message. Decoded byte slices alias data.
func Unmarshal(data []byte, message Message) error {
	rest, err := UnmarshalPrefix(data, message)
	if err == nil && len(rest) > 0 {
		return fmt.Errorf("%w: %d trailing bytes after %T", ErrMalformed, len(rest), message)
	}
	return err
}

// UnmarshalPrefix decodes the start of data into message and returns the remaining bytes.
func UnmarshalPrefix(data []byte, message Message) ([]byte, error) {
	c := Codec{buffer: data, decoding: true}
	message.Code(&c)
	if c.err != nil {
		return nil, fmt.Errorf("%w: %T: %w", ErrMalformed, message, c.err)
	}
	return c.buffer, nil
}

// Func adapts a function to [Message].
type Func func(c *Codec)

// Code calls f.
func (f Func) Code(c *Codec) { f(c) }

// IsDecoding reports whether c reads fields rather than writes them.
func (c *Codec) IsDecoding() bool { return c.decoding }

// Failf records a decoding error, unless there already is one.
func (c *Codec) Failf(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, arguments...)
	}
}

// consume returns the next size bytes of input, or false after an error.
func (c *Codec) consume(size int) ([]byte, bool) {
	if size > len(c.buffer) {
		c.Failf("truncated: field has %d bytes, input has %d left", size, len(c.buffer))
	}
	if c.err != nil {
		return nil, false
	}
	field := c.buffer[:size:size]
	c.buffer = c.buffer[size:]
	return field, true
}

// Version codes a one-byte format version and rejects any other value.
func (c *Codec) Version(version uint8) {
	actual := version
	Uint8(c, &actual)
	if actual != version {
		c.Failf("format version is %d, this build supports %d", actual, version)
	}
}

// Uint8 codes one byte.
func Uint8[T ~uint8](c *Codec, value *T) {
	if !c.decoding {
		c.buffer = append(c.buffer, uint8(*value))
	} else if field, ok := c.consume(1); ok {
		*value = T(field[0])
	}
}

// Uint32 codes four bytes.
func Uint32[T ~uint32 | ~int32](c *Codec, value *T) {
	if !c.decoding {
		c.buffer = binary.BigEndian.AppendUint32(c.buffer, uint32(*value))
	} else if field, ok := c.consume(4); ok {
		*value = T(binary.BigEndian.Uint32(field))
	}
}

// Uint64 codes eight bytes.
func Uint64[T ~uint64 | ~int64](c *Codec, value *T) {
	if !c.decoding {
		c.buffer = binary.BigEndian.AppendUint64(c.buffer, uint64(*value))
	} else if field, ok := c.consume(8); ok {
		*value = T(binary.BigEndian.Uint64(field))
	}
}

// Int codes an integer in [0, 2^31) as four bytes.
func (c *Codec) Int(value *int) {
	encoded := int32(*value)
	Uint32(c, &encoded)
	if encoded < 0 {
		c.Failf("integer %d is out of range", uint32(encoded))
	} else if c.decoding {
		*value = int(encoded)
	}
}

// Bool codes one byte that is 0 or 1.
func (c *Codec) Bool(value *bool) {
	var encoded uint8
	if *value {
		encoded = 1
	}
	Uint8(c, &encoded)
	if encoded > 1 {
		c.Failf("boolean has value %d", encoded)
	} else if c.decoding {
		*value = encoded == 1
	}
}

// Float32 codes four bytes.
func (c *Codec) Float32(value *float32) {
	bits := math.Float32bits(*value)
	Uint32(c, &bits)
	if c.decoding {
		*value = math.Float32frombits(bits)
	}
}

// Float64 codes eight bytes.
func (c *Codec) Float64(value *float64) {
	bits := math.Float64bits(*value)
	Uint64(c, &bits)
	if c.decoding {
		*value = math.Float64frombits(bits)
	}
}

// Fixed codes exactly len(value) bytes.
func (c *Codec) Fixed(value []byte) {
	if !c.decoding {
		c.buffer = append(c.buffer, value...)
	} else if field, ok := c.consume(len(value)); ok {
		copy(value, field)
	}
}

// Bytes codes a length-prefixed byte string. A decoded value aliases the input; an empty one is nil.
func (c *Codec) Bytes(value *[]byte) {
	size := len(*value)
	c.Int(&size)
	if !c.decoding {
		c.buffer = append(c.buffer, *value...)
	} else if field, ok := c.consume(size); ok && size > 0 {
		*value = field
	} else {
		*value = nil
	}
}

// String codes a length-prefixed string.
func (c *Codec) String(value *string) {
	encoded := []byte(*value)
	c.Bytes(&encoded)
	if c.decoding {
		*value = string(encoded)
	}
}

// ListFunc codes a list whose elements are coded by codeElement, each as at least one byte. The
// list grows as elements are decoded, so a false element count allocates nothing.
func ListFunc[T any](c *Codec, list *[]T, codeElement func(*Codec, *T)) {
	count := len(*list)
	c.Int(&count)
	if c.decoding {
		*list = nil
	}
	for index := 0; index < count && c.err == nil; index++ {
		if c.decoding {
			*list = append(*list, *new(T))
		}
		codeElement(c, &(*list)[index])
	}
}

// List codes a list of messages.
func List[T any, P Pointer[T]](c *Codec, list *[]T) {
	ListFunc(c, list, func(c *Codec, element *T) { P(element).Code(c) })
}

// Optional codes a message that may be nil.
func Optional[T any, P Pointer[T]](c *Codec, value **T) {
	present := *value != nil
	c.Bool(&present)
	if c.decoding {
		*value = nil
		if present {
			*value = new(T)
		}
	}
	if present {
		P(*value).Code(c)
	}
}
