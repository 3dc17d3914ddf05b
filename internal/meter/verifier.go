package meter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"blindcohort/internal/meter/device"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

const (
	maxRangePageSize = 1 << 20
	// After the seal, one more verifier starts per verifierInterval until the range has its quorum.
	verifierInterval = 250 * time.Millisecond
	maxStartDelay    = time.Minute
	// The time between two downloads during the uploads is minRecordInterval, or the time so far divided by
	// recordIntervalDivisor if that is longer.
	minRecordInterval     = time.Second
	recordIntervalDivisor = 20
)

var (
	// errRangeAttested ends a verifier's tasks once it has attested, or its range has a quorum without it.
	errRangeAttested = errors.New("range is attested")
	errInvalidRange  = errors.New("refusing the range")
)

// verifyRange attests to the records of one range, if the meter drew that role and the range still
// needs it. An attestation is a true statement about public data, so it needs no durable state. It
// runs after the meter's own training and upload, so it disturbs neither the silent window nor the link.
func (p *participation) verifyRange(ctx context.Context) error {
	if p.role.Kind != policy.RoleVerifier || p.Outcome == OutcomeSlowLink {
		return nil
	}
	if p.rangeCount == 0 {
		if roster := (protocol.Cursor{Round: p.round.ID, Phase: protocol.PhaseRoster}); p.announcement.IsBefore(roster) {
			if err := p.waitForCursor(ctx, roster); err != nil {
				return err
			}
		}
		if p.announcement.Round == p.round.ID {
			p.rangeCount = p.announcement.RangeCount
		}
	}
	if p.isAttestationExpired() || p.role.RangeIndex >= p.rangeCount {
		return nil
	}
	if err := p.serveAsVerifier(ctx); !errors.Is(err, errRangeAttested) && protocol.GetCode(err) != protocol.Closed {
		return fmt.Errorf("verifier of range %d in round %v: %w", p.role.RangeIndex, p.round.ID, err)
	}
	return nil
}

// serveAsVerifier returns errRangeAttested, or an error with code [protocol.Closed] if the round ends first.
func (p *participation) serveAsVerifier(ctx context.Context) error {
	coordinator := p.device.Client.NewSession(p.view.directory.Coordinator)
	defer coordinator.Close()
	p.attesting = newIdleLock()
	vote, onIdle := p.device.NewVote(p.round, p.round.HashRangeRequest()), newStallHandler(p.attesting.guardHandler(p.getIdleHandler()))
	var rank protocol.VerifierRank
	request := client.Request{Route: protocol.RouteVerifierRank, Arguments: []any{p.round.ID, p.role.RangeIndex}, Body: [][]byte{wire.Marshal(&vote)}, OnIdle: onIdle}
	if err := coordinator.Fetch(ctx, request, &rank); err != nil {
		return err
	}
	startDelay := min(time.Duration(rank-protocol.PromptVerifierCount+1)*verifierInterval, maxStartDelay)
	if rank >= protocol.RegisteredVerifierCount {
		coordinator.Close()
		if err := p.waitAfterSeal(ctx, startDelay); err != nil {
			return err
		}
		startDelay = 0
	}
	p.shard.Close()

	// The watcher cancels the work as soon as it is no longer needed.
	tasks, ctx := errgroup.WithContext(ctx)
	summing, endSum := context.WithCancel(ctx)
	defer endSum()
	uploading, endUploads := context.WithCancel(summing)
	defer endUploads()
	opened := make(chan struct{})
	tasks.Go(func() error {
		return p.watchRange(ctx, coordinator, onIdle, sync.OnceFunc(func() { close(opened) }), endUploads, endSum)
	})
	tasks.Go(func() error {
		select {
		case <-opened:
			return cmp.Or(p.attestRange(ctx, summing, uploading, vote, rank < protocol.PromptVerifierCount, startDelay), errRangeAttested)
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return tasks.Wait()
}

// waitAfterSeal returns nil if the round is still open delay after its seal. It polls the meter's shard, which can park or
// defer any number of meters.
func (p *participation) waitAfterSeal(ctx context.Context, delay time.Duration) error {
	// The announcement only times this wait, so it does not enter the meter's view. The poll for the result presents the receipt.
	var announcement protocol.Announcement
	pollUntil := func(ctx context.Context, target protocol.Cursor) error {
		request := p.newAnnouncementRequest(target, 0)
		return p.shard.Poll(ctx, request, &announcement, func() bool { return !announcement.IsBefore(target) })
	}
	if err := pollUntil(ctx, protocol.Cursor{Round: p.round.ID, Phase: protocol.PhaseSeal}); err != nil {
		return err
	}
	if announcement.Round == p.round.ID {
		limited, cancel := context.WithTimeout(ctx, delay)
		defer cancel()
		if err := pollUntil(limited, protocol.Cursor{Round: p.round.ID + 1}); limited.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			return err
		}
	}
	return protocol.Errorf(protocol.Closed, "round %v has ended", p.round.ID)
}

// isAttestationExpired reports whether the task has expired, unless the meter joined the round before
// that: it then helps to finish the round. A server decides how long each wait takes, so the meter
// asks again before it signs.
func (p *participation) isAttestationExpired() bool {
	hasJoined := p.checkIn != nil || p.ledger.LastRound == p.round.ID
	return !hasJoined && p.stopIfExpired()
}

// watchRange calls openUploads once uploads have opened, endUploads at the seal, and endSum in the attest phase. It returns
// errRangeAttested when the range has its quorum.
func (p *participation) watchRange(ctx context.Context, coordinator *client.Session, onIdle func(context.Context), openUploads, endUploads, endSum func()) error {
	for revision := uint64(0); ; {
		request := client.Request{Route: protocol.RouteRangeProgress, Arguments: []any{p.round.ID, revision, p.role.RangeIndex}, OnIdle: onIdle}
		progress, err := device.PollProgress(ctx, coordinator, request, revision)
		if err != nil {
			return err
		}
		revision = progress.Revision
		if progress.Phase >= protocol.PhaseAttest {
			if p.role.RangeIndex >= len(progress.Attested) || progress.Attested[p.role.RangeIndex] {
				return errRangeAttested
			}
			endSum()
		}
		if progress.Phase >= protocol.PhaseSeal {
			endUploads()
		}
		if progress.Phase >= protocol.PhaseUpload {
			openUploads()
		}
	}
}

// attestRange verifies the range and signs its summary. The contexts summing and uploading, which derive from
// ctx, are done in the attest phase and at the seal.
func (p *participation) attestRange(ctx, summing, uploading context.Context, vote protocol.Vote, isPrompt bool, startDelay time.Duration) error {
	p.attesting.lock()
	defer p.attesting.unlock()
	download, err := p.newRangeDownload(vote)
	if err != nil {
		return err
	}
	defer download.shard.Close()
	if isPrompt {
		if err := download.followUploads(uploading); err != nil {
			return err
		}
		// The remainder overlaps with the coordinator's sum. If the shard is unreachable, the attest phase waits for it too.
		p.attesting.waitUnlocked(uploading)
		if err := download.addSealedPages(ctx); err != nil && !errors.Is(err, client.ErrUnreachable) {
			return err
		}
	}
	p.attesting.waitUnlocked(summing)
	if err := p.attesting.sleepUnlocked(ctx, startDelay); err != nil {
		return err
	}
	if err := download.addSealedPages(ctx); err != nil || p.isAttestationExpired() {
		return err
	}
	var attestation protocol.Attestation
	err = p.device.Compute(ctx, device.VerifyRange, func() error {
		summary, err := download.verifier.Summarize()
		if err != nil {
			return fmt.Errorf("%w: %w", errInvalidRange, err)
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
	_, err = coordinator.Send(ctx, client.Request{
		Route: protocol.RouteAttestation, Arguments: []any{p.round.ID}, Body: [][]byte{wire.Marshal(&attestation)}, OnIdle: p.attesting.yieldToHandler,
	})
	return err
}

// rangeDownload is a verifier's transfer of its range.
type rangeDownload struct {
	*participation
	shard    *client.Session // of the range, which need not be the meter's
	vote     protocol.Vote
	verifier *protocol.RangeVerifier
	isFinal  bool // a sealed replica has completed the range
}

func (p *participation) newRangeDownload(vote protocol.Vote) (_ *rangeDownload, err error) {
	shards := p.view.directory.Shards
	download := &rangeDownload{participation: p, vote: vote, shard: p.device.Client.NewSession(shards[p.role.RangeIndex%len(shards)])}
	download.verifier, err = p.round.NewRangeVerifier(p.role.RangeIndex)
	return download, err
}

// followUploads verifies records as they are committed, until uploading is done. It is only a head start: after
// a refusal or an invalid page it forgets everything, and the verifier begins again on another replica after the seal.
func (d *rangeDownload) followUploads(uploading context.Context) (err error) {
	for start := time.Now(); uploading.Err() == nil && !d.isAttestationExpired() && !d.verifier.IsComplete(); {
		entryCount, pageErr := d.addPage(uploading, protocol.RouteRangeRecords)
		if errors.Is(pageErr, errInvalidRange) || pageErr != nil && uploading.Err() == nil {
			d.shard.SwitchReplica()
			d.verifier, err = d.round.NewRangeVerifier(d.role.RangeIndex)
			break
		}
		if entryCount < protocol.MaxRangePageCount {
			_ = d.attesting.sleepUnlocked(uploading, max(minRecordInterval, time.Since(start)/recordIntervalDivisor)) // the loop sees the cancellation
		}
	}
	return err
}

// addSealedPages completes the range, unless the task expires. One answer must come from a sealed replica, even if every
// meter of the range has a record.
func (d *rangeDownload) addSealedPages(ctx context.Context) error {
	for !d.isFinal && !d.isAttestationExpired() {
		if _, err := d.addPage(ctx, protocol.RouteRange); err != nil {
			return err
		}
		d.isFinal = d.verifier.IsComplete()
	}
	return nil
}

// addPage fetches and verifies one page, and returns the number of its entries.
func (d *rangeDownload) addPage(ctx context.Context, route protocol.Route) (entryCount int, err error) {
	var page protocol.RangePage
	err = d.shard.Fetch(ctx, client.Request{
		Route:           route,
		Arguments:       []any{d.round.ID, d.role.RangeIndex},
		Body:            [][]byte{wire.Marshal(&protocol.RangeRequest{Vote: d.vote, KnownEntries: d.verifier.GetKnownEntries()})},
		MaxResponseSize: maxRangePageSize,
		OnIdle:          d.attesting.yieldToHandler,
	}, &page)
	if err != nil {
		return 0, err
	}
	return len(page.Entries), d.device.Compute(ctx, device.VerifyRange, func() error {
		if err := d.verifier.AddPage(&page, route == protocol.RouteRange); err != nil {
			return fmt.Errorf("%w: %w", errInvalidRange, err)
		}
		return nil
	})
}
