package simulate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/simulate/load"
	"blindcohort/internal/simulate/report"
	"blindcohort/internal/simulate/scenario"
)

const (
	progressLogInterval = 10 * time.Second
	// diskCopyReceiptCount bounds the size of the disks that a history copies.
	diskCopyReceiptCount = 1000
	// holdStallTimeout is how long no further meter may encrypt before the held uploads are released.
	holdStallTimeout = 3 * time.Second
)

var errTimeout = errors.New("timed out")

// runRounds runs all rounds, until one cannot be completed.
func (s *simulation) runRounds(ctx context.Context) error {
	minVersion := protocol.NewRoundID(s.task.Policy.Sequence, 0)
	for number := 1; number <= s.scenario.CountAllRounds() && !s.isMeasurementExhausted(number); number++ {
		scheduled := &scenarioRound{number: number, meterCount: len(s.population.GetRound(number).Online)}
		for isRetried := true; isRetried; {
			r := &round{simulation: s, scenarioRound: scheduled}
			if err := r.run(ctx, minVersion); err != nil {
				return fmt.Errorf("round %d: %w", number, err)
			}
			isRetried, minVersion = r.evidence.Summary.IsRetried(), r.id+1
		}
	}
	s.injector.WaitForDelays()
	if s.scenario.MeasurementRoundCount > 0 {
		return s.scoreDemand(ctx)
	}
	return nil
}

// scenarioRound is a round of the scenario. Whenever the coordinator replaces its committee, it is reopened
// under a new ID, and its clock, its arrivals and its faults continue.
type scenarioRound struct {
	number        int
	meterCount    int // online, and sampled if the task has a sample
	firstOpenTime time.Time
	startUsage    report.ServerUsage
	evidence      report.Evidence
}

func (r *scenarioRound) isReopened() bool { return len(r.evidence.Replaced) > 0 }

// round is the driver's state in one round of the coordinator.
type round struct {
	*simulation
	*scenarioRound
	id       protocol.RoundID // until the round opens, that of the idle version, which may be lower
	openTime time.Time
	// loadOpenTime is the origin of the times that the loads report.
	loadOpenTime time.Time
	plan         load.RoundPlan

	bundleCount, heldCount, receiptCount atomic.Int64
	finishedBadDealerCount               atomic.Int64
	releaseDeals                         func() // lets honest key holders deal after the bad ones
	markClose                            func() // tells the loads and the injector that uploads have stopped
	copyDisks                            func() // starts the history's copy of disks
}

func (r *round) run(ctx context.Context, minVersion protocol.RoundID) error {
	for _, step := range []func(context.Context) error{func(ctx context.Context) error { return r.prepare(ctx, minVersion) }, r.follow, r.finish} {
		ctx, cancel := context.WithTimeoutCause(ctx, computeRoundTimeout(r.scenario, r.number)+setupTimeout, errTimeout)
		err := step(ctx)
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}

func (r *round) hasFault(isMatch func(scenario.Fault) bool) bool {
	return slices.ContainsFunc(r.scenario.Faults, isMatch)
}

// follow opens the round, feeds its progress to the injector, and returns when it has ended.
func (r *round) follow(ctx context.Context) error {
	evidence := &r.evidence
	// An outage from an earlier round's fault is not this round's time.
	_, err := r.cluster.WaitForStatus(ctx, func(status *control.Status) bool {
		return !slices.ContainsFunc(status.Groups, func(group control.GroupStatus) bool { return !group.IsAvailable })
	})
	taskPolicy := &r.task.Policy
	if err == nil && taskPolicy.IsSampled() {
		err = r.waitForDraw(ctx)
	}
	if err != nil {
		return err
	}
	if r.openTime = time.Now(); !r.isReopened() {
		r.firstOpenTime, r.startUsage = r.openTime, r.measureServers()
	}
	if r.id, err = r.openRound(ctx, r.number, r.id); err != nil {
		return err
	}
	if draw := taskPolicy.GetDraw(r.id.GetNumber()); taskPolicy.IsSampled() && draw != r.plan.Draw {
		if err := r.prepareSample(ctx, draw); err != nil {
			return err
		}
	}
	r.injector.StartRound(r.number, r.id)
	r.injector.ObserveProgress(scenario.PhaseModelFetch, 0)
	r.loadOpenTime, evidence.CheckInEnd, evidence.UploadEnd = time.Now().Add(-r.plan.Elapsed), 0, 0
	if err := r.callLoads(func(_ int, client *load.Client) error { return client.OpenRound(ctx, r.id, r.loadOpenTime) }); err != nil {
		return err
	}

	tasks, tasksContext := errgroup.WithContext(ctx)
	r.markClose = sync.OnceFunc(func() {
		_ = r.callLoads(func(_ int, client *load.Client) error { return client.MarkClose(ctx) }) // a poll reports the failure
		r.injector.ObserveProgress(scenario.PhaseClose, 1)
	})
	r.releaseDeals = sync.OnceFunc(func() {
		_ = r.callLoads(func(_ int, client *load.Client) error { return client.ReleaseDeals(ctx) }) // a poll reports the failure
	})
	r.copyDisks = sync.OnceFunc(func() { tasks.Go(r.copyOneDiskPerGroup) })
	var hasEnded atomic.Bool
	for _, client := range r.loads {
		tasks.Go(func() error { return r.pollLoad(tasksContext, client, &hasEnded) })
	}
	if r.UploadRate > 0 {
		tasks.Go(func() error { return r.releaseUploads(tasksContext, &hasEnded) })
	}
	tasks.Go(func() error {
		defer hasEnded.Store(true)
		status, err := r.waitForEnd(tasksContext)
		if err != nil {
			return err
		}
		if len(status.History) == 0 {
			return fmt.Errorf("the coordinator has reached round %v without a summary of round %v", status.Round, r.id)
		}
		evidence.Duration, evidence.Summary = time.Since(r.firstOpenTime), status.History[0]
		return nil
	})
	err = tasks.Wait()
	evidence.Servers = r.measureServers()
	evidence.Servers.CPUSeconds -= r.startUsage.CPUSeconds
	evidence.Servers.VerificationCount -= r.startUsage.VerificationCount
	evidence.Servers.VerificationSeconds -= r.startUsage.VerificationSeconds
	return err
}

func (r *round) waitForEnd(ctx context.Context) (*control.Status, error) {
	logTime, deadline := time.Now(), r.firstOpenTime.Add(computeRoundTimeout(r.scenario, r.number))
	return r.cluster.WaitForStatus(ctx, func(status *control.Status) bool {
		if r.recordPhaseEnds(status); status.Round != r.id {
			return status.Round > r.id
		}
		r.reportPhase(status.Phase)
		if status.Phase == protocol.PhaseUpload.String() {
			r.injector.ObserveProgress(scenario.PhaseUpload, 0)
		}
		for phase := protocol.PhaseSeal; phase <= protocol.PhaseDecrypt; phase++ {
			if status.Phase == phase.String() {
				r.markClose()
			}
		}
		if time.Since(logTime) > progressLogInterval {
			logTime = time.Now()
			r.Logf("round %d, %.0f s: waiting for %s", r.number, time.Since(r.openTime).Seconds(), status.WaitingFor)
			if logTime.After(deadline) {
				r.Logf("round %d: abandoning it", r.number)
				_ = r.cluster.CallLeader(ctx, func(ctx context.Context, leader control.Group) error { return leader.AbandonRound(ctx, r.id) }) // repeated with the next message
			}
		}
		return false
	})
}

// reportPhase gives half of the round to the phases in equal parts, and half to the receipts.
func (r *round) reportPhase(name string) {
	phase := protocol.PhaseIdle
	for phase < protocol.PhaseDecrypt && phase.String() != name {
		phase++
	}
	fraction := (float64(phase)/float64(protocol.PhaseDecrypt) + min(float64(r.receiptCount.Load())/float64(max(r.meterCount, 1)), 1)) / 2
	r.reportProgress(float64(r.number-1)+fraction, fmt.Sprintf("round %d of %d: %s", r.number, r.scenario.CountAllRounds(), name))
}

// recordPhaseEnds notes when status first shows that check-in and upload are over. The delay of the poll counts as idle time.
func (r *round) recordPhaseEnds(status *control.Status) {
	for phase, end := range map[protocol.Phase]*time.Duration{protocol.PhaseCheckIn: &r.evidence.CheckInEnd, protocol.PhaseUpload: &r.evidence.UploadEnd} {
		isOver := status.Round > r.id
		for later := phase + 1; later <= protocol.PhaseDecrypt; later++ {
			isOver = isOver || status.Round == r.id && status.Phase == later.String()
		}
		if isOver && *end == 0 {
			*end = time.Since(r.loadOpenTime)
		}
	}
}

// releaseUploads waits until the meters have encrypted, and then starts their uploads at UploadRate.
func (r *round) releaseUploads(ctx context.Context, hasEnded *atomic.Bool) error {
	var heldCount int64
	for changeTime := time.Now(); heldCount == 0 || time.Since(changeTime) < holdStallTimeout; time.Sleep(holdStallTimeout / 100) {
		if hasEnded.Load() {
			return nil
		} else if latest := r.heldCount.Load(); latest > heldCount {
			heldCount, changeTime = latest, time.Now()
		}
	}
	spread := time.Duration(float64(heldCount) / r.UploadRate * float64(time.Second))
	r.Logf("round %d, %.2f s: releasing %d uploads over %.1f s", r.number, time.Since(r.openTime).Seconds(), heldCount, spread.Seconds())
	return r.callLoads(func(_ int, client *load.Client) error { return client.ReleaseUploads(ctx, spread) })
}

// pollLoad passes one load process's progress to the injector.
func (r *round) pollLoad(ctx context.Context, client *load.Client, hasEnded *atomic.Bool) error {
	for previous := new(load.Progress); !hasEnded.Load(); {
		progress, err := client.PollProgress(ctx)
		if err != nil {
			return err
		}
		if added := progress.BundleCount - previous.BundleCount; added > 0 {
			r.injector.ObserveProgress(scenario.PhaseModelFetch, float64(r.bundleCount.Add(int64(added)))/float64(r.meterCount))
		}
		r.heldCount.Add(int64(progress.HeldCount - previous.HeldCount))
		if added := progress.FinishedBadDealerCount - previous.FinishedBadDealerCount; added != 0 &&
			int(r.finishedBadDealerCount.Add(int64(added))) == r.scenario.CountBadDealers() {
			r.releaseDeals()
		}
		if added := progress.ReceiptCount - previous.ReceiptCount; added > 0 {
			receiptCount := int(r.receiptCount.Add(int64(added)))
			r.injector.ObserveProgress(scenario.PhaseUpload, float64(receiptCount)/float64(r.meterCount))
			if r.history != nil && r.number == 1 && !r.isExternal() && receiptCount >= min(r.meterCount/2, diskCopyReceiptCount) {
				r.copyDisks()
			}
		}
		for _, event := range progress.Events {
			if event.Kind == load.EventAttestation {
				r.markClose()
			}
			r.injector.HandleEvent(event)
		}
		previous = progress
	}
	return nil
}
