package wire_test

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"blindcohort/internal/protocol/wire"
)

// newMixedMessage returns a message with runs of small fields between byte strings of many sizes.
func newMixedMessage() wire.Message {
	return wire.Func(func(c *wire.Codec) {
		for size := 0; size < 10_000; size += 511 {
			for index := range size {
				c.Int(&index)
			}
			c.Bytes(new(bytes.Repeat([]byte{byte(size)}, size)))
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
