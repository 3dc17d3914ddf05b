package load

import (
	"context"
	"sync"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/simulate/population"
)

// Prefetch asks the meters on shared segments to download a bundle before its round opens, as meters do that stay online.
type Prefetch struct {
	Version protocol.RoundID
	Timeout time.Duration
}

// PrefetchModels returns when those meters have the bundle or have timed out. It follows [Client.PrepareRound].
func (c *Client) PrefetchModels(ctx context.Context, prefetch Prefetch) error {
	return c.send(ctx, "PrefetchModels", prefetch)
}

func (p *process) PrefetchModels(prefetch Prefetch, _ *struct{}) error {
	r := p.round.Load()
	r.id = prefetch.Version
	ctx, cancel := context.WithTimeout(r.lifetime, prefetch.Timeout)
	defer cancel()
	var downloads sync.WaitGroup
	for _, s := range r.sessions {
		if s.home.SegmentIndex != population.NoSegment {
			downloads.Go(func() { s.prefetchModels(ctx) })
		}
	}
	downloads.Wait()
	return nil
}

// prefetchModels keeps the meter running, because it has measured its link. A dropout or a reboot can interrupt it.
func (s *session) prefetchModels(ctx context.Context) {
	ctx, disk, isDiskReplaced := s.home.boot(ctx)
	if s.disk = disk; isDiskReplaced {
		s.round.recorder.recordReboot(s, true)
	}
	if instance, err := s.newMeter(); err == nil && instance.Refresh(ctx, s.round.id) == nil {
		s.idleMeter = instance
	}
}
