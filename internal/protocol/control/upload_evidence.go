package control

import (
	"context"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// RouteUploadEvidence is a route of a shard, for every replica of the coordinator. A replica answers even while it is not serving.
const RouteUploadEvidence protocol.Route = "GET /rounds/{round}/upload-evidence"

// UploadEvidence is what one process knows about the meters of a round's roster that have no upload.
type UploadEvidence struct {
	ProcessID int64 // differs after a restart
	Uptime    time.Duration
	Meters    []MeterEvidence // one meter can have two entries
	// ReconnectedCount is the number of connections that have had the round key, but neither a check-in nor a record. It is at most the number
	// of meters that have signed a record on such a connection. ExpiredCount of them have been silent for [protocol.MaxRetryGap].
	ReconnectedCount, ExpiredCount int
	// MissingTicketHolderIDs has the applicants for the committee that have no upload.
	MissingTicketHolderIDs []identity.MeterID
}

// Code implements [wire.Message].
func (e *UploadEvidence) Code(c *wire.Codec) {
	wire.Uint64(c, &e.ProcessID)
	wire.Uint64(c, &e.Uptime)
	wire.List(c, &e.Meters)
	c.Int(&e.ReconnectedCount)
	c.Int(&e.ExpiredCount)
	wire.List(c, &e.MissingTicketHolderIDs)
}

// MeterFlags describes the connection on which a replica last saw a meter.
type MeterFlags uint8

// A meter without HasKey has not been charged, unless another replica has sent it the key. HasSigned implies HasKey.
// IsClosed means that the connection ended before it had timed out.
const (
	HasKey MeterFlags = 1 << iota
	HasSigned
	IsClosed
)

// MeterEvidence is the last evidence of a meter on one connection.
type MeterEvidence struct {
	RosterIndex uint32
	Flags       MeterFlags
	// AgeMilliseconds is the time since the last byte, or since the end of the connection. It is negative while the meter has an allowance or a return time.
	AgeMilliseconds int32
}

// GetAge returns AgeMilliseconds as a duration.
func (e MeterEvidence) GetAge() time.Duration {
	return time.Duration(e.AgeMilliseconds) * time.Millisecond
}

// Code implements [wire.Message].
func (e *MeterEvidence) Code(c *wire.Codec) {
	wire.Uint32(c, &e.RosterIndex)
	wire.Uint8(c, &e.Flags)
	wire.Uint32(c, &e.AgeMilliseconds)
}

// GetUploadEvidence returns a replica's evidence for round.
func (g Group) GetUploadEvidence(ctx context.Context, round protocol.RoundID) (*UploadEvidence, error) {
	return fetch[UploadEvidence](ctx, g, RouteUploadEvidence, round)
}
