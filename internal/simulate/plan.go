package simulate

import (
	"cmp"
	"fmt"
	"runtime"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/identity"
	"blindcohort/internal/learning/models"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/policy"
	"blindcohort/internal/simulate/faults"
	"blindcohort/internal/simulate/population"
	"blindcohort/internal/simulate/report"
	"blindcohort/internal/simulate/scenario"
	"blindcohort/internal/wire"
)

const (
	metersPerShard = 10_000
	// rosterMargin is the minimum roster over the fewest meters that are expected to check in.
	rosterMargin = 0.95
	// rosterHeadroom is the maximum roster over the most online meters. Each shard has an equal part.
	rosterHeadroom = 1.25

	// Estimates of what a meter moves and computes, from which the operator's timing is derived.
	handshakeSize       = 8 << 10 // TLS, the announcement, the task and the weather
	keyAndHeaderSize    = 140 << 10
	checkInRoundTrips   = 6
	checkInCPUTime      = 2 * time.Millisecond
	uploadBytesPerValue = 2.5

	// checkInQuantile is the share of the capable meters for which check-in stays open.
	checkInQuantile = 0.998
	minStallTimeout = time.Second
)

// plan is what an operator who knows the fleet would configure.
type plan struct {
	request   policy.Request
	schedules []control.Schedule // by round, from 0
}

// roundEstimate describes the meters that a round can rely on.
type roundEstimate struct {
	rosterSize, eligibleCount int
	checkInTime               time.Duration // by which nearly all of them have checked in
	stallTimeout              time.Duration
}

func newPlan(s *scenario.Scenario, fleet *population.Population) (*plan, error) {
	training, err := recipe.New(s.SlotCount, s.RoundCount, s.ParameterCount)
	if err != nil {
		return nil, err
	}
	p := &plan{request: policy.Request{
		Recipe:            training,
		Epsilon:           s.Policy.Epsilon,
		Delta:             s.Policy.Delta,
		MaxParticipations: s.Policy.MaxParticipations,
		MinUploadFraction: s.Policy.MinUploadFraction,
		StolenKeyBound:    s.Policy.StolenKeyBound,
	}}
	e := estimator{scenario: s, fleet: fleet, recipe: training, onlineCounts: map[identity.MeterID]int{}}
	rosterSize, eligibleCount := fleet.CountMeters(), fleet.CountMeters()
	for round := 1; round <= s.RoundCount; round++ {
		onlineCount := len(fleet.GetRound(round).Online)
		// Without a limit in the scenario, the window must not be what ends a phase on a small machine.
		defaultWindow := 10*time.Minute + time.Duration(onlineCount)*50*time.Millisecond/time.Duration(runtime.NumCPU())
		window := cmp.Or(s.UploadWindow.GetValue(round), defaultWindow)
		estimate := e.estimateRound(round, window)
		rosterSize, eligibleCount = min(rosterSize, estimate.rosterSize), min(eligibleCount, estimate.eligibleCount)
		p.request.MaxRosterSize = max(p.request.MaxRosterSize, int(rosterHeadroom*float64(onlineCount)))
		p.schedules = append(p.schedules, newSchedule(s, window, estimate))
	}
	p.request.MinRosterSize = int(rosterMargin * float64(rosterSize))
	p.request.EligibleFraction = float64(max(eligibleCount, 1)) / float64(max(rosterSize, 1))
	return p, nil
}

// newSchedule divides window between check-in and upload. The coordinator closes either phase earlier
// when its arrivals stall.
func newSchedule(s *scenario.Scenario, window time.Duration, estimate roundEstimate) control.Schedule {
	schedule := control.Schedule{
		CheckInMinimum: estimate.checkInTime,
		CheckInWindow:  max(window/2, estimate.checkInTime),
		UploadWindow:   max(window/2, window-estimate.checkInTime),
		StallTimeout:   estimate.stallTimeout,
	}
	var longestFault time.Duration
	for _, fault := range s.Faults {
		longestFault = max(longestFault, fault.Delay+fault.Duration)
	}
	const committeeTime = 3 * time.Minute
	schedule.RoundTimeout = schedule.CheckInWindow + schedule.UploadWindow + committeeTime + 2*longestFault
	return schedule
}

// estimator predicts the rounds of a scenario, in order.
type estimator struct {
	scenario     *scenario.Scenario
	fleet        *population.Population
	recipe       recipe.Recipe
	onlineCounts map[identity.MeterID]int // rounds so far
}

func (e *estimator) estimateRound(round int, window time.Duration) roundEstimate {
	var (
		estimate      = roundEstimate{stallTimeout: minStallTimeout}
		sessions      = e.fleet.ListSessions(round)
		segmentCounts = map[int]int{}
		checkInTimes  []time.Duration
		checkInSize   = float64(handshakeSize + models.EncodedSize(e.recipe))
		uploadSize    = keyAndHeaderSize + uploadBytesPerValue*float64(e.recipe.SlotCount*e.recipe.Dimension())
	)
	faulty, lostCount := e.findFaultyMeters(round, window/4)
	estimate.rosterSize, estimate.eligibleCount = -lostCount, -lostCount
	for _, session := range sessions {
		segmentCounts[e.fleet.GetMeter(session.MeterID).SegmentIndex]++
	}
	for _, session := range sessions {
		meter := e.fleet.GetMeter(session.MeterID)
		link, segmentRate := &e.scenario.Links[meter.LinkIndex], meter.SegmentBytesPerS/float64(segmentCounts[meter.SegmentIndex])
		checkInTime := session.Arrival + checkInRoundTrips*link.RTT + time.Duration(link.CPUSlowdown*float64(checkInCPUTime)) +
			estimateTransferTime(checkInSize, meter.DownlinkBytesPerS, segmentRate)
		e.onlineCounts[meter.ID]++
		if e.onlineCounts[meter.ID] > e.scenario.Policy.MaxParticipations ||
			checkInTime+estimateTransferTime(uploadSize, meter.UplinkBytesPerS, segmentRate) > window {
			continue
		}
		checkInTimes = append(checkInTimes, checkInTime)
		estimate.stallTimeout = max(estimate.stallTimeout, minStallTimeout+checkInRoundTrips*link.RTT)
		if !session.Dropout.Occurs && !faulty[meter.ID] {
			estimate.rosterSize++
			if meter.Eligible {
				estimate.eligibleCount++
			}
		}
	}
	estimate.checkInTime = report.ComputeQuantile(checkInTimes, checkInQuantile)
	return estimate
}

// estimateTransferTime returns the time for size bytes at the lowest of the rates that is not zero.
func estimateTransferTime(size float64, bytesPerS ...float64) (duration time.Duration) {
	for _, rate := range bytesPerS {
		if rate > 0 {
			duration = max(duration, time.Duration(size/rate*float64(time.Second)))
		}
	}
	return duration
}

// findFaultyMeters returns the meters that a fault may keep from checking in to round for longer than
// maxOutage, and how many more, as yet unknown, such a fault takes from earlier committees.
func (e *estimator) findFaultyMeters(round int, maxOutage time.Duration) (faulty map[identity.MeterID]bool, keyHolderCount int) {
	faulty = map[identity.MeterID]bool{}
	for index, fault := range e.scenario.Faults {
		isLong := fault.Permanent && !faults.LosesDisk(fault) || fault.Duration > maxOutage
		switch {
		case !isLong || fault.Round > round || fault.Action == scenario.ActionSlowDisk || fault.Action == scenario.ActionCommitteeLoss:
		case fault.Target.Kind == scenario.TargetKeyHolders && fault.Round < round:
			keyHolderCount += fault.Target.CountKeyHolders(lattice.CommitteeSize, lattice.AgreementQuorum)
		case fault.Target.Kind == scenario.TargetMeters && (fault.Round < round || fault.Phase == scenario.PhaseModelFetch):
			for _, id := range e.fleet.SelectFaultMeters(index) {
				faulty[id] = true
			}
		}
	}
	return faulty, keyHolderCount
}

// derivePolicy returns the policy of the task that follows previous, which is nil in a new cluster. The
// simulated meters are new, so the task starts a budget epoch.
func (p *plan) derivePolicy(seed uint64, receiptKey identity.PublicKey, previous *policy.Policy) (policy.Policy, error) {
	request := p.request
	request.ReceiptKey, request.Sequence = receiptKey, 1
	if previous != nil {
		request.Sequence, request.BudgetEpoch = previous.Sequence+1, previous.BudgetEpoch+1
	}
	request.Seed = wire.Hash("simulated-task", wire.Func(func(c *wire.Codec) {
		wire.Uint64(c, &seed)
		wire.Uint32(c, &request.Sequence)
	}))
	planned, err := policy.Plan(request)
	if err != nil {
		return planned, fmt.Errorf("no safe policy fits the scenario, whose smallest round has about %d meters with privacy budget: %w", request.MinRosterSize, err)
	}
	return planned, nil
}

// chooseShape returns the size of a local cluster.
func chooseShape(s *scenario.Scenario, terms *policy.Policy) (shardCount, replicaCount int, err error) {
	replicaCount = cmp.Or(s.ReplicaCount, 3)
	if replicaCount != 3 && replicaCount != 5 {
		return 0, 0, fmt.Errorf("replica_count is %d, expected 3 or 5", replicaCount)
	}
	onlineCount := int(float64(terms.MaxRosterSize) / rosterHeadroom)
	shardCount = min(max(2, (onlineCount+metersPerShard/2)/metersPerShard), terms.RangeLimit())
	if s.MaxServerCount > 0 {
		// A machine holds one replica of a shard, and perhaps one of the coordinator.
		shardCount = min(shardCount, max(s.MaxServerCount/replicaCount, 1))
	}
	shardCount = cmp.Or(s.ShardCount, shardCount)
	if shardCount > terms.RangeLimit() {
		return 0, 0, fmt.Errorf("shard_count is %d, but the smallest round has verifiers for at most %d shards", shardCount, terms.RangeLimit())
	}
	return shardCount, replicaCount, nil
}
