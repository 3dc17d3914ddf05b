package e2e_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/client"
	"blindcohort/internal/clustertest"
	"blindcohort/internal/control"
	"blindcohort/internal/meter"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
)

func TestTaskPublishedDuringRoundFailsNoMeter(t *testing.T) {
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
	s.waitForRound(ctx, protocol.NewRoundID(2, 1))
}

func TestLeaseDecidesWhetherRoundsOpen(t *testing.T) {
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
	if report := s.getReport(); report.Round.Sequence() != 1 || report.Step != 1 || len(report.Warnings) > 0 {
		t.Errorf("round %v has step %d and warnings %q, expected task 1, step 1 and none", report.Round, report.Step, report.Warnings)
	}
}

func TestVersion1RequestIsToldToUpgrade(t *testing.T) {
	s := newOperatorShell(t, clustertest.Options{})
	session := client.New(client.Options{TLS: s.Trust.ClientTLS()}).NewSession(s.Layout.ListPublicAddresses())
	defer session.Close()
	for _, route := range []protocol.Route{"GET /v1/announcement/1/0", "POST /v1/rounds/1/records"} {
		_, err := session.Send(s.NewContext(), client.Request{Route: route})
		if protocol.GetCode(err) != protocol.Malformed || !strings.Contains(err.Error(), "upgrade blindcohort") {
			t.Errorf("%s: error is %v, expected code %d and the upgrade step", route, err, protocol.Malformed)
		}
	}
}
