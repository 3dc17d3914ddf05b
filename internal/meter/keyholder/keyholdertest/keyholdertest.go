// Package keyholdertest edits the requests of a real key holder, to make it dishonest in tests and simulations.
package keyholdertest

import (
	"context"
	"io"
	"slices"

	"blindcohort/internal/protocol/client"
)

// CorruptShares returns a copy of a dealer's request in which the members with the indexes in [start, end)
// cannot decrypt their shares. A request without shares stays as it is.
func CorruptShares(request *client.Request, start, end int) *client.Request {
	if request.Stream == nil {
		return request
	}
	edited, stream := *request, *request.Stream
	stream.WriteTo = func(ctx context.Context, writer io.Writer) error {
		return request.Stream.WriteTo(ctx, &corruptingWriter{writer: writer, start: start, end: end})
	}
	edited.Stream = &stream
	return &edited
}

// corruptingWriter relies on the dealer calling Write once per member. It inverts the last byte of a share.
type corruptingWriter struct {
	writer                  io.Writer
	start, end, memberIndex int
}

func (w *corruptingWriter) Write(data []byte) (int, error) {
	if w.start <= w.memberIndex && w.memberIndex < w.end {
		data = slices.Clone(data)
		data[len(data)-1] ^= 0xFF
	}
	w.memberIndex++
	return w.writer.Write(data)
}
