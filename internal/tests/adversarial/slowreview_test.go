package adversarial

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/clustertest"
)

// slowDownlink receives at most 160 kbit/s while isSlow returns true.
type slowDownlink struct {
	net.Conn
	isSlow func() bool
}

func (c slowDownlink) Read(buffer []byte) (int, error) {
	if c.isSlow() {
		time.Sleep(100 * time.Millisecond)
		buffer = buffer[:min(len(buffer), 2000)]
	}
	return c.Conn.Read(buffer)
}

// Member 0 cheats the last 40 members, whose downloads of the deals outlast the others' by 15 s. With its deal
// in the key, 29 valid shares would remain after the losses.
func TestRoundSurvivesADealerThatCheatsFortySlowMembers(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	const cheatedCount = lattice.CommitteeSize - policy.Quorum
	var (
		cluster      = clustertest.Start(t, clustertest.Options{MeterCount: clusterMeterCount})
		dealer       = &selectiveDealer{cheatedCount: cheatedCount, lostCount: 30, stored: make(chan struct{}), certified: make(chan struct{})}
		allStarted   = make(chan struct{})
		startedCount atomic.Int64
		hasRecovered atomic.Bool
	)
	dealer.certifiedOnce.Do(func() { close(dealer.certified) }) // the cheated members do not wait for the certificate
	for _, home := range cluster.Homes {
		var hasStarted atomic.Bool
		home.Config.Network.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err != nil {
				return nil, err
			}
			return slowDownlink{conn, func() bool { return hasStarted.Load() && !hasRecovered.Load() }}, conn.(*net.TCPConn).SetReadBuffer(32 << 10)
		}
		home.Config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			var envelope protocol.Envelope
			switch {
			case request.Route != protocol.RouteMessage || getArgument[protocol.MessageKind](request, 1) != protocol.KindFetchDeals:
			case wire.Unmarshal(request.Body[0], &envelope) != nil || envelope.MemberIndex < policy.Quorum:
				waitForSignal(ctx, allStarted)
			case !hasStarted.Swap(true) && startedCount.Add(1) == cheatedCount:
				close(allStarted)
				time.AfterFunc(15*time.Second, func() { hasRecovered.Store(true) })
			}
			return dealer.intercept(ctx, home, request, send)
		}
	}
	ctx := cluster.NewContext()
	summary := cluster.RunRound(ctx)
	if summary.Outcome != control.Published || !summary.Slots[0].Released {
		t.Fatalf("summary is %+v, expected slot 0 to be released", summary)
	}
	cluster.CheckTotals(ctx, summary)
}
