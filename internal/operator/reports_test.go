package operator

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/server/overview"
	"blindcohort/internal/tests/nettest"
	"blindcohort/internal/tests/releasedtest"
)

func TestReplicaIsNotHealthyWhileItAsksTheLeader(t *testing.T) {
	for _, isAskingLeader := range []bool{false, true} {
		member := control.MemberStatus{ReplicaStatus: control.ReplicaStatus{IsServing: true, IsAskingLeader: isAskingLeader}}
		if err := checkReplicaHealth(&overview.Report{Status: new(control.Status)}, member); (err != nil) != isAskingLeader {
			t.Errorf("with IsAskingLeader %v the error is %v", isAskingLeader, err)
		}
	}
}

// newRestartHandler serves a replica that does not serve from 1 to 3 s after startTime, and a leader that has its status of pollDelay ago.
func newRestartHandler(startTime time.Time, pollDelay time.Duration) http.HandlerFunc {
	getStatus := func(now time.Time) control.ReplicaStatus {
		return control.ReplicaStatus{Time: now, IsServing: now.Before(startTime.Add(time.Second)) || now.After(startTime.Add(3*time.Second))}
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		var response any = getStatus(time.Now())
		if !strings.HasSuffix(request.URL.Path, "/replica") {
			observed := control.MemberStatus{ReplicaStatus: getStatus(time.Now().Add(-pollDelay)), PeerAddress: "a.example:1"}
			response = control.Status{Groups: []control.GroupStatus{{Name: "shard-0", IsAvailable: observed.IsServing, Replicas: []control.MemberStatus{observed}}}}
		}
		_ = json.NewEncoder(writer).Encode(response)
	}
}

func TestStatusShowsNoEndedOutageAfterTheWait(t *testing.T) {
	// With the longer delay, the leader's observation still predates the restart when the replica serves again.
	for _, pollDelay := range []time.Duration{200 * time.Millisecond, 2500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			client, _ := newUnreachableClient(t)
			issuer, err := authority.New()
			releasedtest.Check(t, err)
			certificate, err := issuer.IssueServer("test")
			releasedtest.Check(t, err)
			node, err := identity.ParseNode(certificate, issuer.GetTrust())
			releasedtest.Check(t, err)
			network, server := nettest.NewNetwork(0), &http.Server{Handler: newRestartHandler(time.Now(), pollDelay)}
			go func() { _ = server.Serve(tls.NewListener(network, node.NewPublicTLS())) }()
			defer server.Close()
			client.control = control.NewClient(issuer.GetTrust().NewClientTLS(), network.Dial)
			defer client.Close()

			time.Sleep(2 * time.Second)
			releasedtest.Check(t, client.WaitUntilHealthy(t.Context()))
			for delay := time.Duration(0); delay < 3*time.Second; delay += 100 * time.Millisecond {
				report, err := client.GetReport(t.Context())
				if releasedtest.Check(t, err); len(report.Outages) > 0 {
					t.Errorf("with pollDelay %v, the status has the outages %q %v after the wait", pollDelay, report.Outages, delay)
					break
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
}
