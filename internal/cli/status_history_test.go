package cli

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
)

// runStatusWithSlowHistory asks a leader that needs longer than the default timeout to deliver more than one round.
// Asked as a replica, it no longer leads.
func runStatusWithSlowHistory(t *testing.T, flags string) (string, error) {
	return runStatusWithHandler(t, flags, func(writer http.ResponseWriter, request *http.Request) {
		roundCount, _ := strconv.Atoi(path.Base(request.URL.Path))
		if roundCount <= 1 || ctxtime.Sleep(request.Context(), 5100*time.Millisecond) == nil {
			_ = json.NewEncoder(writer).Encode(control.Status{History: make([]control.RoundSummary, roundCount)})
		}
	})
}

func runStatusWithHandler(t *testing.T, flags string, handler http.HandlerFunc) (string, error) {
	s := newOfflineSession(t)
	for _, command := range []string{"init", "server leader", "operator alice"} {
		s.expectSuccess("authority " + command)
	}
	trust, err := identity.LoadTrust("authority/trust.pem")
	s.requireNoError(err)
	node, err := identity.LoadNode("leader.pem", trust)
	s.requireNoError(err)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", node.NewPublicTLS())
	s.requireNoError(err)
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	command, output := newStatusCommand(), new(strings.Builder)
	command.SetOut(output)
	command.SetArgs(strings.Fields(flags + " --json --trust authority/trust.pem --certificate alice.pem --coordinator " + listener.Addr().String()))
	err = command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestLeaderThatFailsDuringTheHistoryIsMissing(t *testing.T) {
	if output, err := runStatusWithSlowHistory(t, "--timeout 2s"); err == nil || !strings.Contains(output, "no_leader") || !strings.Contains(output, "slow link") {
		t.Errorf("the output is %q with the error %v, expected no_leader, both causes and an error", output, err)
	}
}

func TestSlowHistoryIsNotAMissingLeader(t *testing.T) {
	output, err := runStatusWithSlowHistory(t, "")
	if roundCount := strings.Count(output, `"outcome"`); err != nil || roundCount != 5 {
		t.Errorf("the status has %d rounds and the error %v, expected 5 and none", roundCount, err)
	}
}

// The replica says that it leads, but serves the status only after the default timeout.
func TestLeaderThatIsElectedAtTheTimeoutIsAsked(t *testing.T) {
	getStartTime := sync.OnceValue(time.Now)
	_, probePath := control.RouteReplica.Expand()
	output, err := runStatusWithHandler(t, "", func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path == probePath:
			status := new(control.ReplicaStatus)
			status.Group, status.IsLeader = control.CoordinatorGroup, true
			_ = json.NewEncoder(writer).Encode(status)
		case time.Since(getStartTime()) > 5*time.Second:
			_ = json.NewEncoder(writer).Encode(control.Status{})
		default:
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	if err != nil || strings.Contains(output, "no_leader") {
		t.Errorf("the output is %q with the error %v, expected the leader's status", output, err)
	}
}
