package e2e_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/meter"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/clustertest"
)

func TestTaskPublishedDuringRoundFailsNoMeter(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	ctx, next := s.NewContext(), s.SignTask(2)
	round := s.OpenRound(ctx)
	_, err := s.WaitForStatus(ctx, func(status *control.Status) bool { return status.Phase == protocol.PhaseCheckIn.String() })
	s.Check(err)
	s.expectSuccess("operator task " + s.writeFile(wire.Marshal(next)))

	var (
		homes    sync.WaitGroup
		failures = make([]error, len(s.Homes))
	)
	for index, home := range s.Homes {
		device, err := meter.New(home.Config)
		s.Check(err)
		homes.Go(func() {
			if _, failures[index] = device.Participate(ctx); failures[index] == nil {
				failures[index] = device.Refresh(ctx, round+1)
			}
		})
	}
	homes.Wait()
	for index, failure := range failures {
		if failure != nil {
			t.Fatalf("home %d failed: %v", index, failure)
		}
	}
	s.WaitForTask(ctx, 2)
}

func TestLeaseDecidesWhetherRoundsOpen(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	ctx := s.NewContext()
	signLease := func(remaining time.Duration) string {
		var err error
		s.Task, err = s.Authority.SignLease(s.Task, authority.LeaseChange{Expiry: time.Now().Add(remaining)})
		s.Check(err)
		return s.writeFile(wire.Marshal(s.Task))
	}
	waitFor := func(prefix string) {
		_, err := s.WaitForStatus(ctx, func(status *control.Status) bool { return strings.HasPrefix(status.WaitingFor, prefix) })
		s.Check(err)
	}
	s.expectFailure("operator task "+signLease(0), "task 1 expired at")
	s.expectSuccess("operator task "+signLease(clustertest.Schedule.UploadWindow), "Warning: no round runs after")
	s.expectSuccess("operator resume")
	waitFor("a new lease")
	s.expectSuccess("status", "Warning", "the task expires at", "`blindcohort authority lease`")
	s.expectSuccess("operator task " + signLease(30*24*time.Hour))
	waitFor("meters to check in")
	if report := s.getReport(); report.Round.GetSequence() != 1 || report.Step != 1 || len(report.Warnings) > 0 {
		t.Errorf("round %v has step %d and warnings %q, expected task 1, step 1 and none", report.Round, report.Step, report.Warnings)
	}
}

func TestOlderRequestIsToldToUpgrade(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	transport := &http.Transport{TLSClientConfig: s.Trust.NewClientTLS()}
	defer transport.CloseIdleConnections()
	for path, method := range map[string]string{
		"/v1/announcement/1/0": http.MethodGet, "/v1/rounds/1/records": http.MethodPost,
		"/v2/announcement/1/0": http.MethodGet, "/v2/rounds/1/records": http.MethodPost,
	} {
		request, err := http.NewRequestWithContext(s.NewContext(), method, "https://"+s.Layout.ListPublicAddresses()[0]+path, nil)
		s.Check(err)
		response, err := transport.RoundTrip(request)
		s.Check(err)
		text, err := io.ReadAll(response.Body)
		s.Check(errors.Join(err, response.Body.Close()))
		if protocol.Code(response.StatusCode) != protocol.Malformed || !strings.Contains(string(text), "upgrade blindcohort") {
			t.Errorf("%s: response is %d %q, expected code %d and the upgrade step", path, response.StatusCode, text, protocol.Malformed)
		}
	}
	member := s.Layout.Groups[0][0]
	s.waitForPage(member, "/metrics", http.StatusOK, `blindcohort_replica_outdated_meters{group="coordinator",replica="1"} 1`)
	s.waitForPage(member, "/metrics", http.StatusOK, `blindcohort_replica_build_info{group="coordinator",replica="1",version="(devel)"} 1`)
	s.waitForPage(member, "/", http.StatusOK, "meters that need an upgrade: about 1,")
	s.expectSuccess("status", "version (devel)")
}
