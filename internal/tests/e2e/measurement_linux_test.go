package e2e_test

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/clustertest"
)

func TestMeterCommandUploadsOneLoadProfile(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a round")
	}
	t.Parallel()
	programPath := clustertest.BuildProgram(t)
	s := newOperatorShell(t, clustertest.Options{MeterCount: measuredRosterSize - 1, EditRequest: func(request *policy.Request) {
		request.MinRosterSize, request.MinUploadFraction = measuredRosterSize, 1
		request.MaxParticipations, request.ProfileYears, request.FleetSize = 2, 1, 10*measuredRosterSize
	}})
	ctx, g := s.NewContext(), enrollGateway(t, programPath, s.Authority, gatewayMeterID)
	g.writeReadings(40*24, time.Hour)
	g.startMeter(s.Layout.ListPublicAddresses(), "--rounds", "1", "--training-time", "10s")
	waitForHomes := s.StartHomes(ctx)
	s.expectSuccess("operator measure --timeout 5m --round-count 1 --allow-untrained --allow-no-weather", "400 uploads (rounds: 1)")
	waitForHomes()
	g.checkError(g.process.Wait())
	if status := g.waitForProblems(ctx, ""); status.SpentEpsilon <= 0 || status.LastOutcomes[0].Outcome != meter.OutcomeReceipted {
		t.Fatalf("status is %+v, expected a charge and a receipt", status)
	}

	// The meter stays out of a second round. One online meter does not show that the measurement is complete.
	g.startMeter(s.Layout.ListPublicAddresses(), "--rounds", "1")
	s.expectSuccess("operator schedule --window always --rounds-per-day 9", "rounds-per-day    9")
	done := make(chan error, 1)
	go func() {
		_, err := s.execute("operator measure --timeout 5m --round-count 2")
		done <- err
	}()
	g.waitUntil(ctx, "the outcome "+string(meter.OutcomeAlreadyMeasured), func() bool {
		return strings.Contains(g.readFile("log"), "outcome="+string(meter.OutcomeAlreadyMeasured))
	})
	s.expectSuccess("operator pause")
	s.expectSuccess("operator schedule --check-in-window 1s")
	s.Check(<-done)
	s.expectSuccess("status", "paused", "0 meters checked in", "meters are offline", "with 400 uploads (rounds: 1)")
}
