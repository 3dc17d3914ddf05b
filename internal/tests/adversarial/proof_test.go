package adversarial

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/meter/testhooks"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

var uploadRoutes = []protocol.Route{
	protocol.RouteRecord, protocol.RouteCommitment, protocol.RouteProjections, protocol.RoutePolynomialHash, protocol.RouteCiphertext,
}

// uploadRun follows one meter from its check-in to the outcome of its upload, across reboots, and
// checks every request against the rules that hold whatever a replica answers.
type uploadRun struct {
	*script
	targetMeterID identity.MeterID
	disk          *store.Memory
	// answerUpload replaces the scripted server for the upload's requests.
	answerUpload func(request *client.Request) (client.Response, error)
	// getNonce, unless nil, returns the nonce that comes with the round key. Without it, the upload starts with the record.
	getNonce   func(request *client.Request) wire.Digest
	editConfig func(*meter.Config)
	reboot     context.CancelFunc

	commitments  map[wire.Digest]bool
	answers      map[answerKey][]byte
	commitment   wire.Digest // the last one sent
	recordBody   []byte
	witnessBytes []byte
}

// answerKey names one step of one commitment.
type answerKey struct {
	route      protocol.Route
	commitment wire.Digest
}

func runUpload(t *testing.T, body func(u *uploadRun)) {
	t.Helper()
	getRecording(t).attested.resume(t, func(s *script) {
		u := &uploadRun{script: s, targetMeterID: s.findTargetMeter(), disk: new(store.Memory), commitments: map[wire.Digest]bool{}, answers: map[answerKey][]byte{}}
		s.disks[u.targetMeterID] = u.disk
		s.dropUploads(u.targetMeterID)
		s.announcement.Phase, s.opensUploadAtOnce = protocol.PhaseCheckIn, true
		body(u)
	})
}

// participate boots the meter, again after each reboot or error, until it has an outcome or timeout has passed.
func (u *uploadRun) participate(timeout time.Duration) (result meter.Result, err error) {
	ctx, cancel := context.WithTimeout(u.t.Context(), timeout)
	defer cancel()
	for ctx.Err() == nil {
		config := u.newConfig(u.targetMeterID)
		if config.Network.Intercept = u.interceptRequest; u.editConfig != nil {
			u.editConfig(&config)
		}
		booted, bootErr := meter.New(config)
		requireNoError(u.t, bootErr)
		var bootContext context.Context
		bootContext, u.reboot = context.WithCancel(ctx)
		for err = client.ErrUnreachable; errors.Is(err, client.ErrUnreachable); {
			result, err = booted.Participate(bootContext)
		}
		isRebooted := bootContext.Err() != nil
		if u.reboot(); !isRebooted {
			break
		}
	}
	return result, err
}

func (u *uploadRun) loadLedger() meter.Ledger {
	summary, err := meter.LoadSummary(u.disk)
	requireNoError(u.t, err)
	return summary.Ledger
}

func (u *uploadRun) interceptRequest(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
	if ctx.Err() != nil {
		return client.Response{}, ctx.Err()
	}
	if !slices.Contains(uploadRoutes, request.Route) {
		response, err := u.serve(ctx, request, send)
		if request.Route == protocol.RouteRoundKey && u.getNonce != nil {
			response.ReplicaNonce = u.getNonce(request)
		}
		return response, err
	}
	u.checkRequest(request)
	return u.answerUpload(request)
}

func (u *uploadRun) checkRequest(request *client.Request) {
	if request.Route.HasRecord() {
		var record protocol.Record
		_, err := wire.UnmarshalPrefix(request.Body[0], &record)
		requireNoError(u.t, err)
		if body := wire.Marshal(&record); u.recordBody == nil {
			u.recordBody = body
			if witness := u.loadLedger().Pending.Witness; witness != nil {
				u.witnessBytes = wire.Marshal(witness)
			}
		} else if !bytes.Equal(body, u.recordBody) {
			u.t.Error("the meter has encrypted again")
		}
	}
	if request.Route == protocol.RouteCommitment {
		message := decode[protocol.Commitment](u.t, request.Body[0])
		u.commitment, u.commitments[message.Commitment] = message.Commitment, true
		if count := u.loadLedger().Pending.CommitmentCount; count < len(u.commitments) || count > validity.MaxCommitmentCount {
			u.t.Fatalf("commitment %d is sent while the disk counts %d, expected at least as many and at most 20", len(u.commitments), count)
		}
		if message.AttemptIndex >= protocol.MaxMeterAttemptCount {
			u.t.Errorf("the meter has signed attempt index %d", message.AttemptIndex)
		}
	}
}

// checkOneAnswer records the answer to a step of the last commitment, which must never change.
func (u *uploadRun) checkOneAnswer(request *client.Request) {
	key, answer := answerKey{request.Route, u.commitment}, request.Body[len(request.Body)-1]
	if first := u.answers[key]; first != nil && !bytes.Equal(first, answer) {
		u.t.Errorf("one commitment has two answers to %s", request.Route)
	}
	u.answers[key] = answer
}

func (u *uploadRun) expectErasedWitness() {
	u.t.Helper()
	stored, err := u.disk.Load("ledger")
	separate, _ := u.disk.Load("witness") // fails once it is erased
	if requireNoError(u.t, err); len(u.witnessBytes) == 0 || bytes.Contains(stored, u.witnessBytes) || separate != nil {
		u.t.Errorf("the witness of %d bytes is still on the disk", len(u.witnessBytes))
	}
}

func newResponse(message wire.Message) client.Response {
	return client.Response{Status: http.StatusOK, Body: wire.Marshal(message)}
}

// Each replica behaves as the scripted one, except where its row answers. None issues a receipt.
func TestReplicaAbusesTheProof(t *testing.T) {
	t.Parallel()
	newNonce := func() client.Response {
		return newResponse(&protocol.UploadStatus{ReplicaNonce: wire.Digest(validity.GenerateSeed())})
	}
	refuseWith := func(route protocol.Route, code protocol.Code) func(*uploadRun, protocol.Route) client.Response {
		return func(_ *uploadRun, requested protocol.Route) (response client.Response) {
			if requested == route {
				response.Status = int(code)
			}
			return response
		}
	}
	const all = validity.MaxCommitmentCount
	for _, test := range []struct {
		name                    string
		answer                  func(u *uploadRun, route protocol.Route) client.Response // with status 0 for the usual answer
		expectedCommitmentCount int
		// erasureTime is when the witness must be gone.
		erasureTime time.Duration
	}{
		{"second column seed", refuseWith(protocol.RouteCiphertext, protocol.Unavailable), all, 5 * time.Minute},
		{"every attempt ended", refuseWith(protocol.RoutePolynomialHash, protocol.NoAttempt), all, 5 * time.Minute},
		{"false claim of an invalid proof", refuseWith(protocol.RouteCiphertext, protocol.InvalidUpload), 1, time.Minute},
		{"first seed withheld", refuseWith(protocol.RouteCommitment, protocol.Unavailable), 1, 61 * time.Minute},
		{"last seed withheld", refuseWith(protocol.RoutePolynomialHash, protocol.Overloaded), 1, 61 * time.Minute},
		{"21st commitment", func(_ *uploadRun, route protocol.Route) client.Response {
			if route == protocol.RouteRecord {
				return newNonce()
			}
			return client.Response{Status: http.StatusServiceUnavailable}
		}, all, 5 * time.Minute},
		{"21st commitment, with reboots", func(u *uploadRun, route protocol.Route) (response client.Response) {
			if route == protocol.RouteCommitment {
				u.reboot()
			}
			return response
		}, all, 5 * time.Minute},
		{"replayed seeds", func(_ *uploadRun, route protocol.Route) client.Response {
			switch route {
			case protocol.RouteRecord:
				return newNonce()
			case protocol.RoutePolynomialHash:
				return newResponse(&protocol.Admission{ColumnSeed: validity.Seed{3}})
			case protocol.RouteCiphertext:
				return client.Response{Status: http.StatusServiceUnavailable}
			default:
				return newResponse(&validity.Seed{1})
			}
		}, all, 5 * time.Minute},
		{"fourth attempt offered, to accuse the meter", func(*uploadRun, protocol.Route) client.Response {
			return newResponse(&protocol.UploadStatus{AttemptCount: protocol.MaxMeterAttemptCount})
		}, 0, 61 * time.Minute},
		{"no round announced after a reboot", func(u *uploadRun, _ protocol.Route) client.Response {
			u.announcement.Cursor = protocol.Cursor{}
			u.reboot()
			return client.Response{Status: http.StatusServiceUnavailable}
		}, 0, 61 * time.Minute},
	} {
		t.Run(test.name, func(t *testing.T) {
			runUpload(t, func(u *uploadRun) {
				u.answerUpload = func(request *client.Request) (client.Response, error) {
					u.checkOneAnswer(request)
					if response := test.answer(u, request.Route); response.Status != 0 {
						return response, nil
					}
					return u.serve(u.t.Context(), request, nil)
				}
				if _, err := u.participate(test.erasureTime); err == nil {
					u.t.Error("the meter has given its upload up before the seal")
				}
				if len(u.commitments) != test.expectedCommitmentCount {
					u.t.Errorf("the meter sent %d distinct commitments, expected %d", len(u.commitments), test.expectedCommitmentCount)
				}
				u.expectErasedWitness()
				u.expectOutcomeAtSeal()
			})
		})
	}
}

// expectOutcomeAtSeal checks that a meter without a witness still learns of a receipt.
func (u *uploadRun) expectOutcomeAtSeal() {
	record := decode[protocol.Record](u.t, u.recordBody)
	receipt := record.NewReceipt(u.round.ID)
	receipt.Signature = u.server.receiptSigner.Sign(receipt.ComputeDigest())
	u.announcement.Cursor = protocol.Cursor{Round: u.round.ID, Phase: protocol.PhaseSeal}
	u.answerUpload = func(*client.Request) (client.Response, error) {
		return newResponse(&protocol.UploadStatus{Receipt: receipt}), nil
	}
	if result, err := u.participate(time.Minute); result.Outcome != meter.OutcomeReceipted {
		u.t.Errorf("outcome is %q with error %v, expected the receipt", result.Outcome, err)
	}
}

// Under another key the residuals would be large, and whether a mask fits would depend on the witness.
func TestMeterProvesOnlyUnderTheKeyOfItsCiphertext(t *testing.T) {
	t.Parallel()
	runUpload(t, func(u *uploadRun) {
		u.answerUpload = func(*client.Request) (client.Response, error) {
			if other := (wire.Digest{1}); u.key.Certificate.DealsDigest != other {
				u.key.Certificate.DealsDigest = other
				for index, vote := range u.key.Confirmations { // as if the whole committee were stolen
					u.key.Confirmations[index] = u.newConfirmation(u.meters[vote.Credential.MeterID])
				}
				u.reboot()
				return client.Response{}, io.ErrUnexpectedEOF
			}
			return newResponse(new(protocol.UploadStatus)), nil
		}
		_, err := u.participate(time.Minute)
		if u.checkRefusal(err, "encrypted under another"); len(u.commitments) > 0 {
			u.t.Error("the meter has committed")
		}
	})
}

func TestMeterWithWitnessAboveItsBoundSitsOut(t *testing.T) {
	t.Parallel()
	runUpload(t, func(u *uploadRun) {
		encryptionCount := 0
		u.editConfig = func(config *meter.Config) {
			testhooks.Edit(config).Tamper = func(encryption *meter.Encryption) (meter.ProverFactory, error) {
				encryptionCount++
				encryption.Noised.Counts[0] = 1 << 20
				return nil, nil
			}
		}
		u.answerUpload = func(request *client.Request) (client.Response, error) {
			return client.Response{}, fmt.Errorf("unexpected %s", request.Route)
		}
		for range 2 {
			u.announcement.Phase = protocol.PhaseCheckIn
			if result, err := u.participate(time.Minute); err != nil || result.Outcome != meter.OutcomeNotReceived || encryptionCount != 1 {
				u.t.Errorf("outcome is %q with error %v after %d encryptions, expected not_received after one", result.Outcome, err, encryptionCount)
			}
		}
	})
}

func TestStalledKeyHolderDoesNotKeepTheWitness(t *testing.T) {
	t.Parallel()
	runUpload(t, func(u *uploadRun) {
		u.targetMeterID = u.listMeters(u.round, protocol.KeyHolderRole)[0]
		u.disks[u.targetMeterID] = u.disk
		u.dropUploads(u.targetMeterID)
		u.answerUpload = func(*client.Request) (client.Response, error) {
			return client.Response{Status: int(protocol.Unauthorized)}, nil
		}
		u.editConfig = func(config *meter.Config) {
			var revision uint64
			config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
				if request.Route != protocol.RouteProgress {
					return u.interceptRequest(ctx, request, send)
				}
				revision++
				progress := &protocol.Progress{Revision: revision, Phase: protocol.PhaseCheckIn}
				return newResponse(progress), ctxtime.Sleep(ctx, 5*time.Second) // virtual
			}
		}
		if _, err := u.participate(61 * time.Minute); !errors.Is(err, context.DeadlineExceeded) {
			u.t.Errorf("the error is %v, expected the key holder to run until the timeout", err)
		}
		u.expectErasedWitness()
	})
}
