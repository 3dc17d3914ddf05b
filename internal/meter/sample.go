package meter

import (
	"context"
	"math/rand/v2"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/policy"
)

// Under a sampled task, a meter is connected only in the intervals of the draws that sample it. Otherwise it sleeps, and
// refreshes its task and bundle at times that say nothing about later draws.
const (
	// A refresh follows the last contact after minRefreshDelay to maxRefreshDelay, which leaves time for retries.
	minRefreshDelay = policy.MaxRefreshDelay - 15*time.Minute
	maxRefreshDelay = policy.MaxRefreshDelay - 5*time.Minute
	// MeanRefreshDelay is the mean time between the refreshes of a meter that no draw samples.
	MeanRefreshDelay = (minRefreshDelay + maxRefreshDelay) / 2
	// maxWakeLead is the most by which a meter wakes before the interval of its draw, which spreads the sample's connections.
	maxWakeLead = time.Minute
	// wakeGrace is how long a meter stays after that interval, for an announcement that is in transit.
	wakeGrace = 10 * time.Second
)

// sampleState is the volatile state of the waits under a sampled task.
type sampleState struct {
	clockOffset  time.Duration // of the servers' clock from the meter's
	offsetTime   time.Time     // when that was measured
	isRefreshing bool          // see [Meter.listRequestAddresses]
}

// DrawWakeLead returns a random time by which a meter wakes before the interval of its draw.
func DrawWakeLead(taskPolicy *policy.Policy) time.Duration {
	limit := getWakeLeadLimit(taskPolicy)
	return limit - rand.N(limit*3/4)
}

func getWakeLeadLimit(taskPolicy *policy.Policy) time.Duration {
	return min(maxWakeLead, taskPolicy.DrawInterval/5)
}

// isInSample reports whether the meter may take part in a draw of its task.
func (m *Meter) isInSample(draw uint32) bool {
	taskPolicy := &m.view.task.Policy
	return !taskPolicy.IsSampled() || taskPolicy.IsInSample(&m.config.Credential, m.config.Keys.VRF.Evaluate(taskPolicy.HashDraw(draw)))
}

// findSampledDraw returns the first draw that samples the meter, may still get a round, and starts by limit. now and limit
// are times of the servers' clock.
func (m *Meter) findSampledDraw(now, limit time.Time) (draw uint32, isFound bool) {
	taskPolicy := &m.view.task.Policy
	draw = max(taskPolicy.GetDrawAt(now.Add(-wakeGrace)), taskPolicy.GetDraw(m.announcement.Round.GetNumber()))
	if last := max(m.finishedRound, m.ledger.LastRound); last.GetSequence() == taskPolicy.Sequence {
		draw = max(draw, taskPolicy.GetDraw(last.GetNumber())+1)
	}
	for ; draw < taskPolicy.MaxRound && !taskPolicy.GetDrawTime(draw).After(limit); draw++ {
		if m.isInSample(draw) {
			return draw, true
		}
	}
	return 0, false
}

// waitForSample returns when the meter must synchronize again: after a sleep, or once a server has announced next in the
// interval of one of the meter's draws.
func (m *Meter) waitForSample(ctx context.Context, next protocol.Cursor) error {
	m.idleSince = time.Time{} // the coordinator must not wait for a meter that a server sends to sleep
	m.updateClockOffset(ctx)
	m.setRefreshing(false)
	taskPolicy, getServerTime := &m.view.task.Policy, func() time.Time { return time.Now().Add(m.sample.clockOffset) }
	refreshTime := getServerTime().Add(minRefreshDelay + rand.N(maxRefreshDelay-minRefreshDelay))
	for {
		now := getServerTime()
		draw, isDue := m.findSampledDraw(now, now.Add(min(getWakeLeadLimit(taskPolicy), refreshTime.Sub(now))))
		if !isDue {
			return m.sleepUntilContact(ctx, now, refreshTime)
		}
		awake, cancel := context.WithTimeout(ctx, taskPolicy.GetDrawTime(draw).Add(taskPolicy.DrawInterval+wakeGrace).Sub(now))
		err := m.waitForAnyServer(awake, next)
		hasPassed := awake.Err() != nil && ctx.Err() == nil
		if cancel(); err == nil || !hasPassed {
			return err
		}
		if getServerTime().After(refreshTime) {
			return nil
		}
	}
}

// updateClockOffset lets a meter with a wrong clock wake in time. The limit keeps a server from learning of later draws.
func (m *Meter) updateClockOffset(ctx context.Context) {
	if time.Since(m.sample.offsetTime) < minRefreshDelay {
		return
	}
	if offset, isKnown := m.measureClockOffset(ctx); isKnown {
		m.sample.clockOffset, m.sample.offsetTime = max(-policy.MaxClockOffset, min(offset, policy.MaxClockOffset)), time.Now()
	}
}

// sleepUntilContact sleeps until shortly before the meter's next draw, or else until refreshTime. The times are those of the
// servers' clock.
func (m *Meter) sleepUntilContact(ctx context.Context, now, refreshTime time.Time) error {
	m.shard.Close() // first, because the duration of the search shows which draw it finds
	taskPolicy, wakeTime := &m.view.task.Policy, refreshTime
	draw, isFound := m.findSampledDraw(now, refreshTime)
	if isFound {
		wakeTime = taskPolicy.GetDrawTime(draw).Add(-DrawWakeLead(taskPolicy))
	}
	err := client.Sleep(ctx, wakeTime.Sub(now), m.getIdleHandler())
	m.setRefreshing(!isFound && err == nil)
	return err
}

func (m *Meter) setRefreshing(isRefreshing bool) {
	if m.sample.isRefreshing != isRefreshing {
		m.sample.isRefreshing = isRefreshing
		m.shard.SetAddresses(m.listRequestAddresses())
	}
}

// listRequestAddresses returns the meter's shard, or the coordinator during a refresh. A shard would take the meter for
// one that is about to check in, and a large fleet's refreshes would keep the phases open.
func (m *Meter) listRequestAddresses() []string {
	if m.sample.isRefreshing && m.view.directory.IsComplete() {
		return m.view.directory.Coordinator
	}
	return m.listShardAddresses()
}
