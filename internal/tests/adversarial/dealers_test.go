package adversarial

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/crypto/lattice/keyshare/keysharetest"
	"blindcohort/internal/meter/keyholder/keyholdertest"
	"blindcohort/internal/meter/testhooks"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/clustertest"
)

// This file holds the rounds of real servers with dishonest dealers.

func listFaults(cluster *clustertest.Cluster) control.MeterFaults {
	status, err := cluster.WaitForStatus(cluster.NewContext(), func(*control.Status) bool { return true })
	cluster.Check(err)
	return status.MeterFaults
}

// Two fifths of the meters deal outside the bounds and one fifth at them, so the deals are proposed
// several times. Members 0 to 37 accept every one of these deals.
func TestOversizedDealsAreDiscardedAndAttributed(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	const oversizedCount = 2
	edits := [5]func(*lattice.Parameters, *keyshare.Secrets){keysharetest.OversizeKey, keysharetest.OversizeFlooding, keysharetest.SetAtBounds}
	cluster := clustertest.Start(t, clustertest.Options{MeterCount: clusterMeterCount})
	for _, home := range cluster.Homes {
		testhooks.Edit(&home.Config).TamperWithDeal = edits[int(home.Config.Credential.MeterID)%len(edits)]
	}
	ctx := cluster.NewContext()
	summary := cluster.RunRound(ctx)
	if summary.Outcome != control.Published || !summary.Slots[0].Released {
		t.Fatalf("summary is %+v, expected slot 0 to be released", summary)
	}
	cluster.CheckTotals(ctx, summary)
	accused := listFaults(cluster)
	isFalse := func(dealer control.MeterFault) bool {
		return int(dealer.MeterID)%len(edits) >= oversizedCount || dealer.Kind != control.FaultInvalidDeal || dealer.Round != summary.Round
	}
	if len(accused) == 0 || slices.ContainsFunc(accused, isFalse) {
		t.Errorf("bad dealers are %v, expected meters that dealt oversized secrets in round %v", accused, summary.Round)
	}
}

// dishonestDealer is the first member to send anything, and corrupts all its shares. It also delays every other member's
// download of the deals until that dealer's own complaint is stored: members that ask for a proposal
// which no longer exists must still be able to deal its replacement.
type dishonestDealer struct {
	stored, complained chan struct{}

	selectOnce, storedOnce, complaintOnce sync.Once
	home                                  *clustertest.Home // written in selectOnce
	memberIndex                           int               // written in storedOnce

	mutex             sync.Mutex
	complaint         protocol.Complaint
	certifiedDealings protocol.DealInbox // the last that any member downloaded
}

func (d *dishonestDealer) intercept(ctx context.Context, home *clustertest.Home, request *client.Request, send client.Sender) (client.Response, error) {
	if request.Route != protocol.RouteMessage {
		return send(ctx, request)
	}
	kind := getArgument[protocol.MessageKind](request, 1)
	d.selectOnce.Do(func() { d.home = home })
	switch {
	case home == d.home && (kind == protocol.KindShares || kind == protocol.KindDeal):
		request = keyholdertest.CorruptShares(request, 0, lattice.CommitteeSize)
	case kind == protocol.KindDeal: // so that the corrupt deal is among the first 20
		waitForSignal(ctx, d.stored)
	}
	if kind == protocol.KindFetchDeals && home != d.home {
		waitForSignal(ctx, d.complained)
	}
	response, err := send(ctx, request)
	if err == nil && response.Status == http.StatusOK {
		err = d.observe(kind, request, response)
	}
	return response, err
}

func (d *dishonestDealer) observe(kind protocol.MessageKind, request *client.Request, response client.Response) (err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if kind == protocol.KindFetchDeals {
		return wire.Unmarshal(response.Body, &d.certifiedDealings)
	}
	if kind == protocol.KindDeal {
		d.storedOnce.Do(func() {
			var deal protocol.Deal
			err = wire.Unmarshal(request.Body[1], &deal)
			d.memberIndex = deal.DealerIndex
			close(d.stored)
		})
	}
	if kind == protocol.KindComplain {
		d.complaintOnce.Do(func() {
			err = wire.Unmarshal(request.Body[1], &d.complaint)
			close(d.complained)
		})
	}
	return err
}

func TestDealerWithBadSharesIsDiscarded(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	cluster := clustertest.Start(t, clustertest.Options{MeterCount: clusterMeterCount})
	dealer := &dishonestDealer{stored: make(chan struct{}), complained: make(chan struct{})}
	for _, home := range cluster.Homes {
		home.Config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			return dealer.intercept(ctx, home, request, send)
		}
	}
	summary := cluster.RunRound(cluster.NewContext())
	if summary.Outcome != control.Published || !summary.Slots[0].Released {
		t.Errorf("summary is %+v, expected slot 0 to be released", summary)
	}
	if actual := dealer.complaint.Deal.DealerIndex; actual != dealer.memberIndex {
		t.Errorf("the first complaint is about dealer %d, expected %d", actual, dealer.memberIndex)
	}
	// The dealer is listed if 20 members still get its deal, from replicas that have not applied the discard.
	dealerID := dealer.home.Config.Credential.MeterID
	for _, fault := range listFaults(cluster) {
		if fault.MeterID != dealerID {
			t.Errorf("complaints without proof accuse %v, but the dishonest dealer is meter %d", fault, dealerID)
		}
	}
	isCorrupt := func(dealing protocol.Dealing) bool { return dealing.Deal.DealerIndex == dealer.memberIndex }
	if dealings := dealer.certifiedDealings; len(dealings) != lattice.Threshold || slices.ContainsFunc(dealings, isCorrupt) {
		t.Errorf("the key has %d deals, expected %d without that of member %d", len(dealings), lattice.Threshold, dealer.memberIndex)
	}
}
