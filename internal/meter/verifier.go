package meter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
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
	// Sortition draws several times more verifiers than a range needs. Those expected among the first
	// promptVerifierCount verify the records during the uploads, and attest at once after the seal. If 6% of
	// them have left, 99.3% of the ranges need no other. Then one more starts per verifierInterval until the
	// range has its quorum.
	promptVerifierCount = policy.AttestationQuorum + 14
	verifierInterval    = 250 * time.Millisecond
	// The time between two downloads during the uploads is minRecordInterval, or the time so far divided by
	// recordIntervalDivisor if that is longer. Uploads close only after a longer stall, so little remains for the seal.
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
	if roster := (protocol.Cursor{Round: p.round.ID, Phase: protocol.PhaseRoster}); p.announcement.IsBefore(roster) {
		if err := p.waitForCursor(ctx, roster); err != nil {
			return err
		}
	}
	if p.isAttestationExpired() || p.announcement.Round != p.round.ID || p.role.RangeIndex >= p.announcement.RangeCount {
		return nil
	}
	p.shard.Close()

	// The watcher cancels the work as soon as it is no longer needed.
	tasks, ctx := errgroup.WithContext(ctx)
	uploading, endUploads := context.WithCancel(ctx)
	defer endUploads()
	p.attesting = newIdleLock()
	verifierCounts := make(chan int, 1)
	tasks.Go(func() error { return p.watchRange(ctx, verifierCounts, endUploads) })
	tasks.Go(func() error {
		select {
		case verifierCount := <-verifierCounts:
			rank := int(p.priority) * verifierCount / (math.MaxUint8 + 1)
			return cmp.Or(p.attestRange(ctx, uploading, rank), errRangeAttested)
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

// watchRange sends the expected number of verifiers to verifierCounts once uploads have opened, and calls
// endUploads once they are sealed. It returns errRangeAttested when the range has its quorum.
func (p *participation) watchRange(ctx context.Context, verifierCounts chan<- int, endUploads func()) error {
	coordinator := p.device.Client.NewSession(p.view.directory.Coordinator)
	defer coordinator.Close()
	onIdle := newStallHandler(p.attesting.guardHandler(p.getIdleHandler()))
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
			endUploads()
		}
		if progress.Phase >= protocol.PhaseUpload && verifierCounts != nil {
			verifierCounts <- progress.VerifierCount
			verifierCounts = nil
		}
	}
}

// attestRange verifies the range and signs its summary. The context uploading, a child of ctx, is done at the seal.
func (p *participation) attestRange(ctx, uploading context.Context, rank int) error {
	p.attesting.lock()
	defer p.attesting.unlock()
	download, err := p.newRangeDownload()
	if err != nil {
		return err
	}
	defer download.shard.Close()
	if rank < promptVerifierCount {
		if err := download.followUploads(uploading); err != nil {
			return err
		}
	}
	p.attesting.unlock()
	<-uploading.Done()
	p.attesting.lock()
	if err := p.attesting.sleepUnlocked(ctx, time.Duration(rank-promptVerifierCount+1)*verifierInterval); err != nil {
		return err
	}
	// One answer must come from a sealed replica, even if every meter of the range has a record.
	for isComplete := false; !isComplete; isComplete = download.verifier.IsComplete() {
		if p.isAttestationExpired() {
			return nil
		}
		if _, err := download.addPage(ctx, protocol.RouteRange); err != nil {
			return err
		}
	}
	if p.isAttestationExpired() {
		return nil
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
	vote     *protocol.Vote  // nil before the first request
	verifier *protocol.RangeVerifier
}

func (p *participation) newRangeDownload() (_ *rangeDownload, err error) {
	shards := p.view.directory.Shards
	download := &rangeDownload{participation: p, shard: p.device.Client.NewSession(shards[p.role.RangeIndex%len(shards)])}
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

// addPage fetches and verifies one page, and returns the number of its entries.
func (d *rangeDownload) addPage(ctx context.Context, route protocol.Route) (entryCount int, err error) {
	if d.vote == nil {
		d.vote = new(d.device.NewVote(d.round, d.round.HashRangeRequest()))
	}
	var page protocol.RangePage
	err = d.shard.Fetch(ctx, client.Request{
		Route:           route,
		Arguments:       []any{d.round.ID, d.role.RangeIndex},
		Body:            [][]byte{wire.Marshal(&protocol.RangeRequest{Vote: *d.vote, KnownEntries: d.verifier.GetKnownEntries()})},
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
