package checker

import (
	"encoding/hex"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/history"
)

// roundTraffic holds the decoded requests that are addressed to one round.
type roundTraffic struct {
	uploads      []uploadAttempt
	messages     []memberMessage
	attestations []attestation
	memberIDs    []identity.MeterID // the committee
}

func (t *roundTraffic) merge(other *roundTraffic) {
	t.uploads = append(t.uploads, other.uploads...)
	t.messages = append(t.messages, other.messages...)
	t.attestations = append(t.attestations, other.attestations...)
	if other.memberIDs != nil {
		t.memberIDs = other.memberIDs
	}
}

// uploadAttempt is a record or a ciphertext, with its answer.
type uploadAttempt struct {
	meterID            identity.MeterID
	ciphertextHash     wire.Digest
	purpose            history.Purpose
	address            string
	startTime, endTime time.Time
	status             int
	receipt            *protocol.Receipt
}

// memberMessage is a request of a key holder. Even one that failed may have reached a server.
type memberMessage struct {
	meterID     identity.MeterID
	kind        protocol.MessageKind
	startTime   time.Time
	messageHash wire.Digest
	answerHash  string // empty unless the request succeeded

	verdict   *protocol.Verdict // of a release
	shareSize int               // of a release
}

type attestation struct {
	meterID identity.MeterID
	summary protocol.RangeSummary
}

// addRoundTraffic decodes an upload, a key holder's message or an attestation.
func (p *loadPart) addRoundTraffic(s *session, exchange *history.Exchange, endTime time.Time) error {
	_, path := protocol.CutVersion(exchange.Path)
	rest, isForRound := strings.CutPrefix(path, "/rounds/")
	if !isForRound {
		return nil
	}
	segments := strings.Split(rest, "/")
	number, err := strconv.ParseUint(segments[0], 10, 64)
	if err != nil {
		return err
	}
	id := protocol.RoundID(number)
	switch exchange.Route {
	case protocol.RouteRecord, protocol.RouteCommitment, protocol.RouteCiphertext:
		attempt, record, err := decodeUpload(s.meterID, exchange, segments)
		if s.record == nil && id == s.roundID && isOwnRequest(exchange.Purpose) {
			s.record = record
		}
		attempt.endTime = endTime
		p.getTraffic(id).uploads = append(p.getTraffic(id).uploads, attempt)
		return err
	case protocol.RouteMessage:
		message, err := decodeMemberMessage(s.meterID, exchange, protocol.MessageKind(segments[len(segments)-1]))
		p.getTraffic(id).messages = append(p.getTraffic(id).messages, message)
		return err
	case protocol.RouteAttestation:
		sent := attestation{meterID: s.meterID}
		_, err := wire.UnmarshalPrefix(exchange.Request.Data, &sent.summary)
		p.getTraffic(id).attestations = append(p.getTraffic(id).attestations, sent)
		return err
	default:
		return nil
	}
}

func isOwnRequest(purpose history.Purpose) bool {
	return purpose == history.PurposeMeter || purpose == history.PurposeResolve
}

func isAnswered(exchange *history.Exchange) bool {
	return exchange.Status == http.StatusOK && exchange.Error == ""
}

// decodeUpload returns the attempt, and its record unless it is a ciphertext.
func decodeUpload(meterID identity.MeterID, exchange *history.Exchange, segments []string) (uploadAttempt, *protocol.Record, error) {
	attempt := uploadAttempt{
		meterID: meterID, purpose: exchange.Purpose, address: exchange.Address, startTime: exchange.StartTime, status: exchange.Status,
	}
	if isAnswered(exchange) && exchange.Route != protocol.RouteCommitment {
		var status protocol.UploadStatus
		if err := wire.Unmarshal(exchange.Response.Data, &status); err != nil {
			return attempt, nil, err
		}
		attempt.receipt = status.Receipt
	}
	if exchange.Route.HasRecord() {
		record := new(protocol.Record)
		_, err := wire.UnmarshalPrefix(exchange.Request.Data, record)
		attempt.ciphertextHash, record.Counts = record.CiphertextHash, nil // the counts would keep the exchange in memory
		return attempt, record, err
	}
	const hashIndex = 3 // {round}/ciphertexts/{meter}/{hash}/{seed}/{offset}
	if len(segments) <= hashIndex || len(segments[hashIndex]) != hex.EncodedLen(len(attempt.ciphertextHash)) {
		return attempt, nil, errors.New("the path has no ciphertext hash")
	}
	_, err := hex.Decode(attempt.ciphertextHash[:], []byte(segments[hashIndex]))
	return attempt, nil, err
}

func decodeMemberMessage(meterID identity.MeterID, exchange *history.Exchange, kind protocol.MessageKind) (memberMessage, error) {
	var envelope protocol.Envelope
	body, err := wire.UnmarshalPrefix(exchange.Request.Data, &envelope)
	message := memberMessage{meterID: meterID, kind: kind, startTime: exchange.StartTime, messageHash: envelope.MessageHash}
	if isAnswered(exchange) {
		message.answerHash = string(exchange.Response.Hash)
	}
	if err == nil && kind == protocol.KindRelease {
		message.verdict = new(protocol.Verdict)
		_, err = wire.UnmarshalPrefix(body, wire.Func(func(c *wire.Codec) {
			message.verdict.Code(c)
			c.Int(&message.shareSize)
		}))
	}
	return message, err
}
