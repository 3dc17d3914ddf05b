package coordinator

import (
	"bytes"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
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
			scheduleCompaction(log, machine.New(newDefinition(identity.PublicKey{}), func(*State) {}), previous, current)
			time.Sleep(2 * compactionDelay)
			if count := log.count.Swap(0); (count == 1) != isExpected {
				t.Errorf("the step from %v to %v requested %d snapshots, expected one: %t", previous, current, count, isExpected)
			}
			previous = current
		}
		for phase := protocol.PhaseCheckIn; phase <= protocol.PhaseDecrypt; phase++ {
			enter(protocol.Cursor{Round: 1, Phase: phase}, phase == protocol.PhaseUpload)
			enter(previous, false)
		}
		enter(protocol.Cursor{Round: 2}, true)
	})
}

func TestSharesStayInTheirLogEntryUntilTheCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shareSize = 1 << 10
		definition := newDefinition(identity.PublicKey{})
		definition.NewState = func() *State {
			s := newReviewState()
			s.round.phase, s.round.key, s.round.dealings = protocol.PhaseDeal, nil, nil
			return s
		}
		var state State
		states, share := machine.New(definition, func(s *State) { state = *s }), bytes.Repeat([]byte{1}, shareSize)
		dealing := protocol.Dealing{Deal: protocol.Deal{Piece: share, Commitment: share}, Shares: slices.Repeat(protocol.Sealed{share}, lattice.CommitteeSize)}
		entry := wire.Append(states.Encode(&addDealing{definition.NewState().newSender(0)}), &dealing)
		reference := weak.Make(&entry[0])
		requireNoError(states.Apply(entry))
		if runtime.GC(); reference.Value() == nil {
			t.Fatal("the state has a copy of the shares, expected it to share the log entry")
		}
		scheduleCompaction(new(snapshotCounter), states, state.getCursor(), protocol.Cursor{Round: state.bundle.Version, Phase: protocol.PhaseUpload})
		time.Sleep(2 * compactionDelay)
		synctest.Wait()
		if runtime.GC(); reference.Value() != nil {
			t.Error("the log entry is still in memory after the compaction")
		}
		if actual := &state.round.dealings[0]; !bytes.Equal(wire.Marshal(actual), wire.Marshal(&dealing)) {
			t.Error("the compaction has changed the dealing")
		}
		runtime.KeepAlive(states)
	})
}
