package shard

import (
	"context"
	"errors"
	"slices"
	"sync"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/httpapi"
)

// The coordinator asks all replicas for the descriptor of a summary, and then downloads its encoding once, in ranges.

// maxRetainedSummaryCount covers a round's three summaries and a request of a deposed leader.
const maxRetainedSummaryCount = 4

// summaryCache retains the encodings of the last descriptors that this replica has returned.
type summaryCache struct {
	mutex   sync.Mutex
	entries []encodedSummary // newest first
}

type encodedSummary struct {
	digest   wire.Digest
	encoding []byte
}

func (c *summaryCache) addEncoding(encoding []byte) control.Descriptor {
	descriptor := control.NewDescriptor(encoding)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	others := slices.DeleteFunc(c.entries, func(entry encodedSummary) bool { return entry.digest == descriptor.Digest })
	c.entries = append([]encodedSummary{{descriptor.Digest, encoding}}, others[:min(len(others), maxRetainedSummaryCount-1)]...)
	return descriptor
}

func (c *summaryCache) findEncoding(digest wire.Digest) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.entries {
		if entry.digest == digest {
			return entry.encoding
		}
	}
	return nil
}

// serveDescriptor serves the descriptor of a summary, once this replica has reached phase.
func serveDescriptor[M wire.Message](s *Service, phase protocol.Phase, summarize func(*State, protocol.RoundID) (M, error)) httpapi.Handler {
	return func(ctx context.Context, call *httpapi.Call) error {
		var (
			round   = call.GetRound()
			summary M
		)
		s.publisher.WaitForCursor(ctx, protocol.Cursor{Round: round, Phase: phase})
		err := s.machine.Read(func(state *State) (err error) {
			summary, err = summarize(state, round)
			return err
		})
		if err = errors.Join(call.Err(), err); err != nil {
			return err
		}
		return call.WriteMessage(new(s.summaries.addEncoding(wire.Marshal(summary))))
	}
}

func (s *Service) serveSummaryRange(_ context.Context, call *httpapi.Call) error {
	digest, offset, size := call.GetDigest("digest"), call.GetInt("offset"), call.GetInt("size")
	switch encoding := s.summaries.findEncoding(digest); {
	case call.Err() != nil:
		return call.Err()
	case encoding == nil:
		return protocol.Errorf(protocol.Unavailable, "the replica has no summary with digest %v", digest)
	case size > len(encoding)-offset:
		return protocol.Errorf(protocol.Malformed, "size %d at offset %d exceeds the summary's %d bytes", size, offset, len(encoding))
	default:
		return call.WriteBytes(encoding[offset : offset+size])
	}
}

// summarizeTickets lets the coordinator draw the committee's members while check-in is still open.
func (s *State) summarizeTickets(round protocol.RoundID) (*control.Tickets, error) {
	return new(control.Tickets(s.tickets)), s.getCursor().RequireReached(protocol.Cursor{Round: round, Phase: protocol.PhaseCheckIn})
}
