package simulate

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/policy/sizing"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/mixture"
	"blindcohort/internal/simulate/scenario"
)

// This file configures a cluster as an operator would: with the defaults of the plan command and of the
// schedule. It uses the fleet's size, its eligible share, its links and the planned online counts, and nothing about
// arrivals, dropouts or faults.

// raisedRosterFractions are the minimum rosters, over the online count, that are tried in turn if the fleet is
// so small that the default has too few eligible meters. Zero is the default.
var raisedRosterFractions = []float64{0, 0.85, 0.9, 0.95}

const (
	// maxRunTime is the time for which the draws of a simulated task last, if its capture bound permits that many.
	maxRunTime = 48 * time.Hour
	// runTimePerRound determines that time otherwise.
	runTimePerRound = 30 * time.Minute
)

func describeModel(s *scenario.Scenario) (recipe.Model, error) {
	if s.Learner == scenario.LearnerLinearMixture {
		return recipe.Model{Name: mixture.Name, WeightCount: s.ParameterCount}, nil
	}
	network, err := models.SelectParameters(s.ParameterCount)
	return network.DescribeModel(), err
}

// drawInitialWeights returns the random model from which a task starts.
func drawInitialWeights(s *scenario.Scenario, p *policy.Policy) ([]float32, error) {
	if s.Learner == scenario.LearnerLinearMixture {
		return mixture.DrawUnitVector(s.Seed, len(s.Groups), s.ParameterCount), nil // no group has this index
	}
	return models.DrawInitialWeights(p.Recipe.Model, p.Seed)
}

// sizeFleet returns the plan for onlineCount meters on at least shardCount shards. A maxRosterSize of 0 is the default.
func sizeFleet(s *scenario.Scenario, onlineCount, maxRosterSize, shardCount int) (sized *sizing.Report, err error) {
	model, err := describeModel(s)
	if err != nil {
		return nil, err
	}
	request := sizing.Request{
		FleetSize:       max(s.EnrolledCount, onlineCount),
		OnlineCount:     onlineCount,
		HalvesGradients: s.Policy.HalvesGradients,
		RoundSize:       s.ScaleToSample(onlineCount),
		SlotCount:       s.SlotCount,
		RoundCount:      s.RoundCount,
		Model:           model,
		Policy: policy.Request{
			MaxRosterSize:     maxRosterSize,
			EligibleFraction:  min(s.Links[0].Share, 1),
			Epsilon:           s.Policy.Epsilon,
			Delta:             s.Policy.Delta,
			MaxParticipations: s.Policy.MaxParticipations,
			ProfileYears:      s.CountProfileYears(),
			MinUploadFraction: s.Policy.MinUploadFraction,
			StolenKeyBound:    s.Policy.StolenKeyBound,
			MaxRound:          uint32(policy.DefaultRoundFactor * s.CountAllRounds()), // the draws for a whole lease could lower stolen_key_bound
		},
	}
	if request.RoundSize < onlineCount { // the bounds on stolen keys depend on the number of draws
		request.Policy.DrawInterval = chooseSampledDrawInterval(s.Policy.RoundSize)
		request.Policy.MaxRound = uint32(time.Duration(s.CountAllRounds()+1) * runTimePerRound / request.Policy.DrawInterval)
	}
	for _, fraction := range raisedRosterFractions {
		request.Policy.MinRosterSize = int(fraction * (1 - request.SlowFraction) * float64(request.RoundSize))
		if sized, err = sizing.SizePolicy(request); err == nil && request.SlowFraction == 0 { // the traffic follows from the policy
			request.SlowFraction = estimateSlowFraction(s, request.RoundSize, sized.BytesPerMeter)
			request.Policy.MinRosterSize = int(fraction * (1 - request.SlowFraction) * float64(request.RoundSize))
			sized, err = sizing.SizePolicy(request)
		}
		if err != nil {
			err = fmt.Errorf("no safe policy fits %d online meters: %w", onlineCount, err)
		} else if sized.LastRosterSize < sized.Policy.MinRosterSize {
			return nil, fmt.Errorf("only %d of %d online meters have privacy budget in round %d: raise max_participations", sized.LastRosterSize, request.RoundSize, s.RoundCount)
		} else if limit := sized.Policy.GetRangeLimit(); shardCount > limit {
			err = fmt.Errorf("the cluster has %d shards, but %d online meters have verifiers for at most %d", shardCount, onlineCount, limit)
		} else {
			return sized, nil
		}
	}
	return nil, err
}

// estimateSlowFraction returns the share of the meters whose downlink is too slow for the bundle within the check-in window,
// or for the key and the upload within the upload window. A meter judges its link by its download.
func estimateSlowFraction(s *scenario.Scenario, onlineCount int, traffic sizing.Traffic) (fraction float64) {
	const bytesPerKbit = 1000.0 / 8
	var minKbitPerS float64
	for round := 1; round <= s.RoundCount; round++ {
		schedule := newSchedule(s, round)
		minKbitPerS = max(minKbitPerS, float64(traffic.Models)/bytesPerKbit/schedule.CheckInWindow.Seconds(),
			float64(traffic.PublicKey+traffic.Ciphertext+traffic.Proof)/bytesPerKbit/schedule.UploadWindow.Seconds())
	}
	for _, link := range s.Links {
		segmentOnlineCount := max(float64(link.MetersPerSegment)*float64(onlineCount)/float64(max(s.EnrolledCount, onlineCount)), 1)
		if link.SegmentKbitPerS > 0 && link.SegmentKbitPerS/segmentOnlineCount < minKbitPerS {
			fraction += link.Share
		} else if link.DownlinkKbitPerS > 0 && link.DownlinkKbitPerS != minKbitPerS { // rates are log-normal
			fraction += link.Share * math.Erfc(math.Log(link.DownlinkKbitPerS/minKbitPerS)/link.RateSigma/math.Sqrt2) / 2
		}
	}
	return fraction
}

// derivePolicy returns the policy of the task that follows previous, which is nil in a new cluster. The
// simulated meters are new, so the task starts a budget epoch.
func derivePolicy(s *scenario.Scenario, shardCount int, receiptKey identity.PublicKey, previous *policy.Policy) (policy.Policy, error) {
	largest, err := sizeFleet(s, slices.Max(s.OnlineCount), 0, 1)
	if err != nil {
		return policy.Policy{}, err
	}
	sized, err := sizeFleet(s, slices.Min(s.OnlineCount), largest.Policy.MaxRosterSize, shardCount)
	if err != nil {
		return policy.Policy{}, err
	}
	planned := sized.Policy
	planned.ReceiptKey, planned.Sequence = receiptKey, 1
	if previous != nil {
		planned.Sequence, planned.BudgetEpoch = previous.Sequence+1, previous.BudgetEpoch+1
	}
	planned.Seed = wire.Hash("simulated-task", wire.Func(func(c *wire.Codec) {
		wire.Uint64(c, &s.Seed)
		wire.Uint32(c, &planned.Sequence)
	}))
	if planned.IsSampled() {
		return planned, nil
	}
	return shortenDrawInterval(planned), nil
}

// chooseSampledDrawInterval returns an interval in which a round usually ends. Each round waits for the start of one, and
// each wakes another sample.
func chooseSampledDrawInterval(roundSize int) time.Duration {
	const timePerMeter = 1500 * time.Microsecond
	return min(max(time.Duration(roundSize)*timePerMeter, policy.MinSampledDrawInterval), policy.DefaultSampledDrawInterval).Truncate(time.Second)
}

// shortenDrawInterval returns planned with a short draw interval and an unchanged stolen_key_bound. Simulated
// rounds follow each other at once, and would otherwise wait for their draws.
func shortenDrawInterval(planned policy.Policy) policy.Policy {
	candidate := planned
	for candidate.DrawInterval = time.Second; candidate.DrawInterval < time.Minute; candidate.DrawInterval *= 2 {
		if candidate.MaxRound = uint32(maxRunTime / candidate.DrawInterval); candidate.Validate() == nil {
			return candidate
		}
	}
	for candidate = planned; candidate.ComputeCaptureProbability() <= policy.MaxCaptureProbability && candidate.MaxRound <= uint32(maxRunTime/time.Minute); candidate.MaxRound++ {
		planned.MaxRound = candidate.MaxRound
	}
	runTime := time.Duration(planned.Recipe.RoundCount+1+planned.ProfileYears*profiles.DefaultRoundCount) * runTimePerRound
	planned.DrawInterval = (runTime / time.Duration(planned.MaxRound)).Truncate(time.Second) + time.Second
	return planned
}

// chooseShape returns the size of a local cluster.
func chooseShape(s *scenario.Scenario) (shardCount, replicaCount int, err error) {
	replicaCount = cmp.Or(s.ReplicaCount, sizing.ReplicaCount)
	if replicaCount != 3 && replicaCount != 5 {
		return 0, 0, fmt.Errorf("replica_count is %d, expected 3 or 5", replicaCount)
	}
	sized, err := sizeFleet(s, slices.Max(s.OnlineCount), 0, 1)
	if err != nil {
		return 0, 0, err
	}
	return cmp.Or(s.ShardCount, sized.ShardCount), replicaCount, nil
}

// newSchedule returns the default schedule, with the scenario's window if it has one. The driver opens each
// round itself, so there is no interval between them.
func newSchedule(s *scenario.Scenario, round int) control.Schedule {
	schedule := control.DefaultSchedule
	schedule.RoundInterval = 0
	if window := s.UploadWindow.GetValue(round); window > 0 {
		schedule.CheckInWindow, schedule.UploadWindow = min(schedule.CheckInWindow, window), window
		schedule.RoundTimeout = max(schedule.RoundTimeout, 3*window)
	}
	return schedule
}

// computeRoundTimeout returns the time after which the driver abandons a round. The servers do not know it.
func computeRoundTimeout(s *scenario.Scenario, round int) time.Duration {
	const committeeTime, maxQuietPeriod, maxMeterCPUTime = 3 * time.Minute, 5 * time.Minute, 50 * time.Millisecond
	var longestFault time.Duration
	for _, fault := range s.Faults {
		longestFault = max(longestFault, fault.Delay+fault.Duration)
	}
	schedule, computeTime := newSchedule(s, round), time.Duration(s.ScaleToSample(s.OnlineCount.GetValue(round)))*maxMeterCPUTime/time.Duration(runtime.NumCPU())
	return schedule.CheckInWindow + schedule.UploadWindow + maxQuietPeriod + committeeTime + computeTime + 2*longestFault
}
