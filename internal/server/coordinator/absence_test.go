package coordinator

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
)

// The first call fixes the signing time of all tasks, which must not come from the clock of a synctest bubble.
var _ = protocoltest.NewTask(1)

// newStateWithMembers returns a state of the uploads whose key holders have stored a checkpoint. Their meter IDs are their indexes.
func newStateWithMembers() *State {
	s := newPhaseState(protocol.PhaseUpload)
	s.round.key, s.round.committee.Tickets = new(protocol.RoundKey), make([]protocol.Ticket, lattice.CommitteeSize)
	for index := range lattice.CommitteeSize {
		s.round.committee.Tickets[index].Vote.Credential.MeterID, s.round.chain.members[index].sequence = identity.MeterID(index), 1
	}
	return s
}

func listMembersFrom(firstIndex int) (members protocol.Bitmap) {
	for index := firstIndex; index < lattice.CommitteeSize; index++ {
		members = members.Add(index)
	}
	return members
}

// A quarter of the roster is away for 100 s. No replica of the shard sees those with receipts as unreachable.
func TestLongAbsenceThatOnlyKeyHoldersShowEndsBeforeTheSeal(t *testing.T) {
	for _, meterCount := range []int{110, 25, 6} {
		for _, hasEvidence := range []bool{true, false} {
			test := absence{
				meterCount: meterCount, duration: 100 * time.Second, othersTime: 5 * absenceStart, hasEvidence: hasEvidence,
				absentMemberCount: lattice.CommitteeSize * (fleetSize/4 - meterCount) / (fleetSize - meterCount),
			}
			if lostCount := countLostMeters(t, test); lostCount > fleetSize/200 {
				t.Errorf("with hasEvidence %v, %d of %d absent meters lack a receipt, expected at most 0.5%% of %d", hasEvidence, lostCount, meterCount, fleetSize)
			}
		}
	}
}

// The uploads end at second 5. The first absentCount key holders have no request from second 4 to returnSeconds, and missingMemberCount of them lack an upload.
func TestAbsentKeyHoldersHoldTheUploads(t *testing.T) {
	for name, test := range map[string]struct {
		receiptCount, absentCount, missingMemberCount int
		returnSeconds                                 float64
		electionSeconds                               []float64
		expected                                      float64
	}{
		"3% are missing and 10% absent":         {970, 10, 0, isNeverClosed, nil, 6},
		"3% are missing and 11% absent":         {970, 11, 0, isNeverClosed, nil, 125},
		"7% are missing and 6% absent":          {930, 6, 0, isNeverClosed, nil, 45},
		"7% are missing and 7% absent":          {930, 7, 0, isNeverClosed, nil, 125},
		"the absent ones are among the missing": {930, 7, 7, isNeverClosed, nil, 45},
		"0.5% are missing":                      {995, 40, 0, isNeverClosed, nil, 6},
		"only key holders are missing":          {975, 40, 20, isNeverClosed, nil, 6},
		"no replica reports a request":          {970, lattice.CommitteeSize, 0, isNeverClosed, nil, 125},
		"they return during the uploads":        {970, 33, 0, 5, nil, 6},
		"they return after 3 s":                 {970, 33, 0, 8, nil, 11},
		"they return after 55 s":                {970, 25, 0, 60, nil, 80},
		"the leader changes after their return": {970, 25, 0, 60, []float64{60.05}, 80},
		"the leader changes before it":          {970, 25, 0, 110, []float64{50.05}, 130},
	} {
		t.Run(name, func(t *testing.T) {
			next, actual := findCommandWithElections(newStateWithMembers(), test.electionSeconds, func(seconds float64, observed *observations) {
				observed.shards.receiptCount, observed.members.presentMembers = countArrivals(seconds, 5, test.receiptCount), listMembersFrom(0)
				if seconds >= 4 && seconds < test.returnSeconds {
					observed.members.presentMembers = listMembersFrom(test.absentCount)
				}
				for index := range test.missingMemberCount {
					observed.shards.missingTicketHolderIDs = append(observed.shards.missingTicketHolderIDs, identity.MeterID(index))
				}
			})
			checkUploadsClose(t, next, actual, test.expected)
		})
	}
}

func TestSampleOmitsKeyHoldersThatWereNotActiveInTheUploads(t *testing.T) {
	s := newStateWithMembers()
	clear(s.round.chain.members[:30])
	s.round.key.Confirmations = []protocol.Vote{s.round.committee.Tickets[0].Vote, s.round.committee.Tickets[1].Vote}
	observed := &observations{members: memberActivity{presentMembers: listMembersFrom(31)}, shards: shardTotals{missingTicketHolderIDs: []identity.MeterID{1, 99, 100}}}
	if sample, expected := s.round.countMemberSample(observed), (memberSample{uploadedCount: 70, absentCount: 2, missingCount: 2}); sample != expected {
		t.Errorf("the sample is %+v, expected %+v", sample, expected)
	}
}

// The key holder allows a hold of 30 s, and the other replica of the coordinator has no request.
func TestKeyHolderIsPresentOnlyWhileItRepeatsItsPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, replicas := newUploadFixture(t), make([]monitoredReplica, 2)
		m := &monitor{groups: map[string]*monitoredGroup{control.CoordinatorGroup: {replicas: replicas}}}
		expectPresent := func(situation string, expected protocol.Bitmap) {
			t.Helper()
			f.service.FillStatus(&replicas[0].status.ReplicaStatus)
			if members := m.addMemberRequests().presentMembers; !slices.Equal(members, expected) {
				t.Errorf("%s: presentMembers is %v, expected %v", situation, members, expected)
			}
		}
		f.publishState()
		expectPresent("before the request", nil)
		request, start := f.newRequest(protocol.KindCheckpoint, wire.Marshal(new(protocol.CheckpointID))), time.Now()
		request.Header.Set(protocol.WaitHeader, "30000")
		if response := f.serveRequest(request); response.Code != http.StatusOK || time.Since(start) > memberPollInterval+protocol.CheckpointInterval {
			t.Fatalf("the response has status %d after %v, expected 200 after about %v", response.Code, time.Since(start), memberPollInterval)
		}
		time.Sleep(protocol.SilenceTimeout - time.Since(start) - time.Millisecond)
		expectPresent("before the timeout", protocol.Bitmap{}.Add(testMemberIndex))
		time.Sleep(time.Millisecond)
		expectPresent("at the timeout", nil)
	})
}

func TestMissingTicketHoldersComeFromTheLeaderOfTheShard(t *testing.T) {
	state, now := newPhaseState(protocol.PhaseUpload), time.Now()
	state.round.shardCount = 1
	collector, group := newEvidenceCollector(state, true), control.GroupStatus{Name: control.FormatShardGroup(0)}
	for address, meterIDs := range map[string][]identity.MeterID{"leader": {7}, "follower": {7, 8}} {
		var evidence control.UploadEvidence
		requireNoError(wire.Unmarshal(wire.Marshal(&control.UploadEvidence{MissingTicketHolderIDs: meterIDs}), &evidence))
		collector.addSource(0, address, now).recordPoll(now, &evidence, nil, pollInterval)
		status := control.ReplicaStatus{IsServing: true, IsLeader: address == "leader"}
		group.Replicas = append(group.Replicas, control.MemberStatus{ReplicaStatus: status, PeerAddress: address})
	}
	shards := shardTotals{available: []control.GroupStatus{group}}
	if collector.addCounts(&shards, state, now); !slices.Equal(shards.missingTicketHolderIDs, []identity.MeterID{7}) {
		t.Errorf("missingTicketHolderIDs is %v, expected the leader's [7]", shards.missingTicketHolderIDs)
	}
}

// The first 100 tickets all become key holders, so a quarter that checks in later has none, and its absence holds nothing.
func TestKnownIssueLateCheckInsHaveNoKeyHolders(t *testing.T) {
	s, p := newPhaseState(protocol.PhaseCheckIn), &planner{random: rand.New(rand.NewPCG(1, 2))}
	s.round.memberList = nil
	tickets := control.Tickets(make([]protocol.Ticket, lattice.CommitteeSize))
	observed := &observations{shards: shardTotals{ticketCount: len(tickets)}, tickets: []*control.Tickets{&tickets}}
	next := p.prepareDealers(s, observed, newWait("meters to check in"))
	if _, isDrawn := next.command.(*fixMembers); !isDrawn {
		t.Errorf("the command is %T while check-in is open, expected the draw of the members", next.command)
	}
	test := absence{meterCount: 25, duration: 100 * time.Second, othersTime: 5 * absenceStart, hasEvidence: true}
	if lostCount := countLostMeters(t, test); lostCount != test.meterCount {
		t.Errorf("%d of %d absent meters lack a receipt, expected all", lostCount, test.meterCount)
	}
}
