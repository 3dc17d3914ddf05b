package shard

import (
	"bytes"
	"fmt"

	"blindcohort/internal/server/httpapi"
)

// The coordinator takes a sum from a majority of the replicas, but a snapshot would copy one replica's memory fault to
// others. So each replica adds every entry to two sums, and keeps a checksum of the bundle.

// requireIntact panics unless both sums are equal and the bundle matches its checksum. It runs at each directive and snapshot.
func (s *State) requireIntact() {
	if s.sum != nil && !bytes.Equal(s.sum.Marshal(), s.duplicateSum.Marshal()) || httpapi.ChecksumBundle(s.directive.Bundle) != s.bundleChecksum {
		panic(fmt.Sprintf("the shard's state at %v is corrupted in memory; check this machine's memory, "+
			"and restart the replica, which rebuilds its state from the log", s.getCursor()))
	}
}
