package coordinator

import (
	"slices"
	"time"

	"blindcohort/internal/protocol/control"
)

// findLastFailureTime returns the latest time at which a replica of the first shardCount shards has started or has stopped serving.
// A replica keeps a partial upload only in memory, so its meters started their transfers again then.
func (m *monitor) findLastFailureTime(shardCount int) (failureTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range shardCount {
		group := m.groups[control.FormatShardGroup(index)]
		if group == nil {
			continue
		}
		for replicaIndex := range group.replicas {
			report := &group.replicas[replicaIndex].pending
			lastTime := report.servingTime
			if report.grace == 0 {
				lastTime = lastTime.Add(-time.Duration(report.uptime * float64(time.Second)))
			}
			failureTime = slices.MaxFunc([]time.Time{failureTime, lastTime, report.failureTime}, time.Time.Compare)
		}
	}
	return failureTime
}
