package coordinator

import (
	"blindcohort/internal/protocol/control"
)

// maxRetransmissionDelay bounds when a meter that sent a request to an unreachable replica appears after that replica's
// return. TCP retransmits within the time that the request has already waited, and the meter leaves within silenceGrace.
const maxRetransmissionDelay = silenceGrace / 2

// replicaCounters accumulates the increases of one replica's counters over the leader's term. The planner takes
// a change of their sums for activity, so neither a failed poll nor a restart may change them.
type replicaCounters struct {
	startedUploadCount, memberRequestCount int

	lastStatus    control.ReplicaStatus // of the last successful poll
	hasPollFailed bool
	// retransmissionUptime is the replica's UptimeSeconds until which requests from its last outage may arrive.
	retransmissionUptime float64
}

func (c *replicaCounters) recordPoll(member *control.MemberStatus) {
	if member.Error != "" {
		c.hasPollFailed = true
		return
	}
	last := &c.lastStatus
	gapSeconds := member.UptimeSeconds - last.UptimeSeconds
	hasRestarted := gapSeconds < 0
	if hasRestarted {
		c.retransmissionUptime = 0
	} else if c.hasPollFailed {
		c.retransmissionUptime = max(c.retransmissionUptime, member.UptimeSeconds+min(gapSeconds, maxRetransmissionDelay.Seconds()))
	}
	c.startedUploadCount += computeIncrease(last.StartedUploadCount, member.StartedUploadCount, hasRestarted || member.Round != last.Round)
	c.memberRequestCount += computeIncrease(last.MemberRequestCount, member.MemberRequestCount, hasRestarted)
	c.lastStatus, c.hasPollFailed = member.ReplicaStatus, false
}

// awaitsRetransmissions reports whether the replica answers again, and requests from its outage may still arrive.
func (c *replicaCounters) awaitsRetransmissions() bool {
	return !c.hasPollFailed && c.lastStatus.UptimeSeconds < c.retransmissionUptime
}

// computeIncrease returns the growth of a counter from lastCount to count. A decrease implies a reset to 0.
func computeIncrease(lastCount, count int, wasReset bool) int {
	if wasReset || count < lastCount {
		return count
	}
	return count - lastCount
}

// listCounters returns the counters of each replica of the group with name.
func (m *monitor) listCounters(name string) (counters []replicaCounters) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if group := m.groups[name]; group != nil {
		for index := range group.replicas {
			counters = append(counters, group.replicas[index].counters)
		}
	}
	return counters
}
