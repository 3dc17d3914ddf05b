package adversarial

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/meter/keyholder"
	"blindcohort/internal/meter/keyholder/keyholdertest"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/clustertest"
)

// selectiveDealer is member 0. It corrupts the shares of the last members, which review only after the
// certificate is complete, and sends nothing after its signature. Members 1 to lostCount, which have
// valid shares, are lost at the same time.
type selectiveDealer struct {
	cheatedCount, lostCount int

	stored, certified         chan struct{}
	storedOnce, certifiedOnce sync.Once
	home                      *clustertest.Home // written before stored is closed
	isDealReplaced            atomic.Bool       // whether the certified deals lack the dealer's
}

func (d *selectiveDealer) intercept(ctx context.Context, home *clustertest.Home, request *client.Request, send client.Sender) (client.Response, error) {
	if request.Route != protocol.RouteMessage {
		response, err := send(ctx, request)
		if request.Route == protocol.RouteRoundKey && response.Status == http.StatusOK {
			d.certifiedOnce.Do(func() { close(d.certified) })
		}
		return response, err
	}
	var envelope protocol.Envelope
	if err := wire.Unmarshal(request.Body[0], &envelope); err != nil {
		return client.Response{}, err
	}
	firstCheatedIndex := lattice.CommitteeSize - d.cheatedCount
	switch kind, index := getArgument[protocol.MessageKind](request, 1), envelope.MemberIndex; {
	case index == 0 && (kind == protocol.KindShares || kind == protocol.KindDeal):
		response, err := send(ctx, keyholdertest.CorruptShares(request, firstCheatedIndex, lattice.CommitteeSize))
		if kind == protocol.KindDeal && response.Status == http.StatusOK {
			d.storedOnce.Do(func() { d.home = home; close(d.stored) })
		}
		return response, err
	case kind == protocol.KindDeal:
		waitForSignal(ctx, d.stored)
	case kind == protocol.KindFetchDeals && index >= firstCheatedIndex:
		waitForSignal(ctx, d.certified)
		response, err := send(ctx, request)
		var inbox protocol.DealInbox
		if response.Status == http.StatusOK && wire.Unmarshal(response.Body, &inbox) == nil && len(inbox) > 0 && inbox[0].Deal.DealerIndex != 0 {
			d.isDealReplaced.Store(true)
		}
		return response, err
	case kind == protocol.KindFetchTally && index <= d.lostCount:
		return client.Response{Status: int(protocol.Closed)}, nil
	}
	return send(ctx, request)
}

func waitForSignal(ctx context.Context, signal <-chan struct{}) {
	select {
	case <-signal:
	case <-ctx.Done():
	}
}

// runSelectiveDealerRound returns a round whose key includes the dealer's deal. The coordinator replaces a deal whose shares a
// starved replica does not serve in time. Nobody is cheated then, so the round is repeated on a new cluster.
func runSelectiveDealerRound(t *testing.T, cheatedCount int) (*clustertest.Cluster, *selectiveDealer, control.RoundSummary) {
	const maxAttemptCount = 3
	for range maxAttemptCount {
		cluster := clustertest.Start(t, clustertest.Options{MeterCount: clusterMeterCount})
		dealer := &selectiveDealer{cheatedCount: cheatedCount, lostCount: 30, stored: make(chan struct{}), certified: make(chan struct{})}
		for _, home := range cluster.Homes {
			home.Config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
				return dealer.intercept(ctx, home, request, send)
			}
		}
		summary := cluster.RunRound(cluster.NewContext())
		if summary.Outcome != control.Published || !summary.Slots[0].Released {
			t.Errorf("with %d cheated members the summary is %+v, expected slot 0 to be released", cheatedCount, summary)
		}
		if !dealer.isDealReplaced.Load() {
			return cluster, dealer, summary
		}
	}
	t.Fatalf("the dealer's deal was replaced in all %d rounds", maxAttemptCount)
	return nil, nil, control.RoundSummary{}
}

// With 19 cheated members, 50 valid shares remain. With 30, exactly the 39 that must agree remain.
func TestRoundSurvivesASelectiveDealerAndThirtyLostMembers(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	for cheatedCount, isProven := range map[int]bool{19: false, 30: true} {
		cluster, dealer, summary := runSelectiveDealerRound(t, cheatedCount)
		status, err := cluster.WaitForStatus(cluster.NewContext(), func(*control.Status) bool { return true })
		cluster.Check(err)
		fault := control.MeterFault{MeterID: dealer.home.Config.Credential.MeterID, Kind: control.FaultDisputedDeal, Round: summary.Round}
		if !slices.Equal(status.MeterSuspicions, control.MeterFaults{fault}) || (len(status.MeterFaults) > 0) != isProven {
			t.Errorf("with %d cheated members the suspicions are %v and the proven faults %v, expected the suspicion %v and a proven fault: %v",
				cheatedCount, status.MeterSuspicions, status.MeterFaults, fault, isProven)
		}
	}
}

// removeShare gives member 0 the disk that it had before the review, and withholds one of its shares.
func (s *script) removeShare(beforeReview *snapshot) {
	member := s.listMembers(0, 1)[0]
	s.disks[member] = beforeReview.disks[member].Clone()
	s.dealings[1].Shares = make(protocol.Sealed, lattice.CommitteeSize)
}

func TestMemberWithoutShareEndorsesOneManifest(t *testing.T) {
	t.Parallel()
	recorded := getRecording(t)
	recorded.attested.resume(t, func(s *script) {
		s.removeShare(recorded.dealt)
		if isObtained, err := probeEndorsement(s); !isObtained || err != nil || len(s.takeMessages(protocol.KindComplain)) != 1 {
			s.t.Fatalf("member 0 endorsed: %v, with error %v; expected an endorsement and a complaint", isObtained, err)
		}
		s.stopMeters(s.listMembers(0, 1)...)
		s.dropUploads(s.findTargetMeter())
		s.attestRanges()
		isObtained, err := probeEndorsement(s)
		if isObtained {
			s.t.Error("member 0 endorsed a second manifest")
		}
		s.checkRefusal(err, "as the endorsed manifest")
	})
}

// Decryption shares of one sum under two keys with common deals would cancel the flooding of those deals.
func TestMemberDecryptsOnlyWithTheKeyOfTheManifest(t *testing.T) {
	t.Parallel()
	recorded := getRecording(t)
	recorded.endorsed.resume(t, func(s *script) {
		member, certifiedDealings := s.listMembers(0, 1), slices.Clone(s.dealings)
		s.disks[member[0]] = recorded.dealt.disks[member[0]].Clone()
		spareDealer := s.listMembers(policy.Quorum, policy.Quorum+1)
		s.bootMeters(spareDealer...)
		s.dealings = append(s.dealings[1:], s.requestDealing(policy.Quorum))
		s.stopMeters(spareDealer...)
		s.proposeKey()
		otherCertificate := s.progress.Certificate
		s.bootMeters(member...)
		s.enterPhase(protocol.PhaseReview)

		s.dealings = certifiedDealings
		s.dealings[1].Shares = make(protocol.Sealed, lattice.CommitteeSize)
		s.proposeKey()
		if len(s.collectEndorsements()) != 1 {
			s.t.Fatal("member 0 did not endorse the manifest of the certified key")
		}
		state, err := keyholder.LoadState(s.disks[member[0]])
		requireNoError(s.t, err)
		if _, keyShare := state.GetSecrets(); len(keyShare) == 0 {
			s.t.Fatal("member 0 has no share of the other key")
		}
		s.progress.Certificate = otherCertificate
		if s.collectGates(); len(s.gates) > 0 {
			s.t.Error("member 0 decrypted the sum with its share of another key")
		}
	})
}

// requestDealing asks a running member for its deal.
func (s *script) requestDealing(memberIndex int) protocol.Dealing {
	s.progress.DealerCount = memberIndex + 1
	s.enterPhase(protocol.PhaseDeal)
	return decode[protocol.Dealing](s.t, s.takeMessages(protocol.KindDeal)[memberIndex])
}
