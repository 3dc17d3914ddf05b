package e2e_test

import (
	"bytes"
	"context"
	"net/http"
	"testing"

	"blindcohort/internal/meter"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
)

// Every replica of the shard restarts with the new key between one meter's encryption and its upload.
func TestKnownIssueRotationDuringUploadsChargesWithoutAReceipt(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("builds the program, and runs a round up to its uploads")
	}
	r := newRecoveryShell(t) // its uploads stay open until every meter has a receipt
	ctx, home, shard := r.NewContext(), r.Homes[0], r.Layout.Groups[1]
	encrypted, signalEncryption := context.WithCancel(ctx)
	rotated, signalRotation := context.WithCancel(ctx)
	answered, signalAnswer := context.WithCancel(ctx)
	refusingAddresses := map[string]bool{}
	home.Config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
		if !request.Route.HasRecord() {
			return send(ctx, request)
		}
		signalEncryption()
		<-rotated.Done()
		response, err := send(ctx, request)
		if bytes.Contains(response.Body, []byte("lacks the receipt key")) {
			refusingAddresses[request.Address] = true
		}
		if len(refusingAddresses) == len(shard) || response.Status == http.StatusOK {
			signalAnswer()
		}
		return response, err
	}
	r.OpenRound(ctx)
	waitForHomes := r.StartHomes(ctx)
	<-encrypted.Done()
	_, err := r.WaitForStatus(ctx, func(status *control.Status) bool { return status.ReceiptCount == len(r.Homes)-1 })
	r.Check(err)
	r.runLine("blindcohort authority rotate-receipt-key && blindcohort authority renew cluster/*/*/server.pem")
	for _, member := range shard {
		r.StopServer(member)
		r.StartServer(member)
		r.expectSuccess("operator wait --timeout 5m")
	}
	signalRotation()
	<-answered.Done()
	r.Check(ctx.Err())
	r.expectSuccess("operator abandon --timeout 5m") // saves the rest of the upload window
	if waitForHomes(); len(refusingAddresses) != len(shard) {
		t.Fatalf("%d replicas have refused the record, expected all %d", len(refusingAddresses), len(shard))
	}
	restarted, err := meter.New(home.Config)
	r.Check(err)
	_, err = restarted.ResolveUpload(ctx)
	r.Check(err)
	ledger := restarted.GetLedger()
	if outcome, cost := ledger.GetLastResult().Outcome, r.Task.Policy.ComputeParticipationCost(); outcome != meter.OutcomeNotReceived || ledger.SpentRho != cost {
		t.Errorf("the outcome is %q and SpentRho is %v, expected %q and %v", outcome, ledger.SpentRho, meter.OutcomeNotReceived, cost)
	}
}
