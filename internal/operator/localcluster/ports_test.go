package localcluster

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
)

// Another process must take the same reservation before it uses any port of the block.
func TestUnusedAddressIsReservedAgainstOtherProcesses(t *testing.T) {
	for range 2 * portBlockSize {
		address, err := findUnusedAddress()
		if err != nil {
			t.Fatal(err)
		}
		port := int(netip.MustParseAddrPort(address).Port())
		reservation, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", formatLoopback(port-port%portBlockSize))
		if err == nil {
			_ = reservation.Close()
		}
		if !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatalf("a second reservation of the block of port %d returned %v, expected EADDRINUSE", port, err)
		}
	}
}
