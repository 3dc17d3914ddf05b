package checker

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/history"
)

// maxControlCount limits the positive controls that one part keeps.
const maxControlCount = 2000

// loadPart is what one load process observed.
type loadPart struct {
	meters   map[identity.MeterID]*meter
	traffic  map[protocol.RoundID]*roundTraffic // by the round in the request's path
	secrets  []secret
	controls []*needle
	// bundles holds each bundle that the part downloaded whole.
	bundles []history.Bundle
	// presentationCounts holds how many exchanges had each receipt header.
	presentationCounts map[presentation]int
}

// meter is one meter's life across rounds.
type meter struct {
	sessions []*session // ascending by round
	events   []event    // in causal order
}

type eventKind int

const (
	bundleReceived eventKind = iota
	bundleAccepted
	updateEncrypted
	diskReplaced
)

// event is a change of a meter's durable state, or the arrival of a bundle.
type event struct {
	kind    eventKind
	roundID protocol.RoundID // the bundle's version, or the round of the encryption
	hash    string           // of an accepted bundle
}

// session is one meter's part in one round.
type session struct {
	history.Session
	meterID identity.MeterID
	roundID protocol.RoundID

	contribution   *history.Contribution
	record         *protocol.Record  // the first that the meter's own code sent in this round
	heldReceipt    *protocol.Receipt // after the round
	hasOutcome     bool
	isDiskReplaced bool

	usage       map[protocol.Route]*routeUsage
	lastEndTime time.Time // of the meter's own exchanges
}

type secret struct {
	*history.Secrets
	meterID identity.MeterID
	roundID protocol.RoundID
}

func newLoadPart() *loadPart {
	return &loadPart{meters: map[identity.MeterID]*meter{}, traffic: map[protocol.RoundID]*roundTraffic{}, presentationCounts: map[presentation]int{}}
}

func (p *loadPart) listMeterIDs() []identity.MeterID { return slices.Sorted(maps.Keys(p.meters)) }

func (p *loadPart) getTraffic(id protocol.RoundID) *roundTraffic {
	if p.traffic[id] == nil {
		p.traffic[id] = new(roundTraffic)
	}
	return p.traffic[id]
}

func (p *loadPart) addRecord(record *history.Record) error {
	if record.Resource != nil {
		return p.addResource(record.Round, record.Resource)
	}
	m := p.meters[record.MeterID]
	if record.Session != nil {
		if m == nil {
			m = new(meter)
			p.meters[record.MeterID] = m
		}
		m.sessions = append(m.sessions, &session{
			Session: *record.Session, meterID: record.MeterID, roundID: record.Round, usage: map[protocol.Route]*routeUsage{},
		})
		return nil
	}
	if m == nil {
		return fmt.Errorf("meter %d has a record before its first session", record.MeterID)
	}
	s := m.sessions[len(m.sessions)-1]
	switch {
	case record.Exchange != nil:
		return p.addExchange(m, s, record.Exchange, record.Time)
	case record.Bundle != nil:
		m.events = append(m.events, event{bundleAccepted, record.Bundle.Version, string(record.Bundle.Hash)})
	case record.Contribution != nil:
		s.contribution = record.Contribution
		m.events = append(m.events, event{kind: updateEncrypted, roundID: record.Round})
	case record.Reboot != nil:
		if record.Reboot.IsDiskReplaced {
			s.isDiskReplaced = true
			m.events = append(m.events, event{kind: diskReplaced})
		}
	case record.Secrets != nil:
		p.secrets = append(p.secrets, secret{record.Secrets, record.MeterID, record.Round})
	case record.Outcome != nil:
		if s.hasOutcome = true; len(record.Outcome.Receipt) > 0 {
			s.heldReceipt = new(protocol.Receipt)
			return wire.Unmarshal(record.Outcome.Receipt, s.heldReceipt)
		}
	default:
		return errors.New("expected a record of a load process")
	}
	return nil
}

func (p *loadPart) addResource(id protocol.RoundID, resource *history.Resource) error {
	switch resource.Route {
	case protocol.RouteBundle:
		var bundle protocol.Bundle
		err := wire.Unmarshal(resource.Data, &bundle)
		p.bundles = append(p.bundles, history.Bundle{Version: bundle.Version, Hash: resource.Hash})
		return err
	case protocol.RouteCommittee:
		var committee protocol.Committee
		err := wire.Unmarshal(resource.Data, &committee)
		traffic := p.getTraffic(id)
		traffic.memberIDs = nil
		for _, ticket := range committee.Tickets {
			traffic.memberIDs = append(traffic.memberIDs, ticket.Vote.Credential.MeterID)
		}
		return err
	default:
		return nil
	}
}

func (p *loadPart) addExchange(m *meter, s *session, exchange *history.Exchange, endTime time.Time) error {
	if exchange.Purpose == history.PurposeMeter {
		s.addUsage(exchange, endTime)
		var version protocol.RoundID
		if exchange.Route == protocol.RouteBundle && exchange.Status == http.StatusOK {
			// An interrupted download may end before the version.
			if _, err := wire.UnmarshalPrefix(exchange.Response.Data, &version); err == nil {
				m.events = append(m.events, event{kind: bundleReceived, roundID: version})
			}
		}
		p.addControl(exchange)
	}
	if exchange.Receipt != "" {
		p.presentationCounts[presentation{s.meterID, exchange.Receipt}]++
	}
	if err := p.addRoundTraffic(s, exchange, endTime); err != nil {
		return fmt.Errorf("meter %d, %s: %w", s.meterID, exchange.Path, err)
	}
	return nil
}

// addControl keeps the value of an upload request that a search of traffic or disks must find.
func (p *loadPart) addControl(exchange *history.Exchange) {
	var record protocol.Record
	switch data := exchange.Request.Data; {
	case len(p.controls) == maxControlCount:
	case exchange.Route == protocol.RouteCiphertext && len(data) >= needleSize:
		p.controls = append(p.controls, &needle{content: data[:needleSize], control: controlCiphertext})
	case exchange.Route.HasRecord():
		if _, err := wire.UnmarshalPrefix(data, &record); err == nil {
			p.controls = append(p.controls, &needle{content: record.CiphertextHash[:needleSize], control: controlCiphertextHash})
		}
	}
}
