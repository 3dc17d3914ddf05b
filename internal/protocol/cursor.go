package protocol

import (
	"fmt"

	"blindcohort/internal/protocol/wire"
)

// Phase is a step of a round. Phases only advance, except that a complaint about a deal returns
// PhaseReview to PhaseDeal.
type Phase uint8

// The phases, in order.
const (
	PhaseIdle    Phase = iota // the bundle is published and the round is not open yet
	PhaseCheckIn              // meters commit to their headers
	PhaseRoster               // shards close check-in
	PhaseDeal                 // key holders deal shares
	PhaseReview               // key holders verify the 20 deals
	PhaseCertify              // key holders sign the round certificate, and confirm its quorum
	PhaseUpload               // meters upload ciphertexts
	PhaseSeal                 // shards close uploads and agree on their sums
	PhaseAttest               // verifiers check the records of each range
	PhaseEndorse              // key holders check and endorse the manifest
	PhaseDecrypt              // key holders apply the count gate and release shares
)

var phaseNames = [...]string{
	"idle", "check_in", "roster", "deal", "review", "certify", "upload", "seal", "attest", "endorse", "decrypt",
}

// String returns the phase's name in snake case.
func (p Phase) String() string {
	if int(p) < len(phaseNames) {
		return phaseNames[p]
	}
	return fmt.Sprintf("phase_%d", uint8(p))
}

// Cursor is a point in the sequence of all rounds.
type Cursor struct {
	Round RoundID
	Phase Phase
}

// Code implements [wire.Message].
func (p *Cursor) Code(c *wire.Codec) {
	p.Round.Code(c)
	wire.Uint8(c, &p.Phase)
}

// IsBefore reports whether p precedes other.
func (p Cursor) IsBefore(other Cursor) bool {
	return p.Round < other.Round || p.Round == other.Round && p.Phase < other.Phase
}

// String returns, for example, "round 1.7 upload".
func (p Cursor) String() string { return fmt.Sprintf("round %v %v", p.Round, p.Phase) }

// Require returns nil if p, a server's cursor, equals expected. A server that is behind reports
// [Unavailable], so that the client retries; one that is ahead reports [Closed], which is final.
func (p Cursor) Require(expected Cursor) error {
	if expected.IsBefore(p) {
		return Errorf(Closed, "%v has ended; the server is at %v", expected, p)
	}
	return p.RequireReached(expected)
}

// RequireReached is like [Cursor.Require], but also accepts later phases of the same round.
func (p Cursor) RequireReached(expected Cursor) error {
	switch {
	case p.IsBefore(expected):
		return Errorf(Unavailable, "%v has not started; the server is at %v", expected, p)
	case p.Round > expected.Round:
		return Errorf(Closed, "round %v has ended; the server is at %v", expected.Round, p)
	}
	return nil
}
