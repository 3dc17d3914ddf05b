package meter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"blindcohort/internal/client"
	"blindcohort/internal/ctxtime"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
)

const (
	maxRangeSize = 16 << 20
	// Sortition draws several times more verifiers than a range needs. Those expected among the first
	// promptVerifierCount start at once, and one more starts per verifierInterval until the range has
	// its quorum.
	promptVerifierCount = policy.AttestationQuorum + 7
	verifierInterval    = 250 * time.Millisecond
)

// errRangeAttested ends a verifier's tasks once it has attested, or its range has a quorum without it.
var errRangeAttested = errors.New("range is attested")

// verifyRange attests to the records of one range, if the meter drew that role and the range still
// needs it. An attestation is a true statement about public data, so it needs no durable state.
func (p *participation) verifyRange(ctx context.Context) error {
	if p.role.Kind != policy.RoleVerifier || p.Outcome == OutcomeSlowLink {
		return nil
	}
	if err := p.waitForCursor(ctx, protocol.Cursor{Round: p.round.ID, Phase: protocol.PhaseRoster}); err != nil {
		return err
	}
	if p.isAttestationExpired() || p.announcement.Round != p.round.ID || p.role.RangeIndex >= p.announcement.RangeCount {
		return nil
	}
	p.shard.Close()

	// The watcher cancels the work as soon as it is no longer needed.
	tasks, ctx := errgroup.WithContext(ctx)
	sealed := make(chan int, 1)
	tasks.Go(func() error { return p.watchRange(ctx, sealed) })
	tasks.Go(func() error {
		select {
		case verifierCount := <-sealed:
			rank := int(p.priority) * verifierCount / (math.MaxUint8 + 1)
			if err := ctxtime.Sleep(ctx, time.Duration(rank-promptVerifierCount)*verifierInterval); err != nil {
				return err
			}
			return cmp.Or(p.attestRange(ctx), errRangeAttested)
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	if err := tasks.Wait(); !errors.Is(err, errRangeAttested) && protocol.GetCode(err) != protocol.Closed {
		return fmt.Errorf("verifier of range %d in round %v: %w", p.role.RangeIndex, p.round.ID, err)
	}
	return nil
}

// isAttestationExpired reports whether the task has expired, unless the meter joined the round before
// that: it then helps to finish the round. A server decides how long each wait takes, so the meter
// asks again before it signs.
func (p *participation) isAttestationExpired() bool {
	hasJoined := p.checkIn != nil || p.ledger.LastRound == p.round.ID
	return !hasJoined && p.stopIfExpired()
}

// watchRange sends the expected number of verifiers to sealed once the range can be fetched, and
// returns errRangeAttested when the range has its quorum.
func (p *participation) watchRange(ctx context.Context, sealed chan<- int) error {
	coordinator := p.device.Client.NewSession(p.view.directory.Coordinator)
	defer coordinator.Close()
	for revision := uint64(0); ; {
		progress, err := device.WaitForProgress(ctx, coordinator, p.round.ID, revision)
		if err != nil {
			return err
		}
		revision = progress.Revision
		if progress.Phase < protocol.PhaseAttest {
			continue
		}
		if p.role.RangeIndex >= len(progress.Attested) || progress.Attested[p.role.RangeIndex] {
			return errRangeAttested
		}
		if sealed != nil {
			sealed <- progress.VerifierCount
			sealed = nil
		}
	}
}

func (p *participation) attestRange(ctx context.Context) error {
	shards := p.view.directory.Shards
	shard := p.device.Client.NewSession(shards[p.role.RangeIndex%len(shards)])
	defer shard.Close()
	var content protocol.Range
	err := shard.Fetch(ctx, client.Request{
		Route:           protocol.RouteRange,
		Arguments:       []any{p.round.ID, p.role.RangeIndex},
		Body:            [][]byte{wire.Marshal(new(p.device.NewVote(p.round, p.round.HashRangeRequest())))},
		MaxResponseSize: maxRangeSize,
	}, &content)
	if err != nil || p.isAttestationExpired() {
		return err
	}
	var attestation protocol.Attestation
	err = p.device.Compute(ctx, device.VerifyRange, func() error {
		summary, err := p.round.VerifyRange(p.role.RangeIndex, &content)
		if err != nil {
			return fmt.Errorf("refusing the range: %w", err)
		}
		attestation = protocol.Attestation{Summary: *summary, Votes: []protocol.Vote{p.device.NewVote(p.round, p.round.HashRangeSummary(summary))}}
		return nil
	})
	if err != nil {
		return err
	}
	p.WasVerifier = true
	coordinator := p.device.Client.NewSession(p.view.directory.Coordinator)
	defer coordinator.Close()
	_, err = coordinator.Send(ctx, client.Request{Route: protocol.RouteAttestation, Arguments: []any{p.round.ID}, Body: [][]byte{wire.Marshal(&attestation)}})
	return err
}
