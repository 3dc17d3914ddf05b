package coordinator

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/server/machine"
)

type snapshotCounter struct {
	machine.Log
	count atomic.Int64
}

func (c *snapshotCounter) RequestSnapshot() { c.count.Add(1) }

func TestLogIsCompactedOnlyWithoutSealedShares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, previous := new(snapshotCounter), protocol.Cursor{Round: 1}
		enter := func(current protocol.Cursor, isExpected bool) {
			scheduleCompaction(log, previous, current)
			time.Sleep(2 * memoryReleaseDelay)
			if count := log.count.Swap(0); (count == 1) != isExpected {
				t.Errorf("the step from %v to %v requested %d snapshots, expected one: %t", previous, current, count, isExpected)
			}
			previous = current
		}
		for phase := protocol.PhaseCheckIn; phase <= protocol.PhaseDecrypt; phase++ {
			enter(protocol.Cursor{Round: 1, Phase: phase}, false)
			enter(previous, false)
		}
		enter(protocol.Cursor{Round: 2}, true)
	})
}
