package wire_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"blindcohort/internal/protocol/wire"
)

// newMixedMessage returns a message with runs of small fields between byte strings of many sizes.
func newMixedMessage() wire.Message {
	return wire.Func(func(c *wire.Codec) {
		for size := 0; size < 40_000; size += 2047 {
			for index := range size {
				c.Int(&index)
			}
			c.Bytes(new(bytes.Repeat([]byte{byte(size)}, size)))
			c.Fixed(bytes.Repeat([]byte{byte(size)}, size))
			c.Float32s(new(slices.Repeat([]float32{float32(size)}, size)))
		}
	})
}

func TestWriteMatchesMarshal(t *testing.T) {
	var output bytes.Buffer
	if err := wire.Write(&output, newMixedMessage()); err != nil || !bytes.Equal(output.Bytes(), wire.Marshal(newMixedMessage())) {
		t.Errorf("Write returned %v and %d bytes, expected the result of Marshal", err, output.Len())
	}
}

func TestWriteReturnsTheErrorOfItsWriter(t *testing.T) {
	reader, writer := io.Pipe()
	_ = reader.Close()
	if err := wire.Write(writer, newMixedMessage()); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("Write returned %v, expected %v", err, io.ErrClosedPipe)
	}
}

func TestMeasureSizeMatchesMarshal(t *testing.T) {
	if size, expected := wire.MeasureSize(newMixedMessage()), len(wire.Marshal(newMixedMessage())); size != expected {
		t.Errorf("MeasureSize returned %d, expected %d", size, expected)
	}
}

func TestFloat32sMatchesAListOfFloat32(t *testing.T) {
	values := make([]float32, 10_000)
	for index := range values {
		values[index] = float32(index) / 7
	}
	encoded := wire.Marshal(wire.Func(func(c *wire.Codec) { c.Float32s(&values) }))
	if !bytes.Equal(encoded, wire.Marshal(wire.Func(func(c *wire.Codec) { wire.ListFunc(c, &values, (*wire.Codec).Float32) }))) {
		t.Error("the encodings differ")
	}
}
