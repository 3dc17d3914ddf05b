package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/simulate/load"
	"blindcohort/internal/simulate/population"
)

// varianceToleranceFactor is how many standard errors a sample variance may fall short. Correct noise
// fails the check with probability under 1e-9.
const varianceToleranceFactor = 6

// Evidence is everything that was observed in one round.
type Evidence struct {
	Duration time.Duration
	Summary  control.RoundSummary
	Totals   control.Totals
	Loads    []*load.RoundResult
	Servers  ServerUsage
	// CheckInEnd and UploadEnd are when those phases ended, on the scale of [load.MeterResult.ReceiptTime]. They are 0 if unobserved.
	CheckInEnd, UploadEnd time.Duration
	// PrefetchTime precedes the round; see [load.Prefetch].
	PrefetchTime time.Duration
	// UnsampledCount is the number of online meters outside the round's sample.
	UnsampledCount int
	// MeterFaults holds the proven faults and the suspicions in the cluster's status after the round.
	MeterFaults control.MeterFaults
	// Replaced holds the round's earlier openings, each of which ended with the replacement of its committee.
	Replaced []Opening
	// MayHaveLostMajority means that a group may have lost a majority of its disks, after which it must refuse its round.
	MayHaveLostMajority bool
}

// Opening is one round of the coordinator. A round of a scenario has several if a committee is replaced.
type Opening struct {
	Summary control.RoundSummary
	Loads   []*load.RoundResult
}

// ServerUsage sums the work of all servers.
type ServerUsage struct {
	CPUSeconds          float64
	PeakRSSBytes        int64 // of the largest process
	MachinePeakRSSBytes int64 // the largest sum over the processes of one machine
	VerificationCount   uint64
	VerificationSeconds float64
}

// roundCheck is the evaluation of one round.
type roundCheck struct {
	*Builder
	Evidence
	round  *Round
	meters []load.MeterResult
}

// AddRound appends the next round to the report and checks it. The result is valid until the next call.
func (b *Builder) AddRound(evidence Evidence) *Round {
	summary := &evidence.Summary
	b.Rounds = append(b.Rounds, Round{
		Round:                  len(b.Rounds) + 1,
		RoundID:                summary.Round,
		IsMeasurement:          summary.IsMeasurement,
		Outcome:                summary.Outcome,
		Reason:                 summary.Reason,
		DurationSeconds:        evidence.Duration.Seconds(),
		PrefetchSeconds:        evidence.PrefetchTime.Seconds(),
		PhaseSeconds:           map[string]float64{},
		MissedCounts:           map[string]int{},
		MissedCountsByLoad:     make([]int, len(evidence.Loads)),
		RosterCount:            summary.RosterCount,
		ServerCPUSeconds:       evidence.Servers.CPUSeconds,
		ServerPeakRSSBytes:     evidence.Servers.PeakRSSBytes,
		MachinePeakRSSBytes:    evidence.Servers.MachinePeakRSSBytes,
		ReplacedCommitteeCount: len(evidence.Replaced),
		ServerVerifyMs:         1000 * evidence.Servers.VerificationSeconds / float64(max(evidence.Servers.VerificationCount, 1)),
		Slots:                  make([]Slot, b.scenario.SlotCount),
	})
	c := &roundCheck{Builder: b, Evidence: evidence, round: &b.Rounds[len(b.Rounds)-1]}
	for _, opening := range evidence.Replaced {
		c.addOpening(opening)
		for _, result := range opening.Loads {
			if index := slices.IndexFunc(result.Meters, func(meter load.MeterResult) bool { return meter.HasEncrypted }); index >= 0 {
				c.addViolation("the committee of round %v was replaced after meter %d had spent budget in it", opening.Summary.Round, result.Meters[index].MeterID)
			}
		}
	}
	c.addOpening(Opening{evidence.Summary, evidence.Loads})
	c.mergeLoads()
	c.countReceipts()
	c.measureMeters()
	c.measureUploads()
	c.round.IdleSeconds = (c.measureIdleTime(c.CheckInEnd, func(meter *load.MeterResult) time.Duration { return meter.CheckInTime }) +
		c.measureIdleTime(c.UploadEnd, func(meter *load.MeterResult) time.Duration { return meter.ReceiptTime })).Seconds()
	c.checkDishonestMeters()
	c.checkTotals()
	c.checkPassCriteria()
	return c.round
}

func (c *roundCheck) addViolation(format string, arguments ...any) {
	c.AddViolation("round %d: %s", c.round.Round, fmt.Sprintf(format, arguments...))
}

// addOpening adds what counts for every opening of the round: its time, and what its meters reported.
func (c *roundCheck) addOpening(opening Opening) {
	for _, phase := range opening.Summary.Phases {
		c.round.PhaseSeconds[phase.Phase] += phase.Seconds
	}
	for _, result := range opening.Loads {
		c.round.LoadCPUSeconds += result.CPUTime.Seconds()
		c.round.UnsampledContactCount += result.UnsampledContactCount
		c.round.ResultCount += result.ResultCount
		c.round.ResultSeconds = max(c.round.ResultSeconds, result.ResultTime.Seconds())
		c.round.LoadMemoryBytes = max(c.round.LoadMemoryBytes, result.MemoryBytes)
		for version, digest := range result.BundleDigests {
			if known, isKnown := c.bundleDigests[version]; isKnown && known != digest {
				c.addViolation("bundle %v has two contents, with digests %v and %v", version, known, digest)
			}
			c.bundleDigests[version] = digest
		}
		for _, violation := range result.Violations {
			c.addViolation("%s", violation)
		}
		for _, warning := range result.Warnings {
			c.AddWarning("round %d: %s", c.round.Round, warning)
		}
	}
}

func (c *roundCheck) mergeLoads() {
	usages := map[device.Activity]load.Usage{device.Train: {}, device.Encrypt: {}, device.Prove: {}, device.HashHeader: {}, device.VerifyKey: {}}
	for _, result := range c.Loads {
		c.meters = append(c.meters, result.Meters...)
		for activity, usage := range result.Usage {
			usages[activity] = load.Usage{Time: usages[activity].Time + usage.Time, MeterCount: usages[activity].MeterCount + usage.MeterCount}
		}
	}
	c.round.MeterCPUMs = map[string]float64{}
	for activity, usage := range usages {
		c.round.MeterCPUMs[string(activity)] = 1000 * usage.Time.Seconds() / float64(max(usage.MeterCount, 1))
	}
}

func (c *roundCheck) countReceipts() {
	r, links := c.round, c.scenario.Links
	eligibleCounts, receiptCounts, neverReceiptedCounts := make([]int, len(links)), make([]int, len(links)), make([]int, len(links))
	r.OnlineCount, r.SampledCount = len(c.meters)+c.UnsampledCount, len(c.meters)
	for _, meter := range c.meters {
		attributes := c.population.GetMeter(meter.MeterID)
		if c.hasBudget(meter.MeterID) && meter.Dishonesty == "" && attributes.Defect != population.DefectEmpty && !meter.HasRebootedEarly && !meter.IsDisconnectedAtClose {
			eligibleCounts[attributes.LinkIndex]++
			if meter.HasReceipt {
				receiptCounts[attributes.LinkIndex]++
			} else {
				r.MissedCounts[classifyMiss(&meter)]++
				r.MissedCountsByLoad[c.population.SelectProcess(meter.MeterID, len(c.Loads))]++
				if !c.receiptedMeters[meter.MeterID] {
					neverReceiptedCounts[attributes.LinkIndex]++
				}
			}
		}
		if meter.HasEncrypted {
			c.countUpload(&meter)
		}
		if meter.HasEncrypted && !meter.HasReceipt && meter.Dishonesty == "" {
			r.ChargedWithoutReceiptCount++
		}
		if meter.HasReceipt {
			c.receiptedMeters[meter.MeterID] = true
			r.ReceiptCount++
			r.Slots[meter.Slot].TrueCount += meter.Weight
		}
	}
	var eligibleCount, receiptCount int
	for index, link := range links {
		r.Links = append(r.Links, Link{link.Technology, neverReceiptedCounts[index], newReceipts(receiptCounts[index], eligibleCounts[index])})
		eligibleCount, receiptCount = eligibleCount+eligibleCounts[index], receiptCount+receiptCounts[index]
	}
	r.Receipts = newReceipts(receiptCount, eligibleCount)
}

func newReceipts(receiptCount, eligibleCount int) Receipts {
	return Receipts{eligibleCount, float64(receiptCount) / float64(max(eligibleCount, 1))}
}

func (c *roundCheck) measureMeters() {
	var (
		r          = c.round
		waits      []time.Duration
		byteCounts []int64
	)
	for _, meter := range c.meters {
		if meter.HasReceipt {
			byteCounts = append(byteCounts, meter.ByteCount)
		}
		if meter.ReceiptWait > 0 {
			waits = append(waits, meter.ReceiptWait)
		}
		if meter.IsKeyHolder && !meter.RepeatsRequests {
			r.KeyHolderBytesMax = max(r.KeyHolderBytesMax, meter.ByteCount)
		}
		r.UploadBytes = max(r.UploadBytes, meter.UploadSize)
		r.RequestsPerMeter += float64(meter.RequestCount) / float64(len(c.meters))
		r.ConnectionsPerMeter += float64(meter.ConnectionCount) / float64(len(c.meters))
	}
	r.BytesPerMeter = ComputeQuantile(byteCounts, 0.5)
	r.ReceiptP50Seconds = ComputeQuantile(waits, 0.5).Seconds()
	r.ReceiptP99Seconds = ComputeQuantile(waits, 0.99).Seconds()
	r.ReceiptMaxSeconds = ComputeQuantile(waits, 1).Seconds()
}

// measureUploads takes the rate over the middle 80% of the receipts, which leaves out the ramp and the stragglers.
func (c *roundCheck) measureUploads() {
	var durations, receiptTimes, sessionTimes, loadWaits []time.Duration
	for _, meter := range c.meters {
		if meter.ReceiptTime > 0 {
			durations, receiptTimes = append(durations, meter.ReceiptTime-meter.UploadStart), append(receiptTimes, meter.ReceiptTime)
			sessionTimes, loadWaits = append(sessionTimes, meter.ReceiptTime-meter.Arrival), append(loadWaits, meter.LoadWait)
		}
	}
	c.round.UploadP50Seconds = ComputeQuantile(durations, 0.5).Seconds()
	c.round.UploadP99Seconds = ComputeQuantile(durations, 0.99).Seconds()
	c.round.SessionP50Seconds = ComputeQuantile(sessionTimes, 0.5).Seconds()
	c.round.SessionP99Seconds = ComputeQuantile(sessionTimes, 0.99).Seconds()
	c.round.LoadWaitP50Seconds = ComputeQuantile(loadWaits, 0.5).Seconds()
	c.round.LoadWaitP99Seconds = ComputeQuantile(loadWaits, 0.99).Seconds()
	if period := ComputeQuantile(receiptTimes, 0.9) - ComputeQuantile(receiptTimes, 0.1); period > 0 {
		c.round.ReceiptsPerSecond = 0.8 * float64(len(receiptTimes)) / period.Seconds()
	}
}

// measureIdleTime returns the time from the last arrival before end until end, or 0 without an arrival.
func (c *roundCheck) measureIdleTime(end time.Duration, getArrivalTime func(*load.MeterResult) time.Duration) time.Duration {
	var lastTime time.Duration
	for index := range c.meters {
		if arrivalTime := getArrivalTime(&c.meters[index]); arrivalTime <= end {
			lastTime = max(lastTime, arrivalTime)
		}
	}
	return end - cmp.Or(lastTime, end)
}

func (c *roundCheck) countMeters(isCounted func(load.MeterResult) bool) (count int) {
	for _, meter := range c.meters {
		if isCounted(meter) {
			count++
		}
	}
	return count
}

func (c *roundCheck) checkPassCriteria() {
	r, pass := c.round, &c.scenario.Pass
	if limit := pass.MaxRoundTime.GetValue(r.Round); limit > 0 && r.Outcome == control.Abandoned {
		c.addViolation("it was abandoned, so it published nothing within max_round_s %g: %s", limit.Seconds(), r.Reason)
	} else if limit > 0 && c.Duration > limit {
		c.addViolation("it took %.1f s, above max_round_s %g", r.DurationSeconds, limit.Seconds())
	}
	checkFraction := func(subject string, receipts Receipts, limit float64) {
		if receipts.ReceiptFraction < limit {
			c.addViolation("%.4f of the %d eligible %s got a receipt, below min_receipt_fraction %g", receipts.ReceiptFraction, receipts.EligibleCount, subject, limit)
		}
	}
	checkFraction("meters", r.Receipts, pass.MinReceiptFraction.GetValue(r.Round))
	for index, link := range r.Links {
		checkFraction("meters on "+link.Technology, link.Receipts, c.scenario.Links[index].MinReceiptFraction.GetValue(r.Round))
	}
	if limits := pass.MaxChargedWithoutReceiptFraction; len(limits) > 0 && float64(r.ChargedWithoutReceiptCount)/float64(max(r.RosterCount, 1)) > limits.GetValue(r.Round) {
		c.addViolation("%d of the roster's %d meters were charged without a receipt, above max_charged_without_receipt_fraction %g",
			r.ChargedWithoutReceiptCount, r.RosterCount, limits.GetValue(r.Round))
	}
	if limit := pass.MaxReceiptP99.Seconds(); limit > 0 && r.ReceiptP99Seconds > limit {
		c.addViolation("the 99th percentile of the receipt wait is %.3f s, above max_receipt_p99_s %g", r.ReceiptP99Seconds, limit)
	}
	if limit := pass.MaxBytesPerMeter; limit > 0 && r.BytesPerMeter > int64(limit) {
		c.addViolation("the median meter moved %d bytes, above max_bytes_per_meter %d", r.BytesPerMeter, limit)
	}
	for index, slot := range r.Slots {
		if limit := pass.RequiredReleaseCount; limit > 0 && slot.TrueCount >= limit && !slot.Released {
			c.addViolation("slot %d was not released with %d contributors, although required_release_count is %d", index, slot.TrueCount, limit)
		}
	}
}

// checkTotals checks the promises about what the round released.
func (c *roundCheck) checkTotals() {
	r, summary := c.round, &c.Summary
	// A roster with more entries than the simulation's check-ins has meters whose plaintexts are unknown.
	otherCount := summary.RosterCount - c.countMeters(func(meter load.MeterResult) bool { return meter.HasCheckedIn })
	surplus := summary.ReceiptCount - r.ReceiptCount
	hasOtherMeters := c.AllowsOtherMeters && surplus > 0 && surplus <= otherCount
	isRightlyRefused := c.MayHaveLostMajority && summary.ReportsLostState() && summary.Outcome != control.Published
	if hasOtherMeters {
		c.AddWarning("round %d: %d receipts belong to meters outside the simulation, so its totals cannot be checked", r.Round, surplus)
	} else if surplus != 0 && summary.Outcome != control.Abandoned && !isRightlyRefused {
		c.addViolation("%d meters hold a receipt, but the round counts %d", r.ReceiptCount, summary.ReceiptCount)
	}
	// A round that the gate refused has an empty total per slot. One that a check refused has none.
	hasEnoughUploads := float64(summary.ReceiptCount) >= c.Policy.MinUploadFraction*float64(summary.RosterCount)
	if summary.Outcome == control.Refused && len(c.Totals) == 0 && hasEnoughUploads && !hasOtherMeters && !isRightlyRefused {
		c.addViolation("it was spoiled, although every server was honest: %s", summary.Reason)
	}
	for index, total := range c.Totals {
		if len(total.Values) == 0 {
			continue
		}
		slot := &r.Slots[index]
		if slot.Released = true; !hasOtherMeters {
			c.checkTotal(index, slot, total)
		}
	}
	if r.CountReleased() == 0 {
		return
	}
	if summary.Outcome != control.Published {
		c.addViolation("its outcome is %s, but it released totals", summary.Outcome)
	}
	releaseCount := c.countMeters(func(meter load.MeterResult) bool { return meter.HasSentRelease })
	if !hasOtherMeters && releaseCount < lattice.AgreementQuorum {
		c.addViolation("it released totals after %d key holders sent a release, below the quorum of %d", releaseCount, lattice.AgreementQuorum)
	}
}

func (c *roundCheck) checkTotal(index int, slot *Slot, total control.Total) {
	expected := load.SlotSum{Noised: make([]int64, len(total.Values)), Noise: make([]int64, len(total.Values))}
	for _, result := range c.Loads {
		expected.Add(result.Sums[index])
	}
	slot.Exact = total.Count == expected.Count &&
		slices.EqualFunc(total.Values, expected.Noised, func(actual int32, expected int64) bool { return int64(actual) == expected })
	if !slot.Exact {
		c.addViolation("the total of slot %d is not the sum of the %d receipted contributions", index, c.round.ReceiptCount)
	}

	parameters, err := lattice.Derive(c.Policy.GetLatticeSpec(c.Summary.RosterCount))
	if err != nil {
		c.addViolation("slot %d was released under no valid parameters: %v", index, err)
		return
	}
	c.checkGroupSize(index, slot, parameters)
	var sumOfSquares float64
	for _, noise := range expected.Noise { // the total's rounding errors would hide a deficit of noise
		sumOfSquares += float64(noise) * float64(noise)
	}
	requiredSigma, sampleCount := c.Policy.NoiseMultiplier*float64(parameters.GetClipNorm()), float64(len(total.Values))
	slot.NoiseVarianceRatio = sumOfSquares / sampleCount / (requiredSigma * requiredSigma)
	if slot.NoiseVarianceRatio < 1-varianceToleranceFactor*math.Sqrt(2/sampleCount) {
		c.addViolation("the noise in slot %d has %.3f of the variance that the policy requires", index, slot.NoiseVarianceRatio)
	}
}
