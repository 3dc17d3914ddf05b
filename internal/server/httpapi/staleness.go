package httpapi

import (
	"context"
	"time"

	"blindcohort/internal/protocol"
)

// maxCoordinatorSilence is far above the time of an election, during which the coordinator polls no replica.
const maxCoordinatorSilence = time.Minute

var errStaleDirective = protocol.Errorf(protocol.Unavailable,
	"the coordinator has not polled this replica for %v: it is unavailable, or no longer lists this shard", maxCoordinatorSilence)

// RecordCoordinatorPoll notes that the coordinator still lists this replica.
func (b *DirectivePublisher) RecordCoordinatorPoll() {
	select {
	case b.coordinatorPolls <- struct{}{}:
	default:
	}
}

// WatchCoordinator runs until ctx is done. While the coordinator has been silent for too long, the publisher refuses the
// polls that it would hold, so that their meters look for another directory.
func (b *DirectivePublisher) WatchCoordinator(ctx context.Context) {
	for {
		isStale := false
		select {
		case <-ctx.Done():
			return
		case <-b.coordinatorPolls:
		case <-time.After(maxCoordinatorSilence):
			isStale = true
		}
		if current, _ := b.watch.Get(); current.isStale != isStale {
			b.updatePublication(func(p *publication) { p.isStale = isStale })
		}
	}
}
