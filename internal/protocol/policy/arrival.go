package policy

import "time"

const (
	// ShardRosterLimit is the most meters that one shard admits to a round. It bounds a replica's memory and its log.
	ShardRosterLimit = 1_200_000
	// ShardArrivalRate is the number of new meters per second that the three replicas of a shard check in and defer without
	// losing packets. journal/spread-arrivals.md has the measurements.
	ShardArrivalRate = 12_000
	// A shard holds the connections of its first heldMeterCount meters. They need no deferral, and arrive at heldArrivalRate.
	heldMeterCount, heldArrivalRate = 40_000, 15_000
	// MaxArrivalSpread limits the spreads, and leaves a check-in of the default schedule time to stall.
	MaxArrivalSpread = 200 * time.Second
)

// ComputeRosterSpread returns the time in which shardCount shards can check in the meters of a round. Meters that would
// otherwise connect together each draw a uniform delay below it.
func (p *Policy) ComputeRosterSpread(shardCount int) time.Duration {
	return computeSpread(p.estimateRoundSize(), shardCount)
}

// ComputeFleetSpread is [Policy.ComputeRosterSpread] for all online meters, sampled or not.
func (p *Policy) ComputeFleetSpread(shardCount int) time.Duration {
	if !p.IsSampled() {
		return p.ComputeRosterSpread(shardCount)
	}
	return computeSpread(p.estimateRoundSize()/p.SampleFraction, shardCount)
}

// estimateRoundSize inverts the default roster bounds. Spent budgets lower the minimum, and the fleet's size caps the maximum.
func (p *Policy) estimateRoundSize() float64 {
	return max(float64(p.MinRosterSize)*5/4, float64(p.MaxRosterSize)*2/3)
}

func computeSpread(meterCount float64, shardCount int) time.Duration {
	shardMeterCount := meterCount / float64(max(shardCount, 1))
	heldCount := min(shardMeterCount, heldMeterCount)
	seconds := heldCount/heldArrivalRate + (shardMeterCount-heldCount)/ShardArrivalRate
	return time.Duration(min(seconds, MaxArrivalSpread.Seconds()) * float64(time.Second))
}
