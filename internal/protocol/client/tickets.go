package client

import (
	"crypto/tls"
	"sync"
)

// ticketStore holds the newest TLS session ticket of each address, in memory only. All replicas share one
// server name, which is the key of the caches in crypto/tls, but a ticket is valid only where it was issued.
type ticketStore struct {
	mutex   sync.Mutex
	tickets map[string]*tls.ClientSessionState
}

// newConfig returns a copy of base that resumes the last session with address.
func (s *ticketStore) newConfig(base *tls.Config, address string) *tls.Config {
	config := base.Clone()
	config.SessionTicketsDisabled, config.ClientSessionCache = false, addressTickets{s, address}
	return config
}

// addressTickets is the [tls.ClientSessionCache] of one address.
type addressTickets struct {
	*ticketStore
	address string
}

// Get keeps the ticket, which the next handshake replaces. Only a connection that was deferred or has failed
// is followed by another with the same ticket.
func (a addressTickets) Get(string) (*tls.ClientSessionState, bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	ticket := a.tickets[a.address]
	return ticket, ticket != nil
}

func (a addressTickets) Put(_ string, ticket *tls.ClientSessionState) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.tickets == nil {
		a.tickets = map[string]*tls.ClientSessionState{}
	}
	a.tickets[a.address] = ticket
}
