package coordinator

import (
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// orderedRequest is an [operatorRequest] that applies only directly after the request PreviousID. A delayed
// request whose sender has given up therefore cannot undo a later one. A sender that still waits repeats it
// with the new predecessor.
type orderedRequest struct {
	operatorRequest
	PreviousID uint64
}

func (o *orderedRequest) Code(c *wire.Codec) {
	o.operatorRequest.Code(c)
	wire.Uint64(c, &o.PreviousID)
}

func (o *orderedRequest) Apply(s *State, entry []byte) error {
	if o.PreviousID != s.getLastRequestID() && !s.hasAppliedRequest(o.ID) {
		return protocol.Errorf(protocol.Unavailable, "another operator command has taken effect since this request was sent")
	}
	return o.operatorRequest.Apply(s, entry)
}

func (s *State) hasAppliedRequest(id uint64) bool { return slices.Contains(s.requestIDs, id) }

// getLastRequestID returns the ID of the latest operator request that took effect, or 0.
func (s *State) getLastRequestID() uint64 {
	if len(s.requestIDs) == 0 {
		return 0
	}
	return s.requestIDs[len(s.requestIDs)-1]
}

// emptyChange is the payload of a request that only invalidates the others with its predecessor.
type emptyChange struct{}

func (*emptyChange) Code(*wire.Codec) {}

func (*emptyChange) Apply(*State, []byte) error { return nil }
