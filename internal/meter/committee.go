package meter

import (
	"context"
	"errors"
	"time"

	"blindcohort/internal/meter/keyholder"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol/client"
)

// serveOnCommittee runs the key holder, and restarts it after an error until contributing is done. The contribution
// waits for the key that the holders generate, so the next call of [Meter.Participate] would come too late.
// The first run uses ctx. Later ones use restarted, whose cancellation returns the preceding error.
func (p *participation) serveOnCommittee(ctx, contributing, restarted context.Context, coordinator []string) (err error) {
	state := p.keyHolder
	p.WasKeyHolder, err = keyholder.Serve(ctx, &p.device, state, p.round, coordinator)
	// Each run may download the deals again, so only the share lifetime limits the delay.
	for delay := minBackoffDelay; err != nil && state.IsActive(p.round.ID); delay *= 2 {
		if errors.Is(err, client.ErrUnreachable) {
			delay = minBackoffDelay // the session has its own backoff for an outage
		}
		if p.pauseKeyHolder(contributing, delay) != nil {
			break
		}
		wasMember, serveErr := keyholder.Serve(restarted, &p.device, state, p.round, coordinator)
		p.WasKeyHolder = p.WasKeyHolder || wasMember
		if serveErr == nil || restarted.Err() == nil {
			err = serveErr
		}
	}
	return err
}

// pauseKeyHolder allows calls of [Config.OnIdle] for duration or until ctx is done, and waits for the last to return.
func (m *Meter) pauseKeyHolder(ctx context.Context, duration time.Duration) error {
	m.isHoldingKey.Store(false)
	err := ctxtime.Sleep(ctx, duration)
	m.idling.lock()
	defer m.idling.unlock()
	m.isHoldingKey.Store(true)
	return err
}
