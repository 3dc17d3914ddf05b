package coordinator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/machine"
)

const correctTotal, flippedBit = 5, 64

// faultyCrypto passes a one-byte sum through to the total, and flips a bit of the result of one call.
type faultyCrypto struct {
	placeholderCrypto
	callCount, faultyCallNumber int
}

func (c *faultyCrypto) copyValue(value byte) byte {
	if c.callCount++; c.callCount == c.faultyCallNumber {
		return value ^ flippedBit
	}
	return value
}

func (c *faultyCrypto) addSums(_ *roundState, sums []*control.Sum) (*control.Sum, error) {
	return &control.Sum{ContributorCount: fleetSize, Ciphertext: []byte{c.copyValue(sums[0].Ciphertext[0])}}, nil
}

func (c *faultyCrypto) decodeTotals(r *roundState, verdict *protocol.Verdict, shares map[int][]byte) (control.Totals, error) {
	totals, err := c.placeholderCrypto.decodeTotals(r, verdict, shares)
	totals[0].Values[0] = int32(c.copyValue(r.sum.Ciphertext[0]))
	return totals, err
}

// publishSealedRound lets a driver add and decode correctTotal, and returns the published total. In between, it
// passes the leader's state to corruptState.
func publishSealedRound(t *testing.T, f *operatorFixture, faultyCallNumber int, corruptState func(*State)) int32 {
	f.runPlanner(&observations{now: time.Now(), shards: shardTotals{unavailable: []string{"shard-0"}}})
	f.openRound()
	leader := f.service.driver.Load()
	leader.planner.crypto = &faultyCrypto{faultyCallNumber: faultyCallNumber}
	runPhase := func(phase protocol.Phase, prepareRound func(*roundState)) {
		requireNoError(machine.Query(f.service.machine, func(s *State) error {
			s.round.phase = phase
			prepareRound(&s.round)
			f.service.publishState(s)
			return nil
		}))
		for stepCount := 0; f.service.getState().round.phase == phase; stepCount++ {
			observed := &observations{now: time.Now(), hasComparedShard: true, sums: []*control.Sum{{Ciphertext: []byte{correctTotal}}}}
			next := leader.planner.chooseTransition(f.service.getState(), observed)
			if next.command == nil || stepCount == 10 {
				t.Fatalf("phase %v waits for %q after %d steps", phase, next.waitingFor, stepCount)
			}
			leader.commit(t.Context(), next.command, 0)
		}
	}
	runPhase(protocol.PhaseSeal, func(r *roundState) {
		r.committeeContext, r.key, r.tally = newPhaseState(r.phase).round.committeeContext, new(protocol.RoundKey), new(protocol.Tally)
		r.checkpoints = []shardCheckpoint{{Checkpoint: control.Checkpoint{Phase: protocol.PhaseSeal}}}
	})
	runPhase(protocol.PhaseDecrypt, func(r *roundState) {
		corruptState(f.service.getState())
		for index := range lattice.AgreementQuorum {
			r.members[index].release = &protocol.Release{Verdict: protocol.Verdict{Passed: []bool{true}}}
		}
	})
	return f.service.getState().totals[0].Values[0]
}

func TestFaultInOneComputationDoesNotChangeTheTotal(t *testing.T) {
	for faultyCallNumber := range 5 {
		f, _ := newTrainedFixture(t)
		if total := publishSealedRound(t, f, faultyCallNumber, func(*State) {}); total != correctTotal {
			t.Errorf("the total is %d after a fault in call %d, expected %d", total, faultyCallNumber, correctTotal)
		}
	}
}

func expectCorruptionPanic(t *testing.T, name string, call func()) {
	t.Helper()
	defer func() {
		if cause := recover(); !strings.Contains(fmt.Sprint(cause), "corrupted in memory") {
			t.Errorf("%s: the panic is %v, expected one for the corrupted state", name, cause)
		}
	}()
	call()
}

func corruptOptimizer(s *State) {
	*s.optimizer = *optimizer.NewState(s.task.Policy.Recipe, [32]byte{1}, nil)
}

// Both computations read the leader's copy of the replicated state.
func TestFaultInTheLeadersStateIsNeverPublished(t *testing.T) {
	for name, corruptState := range map[string]func(*State){
		"sum":       func(s *State) { s.round.sum.Ciphertext[0] ^= flippedBit },
		"optimizer": corruptOptimizer,
		"task":      func(s *State) { s.task.Policy.NoiseMultiplier *= 2 },
	} {
		f, _ := newTrainedFixture(t)
		expectCorruptionPanic(t, name, func() {
			publishSealedRound(t, f, 0, func(s *State) { corruptState(s); f.firstEntry.Store(nil) })
		})
		if f.firstEntry.Load() != nil {
			t.Errorf("%s: the leader has proposed a command after the fault", name)
		}
	}
}

func TestFaultInTheStateReachesNoSnapshotAndNoLaterDigest(t *testing.T) {
	for name, corruptState := range map[string]func(*State){"optimizer": corruptOptimizer, "bundle": func(s *State) { s.bundle.Models[9] ^= flippedBit }} {
		f, _ := newTrainedFixture(t)
		corruptState(f.service.getState())
		expectCorruptionPanic(t, name+" in a snapshot", func() { f.service.machine.Snapshot() })
		expectCorruptionPanic(t, name+" in a backup", func() { _ = f.service.serveBackup(t.Context(), nil, f.service.getState()) })
		expectCorruptionPanic(t, name+" at the next round", func() { f.openRound() })
	}
}
