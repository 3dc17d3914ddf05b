package load

import (
	"context"
	"math/rand/v2"
	"net"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

// The online meters outside a round's sample sign nothing, so they need neither keys nor state. This file sends their requests.

const maxBundleSize = 4 << 20

// countUnsampled returns this process's share of the online meters outside the sample.
func (r *round) countUnsampled() float64 {
	return float64(len(r.population.GetRound(r.plan.Number).Online)-len(r.plan.Sample)) / float64(r.processCount)
}

// runRefreshes sends the hourly refreshes, which are a Poisson process.
func (r *round) runRefreshes(ctx context.Context) {
	meanGap := float64(meter.MeanRefreshDelay) / max(r.countUnsampled(), 1)
	for next := time.Now(); ; {
		if next = next.Add(time.Duration(rand.ExpFloat64() * meanGap)); ctxtime.SleepUntil(ctx, next) != nil {
			return
		}
		r.running.Go(func() { r.contactServers(ctx, r.directory.Coordinator, time.Time{}) })
	}
}

// runLaterSamples wakes the sample of each further draw whose interval starts during the round.
func (r *round) runLaterSamples(ctx context.Context) {
	taskPolicy := &r.plan.Policy
	for draw := r.plan.Draw + 1; ctxtime.SleepUntil(ctx, taskPolicy.GetDrawTime(draw).Add(-taskPolicy.DrawInterval/2)) == nil; draw++ {
		for index := range int(r.countUnsampled() * taskPolicy.SampleFraction) {
			r.running.Go(func() {
				if ctxtime.SleepUntil(ctx, taskPolicy.GetDrawTime(draw).Add(-meter.DrawWakeLead(taskPolicy))) == nil {
					r.contactServers(ctx, r.directory.Shards[index%len(r.directory.Shards)], taskPolicy.GetDrawTime(draw+1))
				}
			})
		}
	}
}

// contactServers fetches the announcement, the bundle and the time on a new connection. It then waits for the next round until
// pollEnd, unless that is zero.
func (r *round) contactServers(ctx context.Context, addresses []string, pollEnd time.Time) {
	online := r.population.GetRound(r.plan.Number).Online
	id := online[rand.IntN(len(online))]
	dial := func(ctx context.Context, address string) (net.Conn, error) { return dialFromMeter(ctx, id, address) }
	session := client.New(client.Options{TLS: r.tls, Dial: dial}).NewSession(addresses)
	defer session.Close()
	current := []any{r.id, protocol.PhaseIdle}
	for _, request := range []client.Request{
		{Route: protocol.RouteAnnouncement, Arguments: current, StoredBundle: &protocol.StoredBundle{Version: r.id - 1}, MaxResponseSize: maxBundleSize},
		{Route: protocol.RouteAnnouncement, Arguments: current, NeedsDate: true},
	} {
		if _, err := session.Send(ctx, request); err != nil {
			if ctx.Err() == nil {
				r.addMessage(&r.result.Warnings, id, "outside the sample could not refresh: "+err.Error())
			}
			return
		}
	}
	if r.unsampledContactCount.Add(1); pollEnd.IsZero() {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, pollEnd)
	defer cancel()
	var announcement protocol.Announcement
	request := client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{r.id + 1, protocol.PhaseIdle}}
	_ = session.Poll(ctx, request, &announcement, func() bool { return announcement.Round > r.id }) // it usually ends with ctx
}
