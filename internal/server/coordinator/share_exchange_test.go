package coordinator

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/httpapi"
	"blindcohort/internal/server/machine"
	"blindcohort/internal/tests/nettest"
)

const testReplicaCount = 3

// exchangeFixture is three replicas with one state, and HTTP connections between them, in virtual time. Dealer i has sent its shares to replica i modulo 3.
type exchangeFixture struct {
	*relayFixture
	mutex        sync.Mutex // guards the state and loggedSize
	loggedSize   int
	services     []*Service
	muxes        []*http.ServeMux
	requestCount atomic.Int64 // between the replicas
}

// exchangeLog is the log of one replica of an [exchangeFixture].
type exchangeLog struct {
	machine.Log
	fixture *exchangeFixture
	id      uint64
}

func (l exchangeLog) GetStatus() replica.Status {
	return replica.Status{ID: l.id, LeaderID: 1, Serving: true}
}

func (exchangeLog) Barrier(context.Context) error { return nil }

// Propose commits the command also if ctx is done, but then returns before that.
func (l exchangeLog) Propose(ctx context.Context, parts ...[]byte) error {
	entry, verdict := slices.Concat(parts...), make(chan error, 1)
	time.AfterFunc(time.Millisecond, func() {
		command, payload, err := l.fixture.service.machine.Decode(entry)
		requireNoError(err)
		l.fixture.changeState(func(state *State) {
			l.fixture.loggedSize += len(entry)
			err = command.Apply(state, payload)
		})
		verdict <- err
	})
	select {
	case err := <-verdict:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (f *exchangeFixture) changeState(change func(*State)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change(f.state)
	for _, service := range f.services {
		service.state.Set(new(*f.state))
	}
}

func newTestShare(dealerIndex, memberIndex int) []byte {
	return bytes.Repeat([]byte{byte(dealerIndex), byte(memberIndex)}, 500)
}

func runExchangeFixture(t *testing.T, run func(*testing.T, *exchangeFixture)) {
	runPartitionedExchangeFixture(t, false, run)
}

// runPartitionedExchangeFixture drops the connection attempts between the followers if areFollowersSeparated.
func runPartitionedExchangeFixture(t *testing.T, areFollowersSeparated bool, run func(*testing.T, *exchangeFixture)) {
	synctest.Test(t, func(t *testing.T) {
		issuer, err := authority.New()
		requireNoError(err)
		certificate, err := issuer.IssueServer("test")
		requireNoError(err)
		node, err := identity.ParseNode(certificate, issuer.GetTrust())
		requireNoError(err)
		f, networks := &exchangeFixture{relayFixture: newRelayFixture(t)}, map[string]*nettest.Network{}
		for index := range testReplicaCount {
			member, network := replica.Member{ID: uint64(index + 1), PeerAddress: fmt.Sprintf("coordinator.invalid:%d", index+1)}, nettest.NewNetwork(0)
			peers := control.NewClient(issuer.GetTrust().NewClientTLS(), func(ctx context.Context, address string) (net.Conn, error) {
				if areFollowersSeparated && index > 0 && address != f.state.coordinator[0].PeerAddress {
					select {
					case <-ctx.Done():
					case <-t.Context().Done():
					}
					return nil, os.ErrDeadlineExceeded
				}
				return networks[address].Dial(ctx, address)
			})
			defer peers.Close()
			service, mux := NewService(f.state.authority, peers, slog.New(slog.DiscardHandler)), http.NewServeMux()
			service.Attach(exchangeLog{fixture: f, id: member.ID})
			route := httpapi.NewRouter(mux)
			service.Register(httpapi.Routers{Public: route, Operator: route, Peer: route, Server: route.Require(func(*http.Request) error {
				f.requestCount.Add(1)
				return nil
			})})
			server := &http.Server{Handler: mux, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelInfo)}
			go func() { _ = server.Serve(tls.NewListener(network, node.NewPublicTLS())) }()
			defer func() { _ = server.Close() }()
			go service.runShareCopies(t.Context())
			go service.runLateShareLogging(t.Context())
			networks[member.PeerAddress], f.state.coordinator = network, append(f.state.coordinator, member)
			f.services, f.muxes = append(f.services, service), append(f.muxes, mux)
		}
		f.receiveDealings()
		run(t, f)
	})
}

// receiveDealings starts the review. Each dealer hangs up before its replica has applied the reference.
func (f *exchangeFixture) receiveDealings() {
	f.changeState(func(s *State) { s.hasVersion4Rules, s.round.phase, s.round.dealings = true, protocol.PhaseDeal, nil })
	canceled, cancel := context.WithCancel(f.t.Context())
	cancel()
	for dealerIndex := range lattice.Threshold {
		var shares protocol.Sealed
		for memberIndex := range lattice.CommitteeSize {
			shares = append(shares, newTestShare(dealerIndex, memberIndex))
		}
		command := &addShareSet{fromMember: f.state.newSender(dealerIndex), Deal: &protocol.Deal{DealerIndex: dealerIndex}}
		requireNoError(f.services[dealerIndex%testReplicaCount].proposeShareSet(canceled, command, shares))
	}
	f.changeState(func(s *State) { s.round.phase = protocol.PhaseReview })
	time.Sleep(time.Second)
}

// restartReplica empties the replica's memory.
func (f *exchangeFixture) restartReplica(index int) {
	f.services[index].shares.removeUnneeded(func() *roundState { return new(roundState) })
}

// expectInbox asks a replica for the deals of member testMemberIndex.
func (f *exchangeFixture) expectInbox(replicaIndex int, expectedStatus protocol.Code) {
	f.t.Helper()
	f.mux = f.muxes[replicaIndex]
	response := f.serveRequest(f.newInboxRequest())
	if response.Code != int(expectedStatus) {
		f.t.Fatalf("replica %d answers with status %d and %.200q, expected %d", replicaIndex, response.Code, response.Body, expectedStatus)
	} else if expectedStatus != http.StatusOK {
		return
	}
	var inbox protocol.DealInbox
	if err := wire.Unmarshal(response.Body.Bytes(), &inbox); err != nil || len(inbox) != lattice.Threshold {
		f.t.Fatalf("the inbox has %d deals and the error %v", len(inbox), err)
	}
	for dealerIndex, dealing := range inbox {
		if !bytes.Equal(dealing.Shares[0], newTestShare(dealerIndex, testMemberIndex)) {
			f.t.Errorf("replica %d serves a wrong share of dealer %d", replicaIndex, dealerIndex)
		}
	}
}

// acceptDeals adds the acceptances of count further members, of which testMemberIndex is the last of all.
func (f *exchangeFixture) acceptDeals(count int) {
	f.changeState(func(s *State) {
		for offset := range lattice.CommitteeSize {
			if index := (testMemberIndex + 1 + offset) % lattice.CommitteeSize; count > 0 && !s.round.members[index].hasAccepted {
				requireNoError((&addReview{fromMember: s.newSender(index), Certificate: s.round.hashCertificate()}).Apply(s, nil))
				count--
			}
		}
	})
}

func TestReplicasCopyEachShareOnceBeforeTheReview(t *testing.T) {
	runExchangeFixture(t, func(t *testing.T, f *exchangeFixture) {
		f.expectInbox(testMemberIndex%testReplicaCount, http.StatusOK)
		if count, expected := f.requestCount.Load(), int64(lattice.Threshold*(testReplicaCount-1)); count != expected {
			t.Errorf("the replicas have made %d requests, expected %d", count, expected)
		}
		if shareSize := len(newTestShare(0, 0)); f.loggedSize >= lattice.Threshold*shareSize {
			t.Errorf("the log has %d bytes, expected less than one share of %d bytes per dealer", f.loggedSize, shareSize)
		}
		for index := range testReplicaCount {
			f.expectInbox(index, http.StatusOK)
		}
	})
}

// The members may be unable to reach the leader, which is then the only replica with a link to all others.
func TestSeparatedFollowersCopySharesThroughTheLeader(t *testing.T) {
	runPartitionedExchangeFixture(t, true, func(t *testing.T, f *exchangeFixture) {
		for index, service := range f.services {
			if _, err := service.collectInbox(t.Context(), service.getState(), testMemberIndex); err != nil {
				t.Fatalf("replica %d cannot collect the shares: %v", index, err)
			}
			f.expectInbox(index, http.StatusOK)
		}
	})
}

// The member would complain about an honest dealer if its inbox had an empty share.
func TestMemberGetsNoInboxWithoutALostShare(t *testing.T) {
	runExchangeFixture(t, func(_ *testing.T, f *exchangeFixture) {
		preferredIndex := testMemberIndex % testReplicaCount
		f.restartReplica(preferredIndex)
		for index := range testReplicaCount {
			f.expectInbox(index, protocol.Unavailable)
		}
		f.acceptDeals(unloggedReviewTarget)
		f.expectInbox(preferredIndex, protocol.Closed) // it must go on to confirm and to endorse
	})
}

func TestLateMemberCatchesUpAfterAllReplicasHaveRestarted(t *testing.T) {
	runExchangeFixture(t, func(t *testing.T, f *exchangeFixture) {
		const lateCount = 5
		for range (lattice.CommitteeSize - lateCount) / 5 {
			f.acceptDeals(5)
			time.Sleep(lateShareDelay / 2)
		}
		revision := f.services[0].getState().round.progress
		time.Sleep(lateShareDelay)
		synctest.Wait()
		if limit := lattice.Threshold * (lateCount + 1) * len(newTestShare(0, 0)); f.loggedSize > limit || f.state.round.progress != revision+1 {
			t.Errorf("the log has %d bytes at revision %d, expected at most %d at revision %d", f.loggedSize, f.state.round.progress, limit, revision+1)
		}
		for index, service := range f.services {
			if count := len(service.shares.received) + len(service.shares.copies); count > 0 {
				t.Errorf("replica %d still has %d sets and copies", index, count)
			}
			f.restartReplica(index)
		}
		f.expectInbox(0, http.StatusOK)
	})
}

func TestReviewWithOnlyAQuorumEndsAfterTheOtherSharesAreLogged(t *testing.T) {
	runExchangeFixture(t, func(t *testing.T, f *exchangeFixture) {
		f.acceptDeals(policy.Quorum)
		p, start := new(planner), time.Now()
		for _, age := range []time.Duration{0, time.Hour} {
			if next := p.chooseReviewEnd(f.services[0].getState(), &observations{now: start.Add(age)}); next.command != nil {
				t.Fatalf("the review ends after %v, although 40 members depend on one replica each", age)
			}
		}
		time.Sleep(2 * lateShareDelay)
		if next := p.chooseReviewEnd(f.services[0].getState(), &observations{now: start.Add(time.Hour)}); next.command == nil {
			t.Errorf("the review waits for %s", next.waitingFor)
		}
	})
}

// The loss of a replica must not stall a round that still has a quorum to endorse its manifest.
func TestFixedDealsSurviveTheLossOfUnloggedSharesAndFortyMembers(t *testing.T) {
	const lostCount = lattice.CommitteeSize - policy.Quorum
	for _, acceptedCount := range []int{reviewTarget, lattice.AgreementQuorum + lostCount - 1, lattice.AgreementQuorum + lostCount} {
		runExchangeFixture(t, func(t *testing.T, f *exchangeFixture) {
			f.acceptDeals(acceptedCount)
			isEndExpected := acceptedCount-lostCount >= lattice.AgreementQuorum
			if phase := f.services[0].getState().round.phase; (phase == protocol.PhaseCertify) != isEndExpected {
				t.Fatalf("%d acceptances lead to phase %v before the other shares are logged", acceptedCount, phase)
			} else if isEndExpected {
				return
			}
			p, observed := new(planner), &observations{now: time.Now(), members: memberActivity{dealDownloadCount: 1}}
			if next := p.chooseReviewEnd(f.services[0].getState(), observed); next.command != nil {
				t.Fatalf("the planner ends the review with %d acceptances before the other shares are logged", acceptedCount)
			}
			time.Sleep(2 * lateShareDelay)
			if next := p.chooseReviewEnd(f.services[0].getState(), observed); next.command == nil {
				t.Errorf("with %d acceptances and logged shares, the review waits for %s", acceptedCount, next.waitingFor)
			}
		})
	}
}
