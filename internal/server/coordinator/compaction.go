package coordinator

import (
	"runtime/debug"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/server/machine"
)

const (
	// SnapshotBytes is the log growth after which a replica takes a snapshot by itself. It exceeds a round's log, which has up to
	// 90 MB of late members' shares. A snapshot of those would free nothing, double their memory, and make a follower that
	// lacks one of them fetch them all, in one transfer that any election restarts.
	SnapshotBytes = 1 << 30
	// memoryReleaseDelay lets the slower members review, and the replicas log the others' shares, which frees the dealers' sets.
	memoryReleaseDelay = 2 * lateShareDelay
)

// scheduleCompaction requests a snapshot at the end of a round, when the state is small, and returns the memory of the
// dealers' shares during the uploads.
func scheduleCompaction(log machine.Log, previous, current protocol.Cursor) {
	switch uploading := (protocol.Cursor{Round: current.Round, Phase: protocol.PhaseUpload}); {
	case current.Round != previous.Round:
		log.RequestSnapshot()
	case previous.IsBefore(uploading) && !current.IsBefore(uploading):
		// The coordinator now allocates too little to start a collection, and the machine's shards need the memory.
		time.AfterFunc(memoryReleaseDelay, debug.FreeOSMemory)
	}
}
