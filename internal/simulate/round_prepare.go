package simulate

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/faults"
	"blindcohort/internal/simulate/load"
	"blindcohort/internal/simulate/report"
	"blindcohort/internal/simulate/scenario"
)

// prepare does everything that precedes the round's clock.
func (r *round) prepare(ctx context.Context, minVersion protocol.RoundID) error {
	if r.isReopened() {
		return r.prepareReopening(ctx, minVersion)
	}
	bundle, err := r.publishChanges(ctx, r.number, minVersion)
	if err != nil {
		return err
	}
	r.id = bundle.Version
	if r.number == 1 && r.scoresForecasts() {
		r.report.ForecastMAE = new(report.ForecastMAE)
		if r.report.ForecastMAE.Untrained, err = r.scoreBundle(ctx, bundle); err != nil {
			return err
		}
	}
	needsSnapshot := func(isServer bool) bool {
		return r.hasFault(func(fault scenario.Fault) bool {
			return fault.Action == scenario.ActionStaleDisk && fault.SnapshotRound == r.number && fault.Target.IsServer() == isServer
		})
	}
	if err := r.prepareLoads(ctx, bundle, needsSnapshot(false)); err != nil {
		return err
	}
	if err := r.prefetchModels(ctx); err != nil || r.isExternal() {
		return err
	}
	if needsSnapshot(true) {
		var copies errgroup.Group
		for _, server := range r.cluster.ListServers() {
			copies.Go(func() error { return server.SnapshotDisk(r.number) })
		}
		if err := copies.Wait(); err != nil {
			return err
		}
	}
	// The run starts with all replicas. A group must not lose a disk while one of its replicas is behind,
	// nor a second one soon after.
	if r.number == 1 || r.hasFault(func(fault scenario.Fault) bool {
		return fault.Target.IsServer() && faults.LosesDisk(fault) && (fault.Round == r.number || fault.Round == r.number-1)
	}) {
		return r.cluster.WaitForCatchUp(ctx, r.id)
	}
	return nil
}

// prefetchModels lets the meters on shared segments download the bundle first, if the round is long enough for turns. A
// sample wakes only shortly before its round.
func (r *round) prefetchModels(ctx context.Context) error {
	window, start := newSchedule(r.scenario, r.number).UploadWindow, time.Now()
	if window < protocol.MinTurnWindow || r.task.Policy.IsSampled() || !slices.ContainsFunc(r.scenario.Links, func(link scenario.Link) bool { return link.MetersPerSegment > 0 }) {
		return nil
	}
	r.Logf("round %d: the meters on shared segments fetch the models", r.number)
	err := r.callLoads(func(_ int, client *load.Client) error {
		return client.PrefetchModels(ctx, load.Prefetch{Version: r.id, Timeout: window})
	})
	r.evidence.PrefetchTime = time.Since(start)
	return err
}

func (r *round) prepareReopening(ctx context.Context, minVersion protocol.RoundID) error {
	if time.Since(r.firstOpenTime) > computeRoundTimeout(r.scenario, r.number) {
		return fmt.Errorf("%w after %d committees were replaced", errTimeout, len(r.evidence.Replaced))
	}
	bundle, err := r.fetchBundle(ctx, minVersion)
	if err != nil {
		return err
	}
	r.id = bundle.Version
	return r.prepareLoads(ctx, bundle, false)
}

func (r *round) prepareLoads(ctx context.Context, bundle *protocol.Bundle, copiesDisks bool) error {
	r.plan = load.RoundPlan{
		Number:           r.number,
		Step:             bundle.Step,
		Policy:           r.task.Policy,
		Task:             wire.Marshal(r.task),
		ReportsCommittee: r.hasFault(func(fault scenario.Fault) bool { return fault.Round == r.number }),
		CopiesDisks:      copiesDisks,
		HoldsUploads:     r.UploadRate > 0,
	}
	if r.task.Policy.IsSampled() {
		return r.planDraw(ctx)
	}
	return r.sendPlan(ctx)
}

func (r *round) sendPlan(ctx context.Context) error {
	if !r.firstOpenTime.IsZero() {
		r.plan.Elapsed = time.Since(r.firstOpenTime)
	}
	return r.callLoads(func(_ int, client *load.Client) error { return client.PrepareRound(ctx, r.plan) })
}
