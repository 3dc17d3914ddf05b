package load

import (
	"context"
	"crypto/sha256"
	"errors"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/meter/keyholder"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/history"
	"blindcohort/internal/simulate/population"
	"blindcohort/learner"
)

// How much the history keeps; docs/spec/history.md states the same figures.
const (
	smallBodySize      = 1024
	bodyPrefixSize     = 32
	keyShareSuffixSize = 512 // A stored share starts with a public commitment.
	sampleHourCount    = 14 * 24
)

// resourceRoutes are the routes whose responses are the same for all meters.
var resourceRoutes = []protocol.Route{protocol.RouteTask, protocol.RouteBundle, protocol.RouteRoundKey, protocol.RouteCommittee}

// recorder writes a process's part of the history. A nil recorder records nothing.
type recorder struct {
	writer         *history.Writer
	resourceHashes sync.Map
}

func (r *recorder) write(s *session, record history.Record) {
	if s.round.openTime.IsZero() { // the round may open under another ID
		s.earlyRecords = append(s.earlyRecords, record)
		return
	}
	record.Round, record.MeterID = s.round.id, s.home.ID
	r.writer.Write(record)
}

// recordExchange makes one attempt of request and records it.
func (r *recorder) recordExchange(ctx context.Context, s *session, purpose history.Purpose, request *client.Request, send client.Sender) (client.Response, error) {
	if r == nil {
		return send(ctx, request)
	}
	exchange := history.Exchange{Purpose: purpose, Route: request.Route, Address: request.Address, ResumeOffset: request.ResumeOffset, StartTime: time.Now()}
	exchange.QueueWait = time.Duration(s.queueWait.Swap(0))
	response, err := send(ctx, request)
	endTime := time.Now()

	_, exchange.Path = request.Route.Expand(request.Arguments...)
	if request.Receipt != nil {
		exchange.Receipt = protocol.FormatReceiptHeader(request.Receipt)
	}
	if request.StoredBundle != nil {
		exchange.StoredBundle = request.StoredBundle.String()
	}
	if response.Announcement != nil {
		exchange.Route = protocol.RouteBundle
	}
	maxDataSize := smallBodySize
	if request.Route.HasRecord() {
		maxDataSize = protocol.MaxRecordSize
	}
	exchange.Request = history.NewBody(maxDataSize, request.Body...)
	if request.Route == protocol.RouteCiphertext {
		shortenBody(&exchange.Request)
	}
	exchange.Status, exchange.Response = response.Status, history.NewBody(smallBodySize, response.Body)
	shortenBody(&exchange.Response)
	if exchange.IsDiscarded = errors.Is(err, errDiscarded); err != nil && !exchange.IsDiscarded {
		exchange.Error = err.Error()
	}
	if hash := exchange.Response.Hash; exchange.Error == "" && response.Status == http.StatusOK && slices.Contains(resourceRoutes, exchange.Route) {
		if _, isKnown := r.resourceHashes.LoadOrStore(string(hash), nil); !isKnown {
			r.writer.Write(history.Record{Round: s.round.id, Resource: &history.Resource{Route: exchange.Route, Hash: hash, Data: response.Body}})
		}
	}
	r.write(s, history.Record{Time: endTime, Exchange: &exchange})
	return response, err
}

func shortenBody(body *history.Body) {
	if body.Size > len(body.Data) {
		body.Data = body.Data[:bodyPrefixSize]
	}
}

func (r *recorder) recordSession(s *session) {
	if r == nil {
		return
	}
	behavior := &s.behavior
	r.write(s, history.Record{Session: &history.Session{
		GroupIndex:  behavior.GroupIndex,
		Profile:     s.round.scenario.Groups[behavior.GroupIndex].Profile.String(),
		LinkIndex:   s.home.LinkIndex,
		HasReadings: s.home.Defect != population.DefectEmpty,
		IsDisturbed: behavior.IsDisturbed(),
	}})
	for _, record := range s.earlyRecords {
		r.write(s, record)
	}
	s.earlyRecords = nil
}

func (r *recorder) recordReboot(s *session, isDiskReplaced bool) {
	if r != nil {
		r.write(s, history.Record{Reboot: &history.Reboot{IsDiskReplaced: isDiskReplaced}})
	}
}

func (r *recorder) recordBundle(s *session, bundle *protocol.Bundle) {
	if r != nil {
		hash := sha256.Sum256(wire.Marshal(bundle))
		r.write(s, history.Record{Bundle: &history.Bundle{Version: bundle.Version, Hash: hash[:]}})
	}
}

func (r *recorder) recordTraining(s *session, readings []float32, trained learner.Update) {
	if r != nil && s.isSample {
		latest := slices.Clone(readings[max(len(readings)-sampleHourCount, 0):])
		latest = slices.DeleteFunc(latest, func(kWh float32) bool { return math.IsNaN(float64(kWh)) })
		r.write(s, history.Record{Secrets: &history.Secrets{Readings: latest, Update: trained.Values}})
	}
}

func (r *recorder) recordContribution(s *session, contribution encrypt.Contribution, noised *encrypt.Noised) {
	if r == nil {
		return
	}
	record := history.Contribution{Slot: contribution.Slot, Weight: contribution.Weight, Counts: noised.Counts, Quantized: history.Project(contribution.Values)}
	record.Dishonesty, record.IsInvalid = string(s.behavior.Dishonesty), s.getResult().HasInvalidUpload
	for _, values := range noised.Values {
		record.Noised = append(record.Noised, history.Project(values))
	}
	for _, vector := range s.plaintext.unrounded {
		record.Unrounded = append(record.Unrounded, history.Project(vector.expandValues()))
	}
	r.write(s, history.Record{Contribution: &record})
	if s.isSample {
		r.write(s, history.Record{Secrets: &history.Secrets{Quantized: contribution.Values, Noised: noised.Values}})
	}
}

// recordKeyMaterial records a key holder's stored secrets, if it has a key share.
func (r *recorder) recordKeyMaterial(s *session) {
	if r == nil {
		return
	}
	state, err := keyholder.LoadState(s.disk)
	if seed, share := state.GetSecrets(); err == nil && len(share) > 0 {
		r.write(s, history.Record{Secrets: &history.Secrets{KeyHolderSeed: seed[:], KeyShare: share[max(len(share)-keyShareSuffixSize, 0):]}})
	}
}

func (r *recorder) recordOutcome(s *session) {
	if r == nil {
		return
	}
	var outcome history.Outcome
	if s.receipt != nil {
		outcome.Receipt = wire.Marshal(s.receipt)
	}
	r.write(s, history.Record{Outcome: &outcome})
}
