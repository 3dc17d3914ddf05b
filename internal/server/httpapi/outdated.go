package httpapi

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"blindcohort/internal/protocol"
)

const (
	// outdatedPeriod is the least time, and half of the longest, for which a refused client is counted.
	outdatedPeriod = time.Hour
	// maxOutdatedCount bounds the addresses that are stored per period.
	maxOutdatedCount = 1 << 18
)

// OutdatedClients counts the IP addresses from which requests with an earlier wire version have come. Those
// requests are not parsed, so no meter ID is known. The zero value is ready for use.
type OutdatedClients struct {
	mutex             sync.Mutex
	periodStart       time.Time
	current, previous map[[16]byte]struct{} // disjoint
}

// RefuseUnknownRoute is [RefuseUnknownRoute], and counts the client if it is outdated.
func (o *OutdatedClients) RefuseUnknownRoute(ctx context.Context, call *Call) error {
	version, _ := protocol.CutVersion(call.request.URL.Path)
	if address, err := netip.ParseAddrPort(call.request.RemoteAddr); err == nil && version > 0 && version < protocol.WireVersion {
		o.addAddress(address.Addr().As16())
	}
	return RefuseUnknownRoute(ctx, call)
}

func (o *OutdatedClients) addAddress(address [16]byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.advancePeriod(); len(o.current) < maxOutdatedCount {
		o.current[address] = struct{}{}
		delete(o.previous, address)
	}
}

// CountAddresses returns the number of addresses in the current and the previous period.
func (o *OutdatedClients) CountAddresses() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.advancePeriod()
	return len(o.current) + len(o.previous)
}

func (o *OutdatedClients) advancePeriod() {
	switch age := time.Since(o.periodStart); {
	case age >= 2*outdatedPeriod:
		o.periodStart, o.previous, o.current = time.Now(), nil, map[[16]byte]struct{}{}
	case age >= outdatedPeriod:
		o.periodStart, o.previous, o.current = o.periodStart.Add(outdatedPeriod), o.current, map[[16]byte]struct{}{}
	}
}
