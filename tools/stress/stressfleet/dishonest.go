package main

// The behaviors of -dishonest:
//
//	garbage, bit_flip, scaled_update, inflated_count  an invalid upload
//	at_bound           a valid upload with every count and norm at its bound
//	bad_deal           as a dealer, flooding noise of 1,000 sigmas
//	false_complaint    as a key holder, two complaints about valid deals, and no signature
//	selective_certify  as a dealer, corrupts the shares of slow members and withholds its certificate signature
//	selective_endorse  the same, but it signs the certificate and withholds its endorsement
//
// Of the selective dealers in a committee, only the first deviates.

import (
	"context"
	"crypto/sha256"
	"io"
	"log"
	"slices"
	"strings"
	"sync"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/keyshare/keysharetest"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/testhooks"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/wire"
)

var selectiveDealers sync.Map // the meter ID, by round

func (m *simulatedMeter) configureDishonesty(config *meter.Config) {
	switch behavior := validitytest.Behavior(m.behavior); behavior {
	case "bad_deal":
		testhooks.Edit(config).TamperWithDeal = keysharetest.OversizeFlooding
	case validitytest.Garbage, validitytest.BitFlip, validitytest.ScaledUpdate, validitytest.InflatedCount, validitytest.AtBound:
		m.isInvalid = behavior != validitytest.AtBound
		testhooks.Edit(config).Tamper = func(encryption *meter.Encryption) (meter.ProverFactory, error) {
			upload := (*validitytest.Upload)(encryption)
			if err := upload.Apply(behavior, 300); err != nil || !m.isInvalid {
				return nil, err
			}
			return func(binding wire.Digest) (meter.Prover, error) {
				return validitytest.NewProver(upload, binding, validitytest.Strategy{})
			}, nil
		}
	}
}

// corruptingWriter flips one bit of the sealed shares of targets. A dealer writes one share per call.
type corruptingWriter struct {
	io.Writer
	targets     []int
	memberIndex int
}

func (w *corruptingWriter) Write(data []byte) (int, error) {
	if slices.Contains(w.targets, w.memberIndex) && len(data) > 16 {
		data = slices.Clone(data)
		data[len(data)-1] ^= 1
	}
	w.memberIndex++
	return w.Writer.Write(data)
}

// selectTargets returns the indexes of at most targetCount slow members.
func selectTargets(tickets []protocol.Ticket) (targets []int) {
	for index, ticket := range tickets {
		if id := ticket.Vote.Credential.MeterID; isSlow(id) && !isDishonest(id) && len(targets) < *targetCount {
			targets = append(targets, index)
		}
	}
	return targets
}

func (m *simulatedMeter) sendDishonestly(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
	if request.Route == protocol.RouteMembers {
		response, err := send(ctx, request)
		if members := new(protocol.Members); err == nil && response.Status == 200 && wire.Unmarshal(response.Body, members) == nil {
			m.tickets.Store(&members.Tickets)
		}
		return response, err
	}
	if request.Route == protocol.RouteCommittee {
		response, err := send(ctx, request)
		if committee := new(protocol.Committee); err == nil && wire.Unmarshal(response.Body, committee) == nil {
			round, err := protocol.NewRound(request.Arguments[0].(protocol.RoundID), m.task.Load(), m.trust.GetKey())
			requireSuccess(err)
			session, err := round.NewCommitteeContext(committee)
			requireSuccess(err)
			m.session.Store(session)
			m.tickets.Store(&committee.Tickets)
		}
		return response, err
	}
	if request.Route == protocol.RouteProgress && strings.HasPrefix(m.behavior, "selective_") {
		// The coordinator stores the deal of any member, so a dishonest one does not wait to be asked.
		response, err := send(ctx, request)
		if progress := new(protocol.Progress); err == nil && response.Status == 200 && wire.Unmarshal(response.Body, progress) == nil {
			progress.DealerCount = lattice.CommitteeSize
			response.Body = wire.Marshal(progress)
		}
		return response, err
	}
	if request.Route != protocol.RouteMessage {
		return send(ctx, request)
	}
	round, kind := request.Arguments[0].(protocol.RoundID), request.Arguments[1].(protocol.MessageKind)
	if m.behavior == "false_complaint" && kind != protocol.KindShares { // shares precede the committee
		return m.sendFalseComplaint(ctx, request, kind, send)
	}
	withheldKind, isSelective := strings.CutPrefix(m.behavior, "selective_")
	if targets := selectTargets(*m.tickets.Load()); isSelective && request.Stream != nil && targets != nil {
		if dealerID, _ := selectiveDealers.LoadOrStore(round, m.id); dealerID == m.id {
			log.Printf("round %v: meter %d corrupts the shares of %d slow members", round, m.id, len(targets))
			edited, stream := *request, request.Stream
			edited.Stream = &client.Stream{Size: stream.Size, WriteTo: func(ctx context.Context, writer io.Writer) error {
				return stream.WriteTo(ctx, &corruptingWriter{Writer: writer, targets: targets})
			}}
			return send(ctx, &edited)
		}
	}
	if dealerID, _ := selectiveDealers.Load(round); dealerID == m.id && string(kind) == withheldKind {
		return client.Response{Status: 200}, nil
	}
	return send(ctx, request)
}

func (m *simulatedMeter) sendFalseComplaint(ctx context.Context, request *client.Request, kind protocol.MessageKind, send client.Sender) (client.Response, error) {
	session := m.session.Load()
	if m.complaintRound != session.ID {
		m.complaintRound, m.complaintCount = session.ID, 0
	}
	if kind == protocol.KindCertify {
		return client.Response{Status: 200}, nil
	}
	response, err := send(ctx, request)
	if kind != protocol.KindFetchDeals || err != nil || m.complaintCount == 2 || wire.Unmarshal(response.Body, &m.inbox) != nil {
		return response, err
	}
	var envelope protocol.Envelope
	requireSuccess(wire.Unmarshal(request.Body[0], &envelope))
	message := wire.Marshal(&protocol.Complaint{Deal: m.inbox[(int(m.id)+m.complaintCount)%len(m.inbox)].Deal})
	envelope.MessageHash = sha256.Sum256(message)
	envelope.Signature = m.keys.Signer.Sign(session.HashEnvelope(protocol.KindComplain, &envelope))
	m.complaintCount++
	complaint := *request
	complaint.Arguments, complaint.Body = []any{session.ID, protocol.KindComplain}, [][]byte{wire.Marshal(&envelope), message}
	_, _ = send(ctx, &complaint) // the history has the result
	return response, nil
}
