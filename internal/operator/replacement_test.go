package operator

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/overview"
	"blindcohort/internal/tests/nettest"
	"blindcohort/internal/tests/releasedtest"
)

func TestRefusalToRemoveTheLastKnownReplicaEndsAtTheStatedTime(t *testing.T) {
	members := []control.MemberStatus{
		{ReplicaStatus: control.ReplicaStatus{ID: 3, IsServing: true}},
		{ReplicaStatus: control.ReplicaStatus{ID: 4, IsServing: true, IsReplacement: true, UptimeSeconds: 3630}},
		{ReplicaStatus: control.ReplicaStatus{ID: 5, IsServing: true, IsReplacement: true, UptimeSeconds: 60}},
	}
	expectRefusal(t, checkRemainingReplicas(members, 3, 6, 4*time.Hour), "repeat the command in 3h0m0s")
	releasedtest.Check(t, checkRemainingReplicas(members, 4, 6, 4*time.Hour))
	members[1].UptimeSeconds += (3 * time.Hour).Seconds()
	releasedtest.Check(t, checkRemainingReplicas(members, 3, 6, 4*time.Hour))
}

func TestLastKnownReplicaIsKeptWhileItRuns(t *testing.T) {
	for name, old := range map[string]control.ReplicaStatus{
		"a correction of the old ID": {ID: 3, IsServing: true, JoiningID: 6, LeavingID: 4},
		"a replica that is unready":  {ID: 3},
	} {
		t.Run(name, func(t *testing.T) {
			members := []control.MemberStatus{{ReplicaStatus: old}, {ReplicaStatus: control.ReplicaStatus{ID: 4, IsServing: true, IsReplacement: true}}}
			expectRefusal(t, checkRemainingReplicas(members, 3, 6, time.Hour), "no running replica of this group but 3")
			members[0].JoiningID, members[0].LeavingID = 6, 3
			releasedtest.Check(t, checkRemainingReplicas(members, 3, 6, time.Hour))
		})
	}
}

// Replica 3 answers, but is unready and has an empty disk.
func TestLeaseGuardTakesTheMembershipFromTheFurthestReplica(t *testing.T) {
	members := []replica.Member{{ID: 3, PublicAddress: "c.example:1"}, {ID: 4, PublicAddress: "d.example:1"}}
	replicas := []control.MemberStatus{
		{ReplicaStatus: control.ReplicaStatus{ID: 3}},
		{ReplicaStatus: control.ReplicaStatus{ID: 4, IsServing: true, CommitIndex: 9, Members: members, JoiningID: 6, LeavingID: 4}},
	}
	expectRefusal(t, checkLeasedReplicas(replicas, 3, 6, []string{"d.example:1"}), "no running replica of this group but 3")
	replicas[1].IsServing = false
	expectRefusal(t, checkLeasedReplicas(replicas, 3, 6, []string{"e.example:1"}), "no running replica of this group but 3")
	replicas[1].LeavingID = 3
	releasedtest.Check(t, checkLeasedReplicas(replicas, 3, 6, []string{"d.example:1"}))
}

// newMockGroup returns a client that reaches the original replica 2, the old replica 3 and the recent replacement 4.
// Replica 2 serves after followerDelay, and the others after electionTime. Each response takes 100 ms.
// Replica 3 stops answering after stopTime, unless that is 0.
func newMockGroup(t *testing.T, electionTime, followerDelay, stopTime time.Duration) (*Client, *control.GroupStatus) {
	client, _ := newUnreachableClient(t)
	issuer, err := authority.New()
	releasedtest.Check(t, err)
	certificate, err := issuer.IssueServer("test")
	releasedtest.Check(t, err)
	node, err := identity.ParseNode(certificate, issuer.GetTrust())
	releasedtest.Check(t, err)
	members := []replica.Member{{ID: 2, PeerAddress: "b.example:2"}, {ID: 3, PeerAddress: "c.example:2"}, {ID: 4, PeerAddress: "d.example:2", PublicAddress: "d.example:1"}}
	startTime, delays := time.Now(), []time.Duration{followerDelay, electionTime, electionTime}
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(100 * time.Millisecond)
		index := slices.IndexFunc(members, func(member replica.Member) bool { return member.PeerAddress == request.Host })
		if members[index].ID == 3 && stopTime > 0 && time.Since(startTime) >= stopTime {
			panic(http.ErrAbortHandler)
		}
		_ = json.NewEncoder(writer).Encode(control.ReplicaStatus{
			ID: members[index].ID, IsServing: time.Since(startTime) >= delays[index], IsReplacement: members[index].ID == 4, CommitIndex: 9, Members: members,
		})
	})}
	network := nettest.NewNetwork(0)
	go func() { _ = server.Serve(tls.NewListener(network, node.NewPublicTLS())) }()
	client.control = control.NewClient(issuer.GetTrust().NewClientTLS(), network.Dial)
	t.Cleanup(func() {
		client.Close()
		_ = server.Close()
		time.Sleep(time.Minute) // for the handlers to return
	})
	group := new(control.GroupStatus)
	for _, member := range members {
		group.Replicas = append(group.Replicas, control.MemberStatus{PeerAddress: member.PeerAddress})
	}
	return client, group
}

func TestReplacementGuardsDistinguishAnElectionFromAPartition(t *testing.T) {
	report := &overview.Report{Status: &control.Status{
		Policy: new(policy.Policy), Schedule: control.Schedule{RoundInterval: 6 * time.Hour}, Lease: &control.LeaseStatus{DisallowedAddresses: []string{"d.example:1"}},
	}}
	for name, test := range map[string]struct {
		electionTime, followerDelay time.Duration
		expectedError               string
	}{
		"election":             {30 * time.Second, 33 * time.Second, ""},
		"partitioned follower": {0, time.Hour, "no running replica of this group but 3"},
		"no leader":            {time.Hour, time.Hour, "deadline exceeded; replica 2 answers, but is not serving"},
	} {
		for guardName, checkGuard := range map[string]func(*Client, context.Context, *overview.Report, *control.GroupStatus, uint64, uint64) error{
			"lease": (*Client).checkLeaseAddresses, "sleep": (*Client).checkSleepingMeters,
		} {
			t.Run(name+"/"+guardName, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					client, group := newMockGroup(t, test.electionTime, test.followerDelay, 0)
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					defer cancel()
					if err := checkGuard(client, ctx, report, group, 3, 5); test.expectedError == "" {
						releasedtest.Check(t, err)
					} else {
						expectRefusal(t, err, test.expectedError)
					}
				})
			})
		}
	}
}

func TestReplacementGuardReportsAStoppedReplicaAndItsReasonAtATimeout(t *testing.T) {
	report := &overview.Report{Status: &control.Status{Policy: new(policy.Policy)}}
	for _, timeout := range []time.Duration{8 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			client, group := newMockGroup(t, 0, time.Hour, 3*time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			err := client.checkSleepingMeters(ctx, report, group, 3, 5)
			expectRefusal(t, err, "no running replica of this group but 3")
			expectRefusal(t, err, "replica 3 did not answer the last probe")
			if strings.Contains(err.Error(), "replica 3 answers") {
				t.Errorf("with timeout %v, the error is %v, expected no answer from replica 3", timeout, err)
			}
		})
	}
}

func TestLastKnownReplicaIsKeptWithoutEvidenceOfSleepingMeters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, group := newMockGroup(t, 0, time.Hour, 0)
		report := &overview.Report{Status: &control.Status{Policy: new(policy.Policy), Schedule: control.DefaultSchedule}}
		expectRefusal(t, client.checkSleepingMeters(t.Context(), report, group, 3, 5), "no running replica of this group but 3")
	})
}
