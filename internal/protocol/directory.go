package protocol

import (
	"fmt"
	"slices"

	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// Directory lists the public addresses of all replicas. It is not signed, so a client dials only
// what [Directory.Restrict] returns.
type Directory struct {
	Coordinator []string
	Shards      [][]string
}

// Code implements [wire.Message].
func (d *Directory) Code(c *wire.Codec) {
	codeAddresses := func(c *wire.Codec, addresses *[]string) { wire.ListFunc(c, addresses, (*wire.Codec).String) }
	codeAddresses(c, &d.Coordinator)
	wire.ListFunc(c, &d.Shards, codeAddresses)
}

// IsComplete reports whether the directory has a shard, and an address for every group.
func (d *Directory) IsComplete() bool {
	isEmpty := func(addresses []string) bool { return len(addresses) == 0 }
	return len(d.Coordinator) > 0 && len(d.Shards) > 0 && !slices.ContainsFunc(d.Shards, isEmpty)
}

// Restrict returns the directory with only the addresses that lease allows or that the client's owner
// configured, and the others. Groups keep their indexes, and may become empty.
func (d *Directory) Restrict(lease *policy.Lease, configured []string) (allowed Directory, disallowed []string) {
	restrictGroup := func(addresses []string) (kept []string) {
		for _, address := range addresses {
			if lease.AllowsAddress(address) || slices.Contains(configured, address) {
				kept = append(kept, address)
			} else {
				disallowed = append(disallowed, address)
			}
		}
		return kept
	}
	allowed.Coordinator = restrictGroup(d.Coordinator)
	for _, addresses := range d.Shards {
		allowed.Shards = append(allowed.Shards, restrictGroup(addresses))
	}
	return allowed, disallowed
}

// CheckAllowed returns an error, with the remedy, unless [Directory.Restrict] leaves every group an address.
func (d *Directory) CheckAllowed(lease *policy.Lease, configured []string) error {
	if allowed, disallowed := d.Restrict(lease, configured); !allowed.IsComplete() {
		const maxListedCount = 10
		return fmt.Errorf("a group of the directory has no address that the task allows or that is configured; refusing to dial %.270q: "+
			"if they are genuine, the operator publishes a task that allows them (`blindcohort status` says how), or pass them with --server",
			disallowed[:min(len(disallowed), maxListedCount)])
	}
	return nil
}
