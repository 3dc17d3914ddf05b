package server

import (
	"context"
	"crypto/tls"
	"net"

	"blindcohort/internal/platform/sendqueue"
	"blindcohort/internal/server/congestion"
)

// probeProtocol is the ALPN name of the connections of a [congestion.Monitor].
const probeProtocol = "blindcohort-probe/1"

// newCongestionMonitor limits the service's transfers from then on.
func (s *server) newCongestionMonitor() *congestion.Monitor {
	publisher := s.service.GetPublisher()
	monitor := &congestion.Monitor{
		ListPeers:    s.listPeerAddresses,
		Inbound:      publisher.Inbound,
		Outbound:     publisher.Outbound,
		OnAdjustment: publisher.PaceDownloads,
		Dial: func(ctx context.Context, address string) (congestion.Conn, error) {
			var socket net.Conn
			conn, err := s.dialSecurely(ctx, address, probeProtocol, func(raw net.Conn) net.Conn { socket = raw; return raw })
			return newProbeConn(conn, socket), err
		},
	}
	s.admission.Inbound = publisher.Inbound
	monitor.EnableWindows()
	return monitor
}

func (s *server) listPeerAddresses() (addresses []string) {
	status := s.node.GetStatus()
	for _, member := range status.ListVoters() {
		if member.ID != s.config.ID {
			addresses = append(addresses, member.PeerAddress)
		}
	}
	return addresses
}

func newProbeConn(conn *tls.Conn, socket net.Conn) congestion.Conn {
	return congestion.Conn{Conn: conn, Measure: func() sendqueue.PathState { return sendqueue.MeasurePath(socket) }}
}
