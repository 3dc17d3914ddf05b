package coordinator

import (
	"math"
	"slices"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// How long after a replica last served its meters may need to appear on another one.
const (
	// refusalGrace applies to a process that has ended. Its meters notice at once.
	refusalGrace = retryGrace
	// unreadyGrace applies to a replica that answers but does not serve. It holds requests for up to 3 s.
	unreadyGrace = 3*time.Second + retryGrace
	// silenceGrace covers the timeouts after which meters leave a replica that does not answer.
	silenceGrace = 8 * time.Second
	// staleAge is the age at which a status suggests silence, well before the poll's timeout shows it.
	staleAge = 700 * time.Millisecond
	// returnGrace is how long a replica still counts as silent once it answers again. Its first status precedes
	// the requests of the meters that were waiting for it.
	returnGrace = time.Second
)

// failoverTimer tells whether a replica's meters may be moving to another one. It runs from the failure, so
// a replica that stays down delays no later phase, and one that is back after an election delays nothing.
type failoverTimer struct {
	pollTime, servingTime time.Time
	silenceEndTime        time.Time
	wasSilent             bool
	grace                 time.Duration // the longest that applied since servingTime
}

func (f *failoverTimer) observe(now time.Time, member *control.MemberStatus) {
	if f.wasSilent || !f.pollTime.IsZero() && now.Sub(f.pollTime) > staleAge {
		f.silenceEndTime = now
	}
	switch f.pollTime, f.wasSilent = now, member.IsSilent; {
	case member.IsServing:
		f.servingTime, f.grace = now, 0
	case member.IsSilent:
		f.grace = silenceGrace
	case member.Error == "":
		f.grace = max(f.grace, unreadyGrace)
	default:
		f.grace = max(f.grace, refusalGrace)
	}
}

func (f *failoverTimer) isRunning(now time.Time) bool {
	grace := f.grace
	if now.Sub(f.pollTime) > staleAge {
		grace = silenceGrace
	}
	// A poll may have ended after the caller read now, which makes the age negative.
	return max(now.Sub(f.servingTime), 0) < grace
}

func (f *failoverTimer) hasJustReturned(now time.Time) bool {
	return now.Sub(f.silenceEndTime) < returnGrace
}

// shardTotals adds up the shards' figures for one round.
type shardTotals struct {
	bundleRequestCount, rosterCount, ticketCount          int
	activeUploadCount, finishingUploadCount, receiptCount int
	deferredCount, waitingCount, sleepingCount            int

	startedUploadCount    int // includes earlier rounds, so only its increases matter; see [replicaCounters]
	awaitsRetransmissions bool

	lastStartTime      time.Time // of the replica that has started last
	unseenRequestCount int       // see [estimateUnseenRequests]

	sleepTime, nextTaskSleepTime time.Duration // the longest of any replica
	lastCoordinatorStartTime     time.Time

	isFailingOver    bool // see [failoverTimer]
	hasSilentReplica bool
	unavailable      []string              // names of the shards that cannot take requests for the round
	available        []control.GroupStatus // the others
}

// addIdleMeters adds the meters that wait at member, and advances lastStartTime to its start.
func (t *shardTotals) addIdleMeters(member *control.MemberStatus, lastStartTime *time.Time, now time.Time) {
	t.waitingCount += member.WaitingCount
	t.sleepingCount += member.SleepingCount
	t.sleepTime, t.nextTaskSleepTime = max(t.sleepTime, member.SleepTime), max(t.nextTaskSleepTime, member.NextTaskSleepTime)
	if startTime := now.Add(-time.Duration(member.UptimeSeconds * float64(time.Second))); member.Error == "" && startTime.After(*lastStartTime) {
		*lastStartTime = startTime
	}
}

// addShards observes the first shardCount shards.
func (m *monitor) addShards(shardCount int, round protocol.RoundID, now time.Time) shardTotals {
	var totals shardTotals
	for _, member := range m.getGroup(control.CoordinatorGroup).Replicas { // meters that have accepted no task wait there
		totals.addIdleMeters(&member, &totals.lastCoordinatorStartTime, now)
	}
	for index := range shardCount {
		group := m.getGroup(control.FormatShardGroup(index))
		if !group.IsAvailable {
			totals.unavailable = append(totals.unavailable, group.Name)
		} else {
			totals.available = append(totals.available, group)
		}
		totals.isFailingOver = totals.isFailingOver || m.hasReplica(group.Name, (*failoverTimer).isRunning, now)
		totals.hasSilentReplica = totals.hasSilentReplica || m.hasReplica(group.Name, (*failoverTimer).hasJustReturned, now)
		var (
			furthest      control.ReplicaStatus
			requestCounts []int
		)
		for _, member := range group.Replicas {
			totals.hasSilentReplica = totals.hasSilentReplica || member.IsSilent
			totals.addIdleMeters(&member, &totals.lastStartTime, now)
			if member.Round != round {
				continue
			}
			if member.IsServing {
				requestCounts = append(requestCounts, member.BundleRequestCount)
				// The meters of any other replica have left it, and it may not learn of their receipts.
				totals.activeUploadCount += member.ActiveUploadCount
				totals.finishingUploadCount += member.FinishingUploadCount
			}
			totals.deferredCount += member.DeferredCount
			if member.AppliedIndex > furthest.AppliedIndex {
				furthest = member.ReplicaStatus
			}
		}
		for _, counters := range m.listCounters(group.Name) {
			totals.startedUploadCount += counters.startedUploadCount
			totals.awaitsRetransmissions = totals.awaitsRetransmissions || counters.awaitsRetransmissions()
		}
		totals.bundleRequestCount += m.countBundleRequests(group.Name, round)
		totals.unseenRequestCount += estimateUnseenRequests(requestCounts)
		totals.rosterCount += furthest.RosterCount
		totals.ticketCount += furthest.TicketCount
		totals.receiptCount += furthest.ReceiptCount
	}
	return totals
}

// countBundleRequests adds up the largest count that each replica of the group with name has reported for round.
func (m *monitor) countBundleRequests(name string, round protocol.RoundID) (total int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if group := m.groups[name]; group != nil {
		for index := range group.replicas {
			total += group.replicas[index].getBundleRequestCount(round)
		}
	}
	return total
}

// estimateUnseenRequests returns how many meters may be waiting for a replica that its peers reach and they do not.
// Meters choose a shard's replicas at random, so such a replica has fewer bundle requests than the others.
func estimateUnseenRequests(requestCounts []int) int {
	const minSigmaCount, minFraction = 3, 0.15 // a smaller deficit is chance, or a slower machine
	if len(requestCounts) < 2 {
		return 0
	}
	sorted := slices.Sorted(slices.Values(requestCounts))
	var mean float64
	others := sorted[1:]
	for _, count := range others {
		mean += float64(count) / float64(len(others))
	}
	deficit, sigma := mean-float64(sorted[0]), math.Sqrt(mean+mean/float64(len(others)))
	if deficit < max(minSigmaCount*sigma, minFraction*mean) {
		return 0
	}
	return int(deficit)
}

// hasReplica reports whether the timer of any replica of the group with name meets condition.
func (m *monitor) hasReplica(name string, condition func(*failoverTimer, time.Time) bool, now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	group := m.groups[name]
	return group != nil && slices.ContainsFunc(group.replicas, func(member monitoredReplica) bool { return condition(&member.failover, now) })
}

func (m *monitor) addMemberRequests() (total memberActivity) {
	for _, counters := range m.listCounters(control.CoordinatorGroup) {
		total.requestCount += counters.memberRequestCount
	}
	for _, member := range m.getGroup(control.CoordinatorGroup).Replicas {
		total.openRequestCount += member.OpenMemberRequestCount
		total.dealDownloadCount += member.DealDownloadCount
	}
	return total
}
