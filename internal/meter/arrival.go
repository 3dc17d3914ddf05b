package meter

import (
	"context"
	"math/rand/v2"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
)

// After a regional outage the whole fleet starts in the same second. Its connection attempts would fill the servers' network, so
// that no handshake completes and no meter can even be deferred. The stored task says how many meters there are.

// minDelayByID exempts the first 24,000 IDs, whose burst a shard's network carries within a second.
const minDelayByID = 2 * time.Second

// minReportedDelay is the shortest delay that [Config.OnArrivalDelay] receives.
const minReportedDelay = 2 * time.Second

// InstallTask gives a new meter the encoded task and the directory, as an earlier contact with a server would.
func (m *Meter) InstallTask(encoded []byte, directory *protocol.Directory) error {
	if err := m.acceptTask(encoded); err != nil {
		return err
	}
	return m.saveDirectory(directory)
}

// waitForArrivalTime precedes the meter's first connection. Its delay depends only on the task, the meter's roles and its ID.
func (m *Meter) waitForArrivalTime(ctx context.Context) error {
	if m.ledger.Pending != nil || m.keyHolder.IsActive(m.view.version) { // an open round may be waiting for the meter
		return ctx.Err()
	}
	delay := computeDelayByID(m.config.Credential.MeterID)
	if task := m.getNewestTask(); task != nil {
		delay = time.Duration(rand.Float64() * float64(m.computeArrivalSpread(task)))
	}
	if delay >= minReportedDelay && m.config.OnArrivalDelay != nil {
		m.config.OnArrivalDelay(delay)
	}
	return client.Sleep(ctx, delay, m.getIdleHandler())
}

// computeDelayByID spreads the meters without a task. IDs are unique, so their delays keep a fleet of any size near a shard's arrival rate.
func computeDelayByID(meterID identity.MeterID) time.Duration {
	if delay := time.Duration(meterID%policy.ShardRosterLimit) * time.Second / policy.ShardArrivalRate; delay >= minDelayByID {
		return delay
	}
	return 0
}

func (m *Meter) computeArrivalSpread(task *policy.Task) time.Duration {
	shardCount := len(m.view.directory.Shards)
	if now := time.Now(); task == m.view.task && task.Policy.IsSampled() {
		if _, isDue := m.findSampledDraw(now, now.Add(getWakeLeadLimit(&task.Policy))); isDue {
			return task.Policy.ComputeRosterSpread(shardCount)
		}
	}
	return task.Policy.ComputeFleetSpread(shardCount)
}

// getRetrySpread is the [client.Session.GetRetrySpread] of the meter's shard.
func (m *Meter) getRetrySpread() (spread time.Duration, isKnown bool) {
	task := m.getNewestTask()
	if task == nil {
		return 0, false
	}
	return task.Policy.ComputeRosterSpread(len(m.view.directory.Shards)), true
}
