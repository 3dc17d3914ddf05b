package adversarial

import (
	"net/http"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
)

func TestMeterReportsNotReceivedOnlyAfterADenial(t *testing.T) {
	t.Parallel()
	for status, expected := range map[int]meter.Outcome{http.StatusGone: meter.OutcomeNotReceived, http.StatusNotFound: meter.OutcomeUnknown} {
		runUpload(t, func(u *uploadRun) {
			u.leaveUploadPending()
			u.answerUpload = func(*client.Request) (client.Response, error) { return client.Response{Status: status}, nil }
			result, err := u.participate(time.Minute)
			ledger := u.loadLedger()
			if stored := ledger.GetLastResult().Outcome; err != nil || result.Outcome != expected || stored != expected {
				u.t.Errorf("status %d gives the outcome %q, stored as %q, with error %v; expected %q", status, result.Outcome, stored, err, expected)
			}
		})
	}
}

func TestMeterRecoversAReceiptUnderTheNextTasksKey(t *testing.T) {
	t.Parallel()
	runUpload(t, func(u *uploadRun) {
		u.leaveUploadPending()
		rotated, taskPolicy, record := identity.NewSigner([32]byte{9}), u.task.Policy, decode[protocol.Record](u.t, u.recordBody)
		taskPolicy.Sequence, taskPolicy.ReceiptKey = taskPolicy.Sequence+1, rotated.GetPublicKey()
		next, err := u.authority.SignPolicy(taskPolicy)
		requireNoError(u.t, err)
		receipt := record.NewReceipt(u.round.ID)
		receipt.Signature = rotated.Sign(receipt.ComputeDigest())
		u.answerUpload = func(*client.Request) (client.Response, error) {
			u.task = *next // published while the meter retries
			return newResponse(&protocol.UploadStatus{Receipt: receipt}), nil
		}
		if result, err := u.participate(time.Minute); result.Outcome != meter.OutcomeReceipted {
			u.t.Errorf("the outcome is %q with error %v, expected a receipt", result.Outcome, err)
		}
	})
}
