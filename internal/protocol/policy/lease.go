package policy

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"blindcohort/internal/protocol/wire"
)

const (
	// MaxAddressCount is the limit of [Lease.Addresses]: 256 shards and the coordinator, of 5 replicas
	// each, with room for replacements.
	MaxAddressCount = 2048
	// DefaultLeaseDays bounds how long a breached server can hold a meter on a task that has been replaced.
	DefaultLeaseDays = 30
	defaultLeaseTime = DefaultLeaseDays * 24 * time.Hour
	// ExpiryWarningPeriod is how long before its expiry the tools warn about a lease.
	ExpiryWarningPeriod = 7 * 24 * time.Hour
)

// Lease says until when a task is valid, and which addresses a server's directory may name. The
// authority changes it without a new policy.
type Lease struct {
	// ExpiryUnix is the second from which no meter checks in or encrypts under the task.
	ExpiryUnix int64
	// Addresses are the servers' public addresses, as HOST:PORT, in strictly ascending order.
	Addresses []string
}

// Code implements [wire.Message].
func (l *Lease) Code(c *wire.Codec) {
	wire.Uint64(c, &l.ExpiryUnix)
	c.LimitList(MaxAddressCount)
	wire.ListFunc(c, &l.Addresses, (*wire.Codec).String)
}

// GetExpiry returns ExpiryUnix as a time in UTC.
func (l *Lease) GetExpiry() time.Time { return time.Unix(l.ExpiryUnix, 0).UTC() }

// IsExpired reports whether the lease has ended at now.
func (l *Lease) IsExpired(now time.Time) bool { return now.Unix() >= l.ExpiryUnix }

// AllowsAddress reports whether address is one of Addresses, byte for byte.
func (l *Lease) AllowsAddress(address string) bool {
	_, found := slices.BinarySearch(l.Addresses, address)
	return found
}

// Validate checks the number and the order of the addresses.
func (l *Lease) Validate() error {
	if len(l.Addresses) > MaxAddressCount {
		return fmt.Errorf("lease has %d addresses, above the limit %d", len(l.Addresses), MaxAddressCount)
	}
	for index := 1; index < len(l.Addresses); index++ {
		if l.Addresses[index] <= l.Addresses[index-1] {
			return fmt.Errorf("lease addresses are not strictly ascending: %q follows %q", l.Addresses[index], l.Addresses[index-1])
		}
	}
	return nil
}

// maxHostNameLength is not part of the pattern, which would then take 200 KiB in every process.
const maxHostNameLength = 253

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_.-]+$`)

// CheckAddress returns an error unless address has the form of a server's public address.
func CheckAddress(address string) error {
	if _, err := netip.ParseAddrPort(address); err == nil {
		return nil
	}
	host, port, _ := strings.Cut(address, ":")
	if _, err := strconv.ParseUint(port, 10, 16); err != nil || len(host) > maxHostNameLength || !hostNamePattern.MatchString(host) {
		return fmt.Errorf("address is %q, expected HOST:PORT as in a server's public_address", address)
	}
	return nil
}
