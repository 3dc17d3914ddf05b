package congestion

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/platform/ctxtime"
)

const (
	// scoreWeight is the weight of a path's latest probe in its score.
	scoreWeight = 1.0 / 16
	// The probes end after the windows have been idle for idleTimeout, in which their limits return to initialLimit.
	idleTimeout    = 5 * time.Second
	redialInterval = 200 * time.Millisecond
)

// A Monitor probes the paths to the other replicas while its server has transfers. It reports the results of the path
// with the fewest congested probes, so a peer that is congested or has failed does not slow this server.
type Monitor struct {
	// ListPeers returns the addresses of the other voters.
	ListPeers         func() []string
	Dial              func(ctx context.Context, address string) (Conn, error)
	Inbound, Outbound *Window
	// OnAdjustment is called after each adjustment of the windows.
	OnAdjustment func()

	used  chan struct{}
	mutex sync.Mutex
	paths []*path
}

type path struct {
	address string
	stop    context.CancelFunc
	result  probeResult             // of its latest probe
	scores  [directionCount]float64 // the moving averages of its results
	expiry  time.Time               // of those, if no further probe ends
}

// EnableWindows limits the windows. It must precede their use and [Monitor.Run].
func (m *Monitor) EnableWindows() {
	m.used = make(chan struct{}, 1)
	for _, window := range m.listWindows() {
		window.Enable(func() {
			select {
			case m.used <- struct{}{}:
			default:
			}
		})
	}
}

// Run adjusts the windows until ctx is done.
func (m *Monitor) Run(ctx context.Context) {
	var probers sync.WaitGroup
	defer probers.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.used:
		}
		for useTime := time.Now(); time.Since(useTime) < idleTimeout; {
			peers := m.ListPeers()
			if m.updatePaths(ctx, peers, &probers); ctxtime.Sleep(ctx, maxQueueingDelay) != nil {
				return
			}
			if len(peers) == 0 { // no consensus needs the link
				m.Inbound.AdjustLimit(false)
				m.Outbound.AdjustLimit(false)
			}
			if len(m.used) > 0 {
				<-m.used
				useTime = time.Now()
			} else if slices.ContainsFunc(m.listWindows(), (*Window).IsInUse) {
				useTime = time.Now()
			}
		}
		m.updatePaths(ctx, nil, &probers)
	}
}

func (m *Monitor) updatePaths(ctx context.Context, addresses []string, probers *sync.WaitGroup) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.paths = slices.DeleteFunc(m.paths, func(p *path) bool {
		isRemoved := !slices.Contains(addresses, p.address)
		if isRemoved {
			p.stop()
		}
		return isRemoved
	})
	for _, address := range addresses {
		if !slices.ContainsFunc(m.paths, func(p *path) bool { return p.address == address }) {
			ctx, stop := context.WithCancel(ctx)
			added := &path{address: address, stop: stop}
			m.paths = append(m.paths, added)
			probers.Go(func() {
				for m.sendProbes(ctx, added); ctxtime.Sleep(ctx, redialInterval) == nil; {
					m.sendProbes(ctx, added)
				}
			})
		}
	}
}

// sendProbes returns when its connection fails. A path without an echo has no result.
func (m *Monitor) sendProbes(ctx context.Context, p *path) {
	dialContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := m.Dial(dialContext, p.address)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	for prober := (prober{Conn: conn}); err == nil; {
		err = prober.sendProbe(ctx, func(result probeResult) { m.recordProbe(p, result, prober.minRoundTripTime+maxQueueingDelay) })
	}
}

func (m *Monitor) recordProbe(p *path, result probeResult, interval time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	p.result, p.expiry = result, now.Add(3*interval)
	current := slices.DeleteFunc(slices.Clone(m.paths), func(other *path) bool { return !other.expiry.After(now) })
	if len(current) == 0 { // p has been removed
		return
	}
	for index, window := range m.listWindows() {
		if p.scores[index] *= 1 - scoreWeight; result[index] {
			p.scores[index] += scoreWeight
		}
		best := slices.MinFunc(current, func(a, b *path) int { return cmp.Compare(a.scores[index], b.scores[index]) })
		// Paths that are congested together would otherwise each leave the report to the other.
		if best == p || !slices.ContainsFunc(current, func(other *path) bool { return !other.result[index] }) {
			window.AdjustLimit(result[index])
		}
	}
	m.OnAdjustment()
}

func (m *Monitor) listWindows() []*Window { return []*Window{inbound: m.Inbound, outbound: m.Outbound} }
