package coordinator

import (
	"runtime/debug"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/server/machine"
)

const (
	// SnapshotBytes is the log growth after which a replica takes a snapshot by itself. It exceeds the 280 MB of a
	// round's sealed shares. A snapshot of those would free nothing, double their memory, and make a follower that
	// lacks one of them fetch them all, in one transfer that any election restarts.
	SnapshotBytes = 1 << 30
	// compactionDelay lets the slower members review, which removes their shares from the state.
	compactionDelay = 2 * time.Second
)

// scheduleCompaction requests a snapshot at the two points where the state is small: once the committee no
// longer needs its sealed shares, and at the end of the round. A replica that restarts or is empty then never
// reads those shares.
func scheduleCompaction(log machine.Log, states *machine.Machine[*State], previous, current protocol.Cursor) {
	switch uploading := (protocol.Cursor{Round: current.Round, Phase: protocol.PhaseUpload}); {
	case current.Round != previous.Round:
		log.RequestSnapshot()
	case previous.IsBefore(uploading) && !current.IsBefore(uploading):
		time.AfterFunc(compactionDelay, func() {
			states.Reallocate((*State).copyDealings)
			log.RequestSnapshot()
			// The coordinator now allocates too little to start a collection, and the machine's shards need the memory.
			debug.FreeOSMemory()
		})
	}
}
