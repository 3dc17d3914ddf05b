package adversarial

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// responses is what the scripted server answers. It checks nothing, and a test may set any field.
type responses struct {
	announcement protocol.Announcement // its digests are filled in when it is sent
	task         policy.Task
	bundle       protocol.Bundle
	progress     protocol.Progress
	committee    protocol.Committee
	dealings     []protocol.Dealing
	key          protocol.RoundKey
	ranges       [rangeCount]rangeContent
	tally        protocol.Tally
	endorsements protocol.Endorsements
	gates        map[int]protocol.Sealed // by sender
}

// transcript is what the scripted server has received.
type transcript struct {
	checkIns     map[identity.MeterID]protocol.CheckIn
	records      map[identity.MeterID]protocol.Record
	ciphertexts  map[identity.MeterID][]byte
	attestations []protocol.Attestation
	messages     map[messageKey][]byte
}

type messageKey struct {
	kind        protocol.MessageKind
	memberIndex int
}

func newTranscript() transcript {
	return transcript{
		checkIns:    map[identity.MeterID]protocol.CheckIn{},
		records:     map[identity.MeterID]protocol.Record{},
		ciphertexts: map[identity.MeterID][]byte{},
		messages:    map[messageKey][]byte{},
	}
}

func (r *transcript) clone() transcript {
	return transcript{maps.Clone(r.checkIns), maps.Clone(r.records), maps.Clone(r.ciphertexts), slices.Clone(r.attestations), maps.Clone(r.messages)}
}

// takeMessages removes the messages of one kind and returns them by member index.
func (r *transcript) takeMessages(kind protocol.MessageKind) map[int][]byte {
	taken := map[int][]byte{}
	for key, message := range r.messages {
		if key.kind == kind {
			taken[key.memberIndex] = message
			delete(r.messages, key)
		}
	}
	return taken
}

// exchange is what an observer inside TLS sees of one request, apart from its content.
type exchange struct {
	route                     protocol.Route
	requestSize, responseSize int
	elapsed                   time.Duration // since the server started
}

// server stands in for the coordinator and the shard. The test's goroutine accesses its fields only
// while the meters are blocked; the mutex orders the meters' requests.
type server struct {
	verifierRank protocol.VerifierRank
	responses
	transcript
	receiptSigner *identity.Signer
	// opensUploadAtOnce announces the upload phase at the first check-in, which exposes a meter's timing.
	opensUploadAtOnce  bool
	clockOffset        time.Duration // from the clock of the meters
	receiptReturnDelay time.Duration
	exchanges          []exchange
	otherAddresses     []string // of the requests that were not for serverAddress

	start   time.Time
	mutex   sync.Mutex
	changed chan struct{} // closed when held requests must be evaluated again
}

// serve is a [client.Options.Intercept] that never uses the network.
func (s *server) serve(ctx context.Context, request *client.Request, _ client.Sender) (client.Response, error) {
	buffer := bytes.NewBuffer(bytes.Join(request.Body, nil))
	if request.Stream != nil {
		if err := request.Stream.WriteTo(ctx, buffer); err != nil {
			return client.Response{}, err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.Address != serverAddress {
		s.otherAddresses = append(s.otherAddresses, request.Address)
		return client.Response{}, fmt.Errorf("no server at %s", request.Address)
	}
	for s.mustHold(request) {
		changed := s.changed
		s.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		if s.mutex.Lock(); ctx.Err() != nil {
			return client.Response{}, ctx.Err()
		}
	}
	body := buffer.Bytes()
	response := client.Response{Status: http.StatusOK, RangeCount: s.announcement.RangeCount, UploadDeadline: time.Now().Add(s.announcement.UploadTime)}
	if request.NeedsDate {
		response.Date = time.Now().Add(s.clockOffset)
	}
	if request.Route == protocol.RouteCiphertext {
		response.ReturnDelay = s.receiptReturnDelay
	}
	message, err := s.answer(request, body)
	if err != nil {
		response = client.Response{Status: int(max(protocol.GetCode(err), protocol.Malformed)), Body: []byte(err.Error())}
	} else if message != nil {
		response.Body = wire.Marshal(message)
	}
	s.exchanges = append(s.exchanges, exchange{request.Route, len(body), len(response.Body), time.Since(s.start)})
	return response, nil
}

func (s *server) mustHold(request *client.Request) bool {
	switch request.Route {
	case protocol.RouteAnnouncement:
		target := protocol.Cursor{Round: getArgument[protocol.RoundID](request, 0), Phase: getArgument[protocol.Phase](request, 1)}
		return s.announcement.IsBefore(target)
	case protocol.RouteRoundKey:
		return request.Wait > 0 && s.announcement.IsBefore(protocol.Cursor{Round: getArgument[protocol.RoundID](request, 0), Phase: protocol.PhaseUpload})
	case protocol.RouteProgress, protocol.RouteRangeProgress:
		return getArgument[protocol.RoundID](request, 0) == s.announcement.Round && s.progress.Revision <= getArgument[uint64](request, 1)
	default:
		return false
	}
}

func getArgument[T any](request *client.Request, index int) T { return request.Arguments[index].(T) }

func (s *server) answer(request *client.Request, body []byte) (wire.Message, error) {
	switch request.Route {
	case protocol.RouteAnnouncement:
		s.announcement.TaskDigest, s.announcement.BundleDigest = s.task.ComputeDigest(), s.bundle.ComputeDigest()
		return &s.announcement, nil
	case protocol.RouteTask:
		return &s.task, nil
	case protocol.RouteRecentTask:
		return s.task.OmitOlderAncestors(), nil
	case protocol.RouteBundle:
		return &s.bundle, nil
	case protocol.RouteUnchangedBundle:
		return nil, nil
	case protocol.RouteRoundKey:
		if request.Wait > 0 {
			return &s.key, s.announcement.Require(protocol.Cursor{Round: getArgument[protocol.RoundID](request, 0), Phase: protocol.PhaseUpload})
		}
		return &s.key, nil
	case protocol.RouteMembers:
		return &protocol.Members{BundleDigest: s.committee.BundleDigest, Tickets: s.committee.Tickets}, nil
	case protocol.RouteCommittee:
		return &s.committee, nil
	case protocol.RouteRangeRecords, protocol.RouteRange:
		return s.ranges[getArgument[int](request, 1)].selectPage(body, request.Route == protocol.RouteRange)
	case protocol.RouteProgress, protocol.RouteRangeProgress:
		return &s.progress, s.announcement.RequireReached(protocol.Cursor{Round: getArgument[protocol.RoundID](request, 0)})
	case protocol.RouteVerifierRank:
		return &s.verifierRank, nil
	case protocol.RouteCheckIn:
		var checkIn protocol.CheckIn
		err := wire.Unmarshal(body, &checkIn)
		s.checkIns[checkIn.Credential.MeterID] = checkIn
		if s.opensUploadAtOnce {
			s.announcement.Phase = protocol.PhaseUpload
		}
		return nil, err
	case protocol.RouteRecord:
		var record protocol.Record
		err := wire.Unmarshal(body, &record)
		s.records[record.MeterID] = record
		return new(protocol.UploadStatus), err
	case protocol.RouteCommitment, protocol.RouteProjections:
		return new(validity.GenerateSeed()), nil
	case protocol.RoutePolynomialHash:
		return &protocol.Admission{ColumnSeed: validity.GenerateSeed()}, nil
	case protocol.RouteCiphertext:
		record := s.records[getArgument[identity.MeterID](request, 1)]
		s.ciphertexts[record.MeterID] = request.Body[0]
		receipt := record.NewReceipt(getArgument[protocol.RoundID](request, 0))
		receipt.Signature = s.receiptSigner.Sign(receipt.ComputeDigest())
		return &protocol.UploadStatus{Receipt: receipt}, nil
	case protocol.RouteAttestation:
		var attestation protocol.Attestation
		err := wire.Unmarshal(body, &attestation)
		s.attestations = append(s.attestations, attestation)
		return nil, err
	case protocol.RouteMessage:
		return s.answerMember(getArgument[protocol.MessageKind](request, 1), body)
	default:
		return nil, fmt.Errorf("the scripted server has no route %q", request.Route)
	}
}

func (s *server) answerMember(kind protocol.MessageKind, body []byte) (wire.Message, error) {
	var envelope protocol.Envelope
	message, err := wire.UnmarshalPrefix(body, &envelope)
	if err != nil {
		return nil, err
	}
	switch index := envelope.MemberIndex; kind {
	case protocol.KindFetchDeals:
		var inbox protocol.DealInbox
		for _, dealing := range s.dealings {
			inbox = append(inbox, protocol.Dealing{Deal: dealing.Deal, Shares: dealing.Shares[index : index+1]})
		}
		return &inbox, nil
	case protocol.KindCheckpoint:
		return nil, protocol.Errorf(protocol.Closed, "the scripted server issues receipts without checkpoints")
	case protocol.KindFetchTally:
		return &s.tally, nil
	case protocol.KindFetchQuorum:
		return &s.endorsements, nil
	case protocol.KindFetchGates:
		inbox := make(protocol.Sealed, lattice.CommitteeSize)
		for senderIndex, sealed := range s.gates {
			inbox[senderIndex] = sealed[index]
		}
		return &inbox, nil
	default:
		s.messages[messageKey{kind, index}] = message
		return nil, nil
	}
}
