// Package keyholdertest edits the requests of a real key holder, to make it dishonest in tests and simulations.
package keyholdertest

import (
	"context"
	"io"
	"slices"

	"blindcohort/internal/client"
	"blindcohort/internal/crypto/lattice"
)

// CorruptShares returns a copy of a dealer's request in which the members with the indexes in [start, end)
// cannot decrypt their shares. A request without shares stays as it is.
func CorruptShares(request *client.Request, start, end int) *client.Request {
	if request.Stream == nil {
		return request
	}
	edited, stream := *request, *request.Stream
	// The stream is a count that is shorter than the committee, and then one entry of equal size per member.
	entrySize, countSize := stream.Size/lattice.CommitteeSize, stream.Size%lattice.CommitteeSize
	stream.WriteTo = func(ctx context.Context, writer io.Writer) error {
		corrupter := &corruptingWriter{writer: writer}
		for memberIndex := start; memberIndex < end; memberIndex++ {
			corrupter.offsets = append(corrupter.offsets, countSize+(memberIndex+1)*entrySize-1)
		}
		return request.Stream.WriteTo(ctx, corrupter)
	}
	edited.Stream = &stream
	return &edited
}

// corruptingWriter inverts the bytes at the given ascending offsets.
type corruptingWriter struct {
	writer      io.Writer
	offsets     []int
	writtenSize int
}

func (w *corruptingWriter) Write(data []byte) (int, error) {
	data = slices.Clone(data)
	for ; len(w.offsets) > 0 && w.offsets[0] < w.writtenSize+len(data); w.offsets = w.offsets[1:] {
		data[w.offsets[0]-w.writtenSize] ^= 0xFF
	}
	w.writtenSize += len(data)
	return w.writer.Write(data)
}
