package e2e_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/testhooks"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/clustertest"
)

// makeDishonest makes a home edit its upload, and try its best to prove the result.
func makeDishonest(home *clustertest.Home, behavior validitytest.Behavior) {
	testhooks.Edit(&home.Config).Tamper = func(encryption *meter.Encryption) (meter.ProverFactory, error) {
		upload := (*validitytest.Upload)(encryption)
		newProver := func(binding wire.Digest) (meter.Prover, error) {
			return validitytest.NewProver(upload, binding, validitytest.Strategy{})
		}
		return newProver, upload.Apply(behavior, 1000)
	}
}

func TestInvalidUploadsAreRefusedAndAttributed(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	ctx := s.NewContext()
	behaviors := []validitytest.Behavior{validitytest.Garbage, validitytest.BitFlip, validitytest.ScaledUpdate, validitytest.InflatedCount}
	// The honest homes wait for the refusals, so that the round is not sealed before them.
	var pendingRefusals sync.WaitGroup
	pendingRefusals.Add(len(behaviors))
	for index, home := range s.Homes {
		isDishonest := index < len(behaviors)
		if isDishonest {
			makeDishonest(home, behaviors[index])
		}
		home.Config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			if !isDishonest && request.Route.HasRecord() {
				pendingRefusals.Wait()
			}
			response, err := send(ctx, request)
			if response.Status == int(protocol.InvalidUpload) {
				pendingRefusals.Done()
			}
			return response, err
		}
	}
	summary := s.RunRound(ctx)
	if summary.Outcome != control.Published {
		t.Fatalf("summary is %+v, expected a published round", summary)
	}
	var expected control.MeterFaults
	for index, home := range s.Homes[:len(behaviors)] {
		if home.Err != nil || home.Result.Outcome != meter.OutcomeNotReceived {
			t.Errorf("%s: outcome is %q with error %v, expected not_received", behaviors[index], home.Result.Outcome, home.Err)
		}
		expected = append(expected, control.MeterFault{MeterID: identity.MeterID(index), Kind: control.FaultInvalidUpload, Round: summary.Round})
	}
	waitForFaults := func(expected control.MeterFaults) {
		t.Helper()
		_, err := s.WaitForStatus(ctx, func(status *control.Status) bool { return slices.Equal(status.MeterFaults, expected) })
		s.Check(err)
	}
	waitForFaults(expected)

	for _, member := range slices.Concat(s.Layout.Groups...) {
		s.StopServer(member)
	}
	for _, member := range slices.Concat(s.Layout.Groups...) {
		s.StartServer(member)
	}
	waitForFaults(expected)
	const meterList = ": 0 1 2 3"
	s.expectSuccess("status --timeout 1m", "signed an invalid upload", meterList)
	s.waitForPage(s.Layout.Groups[0][0], "/", http.StatusOK, meterList)
	if strings.Contains(s.expectSuccess("status --json --timeout 1m"), `"meter_faults"`) {
		t.Error("the JSON status has meter_faults, whose meters a script for an earlier release revokes")
	}
	report := s.getReport()
	if !slices.Equal(report.MeterFaults, expected) {
		t.Errorf("the JSON status lists %v, expected %v", report.MeterFaults, expected)
	}
	leaderIndex := slices.IndexFunc(report.Groups[0].Replicas, func(member control.MemberStatus) bool { return member.IsLeader })
	for _, sample := range []string{`faulty_meters{fault="invalid_upload"} 4`, `meter_fault{fault="invalid_upload",meter_id="3"} 1`} {
		s.waitForPage(s.Layout.Groups[0][leaderIndex], "/metrics", http.StatusOK, sample)
	}

	task, err := s.Authority.SignRevocations(s.Task, policy.Revocations{Sequence: s.Task.Revocations.Sequence + 1, MeterIDs: expected[:3].ListMeterIDs()})
	s.Check(err)
	s.expectSuccess("operator task " + s.writeFile(wire.Marshal(task)))
	waitForFaults(expected[3:])
}
