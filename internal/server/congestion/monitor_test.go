package congestion

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/platform/sendqueue"
)

// fakePath describes the network to one peer.
type fakePath struct {
	roundTripTime, queueingDelay time.Duration
	// One in so many probes loses a packet on its way to the peer, or one in so many echoes. Zero means no loss.
	probeLossInterval, echoLossInterval uint32
	isDown, isFrozen                    bool
}

// countingConn records the writes to a pipe.
type countingConn struct {
	net.Conn
	writeCount atomic.Uint32
	writeTime  atomic.Pointer[time.Time]
}

func (c *countingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	c.writeTime.Store(new(time.Now()))
	return c.Conn.Write(data)
}

func (p fakePath) newConn(pipe net.Conn, lossInterval uint32) Conn {
	conn := &countingConn{Conn: pipe}
	return Conn{conn, func() sendqueue.PathState {
		state := sendqueue.PathState{MinRoundTripTime: p.roundTripTime}
		if writeTime := conn.writeTime.Load(); writeTime != nil {
			state.IsPending = time.Since(*writeTime) < p.roundTripTime+p.queueingDelay
		}
		if lossInterval > 0 {
			state.LostCount = int32(conn.writeCount.Load() / packetCount / lossInterval)
		}
		return state
	}}
}

func (p fakePath) dial() (Conn, error) {
	if p.isDown {
		return Conn{}, errors.New("connection refused")
	}
	near, far := net.Pipe()
	if !p.isFrozen {
		go EchoProbes(p.newConn(far, p.echoLossInterval))
	}
	return p.newConn(near, p.probeLossInterval), nil
}

func TestMonitorLimitsUploadsOnlyForItsOwnCongestion(t *testing.T) {
	const transferCount = 200
	var (
		longQueue        = fakePath{queueingDelay: 2 * maxQueueingDelay}
		outboundDrops    = fakePath{queueingDelay: 10 * time.Millisecond, probeLossInterval: 2}
		inboundDrops     = fakePath{queueingDelay: 10 * time.Millisecond, echoLossInterval: 2}
		policed, distant = fakePath{echoLossInterval: 2}, fakePath{roundTripTime: 3 * maxQueueingDelay}
	)
	for name, test := range map[string]struct {
		paths     map[string]fakePath
		isLimited bool
	}{
		"no peer":                         {nil, false},
		"an idle link":                    {map[string]fakePath{"a": {}, "b": {}}, false},
		"distant peers":                   {map[string]fakePath{"a": distant, "b": distant}, false},
		"one lossy peer":                  {map[string]fakePath{"a": policed, "b": {}}, false},
		"a policer":                       {map[string]fakePath{"a": policed, "b": policed}, true},
		"one congested peer":              {map[string]fakePath{"a": longQueue, "b": {}}, false},
		"one peer is down":                {map[string]fakePath{"a": {isDown: true}, "b": {}}, false},
		"one peer is frozen":              {map[string]fakePath{"a": {isFrozen: true}, "b": {}}, false},
		"a long queue":                    {map[string]fakePath{"a": longQueue, "b": longQueue}, true},
		"a long queue, and a peer down":   {map[string]fakePath{"a": {isDown: true}, "b": longQueue}, true},
		"a long queue, and a frozen peer": {map[string]fakePath{"a": {isFrozen: true}, "b": longQueue}, true},
		"a short outbound queue":          {map[string]fakePath{"a": outboundDrops, "b": outboundDrops}, false},
		"a short inbound queue":           {map[string]fakePath{"a": inboundDrops, "b": inboundDrops}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var (
				w                        = NewWindow()
				admittedCount, dialCount atomic.Int64
			)
			monitor := &Monitor{
				ListPeers: func() []string { return slices.Sorted(maps.Keys(test.paths)) },
				Dial: func(_ context.Context, address string) (Conn, error) {
					dialCount.Add(1)
					return test.paths[address].dial()
				},
				Inbound: w, Outbound: NewWindow(), OnAdjustment: func() {},
			}
			monitor.EnableWindows()
			go monitor.Run(t.Context())
			if time.Sleep(time.Minute); dialCount.Load() > 0 {
				t.Errorf("%s: an idle server has dialed its peers", name)
			}
			for range transferCount {
				go func() {
					if _, err := w.Acquire(t.Context(), false, 0); err == nil {
						admittedCount.Add(1)
					}
				}()
			}
			time.Sleep(8 * time.Second)
			if count := admittedCount.Load(); test.isLimited && count > 2*initialLimit || !test.isLimited && count < transferCount || w.IsSaturated() != test.isLimited {
				t.Errorf("%s: %d of %d transfers are admitted, and IsSaturated is %t", name, count, transferCount, w.IsSaturated())
			}
		})
	}
}
