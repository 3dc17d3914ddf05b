// Package device holds what a meter's roles share: its identity, storage, network and processor.
package device

import (
	"context"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// Activity names a kind of computation.
type Activity string

// The computations of a meter.
const (
	HashHeader  Activity = "header_hash" // sortition, sampling c1 and hashing it
	Train       Activity = "train"
	VerifyKey   Activity = "verify" // the round certificate
	Encrypt     Activity = "encrypt"
	Prove       Activity = "prove" // each step of the upload proof
	HoldKey     Activity = "key_holder"
	VerifyRange Activity = "range_verifier"
)

// Scheduler runs work, which does no network I/O, and returns its error. It lets a simulator share
// processors among meters and measure each activity. It returns early only if work has not started.
type Scheduler func(ctx context.Context, activity Activity, work func() error) error

// RunDirectly is the [Scheduler] of a device that has its own processor.
func RunDirectly(_ context.Context, _ Activity, work func() error) error { return work() }

// Device is one meter's environment.
type Device struct {
	Keys       *identity.MeterKeys
	Credential identity.Credential
	Store      store.Store
	Client     *client.Client
	Compute    Scheduler
	// EditDealSecrets is that of meter.Hooks, or nil.
	EditDealSecrets func(*lattice.Parameters, *keyshare.Secrets)
}

// NewVote signs digest and attaches the meter's sortition proof for the round.
func (d *Device) NewVote(round *protocol.Round, digest wire.Digest) protocol.Vote {
	return round.NewVote(d.Keys, d.Credential, digest)
}

// WaitForProgress returns the coordinator's progress once its revision exceeds revision. The error
// has code [protocol.Closed] if the round has ended.
func WaitForProgress(ctx context.Context, session *client.Session, round protocol.RoundID, revision uint64) (*protocol.Progress, error) {
	return PollProgress(ctx, session, client.Request{Route: protocol.RouteProgress, Arguments: []any{round, revision}}, revision)
}

// PollProgress is [WaitForProgress] for any request whose response is the progress.
func PollProgress(ctx context.Context, session *client.Session, request client.Request, revision uint64) (*protocol.Progress, error) {
	var progress protocol.Progress
	return &progress, session.Poll(ctx, request, &progress, func() bool { return progress.Revision > revision })
}
