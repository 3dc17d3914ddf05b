package httpapi

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/platform/sendqueue"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
)

// finishedMeters is a replica whose sockets have unacknowledged bytes while isPending is set.
type finishedMeters struct {
	*testServer
	signer          *identity.Signer
	isPending       bool
	systemCallCount int
}

func startFinishedMeters(t *testing.T) *finishedMeters {
	f := &finishedMeters{testServer: startTestServer(t, 1000), signer: identity.NewSigner([32]byte{1}), isPending: true}
	f.publishPhase(protocol.PhaseUpload)
	f.OnReceipt = func(context.Context, *protocol.Receipt) error { return nil }
	f.route(protocol.RouteCheckIn, func(_ context.Context, call *Call) error { call.MarkCheckedIn(testRound, 1); return nil })
	f.route(protocol.RouteRecord, func(_ context.Context, call *Call) error { return f.CheckReceipt(call.request) })
	return f
}

func (f *finishedMeters) newPresentation(round protocol.RoundID, meterID identity.MeterID) client.Request {
	receipt := &protocol.Receipt{Round: round, MeterID: meterID}
	receipt.Signature = f.signer.Sign(receipt.ComputeDigest())
	return client.Request{Route: protocol.RouteRecord, Arguments: []any{testRound}, Receipt: receipt}
}

// pollForResult sends requests and a poll on a new connection.
func (f *finishedMeters) pollForResult(t *testing.T, requests ...client.Request) *client.Session {
	session := f.newSession(t, nil)
	for _, request := range append(requests, client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{testRound + 1, protocol.PhaseIdle}}) {
		_, err := session.Try(t.Context(), request)
		requireNoError(t, err)
	}
	return session
}

func (f *finishedMeters) expectCounts(t *testing.T, situation string, finishedCount, unreachableCount int) {
	t.Helper()
	synctest.Wait()
	for _, progress := range f.admission.pending.entries {
		progress.measureDelivery = func(net.Conn) sendqueue.Delivery {
			f.systemCallCount++
			return sendqueue.Delivery{IsPending: f.isPending}
		}
	}
	status := control.ReplicaStatus{Round: testRound, ReceiptKey: f.signer.GetPublicKey()}
	if f.admission.AddPendingCounts(&status); status.FinishedUploadCount != finishedCount || status.UnreachableUploadCount != unreachableCount {
		t.Errorf("%s: %d are finished and %d unreachable, expected %d and %d", situation, status.FinishedUploadCount, status.UnreachableUploadCount, finishedCount, unreachableCount)
	}
}

func TestFinishedMeterIsUnreachableWhileAResponseIsUnacknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFinishedMeters(t)
		f.pollForResult(t, client.Request{Route: protocol.RouteCheckIn, Arguments: []any{testRound}})
		f.pollForResult(t, f.newPresentation(testRound, 2))
		f.pollForResult(t, f.newPresentation(testRound, 3)).Close()
		time.Sleep(protocol.SilenceTimeout - time.Millisecond)
		f.expectCounts(t, "before the timeout", 2, 0)
		time.Sleep(time.Millisecond)
		f.expectCounts(t, "before the receipt is verified", 2, 1)
		f.expectCounts(t, "after the timeout", 2, 2)
		f.isPending = false
		for range 2 {
			time.Sleep(deliveryCheckInterval)
			f.expectCounts(t, "after the acknowledgment", 2, 0)
		}
		if f.systemCallCount != 4 {
			t.Errorf("systemCallCount is %d, expected one per connection at the timeout and one after the acknowledgment", f.systemCallCount)
		}
	})
}

func TestOnlyAValidReceiptOfTheRoundCountsAndOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFinishedMeters(t)
		forged := f.newPresentation(testRound, 2)
		forged.Receipt.MeterID = 3
		f.pollForResult(t)
		f.pollForResult(t, forged)
		f.pollForResult(t, f.newPresentation(testRound-1, 4))
		for range maxVerificationCount + 1 {
			f.pollForResult(t, f.newPresentation(testRound, 5))
		}
		time.Sleep(protocol.SilenceTimeout)
		f.expectCounts(t, "at the first count", maxVerificationCount+2, 0)
		f.expectCounts(t, "with two receipts left to verify", 3, 1)
		f.expectCounts(t, "with every receipt verified", 1, 1)
	})
}

// A proxy acknowledges every response, so only the next poll shows that the meter is present.
func TestFinishedMeterIsUnreachableUntilItRepeatsItsPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFinishedMeters(t)
		f.isPending = false
		session := f.pollForResult(t, client.Request{Route: protocol.RouteCheckIn, Arguments: []any{testRound}})
		time.Sleep(protocol.SilenceTimeout)
		f.expectCounts(t, "after a request without a hold", 1, 0)
		poll := client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{testRound + 1, protocol.PhaseIdle}, Wait: protocol.MaxWait}
		for range 2 {
			result := make(chan error)
			go func() { _, err := session.Try(t.Context(), poll); result <- err }()
			time.Sleep(protocol.MaxWait - time.Second)
			f.expectCounts(t, "during the hold", 1, 0)
			requireNoError(t, <-result)
			time.Sleep(protocol.SilenceTimeout - time.Millisecond)
			f.expectCounts(t, "before the timeout", 1, 0)
			time.Sleep(time.Millisecond)
			f.expectCounts(t, "at the timeout", 1, 1)
		}
	})
}
