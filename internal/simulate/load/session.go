package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/meter/testhooks"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/simulate/history"
	"blindcohort/internal/simulate/population"
	"blindcohort/internal/simulate/scenario"
	"blindcohort/learner"
)

const (
	// TrainingTime is how long a simulated meter waits for its learner.
	TrainingTime = 500 * time.Millisecond
	// restartDelay separates the attempts of a meter whose participation fails.
	restartDelay = time.Second
)

// session is one meter in one round, across its reboots.
type session struct {
	round    *round
	home     *home
	behavior population.Session

	claimedCounts []int32 // of a dishonest meter
	isSample      bool    // the history holds its secrets

	cheatedSetIndex int // of a selective dealer; set when the committee is known

	hasTicket     atomic.Bool // it has applied for the committee
	hasDroppedOut atomic.Bool
	awaitsResult  atomic.Bool // from its receipt or the end of its part, until its boot ends
	sideRequests  sync.WaitGroup

	queueWait atomic.Int64 // see [history.Exchange.QueueWait]

	// Only the goroutine that contributes uses these.
	earlyRecords []history.Record // of a prefetch
	idleMeter    *meter.Meter     // has run since before the round, or is nil
	disk         disk
	plaintext    *plaintext   // from encryption until the upload's outcome is known
	unrounded    compactSlots // of the encryption in progress
	receipt      *protocol.Receipt
	random       rand.PCG
	uploadState

	mutex    sync.Mutex
	result   MeterResult
	cpuTimes map[device.Activity]time.Duration
}

func (s *session) updateResult(update func(*MeterResult)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.result)
}

func (s *session) getResult() MeterResult {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.result
}

// run waits for the meter's arrival, and runs it until it has finished its part or ctx is done.
func (s *session) run(ctx context.Context) {
	s.round.recorder.recordSession(s)
	if s.hasDroppedOut.Load() || ctxtime.Sleep(ctx, time.Until(s.round.openTime.Add(s.behavior.Arrival))) != nil {
		return
	}
	s.addLoadWait(s.round.scheduler.waitForTurn())
	if s.home.lastVersion == s.round.id { // from a result poll or a prefetch
		s.round.bundleCount.Add(1)
	}
	before := s.home.link.GetCounters()
	for bootCount := 0; ; bootCount++ {
		bootContext, disk, isDiskReplaced := s.home.boot(ctx)
		if s.disk = disk; bootCount > 0 || isDiskReplaced {
			s.idleMeter = nil
			s.round.recorder.recordReboot(s, isDiskReplaced)
		}
		if s.participate(bootContext) || ctx.Err() != nil || s.hasDroppedOut.Load() {
			break
		}
		s.hasRebooted = true
		s.updateResult(func(result *MeterResult) { result.HasRebootedEarly = result.HasRebootedEarly || !result.HasEncrypted })
	}
	s.sideRequests.Wait()
	s.releaseUpload()
	after := s.home.link.GetCounters()
	s.updateResult(func(result *MeterResult) {
		result.ByteCount = after.SentBytes + after.ReceivedBytes - before.SentBytes - before.ReceivedBytes
	})
}

// participate runs one boot, and reports whether the meter finished before ctx was done.
func (s *session) participate(ctx context.Context) (isFinished bool) {
	defer s.awaitsResult.Store(false)
	instance := s.idleMeter
	if s.idleMeter = nil; instance == nil {
		var err error
		if instance, err = s.newMeter(); err != nil {
			s.round.addViolation(s.home.ID, "cannot start: %v", err)
			return true
		}
	}
	for {
		result, err := instance.Participate(ctx)
		s.acceptReceipt(result.Receipt)
		switch {
		case err == nil && result.Round >= s.round.id:
			s.updateResult(func(meterResult *MeterResult) { meterResult.Outcome = result.Outcome })
			s.pollForResult(ctx, instance)
			return true
		case ctx.Err() != nil:
			return false
		case err == nil: // a lagging replica announced an earlier round
		default:
			s.round.addMessage(&s.round.result.Warnings, s.home.ID, fmt.Sprintf("failed and tried again: %v", err))
			_ = ctxtime.Sleep(ctx, restartDelay) // the next attempt sees the cancellation
		}
	}
}

// installMeter enrolls a meter that is online for the first time, and stores the task on its disk unless the scenario omits that.
func (s *session) installMeter() error {
	if s.home.enroll(s.round.authority); s.round.scenario.StartsWithoutTask {
		return nil
	}
	instance, err := meter.New(s.newMeterConfig(s.home.disk, client.Options{}))
	if err != nil {
		return err
	}
	return instance.InstallTask(s.round.plan.Task, &s.round.directory)
}

func (s *session) newMeter() (*meter.Meter, error) {
	network := client.Options{Dial: s.dial, Intercept: s.interceptRequest}
	if s.behavior.Retries.Storm {
		network.Backoff = func(int, time.Duration, time.Duration) time.Duration { return s.round.scenario.Retries.StormInterval }
	}
	return meter.New(s.newMeterConfig(s.disk, network))
}

func (s *session) newMeterConfig(storage store.Store, network client.Options) meter.Config {
	network.TLS = s.round.tls
	config := meter.Config{
		Keys:         s.home.keys,
		Credential:   s.home.credential,
		Trust:        s.round.authority.GetTrust(),
		Servers:      s.listShardAddresses(),
		Store:        storage,
		Learner:      s,
		TrainingTime: TrainingTime,
		Network:      network,
		Compute:      s.runComputation,
		Cache:        s.round.cache,
		OnBundle:     s.checkBundle,
	}
	hooks := testhooks.Edit(&config)
	hooks.OnNoise = func(unrounded *encrypt.Noised) { s.unrounded = newCompactSlots(unrounded) }
	hooks.OnUpload, hooks.TamperWithDeal = s.keepPlaintext, s.editDealSecrets
	if s.behavior.Dishonesty != "" {
		hooks.Tamper, hooks.TamperWithCounts = s.tamperWithUpload, s.tamperWithCounts
	}
	return config
}

func (s *session) listShardAddresses() []string {
	shards := s.round.directory.Shards
	return shards[protocol.AssignPartition(s.home.ID, len(shards))]
}

// resolveUpload asks for the receipt of an upload whose outcome the meter did not learn. It bypasses
// the link, which may be down for good.
func (s *session) resolveUpload(ctx context.Context) {
	instance, err := meter.New(s.newMeterConfig(s.plaintext.disk, client.Options{
		Dial: s.dialDirectly,
		Intercept: func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			return s.round.recorder.recordExchange(ctx, s, history.PurposeResolve, request, send)
		},
	}))
	var receipt *protocol.Receipt
	if err == nil {
		receipt, err = instance.ResolveUpload(ctx)
	}
	if err != nil {
		s.round.addViolation(s.home.ID, "cannot learn the outcome of its upload: %v", err)
	} else if receipt != nil {
		s.measureReceiptWait(time.Now())
		s.acceptReceipt(receipt)
	}
}

// acceptReceipt adds the meter's plaintext to the expected totals, once.
func (s *session) acceptReceipt(receipt *protocol.Receipt) {
	if receipt == nil || receipt.Round != s.round.id || s.plaintext == nil {
		return
	}
	s.round.addPlaintext(s.plaintext)
	s.plaintext.release()
	s.plaintext, s.receipt = nil, receipt
	s.updateResult(func(result *MeterResult) { result.HasReceipt = true })
}

func (s *session) keepPlaintext(_ protocol.RoundID, contribution encrypt.Contribution, noised *encrypt.Noised) {
	isDishonest := s.behavior.Dishonesty != ""
	if isDishonest {
		contribution.Weight = 0
	}
	s.plaintext, s.unrounded = newPlaintext(contribution, noised, s.unrounded, s.disk, isDishonest), nil
	s.round.recorder.recordContribution(s, contribution, noised)
	s.updateResult(func(result *MeterResult) {
		if result.HasEncrypted {
			s.round.addViolation(s.home.ID, "encrypted twice")
		}
		result.HasEncrypted, result.Slot, result.Weight = true, contribution.Slot, contribution.Weight
	})
}

// checkBundle checks that the meter's versions rise. Only a meter that lost its disk may fetch its
// newest version again.
func (s *session) checkBundle(task *policy.Task, bundle *protocol.Bundle) {
	r, h := s.round, s.home
	r.recorder.recordBundle(s, bundle)
	r.checkBundleContent(h.ID, bundle)
	if bundle.Version < h.lastVersion || bundle.Version == h.lastVersion && !h.mayRefetch {
		r.addViolation(h.ID, "accepted bundle %v after bundle %v", bundle.Version, h.lastVersion)
	}
	if bundle.Version == r.id && h.lastVersion < r.id {
		r.bundleCount.Add(1)
	}
	h.lastVersion, h.mayRefetch = max(h.lastVersion, bundle.Version), false
	if r.protocolRound.Load() == nil {
		if roundParameters, err := protocol.NewRound(r.id, task, r.authority.GetTrust().GetKey()); err == nil {
			r.protocolRound.Store(roundParameters)
		}
	}
}

// ComputeUpdate implements [learner.Learner]. Generating the readings is not part of a meter's CPU time.
func (s *session) ComputeUpdate(ctx context.Context, input learner.Input) (trained learner.Update, err error) {
	homeLearner, privateValues := s.prepareLearner()
	s.addCPUTime(device.Train, measureCPUTime(func() { trained, err = homeLearner.ComputeUpdate(ctx, input) }))
	s.round.recorder.recordTraining(s, privateValues, trained)
	return trained, err
}

// prepareLearner returns the meter's learner, and the private values that it trains on.
func (s *session) prepareLearner() (learner.Learner, []float32) {
	if s.round.scenario.Learner == scenario.LearnerLinearMixture {
		return s.round.readings.PrepareMixtureTraining(s.home.ID, s.round.plan.Number)
	}
	home := s.round.readings.GenerateReadings(s.home.ID, s.round.plan.Number)
	options := []forecast.Option{forecast.WithSeed(s.home.Seed)}
	if s.round.scenario.Assignment == scenario.AssignmentFixed {
		options = append(options, forecast.WithSlot(s.behavior.GroupIndex))
	}
	return profiles.NewLearner(home, forecast.NewLearner(home, options...)), home.KWh
}

// addCPUTime returns the meter's total for the activity.
func (s *session) addCPUTime(activity device.Activity, cpuTime time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cpuTimes == nil {
		s.cpuTimes = map[device.Activity]time.Duration{}
	}
	s.cpuTimes[activity] += cpuTime
	return s.cpuTimes[activity]
}

// addLoadWait counts time in which the meter waited for a resource of the load process.
func (s *session) addLoadWait(wait time.Duration) {
	s.updateResult(func(result *MeterResult) {
		if result.ReceiptTime == 0 {
			result.LoadWait += wait
		}
	})
}

// runComputation is the meter's [device.Scheduler].
func (s *session) runComputation(ctx context.Context, activity device.Activity, work func() error) (err error) {
	r, start := s.round, time.Now()
	if activity == device.Encrypt && s.releaseReservation == nil && !r.plan.HoldsUploads {
		if s.releaseReservation, err = r.uploads.reserve(ctx, func() bool { return s.home.outageCount.Load() > 0 }); err != nil {
			return err
		}
		s.addLoadWait(time.Since(start))
	}
	queueTime, cpuTime, err := r.scheduler.run(ctx, choosePriority(activity, s.hasTicket.Load()), work)
	s.addLoadWait(queueTime)
	if activity == device.VerifyKey || activity == device.Encrypt || activity == device.Prove {
		s.queueWait.Add(int64(time.Since(start) - cpuTime))
	}
	if cpuTime == 0 {
		return err
	}
	switch totalTime := s.addCPUTime(activity, cpuTime); activity {
	case device.Train:
		cpuTime = totalTime // with the learner's goroutine
	case device.VerifyKey:
		// Only the first meter of the process does the work that every real meter would.
		for known := r.verifyTime.Load(); known < int64(cpuTime) && !r.verifyTime.CompareAndSwap(known, int64(cpuTime)); {
			known = r.verifyTime.Load()
		}
		cpuTime = time.Duration(r.verifyTime.Load())
	default:
	}
	if slowdown := r.scenario.Links[s.home.LinkIndex].CPUSlowdown; slowdown > 1 {
		_ = ctxtime.Sleep(ctx, time.Duration((slowdown-1)*float64(cpuTime))) // the work is done in any case
	}
	return err
}
