package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"

	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica/core"
)

const (
	// protocolVersion rises with each release that adds a command, so that no replica receives one that it cannot apply.
	protocolVersion = 6
	maxFrameSize    = 4 << 20
	// maxCommandBytes limits the commands of one message: a full batch plus the largest command.
	maxCommandBytes = 2 * core.MaxCommandSize
	// bufferSize is that of a connection's buffer. Larger payloads bypass it.
	bufferSize = 16 << 10
)

// padding is never written to.
var padding [unitSize]byte

// hello is the first frame on a connection.
type hello struct {
	group    string
	from, to uint64
	address  string // the sender's, for a recipient whose membership does not list it
	isBulk   bool
}

func (h *hello) Code(c *wire.Codec) {
	version := uint8(protocolVersion)
	if wire.Uint8(c, &version); version != protocolVersion {
		c.Failf("the peer speaks replication version %d, and this server version %d: upgrade blindcohort on the older of the two", version, protocolVersion)
	}
	c.String(&h.group)
	wire.Uint64(c, &h.from)
	wire.Uint64(c, &h.to)
	c.String(&h.address)
	c.Bool(&h.isBulk)
}

// encoder writes frames. Its writer retains the first error, which flush returns.
type encoder struct {
	writer  *bufio.Writer
	scratch []byte
}

func newEncoder(writer io.Writer) *encoder {
	return &encoder{writer: bufio.NewWriterSize(writer, bufferSize)}
}

func (e *encoder) writeFrame(content wire.Message) {
	e.scratch = wire.Append(append(e.scratch[:0], 0, 0, 0, 0), content)
	binary.BigEndian.PutUint32(e.scratch, uint32(len(e.scratch)-4))
	_, _ = e.writer.Write(e.scratch)
}

// writeMessage writes a frame and then the payloads whose sizes it gives.
func (e *encoder) writeMessage(message *core.Message) {
	e.writeFrame(message)
	for index := range message.Entries {
		if entry := &message.Entries[index]; message.CarriesCommand(entry) {
			_, _ = e.writer.Write(entry.Command)
		}
	}
	if message.Snapshot != nil {
		_, _ = e.writer.Write(message.Snapshot.Data)
	}
	for size := int(message.PaddingSize); size > 0; size -= len(padding) {
		_, _ = e.writer.Write(padding[:min(size, len(padding))])
	}
}

func (e *encoder) flush() error { return e.writer.Flush() }

func readBytes(reader io.Reader, size int) ([]byte, error) {
	data := make([]byte, size)
	_, err := io.ReadFull(reader, data)
	return data, err
}

func readFrame(reader io.Reader, content wire.Message) error {
	prefix, err := readBytes(reader, 4)
	if err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(prefix)
	if size > maxFrameSize {
		return fmt.Errorf("%w: frame size %d exceeds %d", wire.ErrMalformed, size, maxFrameSize)
	}
	frame, err := readBytes(reader, int(size))
	if err != nil {
		return err
	}
	return wire.Unmarshal(frame, content)
}

// countingReader adds the bytes that it reads to count.
type countingReader struct {
	io.Reader
	count *atomic.Uint64
}

func (r countingReader) Read(buffer []byte) (int, error) {
	size, err := r.Reader.Read(buffer)
	r.count.Add(uint64(size))
	return size, err
}

// readMessage gives each command its own allocation, so that each can be freed separately. It adds
// the bytes of commands and snapshots to payloadCount while they arrive.
func readMessage(reader io.Reader, payloadCount *atomic.Uint64) (message core.Message, err error) {
	if err := readFrame(reader, &message); err != nil {
		return message, err
	}
	if message.PaddingSize > 0 {
		_, err = io.CopyN(io.Discard, reader, int64(message.PaddingSize))
		return message, err
	}
	reader = countingReader{reader, payloadCount}
	commandBytes := 0
	for index := range message.Entries {
		entry := &message.Entries[index]
		if commandBytes += entry.Size; commandBytes > maxCommandBytes {
			return message, fmt.Errorf("%w: the commands of a message exceed %d bytes", wire.ErrMalformed, maxCommandBytes)
		}
		if message.CarriesCommand(entry) {
			if entry.Command, err = readBytes(reader, entry.Size); err != nil {
				return message, err
			}
		}
	}
	if snapshot := message.Snapshot; snapshot != nil {
		snapshot.Data, err = readBytes(reader, snapshot.Size)
	}
	return message, err
}
