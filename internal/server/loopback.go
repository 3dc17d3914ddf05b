package server

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"
)

// lookupTimeout bounds the delay that an unreachable name server adds to the start.
const lookupTimeout = 5 * time.Second

// Resolver returns the IP addresses of a host name or literal, like [net.Resolver.LookupNetIP].
type Resolver func(ctx context.Context, network, host string) ([]netip.Addr, error)

// checkReachability refuses a listener that would bind a loopback address under the name by which other
// machines dial it. Debian, for example, maps a machine's own name to 127.0.1.1. A listen address with another
// host than this replica's entry in Members is deliberate, as behind a local proxy, and always passes.
func (c *Config) checkReachability(ctx context.Context, resolve Resolver) error {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	self := c.GetSelf()
	isLoopback := func(address string) bool {
		addresses, _ := resolve(ctx, "ip", getHost(address)) // a name that does not resolve is not this machine's
		// A listener binds the first IPv4 address, if there is one.
		return len(addresses) > 0 && addresses[max(slices.IndexFunc(addresses, isIPv4), 0)].IsLoopback()
	}
	for _, listener := range []struct{ address, dialedAddress string }{
		{c.PeerListenAddress, self.PeerAddress},
		{c.PublicListenAddress, self.PublicAddress},
	} {
		if getHost(listener.address) != getHost(listener.dialedAddress) || !isLoopback(listener.address) {
			continue
		}
		for _, member := range c.Members {
			if member.ID != c.ID && !isLoopback(member.PeerAddress) {
				return fmt.Errorf("%s is a loopback address on this machine, but member %d at %s is on another, so neither it nor meters could connect: "+
					"set public_listen_address = %q and peer_listen_address = %q, or correct /etc/hosts", listener.address, member.ID, member.PeerAddress,
					FormatWildcardAddress(c.PublicListenAddress), FormatWildcardAddress(c.PeerListenAddress))
			}
		}
	}
	return nil
}

// FormatWildcardAddress returns the listen address for the port of address on all interfaces.
func FormatWildcardAddress(address string) string {
	_, port, _ := net.SplitHostPort(address) // validated with the configuration
	return ":" + port
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address) // validated with the configuration
	return host
}

func isIPv4(address netip.Addr) bool { return address.Unmap().Is4() }
