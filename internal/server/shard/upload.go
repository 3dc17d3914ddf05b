package shard

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"

	"blindcohort/internal/identity"
	"blindcohort/internal/protocol"
	"blindcohort/internal/server/httpapi"
)

// An upload is two requests. The record authenticates the meter and reserves a buffer before the
// meter spends its link on the ciphertext; its answer is also how a meter resumes after a reset, and
// how it recovers a lost receipt. The ciphertext then gets every check that the round's verifiers and
// key holders will make, so that no receipted upload can fail one of those.

// serveReceipt writes the receipt if its upload is committed, and reports whether it did.
func (s *Service) serveReceipt(call *httpapi.Call, receipt *protocol.Receipt) (isServed bool, err error) {
	err = s.machine.Read(func(state *State) (err error) {
		isServed, err = state.checkUpload(receipt)
		return err
	})
	if !isServed {
		return false, err
	}
	receipt.Signature = s.receiptSigner.Sign(receipt.Digest())
	call.ReleaseIfCrowded()
	return true, call.WriteMessage(&protocol.UploadStatus{Receipt: receipt})
}

func (s *Service) serveRecord(ctx context.Context, call *httpapi.Call) error {
	var record protocol.Record
	uploading := protocol.Cursor{Round: call.GetRound(), Phase: protocol.PhaseUpload}
	if err := call.ReadMessage(ctx, maxSmallMessageSize, &record); err != nil {
		return err
	}
	current, termsErr := s.getTerms(ctx, uploading)
	isServed, err := s.serveReceipt(call, record.NewReceipt(uploading.Round))
	if isServed {
		return err
	} else if termsErr != nil {
		return cmp.Or(err, termsErr) // err is nil if the phase has started since getTerms
	}
	// Only the meter itself learns whether it is in the roster or has uploaded.
	if verifyErr := s.verifyRecord(current, &record); verifyErr != nil {
		return verifyErr
	} else if err != nil {
		return err
	}
	var offset int
	err = call.SignalDuring(protocol.QueueSignalInterval, func() (err error) {
		offset, err = s.transfers.admit(ctx, uploading, &record, current.parameters.CiphertextSize())
		return err
	})
	if err != nil {
		return err
	}
	return call.WriteMessage(&protocol.UploadStatus{Offset: offset})
}

// verifyRecord checks the record's signature, and that it opens the meter's roster commitment.
func (s *Service) verifyRecord(current terms, record *protocol.Record) error {
	var entry *protocol.RosterEntry
	err := s.machine.Read(func(state *State) error {
		if found := state.findEntry(record.MeterID); found != nil {
			entry = new(*found)
		}
		return state.getCursor().RequireReached(protocol.Cursor{Round: current.round.ID})
	})
	if err != nil {
		return err
	}
	if entry == nil || !entry.Credential.SigningKey.Verify(current.round.HashRecord(current.certificateDigest, record), record.Signature) {
		return protocol.Errorf(protocol.Unauthorized,
			"the record is not signed for the certificate of round %v by meter %d of this shard's roster", current.round.ID, record.MeterID)
	}
	if current.round.HashCommitment(record.MeterID, record.HeaderHash) != entry.Commitment {
		return protocol.Errorf(protocol.Conflict, "the header hash of meter %d does not open its check-in commitment", record.MeterID)
	}
	return nil
}

func (s *Service) serveCiphertext(ctx context.Context, call *httpapi.Call) error {
	receipt := &protocol.Receipt{
		Round:          call.GetRound(),
		MeterID:        identity.MeterID(call.GetUint("meter", 32)),
		CiphertextHash: call.GetDigest("hash"),
	}
	offset := call.GetInt("offset")
	if call.Err() != nil {
		return call.Err()
	}
	err := s.receiveCiphertext(ctx, call, receipt, offset)
	// Whatever happened to this request, the state decides: another may have committed the upload.
	isServed, stateErr := s.serveReceipt(call, receipt)
	if isServed || protocol.GetCode(stateErr) == protocol.Closed {
		return stateErr
	}
	return cmp.Or(err, stateErr)
}

// receiveCiphertext completes, verifies and commits a reserved transfer.
func (s *Service) receiveCiphertext(ctx context.Context, call *httpapi.Call, receipt *protocol.Receipt, offset int) error {
	current, err := s.getTerms(ctx, protocol.Cursor{Round: receipt.Round, Phase: protocol.PhaseUpload})
	if err != nil {
		return err
	}
	size := current.parameters.CiphertextSize()
	bodySize, err := call.GetBodySize(size)
	if err != nil {
		return err
	}
	if bodySize != size-offset {
		return protocol.Errorf(protocol.Malformed, "the body has %d bytes from offset %d, but a ciphertext has %d", bodySize, offset, size)
	}
	readContext, transfer, err := s.transfers.acquire(ctx, receipt, offset)
	if err != nil {
		return err
	}
	defer s.transfers.release(transfer)

	readSize, err := call.ReadBody(readContext, transfer.buffer[offset:])
	s.transfers.finishReading(transfer, offset+readSize)
	if err != nil {
		return err
	}
	err = call.SignalDuring(protocol.SignalInterval, func() error {
		if err := s.verifyCiphertext(current, transfer); err != nil {
			return protocol.Errorf(protocol.Malformed, "ciphertext of meter %d: %v", receipt.MeterID, err)
		}
		// A follower that abandons a forwarded command makes the leader resend everything in flight after
		// it, so the proposal outlives the meter's connection. The transfer table bounds their number.
		return s.propose(context.WithoutCancel(ctx), &addUpload{Round: receipt.Round, Record: transfer.record}, transfer.buffer)
	})
	if err == nil || protocol.IsFinal(err) {
		s.transfers.remove(transfer)
	}
	return err
}

func (s *Service) verifyCiphertext(current terms, transfer *transfer) error {
	record, ciphertext := &transfer.record, transfer.buffer
	if sha256.Sum256(ciphertext) != record.CiphertextHash {
		return errors.New("its hash differs from the record's")
	}
	if err := current.parameters.CheckCiphertext(ciphertext); err != nil {
		return err
	}
	if !bytes.Equal(current.parameters.Counts(ciphertext), record.Counts) {
		return errors.New("its count coefficients differ from the record's")
	}
	if !s.headerChecker.check(current.parameters, ciphertext, record.HeaderHash) {
		s.transfers.ban(transfer)
		return errors.New("its header does not match the record's header hash")
	}
	return nil
}
