package load

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/history"
)

// upload is a meter's record and ciphertext, as the simulator saw them.
type upload struct {
	round      protocol.RoundID
	record     protocol.Record
	ciphertext []byte
	proof      []byte
}

// uploadState is what a session knows about its upload.
type uploadState struct {
	transfer           transfer
	upload             upload
	releaseReservation func() // of the upload limiter; nil before encryption

	completionTime   time.Time // of the last byte of the first complete upload
	outageStartCount int32     // the home's at that time
	hasRebooted      bool      // since that time
	hasStarted       bool
	hasSeenReceipt   bool
}

// interceptUpload observes the meter's upload, and surrounds it with the scenario's retry behaviors.
func (s *session) interceptUpload(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
	if err := s.startUpload(ctx); err != nil {
		return client.Response{}, err
	}
	bodySize, retries := request.GetBodySize(), &s.behavior.Retries
	if request.Route.HasRecord() {
		s.upload.round = s.round.id
		_, _ = wire.UnmarshalPrefix(request.Body[0], &s.upload.record) // the meter has just encoded it
		if !retries.Truncated {
			s.startDuplicateUpload(ctx, request.Address)
		}
	} else if offset := request.Arguments[len(request.Arguments)-1]; s.upload.ciphertext == nil && offset == 0 {
		s.upload.ciphertext, s.upload.proof = request.Body[0], request.Body[1]
		s.updateResult(func(result *MeterResult) { result.UploadSize = len(wire.Marshal(&s.upload.record)) + bodySize })
		s.precedeUpload(ctx, request, send)
	}

	s.transfer.sentSize = 0
	if retries.LostReceipt {
		send = s.wrapLosingReceipt(send)
	}
	var responseTime time.Time // precedes the wait for the history's writer
	response, err := s.sendRequest(ctx, request, func(ctx context.Context, request *client.Request) (client.Response, error) {
		defer func() { responseTime = time.Now() }()
		return send(ctx, request)
	})
	if request.Route == protocol.RouteCiphertext && s.completionTime.IsZero() && s.transfer.sentSize > bodySize {
		s.completionTime, s.outageStartCount = s.transfer.lastWriteTime, s.home.outageStartCount.Load()
		s.hasRebooted = false
	}
	if response.Status == http.StatusUnprocessableEntity {
		s.endReservation() // the meter now waits for the seal, which may need other meters to encrypt
	}
	if err == nil && parseReceipt(response) != nil && !s.hasSeenReceipt {
		s.hasSeenReceipt = true
		s.round.receiptCount.Add(1)
		s.awaitsResult.Store(s.home.lastVersion <= s.round.id) // after a reboot, the next bundle can precede the receipt
		s.updateResult(func(result *MeterResult) { result.ReceiptTime = responseTime.Sub(s.round.openTime) })
		s.measureReceiptWait(responseTime)
		s.endReservation()
		if retries.Conflicting && s.upload.ciphertext != nil {
			s.startSideUpload(ctx, history.PurposeConflicting, request.Address, s.newConflictingUpload())
		}
	}
	return s.repeatRequest(ctx, request, send, response, err)
}

// startUpload passes the round's gate, if it has one, before the meter's first upload request.
func (s *session) startUpload(ctx context.Context) (err error) {
	if s.hasStarted {
		return nil
	}
	if s.hasStarted = true; s.round.plan.HoldsUploads {
		err = s.round.gate.waitForRelease(ctx, rand.New(&s.random).Float64())
	}
	s.updateResult(func(result *MeterResult) { result.UploadStart = time.Since(s.round.openTime) })
	return err
}

// precedeUpload sends what comes before, or together with, the first attempt of the ciphertext.
func (s *session) precedeUpload(ctx context.Context, request *client.Request, send client.Sender) {
	retries := &s.behavior.Retries
	if retries.Truncated {
		truncated := *request
		truncated.Body = [][]byte{s.upload.ciphertext[:rand.New(&s.random).IntN(len(s.upload.ciphertext))]}
		response, _ := s.round.recorder.recordExchange(ctx, s, history.PurposeTruncated, &truncated, send)
		if response.Status == http.StatusOK {
			s.round.addViolation(s.home.ID, "sent a truncated upload, which %s accepted", request.Address)
		}
		// Started earlier, the duplicate could commit first, and its receipt would answer the truncated upload.
		s.startDuplicateUpload(ctx, request.Address)
	}
	if previous := s.home.previousUpload; retries.StaleRound && previous != nil {
		replay := *previous
		replay.round = s.round.id
		s.startSideUpload(ctx, history.PurposeStale, request.Address, *previous, replay)
	}
}

// startDuplicateUpload runs a second meter on a copy of the disk, once, if the scenario asks for it. It
// proves and sends the same upload to a replica other than usedAddress, and stops at its first failure.
func (s *session) startDuplicateUpload(ctx context.Context, usedAddress string) {
	if !s.behavior.Retries.Duplicate {
		return
	}
	s.behavior.Retries.Duplicate = false
	storage := s.disk.Clone()
	s.sideRequests.Go(func() {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		config := s.newMeterConfig(storage, client.Options{
			Dial: s.dialOverLink,
			Intercept: func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
				if request.Address == usedAddress {
					return client.Response{}, client.NewReplicaError(errDiscarded)
				}
				response, err := s.round.recorder.recordExchange(ctx, s, history.PurposeDuplicate, request, send)
				if err != nil || response.Status != http.StatusOK {
					cancel()
				}
				return response, err
			},
		})
		config.Compute = func(ctx context.Context, _ device.Activity, work func() error) error {
			_, _, err := s.round.scheduler.run(ctx, priorityProof, work)
			return err
		}
		if duplicate, err := meter.New(config); err == nil {
			_, _ = duplicate.ResolveUpload(ctx) // the checker compares its receipt with the meter's
		}
	})
}

// wrapLosingReceipt returns a sender that fails in place of delivering the first receipt.
func (s *session) wrapLosingReceipt(send client.Sender) client.Sender {
	return func(ctx context.Context, request *client.Request) (client.Response, error) {
		response, err := send(ctx, request)
		if err == nil && s.behavior.Retries.LostReceipt && parseReceipt(response) != nil {
			s.behavior.Retries.LostReceipt = false
			return response, errDiscarded
		}
		return response, err
	}
}

// newConflictingUpload returns a well-formed, correctly signed upload that differs in one bit.
func (s *session) newConflictingUpload() upload {
	conflicting := s.upload
	conflicting.ciphertext = slices.Clone(conflicting.ciphertext)
	conflicting.ciphertext[len(conflicting.ciphertext)*9/10] ^= 1
	conflicting.record.CiphertextHash = sha256.Sum256(conflicting.ciphertext)
	if digest := s.round.certificateDigest.Load(); digest != nil {
		conflicting.record.Signature = s.home.keys.Signer.Sign(s.round.protocolRound.Load().HashRecord(*digest, &conflicting.record))
	}
	return conflicting
}

// startSideUpload sends uploads in the background, once each, to a replica other than usedAddress and
// outside any attempt. In this round, only the meter's real ciphertext may get a receipt.
func (s *session) startSideUpload(ctx context.Context, purpose history.Purpose, usedAddress string, uploads ...upload) {
	addresses := slices.DeleteFunc(slices.Clone(s.listShardAddresses()), func(address string) bool { return address == usedAddress })
	validHash := s.upload.record.CiphertextHash
	s.sideRequests.Go(func() {
		replica := client.New(client.Options{
			TLS:  s.round.tls,
			Dial: s.dialOverLink,
			Intercept: func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
				return s.round.recorder.recordExchange(ctx, s, purpose, request, send)
			},
		}).NewSession(addresses)
		defer replica.Close()
		for _, sent := range uploads {
			record := &sent.record
			for _, request := range []client.Request{
				{Route: protocol.RouteRecord, Arguments: []any{sent.round}, Body: [][]byte{wire.Marshal(record)}},
				{Route: protocol.RouteCiphertext, Arguments: []any{sent.round, record.MeterID, record.CiphertextHash, wire.Digest{}, 0}, Body: [][]byte{sent.ciphertext, sent.proof}},
			} {
				response, _ := replica.Try(ctx, request)
				if receipt := parseReceipt(response); receipt != nil &&
					(receipt.ComputeDigest() != record.NewReceipt(sent.round).ComputeDigest() || sent.round == s.round.id && record.CiphertextHash != validHash) {
					s.round.addViolation(s.home.ID, "sent a %s upload, which got a receipt for ciphertext %v in round %v", purpose, receipt.CiphertextHash, receipt.Round)
				}
			}
		}
	})
}

// measureReceiptWait is called when the meter first holds its receipt.
func (s *session) measureReceiptWait(receiptTime time.Time) {
	if !s.completionTime.IsZero() && !s.hasRebooted && !s.hasDroppedOut.Load() &&
		s.home.outageCount.Load() == 0 && s.home.outageStartCount.Load() == s.outageStartCount {
		s.updateResult(func(result *MeterResult) { result.ReceiptWait = receiptTime.Sub(s.completionTime) })
	}
}

func (s *session) endReservation() {
	if s.releaseReservation != nil {
		s.releaseReservation()
	}
}

// releaseUpload frees the ciphertext, unless a later round may resend it.
func (s *session) releaseUpload() {
	if s.upload.ciphertext != nil && s.round.scenario.Retries.StaleRoundFraction > 0 {
		s.home.previousUpload = new(s.upload)
	}
	s.upload = upload{}
	s.endReservation()
}

// parseReceipt returns the unverified receipt in the response to an upload request, or nil.
func parseReceipt(response client.Response) *protocol.Receipt {
	var status protocol.UploadStatus
	if response.Status != http.StatusOK || wire.Unmarshal(response.Body, &status) != nil {
		return nil
	}
	return status.Receipt
}
