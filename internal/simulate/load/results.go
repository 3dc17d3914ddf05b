package load

import (
	"context"
	"slices"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
)

const (
	resultCheckInterval = 50 * time.Millisecond
	// resultTimeout covers the longest return time, and a failover after it.
	resultTimeout = protocol.MaxReturnDelay + protocol.FailoverTime
)

// pollForResult waits for the next bundle, if the scenario has result polls. The polls present the meter's receipt.
func (s *session) pollForResult(ctx context.Context, instance *meter.Meter) {
	if !s.round.scenario.HasResultPolls {
		return
	}
	s.releaseUpload()
	s.awaitsResult.Store(true)
	for instance.Refresh(ctx, s.round.id+1) != nil {
		if ctxtime.Sleep(ctx, restartDelay) != nil {
			return
		}
	}
	s.round.resultCount.Add(1)
}

// waitForResults lets the connected meters finish their polls after the round has ended, and returns how long that took.
// A server may have deferred them beyond that end.
func (r *round) waitForResults() time.Duration {
	start := time.Now()
	isPolling := func(s *session) bool { return s.awaitsResult.Load() && s.home.outageCount.Load() == 0 }
	for slices.ContainsFunc(r.sessions, isPolling) {
		if time.Since(start) > resultTimeout {
			r.addMessage(&r.result.Warnings, r.sessions[max(slices.IndexFunc(r.sessions, isPolling), 0)].home.ID, "has no result after "+resultTimeout.String())
			break
		}
		r.events.poll(resultCheckInterval) // key holders wait for that, and the driver has stopped polling
	}
	return time.Since(start)
}
