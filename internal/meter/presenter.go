package meter

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/wire"
)

// presenter presents the current receipt on the schedule of [protocol.ComputePresentationWindow]. It has its own goroutine
// and connections, because the meter's polls pause for backoffs, return times and its other roles, and may go to the coordinator.
type presenter struct {
	ctx        context.Context
	client     *client.Client
	runAttempt func(attempt func())

	receipt   *protocol.Receipt // nil if no goroutine was started
	addresses []string
	stop      func()
}

// StartPresenting makes the meter present each receipt to its shard until that round ends, whatever else it does, until stop is
// called. runAttempt must call attempt, and may first wait for [Config.OnIdle] to return. No attempt overlaps the training.
func (m *Meter) StartPresenting(ctx context.Context, runAttempt func(attempt func())) (stop func()) {
	m.presenter = &presenter{ctx: ctx, client: m.device.Client, runAttempt: runAttempt, stop: func() {}}
	m.updatePresenter()
	return func() {
		m.presenter.stop()
		m.presenter = nil
	}
}

// updatePresenter must follow each change of the receipt, the bundle version or the directory.
func (m *Meter) updatePresenter() {
	p, receipt, addresses := m.presenter, m.getCurrentReceipt(), m.listShardAddresses()
	if p == nil || receipt == p.receipt && slices.Equal(addresses, p.addresses) {
		return
	}
	p.stop()
	if p.receipt, p.addresses = receipt, addresses; receipt == nil || m.view.task == nil {
		return
	}
	ctx, cancel := context.WithCancel(p.ctx)
	interval := protocol.ComputePresentationInterval(&m.view.task.Policy)
	var task sync.WaitGroup
	p.stop = func() { cancel(); task.Wait() }
	task.Go(func() {
		for start := time.Now(); ctxtime.SleepUntil(ctx, start.Add(interval)) == nil; {
			if start = time.Now(); p.presentToShard(ctx, receipt, addresses) {
				return
			}
		}
	})
}

// presentToShard tries each of addresses once, until one answers.
func (p *presenter) presentToShard(ctx context.Context, receipt *protocol.Receipt, addresses []string) (hasRoundEnded bool) {
	request := client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{receipt.Round, protocol.PhaseIdle}, Receipt: receipt}
	for _, index := range rand.Perm(len(addresses)) {
		var announcement protocol.Announcement
		isAnswered := false
		p.runAttempt(func() {
			ctx, cancel := context.WithTimeout(ctx, protocol.PresentationTimeout)
			defer cancel()
			session := p.client.NewSession(addresses[index : index+1])
			defer session.Close()
			response, err := session.Try(ctx, request)
			isAnswered = err == nil && wire.Unmarshal(response.Body, &announcement) == nil
		})
		if isAnswered || ctx.Err() != nil {
			return announcement.Round > receipt.Round
		}
	}
	return false
}
