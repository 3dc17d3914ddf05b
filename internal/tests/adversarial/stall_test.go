package adversarial

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/policy"
)

// The meter command refreshes its forecast in the idle calls. The meter is cut off from its first request to cutRoute on.
func TestIdleCallsContinueInStalledRound(t *testing.T) {
	t.Parallel()
	for cutRoute, role := range map[protocol.Route]policy.Role{
		protocol.RouteTask: {}, protocol.RouteBundle: {}, protocol.RouteCheckIn: {}, protocol.RouteRoundKey: {},
		protocol.RouteRecord: {}, protocol.RouteRangeRecords: protocol.NewVerifierRole(0), protocol.RouteVerifierRank: protocol.NewVerifierRole(0),
	} {
		t.Run(string(cutRoute), func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				var (
					isCutOff  atomic.Bool
					callCount atomic.Int64
				)
				config := s.newConfig(s.listMeters(s.round, role)[0])
				config.Store, s.announcement.Phase, s.opensUploadAtOnce = new(store.Memory), protocol.PhaseCheckIn, true
				s.progress.Phase = protocol.PhaseUpload
				config.OnIdle = func(context.Context) {
					if isCutOff.Load() {
						callCount.Add(1)
					}
				}
				config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
					if request.Route == cutRoute || isCutOff.Load() {
						isCutOff.Store(true)
						return client.Response{}, io.ErrUnexpectedEOF
					}
					if request.Route == protocol.RouteRangeProgress && getArgument[uint64](request, 1) > 0 {
						return client.Response{}, errors.Join(ctxtime.Sleep(ctx, time.Second), io.ErrUnexpectedEOF)
					}
					return s.serve(ctx, request, send)
				}
				booted, err := meter.New(config)
				requireNoError(s.t, err)
				if s.runMeterFor(booted, 5*time.Minute); callCount.Load() < 60 {
					s.t.Errorf("OnIdle was called %d times in 5 minutes after a cut at %s, expected at least 60", callCount.Load(), cutRoute)
				}
			})
		})
	}
}

// leaveUploadPending stops the meter at its record. The shard answers later records with the receipt.
func (u *uploadRun) leaveUploadPending() {
	u.answerUpload = func(*client.Request) (client.Response, error) { return client.Response{}, io.ErrUnexpectedEOF }
	if _, err := u.participate(time.Minute); u.loadLedger().Pending == nil {
		u.t.Fatalf("no upload is pending, after error %v", err)
	}
	record := decode[protocol.Record](u.t, u.recordBody)
	receipt := record.NewReceipt(u.round.ID)
	receipt.Signature = u.server.receiptSigner.Sign(receipt.ComputeDigest())
	u.answerUpload = func(*client.Request) (client.Response, error) {
		return newResponse(&protocol.UploadStatus{Receipt: receipt}), nil
	}
}

func TestMeterThatRefusesNextTaskRecoversItsReceipt(t *testing.T) {
	t.Parallel()
	runUpload(t, func(u *uploadRun) {
		u.leaveUploadPending()
		u.openRound(u.signTask(u.t, u.task.Policy.Sequence), u.round.ID.GetNumber()+1)
		_, err := u.participate(time.Minute)
		if u.checkRefusal(err, "different policy"); u.loadLedger().Receipt == nil {
			u.t.Error("the ledger has no receipt")
		}
	})
}

func TestMeterJoinsNoRoundBeforeItsReceiptIsRecorded(t *testing.T) {
	t.Parallel()
	runUpload(t, func(u *uploadRun) {
		u.leaveUploadPending()
		charged, errDiskFull := u.round.ID, errors.New("disk full")
		u.openRound(&u.task, charged.GetNumber()+1)
		u.editConfig = func(config *meter.Config) {
			config.OnUploadEnd = func(ledger meter.Ledger) error {
				if result := ledger.GetLastResult(); result.Round != charged || result.Receipt == nil {
					u.t.Errorf("result is %+v, expected a recovered receipt of round %v", result, charged)
				}
				return errDiskFull
			}
		}
		for range 2 {
			if _, err := u.participate(time.Minute); !errors.Is(err, errDiskFull) || len(u.checkIns) > 0 {
				u.t.Errorf("error is %v after %d check-ins, expected %v and none", err, len(u.checkIns), errDiskFull)
			}
		}
	})
}
