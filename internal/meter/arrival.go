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

// InstallTask gives a new meter the encoded task and the directory, as an earlier contact with a server would.
func (m *Meter) InstallTask(encoded []byte, directory *protocol.Directory) error {
	if err := m.acceptTask(encoded); err != nil {
		return err
	}
	return m.saveDirectory(directory)
}

// waitForArrivalTime precedes the meter's first connection. Its delay is random, and depends only on the task and the meter's roles.
func (m *Meter) waitForArrivalTime(ctx context.Context) error {
	if m.getNewestTask() == nil {
		m.shard.FirstRetryDelay = computeDelayByID(m.config.Credential.MeterID)
	}
	return client.Sleep(ctx, time.Duration(rand.Float64()*float64(m.computeArrivalSpread())), m.getIdleHandler())
}

// computeDelayByID spreads the meters without a task once their first connection attempt has timed out. IDs are unique, so their
// delays keep a fleet of any size near a shard's arrival rate. The meters of the first second need no delay.
func computeDelayByID(meterID identity.MeterID) time.Duration {
	if index := meterID % policy.ShardRosterLimit; index >= policy.ShardArrivalRate {
		return time.Duration(index) * time.Second / policy.ShardArrivalRate
	}
	return 0
}

// computeArrivalSpread returns zero for a meter that knows no task, or for which an open round may be waiting.
func (m *Meter) computeArrivalSpread() time.Duration {
	task, shardCount := m.getNewestTask(), len(m.view.directory.Shards)
	if task == nil || m.ledger.Pending != nil || m.keyHolder.IsActive(m.view.version) {
		return 0
	}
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
