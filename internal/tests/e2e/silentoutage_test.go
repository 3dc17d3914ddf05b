package e2e_test

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/platform/sendqueue"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/simulate/link"
	"blindcohort/internal/tests/clustertest"
)

// silentUplink is the link between all meters and the servers. During its one outage it delivers no byte, FIN or reset.
type silentUplink struct {
	link           *link.Link
	started, ended chan struct{}
}

// silentConn postpones its close until the end of a running outage.
type silentConn struct {
	net.Conn
	uplink *silentUplink
}

func (c silentConn) SyscallConn() (syscall.RawConn, error) { return sendqueue.GetRawConnection(c.Conn) }

func (c silentConn) Close() error {
	select {
	case <-c.uplink.started:
		go func() {
			<-c.uplink.ended
			_ = c.Conn.Close()
		}()
		return c.SetDeadline(time.Unix(1, 0))
	default:
		return c.Conn.Close()
	}
}

func (u *silentUplink) dialServer(ctx context.Context, address string) (net.Conn, error) {
	return u.link.WrapDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := client.NewDialer().DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return silentConn{conn, u}, nil
	})(ctx, "tcp", address)
}

func (u *silentUplink) runOutage(ctx context.Context, duration time.Duration) error {
	defer close(u.ended)
	defer u.link.Partition()()
	close(u.started)
	return ctxtime.Sleep(ctx, duration)
}

// The outage starts when the round has more than its minimum of uploads, and a quarter of the roster is charged but has sent no ciphertext.
// The servers reach each other throughout, and every connection times out on both sides.
func TestSilentOutageDoesNotSealTheUploads(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("runs a round with an outage of 12 s")
	}
	c := clustertest.Start(t, clustertest.Options{})
	ctx := c.NewContext()
	uplink := &silentUplink{link.New(link.Config{}), make(chan struct{}), make(chan struct{})}
	earlyCount := len(c.Homes) * 3 / 4
	var chargedCount, sendingCount atomic.Int64
	for _, home := range c.Homes {
		var isCharged, isSending atomic.Bool
		home.Config.Network.Dial = uplink.dialServer
		home.Config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			if request.Route == protocol.RouteCommitment && !isCharged.Swap(true) {
				chargedCount.Add(1)
			}
			if request.Route == protocol.RouteCiphertext && !isSending.Swap(true) && sendingCount.Add(1) > int64(earlyCount) {
				select {
				case <-uplink.started:
				case <-ctx.Done():
				}
			}
			return send(ctx, request)
		}
	}
	round := c.OpenRound(ctx)
	waitForHomes := c.StartHomes(ctx)
	_, err := c.WaitForStatus(ctx, func(status *control.Status) bool {
		return status.Round > round || status.ReceiptCount == earlyCount && chargedCount.Load() == int64(len(c.Homes))
	})
	c.Check(err)
	c.Check(uplink.runOutage(ctx, 2*protocol.SilenceTimeout))
	summary := c.WaitForSummary(ctx, round)
	waitForHomes()
	c.CheckTotals(ctx, summary)

	unreceiptedCount := 0
	for _, home := range c.Homes {
		if home.Result.Outcome != meter.OutcomeReceipted {
			unreceiptedCount++
		}
	}
	t.Logf("%d meters were charged without a receipt; phases: %v", unreceiptedCount, summary.Phases)
	// This is the bound of docs/promises.md that holds however long a loaded machine delays single meters.
	if limit := len(c.Homes) * 5 / 100; summary.Outcome != control.Published || unreceiptedCount >= limit {
		t.Errorf("%d meters were charged without a receipt, expected under %d and a result; the summary is %+v", unreceiptedCount, limit, summary)
	}
}
