package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

const (
	// A poll without events returns after minPollInterval, or later if the driver would get over maxPollsPerSecond.
	minPollInterval   = 10 * time.Millisecond
	maxPollsPerSecond = 1000
	// resolveTimeout is how long meters may ask for their receipts after the round.
	resolveTimeout = 2 * time.Minute
	// resolveConcurrency keeps those requests below the servers' connection limits.
	resolveConcurrency = 256
	// maxMessageCount limits a process's violations, and its warnings, in one round.
	maxMessageCount = 5
	// sampleCount is the number of meters per round whose secrets the history holds.
	sampleCount = 4
)

// round is one process's part of a round.
type round struct {
	*process
	plan       RoundPlan
	id         protocol.RoundID    // set by open
	parameters *lattice.Parameters // of the largest roster; for estimates of sizes
	sessions   []*session

	lifetime  context.Context // until stop
	stop      context.CancelFunc
	running   sync.WaitGroup
	closeOnce sync.Once
	openTime  time.Time
	startCPU  time.Duration

	bundleCount, receiptCount atomic.Int64
	unsampledContactCount     atomic.Int64
	resultCount               atomic.Int64
	verifyTime                atomic.Int64                // nanoseconds; the uncached check of the round key
	certificateDigest         atomic.Pointer[wire.Digest] // for conflicting uploads
	protocolRound             atomic.Pointer[protocol.Round]
	events                    eventQueue
	uploads                   *uploadLimiter
	gate                      uploadGate
	badDealers                badDealers

	resultMutex sync.Mutex
	result      RoundResult
}

// newRound enrolls the process's online meters and plans their sessions.
func (p *process) newRound(plan RoundPlan) (*round, error) {
	r := &round{process: p, plan: plan, events: eventQueue{arrived: make(chan struct{}, 1)}, result: RoundResult{
		Sums:          make([]SlotSum, p.scenario.SlotCount),
		BundleDigests: map[protocol.RoundID]wire.Digest{},
		Usage:         map[device.Activity]Usage{},
	}}
	var tasks errgroup.Group
	tasks.SetLimit(p.options.CoreCount)
	participants := plan.Sample
	if !plan.Policy.IsSampled() {
		participants = p.population.GetRound(plan.Number).Online
	}
	roundSessions := p.population.ListSessionsOf(plan.Number, participants)
	if p.scenario.CountBadDealers() > 0 {
		r.badDealers.start(roundSessions)
	}
	for _, behavior := range roundSessions {
		if p.population.SelectProcess(behavior.MeterID, p.processCount) != p.index {
			continue
		}
		s := &session{round: r, home: p.getHome(behavior.MeterID), behavior: behavior, isSample: len(r.sessions) < sampleCount && behavior.Dishonesty == ""}
		s.result = MeterResult{MeterID: behavior.MeterID, Dishonesty: behavior.Dishonesty, Arrival: behavior.Arrival}
		s.random = *rand.NewPCG(s.home.Seed, uint64(plan.Number))
		r.sessions = append(r.sessions, s)
		if s.home.keys == nil {
			tasks.Go(s.installMeter)
		}
	}
	err := tasks.Wait()
	if err != nil {
		return nil, err
	}
	if r.parameters, err = lattice.Derive(plan.Policy.GetLatticeSpec(plan.Policy.MaxRosterSize)); err != nil {
		return nil, err
	}
	r.uploads = newUploadLimiter(r.parameters, p.options.MemoryLimit)
	r.gate.opened = make(chan struct{})
	r.lifetime, r.stop = context.WithCancel(context.Background())
	return r, nil
}

func (r *round) open(id protocol.RoundID) {
	r.id = id
	r.bundleCount.Store(0)
	if prefetched := r.protocolRound.Load(); prefetched != nil {
		roundParameters, _ := protocol.NewRound(id, prefetched.Task, prefetched.Authority) // nil makes the next bundle set it
		r.protocolRound.Store(roundParameters)
	}
	r.startCPU = readClock(unix.CLOCK_PROCESS_CPUTIME_ID)
	r.openTime = time.Now().Add(-r.plan.Elapsed)
	for _, s := range r.sessions {
		r.running.Go(func() { s.run(r.lifetime) })
	}
	if r.plan.Policy.IsSampled() {
		r.running.Go(func() { r.runRefreshes(r.lifetime) })
		r.running.Go(func() { r.runLaterSamples(r.lifetime) })
	}
}

func (r *round) pollProgress() Progress {
	events := r.events.poll(max(minPollInterval, time.Duration(r.processCount)*time.Second/maxPollsPerSecond))
	return Progress{
		Elapsed:      time.Since(r.openTime),
		BundleCount:  int(r.bundleCount.Load()),
		HeldCount:    int(r.gate.heldCount.Load()),
		ReceiptCount: int(r.receiptCount.Load()),
		Events:       events,

		FinishedBadDealerCount: r.badDealers.countFinished(),
	}
}

func (r *round) markClose() {
	r.closeOnce.Do(func() {
		for _, s := range r.sessions {
			s.updateResult(func(result *MeterResult) {
				result.IsDisconnectedAtClose = s.hasDroppedOut.Load() || s.home.outageCount.Load() > 0
			})
		}
	})
}

func (r *round) finish() RoundResult {
	r.markClose()
	if r.scenario.HasResultPolls {
		r.result.ResultTime = r.waitForResults()
	}
	r.stop()
	r.running.Wait()
	r.result.ResultCount = int(r.resultCount.Load())
	r.result.CPUTime = readClock(unix.CLOCK_PROCESS_CPUTIME_ID) - r.startCPU
	r.result.UnsampledContactCount = int(r.unsampledContactCount.Load())
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	r.result.MemoryBytes = int64(memory.Sys)

	ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
	defer cancel()
	var tasks errgroup.Group
	tasks.SetLimit(resolveConcurrency)
	for _, s := range r.sessions {
		if s.plaintext != nil {
			tasks.Go(func() error { s.resolveUpload(ctx); return nil })
		}
	}
	_ = tasks.Wait() // no task fails

	for _, s := range r.sessions {
		r.recorder.recordOutcome(s)
		r.result.Meters = append(r.result.Meters, s.result)
		for activity, cpuTime := range s.cpuTimes {
			usage := r.result.Usage[activity]
			r.result.Usage[activity] = Usage{usage.Time + cpuTime, usage.MeterCount + 1}
		}
	}
	if verifyTime := r.verifyTime.Load(); verifyTime > 0 {
		r.result.Usage[device.VerifyKey] = Usage{time.Duration(verifyTime), 1}
	}
	return r.result
}

// addPlaintext adds a receipted contribution to the expected totals.
func (r *round) addPlaintext(plaintext *plaintext) {
	r.resultMutex.Lock()
	defer r.resultMutex.Unlock()
	plaintext.addTo(r.result.Sums)
}

// checkBundleContent reports a violation if another meter got other content under the same version.
func (r *round) checkBundleContent(id identity.MeterID, bundle *protocol.Bundle) {
	digest := bundle.ComputeDigest()
	r.resultMutex.Lock()
	previous, isKnown := r.result.BundleDigests[bundle.Version]
	r.result.BundleDigests[bundle.Version] = digest
	r.resultMutex.Unlock()
	if isKnown && previous != digest {
		r.addViolation(id, "got bundle %v with digest %v, and another meter with digest %v", bundle.Version, digest, previous)
	}
}

func (r *round) addViolation(id identity.MeterID, format string, arguments ...any) {
	r.addMessage(&r.result.Violations, id, fmt.Sprintf(format, arguments...))
}

func (r *round) addMessage(messages *[]string, id identity.MeterID, message string) {
	r.resultMutex.Lock()
	defer r.resultMutex.Unlock()
	if len(*messages) < maxMessageCount {
		*messages = append(*messages, fmt.Sprintf("meter %d %s", id, message))
	}
}

// eventQueue holds each event's meter until the driver has handled the event, which it shows by
// polling again.
type eventQueue struct {
	arrived chan struct{} // has a value if pending may have events

	mutex     sync.Mutex
	pending   []Event
	handled   chan struct{} // closed when the pending events have been handled
	delivered chan struct{} // the same, for the events of the last poll
}

// report returns once the driver has handled event, or ctx is done.
func (q *eventQueue) report(ctx context.Context, event Event) {
	q.mutex.Lock()
	if q.pending = append(q.pending, event); q.handled == nil {
		q.handled = make(chan struct{})
		q.arrived <- struct{}{}
	}
	handled := q.handled
	q.mutex.Unlock()
	select {
	case <-handled:
	case <-ctx.Done():
	}
}

func (q *eventQueue) poll(timeout time.Duration) (events []Event) {
	if q.delivered != nil {
		close(q.delivered)
		q.delivered = nil
	}
	select {
	case <-q.arrived:
	case <-time.After(timeout):
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	events, q.delivered = q.pending, q.handled
	q.pending, q.handled = nil, nil
	return events
}
