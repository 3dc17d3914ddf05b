package coordinator

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/httpapi"
	"blindcohort/internal/server/machine"
)

// faultyRequest is an [operatorRequest] that runs nextFault, once, before any digest.
type faultyRequest struct{ operatorRequest }

var nextFault func(*State)

func runNextFault(s *State) {
	if fault := nextFault; fault != nil {
		nextFault = nil
		fault(s)
	}
}

func (f *faultyRequest) Apply(s *State, entry []byte) error {
	defer runNextFault(s)
	return f.operatorRequest.Apply(s, entry)
}

func TestFaultDuringApplyIsNeverPublished(t *testing.T) {
	for name, fault := range map[string]func(*State){
		"optimizer": corruptOptimizer,
		"models":    func(s *State) { s.bundle.Models[9] ^= flippedBit },
		"step":      func(s *State) { s.bundle.Step ^= 2 },
		"task":      func(s *State) { s.task.Policy.NoiseMultiplier *= 2 },
	} {
		f, _ := newTrainedFixture(t)
		requireNoError(f.queueChange(control.TaskChange{Task: f.signTask(2)}))
		publication, err := f.service.getState().preparePublication()
		requireNoError(err)
		definition, changeCount := newDefinition(f.authority.GetTrust().GetKey()), 0
		definition.Commands = append(definition.Commands, new(faultyRequest))
		faulty := machine.New(definition, func(*State) { changeCount++ })
		requireNoError(faulty.Restore(f.service.machine.Snapshot()))
		nextFault = fault
		expectCorruptionPanic(t, name, func() {
			_ = faulty.Apply(append(faulty.Encode(&faultyRequest{operatorRequest{1}}), faulty.Encode(publication)...))
		})
		if changeCount != 1 {
			t.Errorf("%s: %d states were published, expected only the restored one", name, changeCount)
		}
	}
}

func TestFaultDuringRestoreIsNeverPublished(t *testing.T) {
	f, _ := newTrainedFixture(t)
	definition := newDefinition(f.authority.GetTrust().GetKey())
	definition.OldSnapshotDecoders[0] = func(s *State, c *wire.Codec) { s.Code(c); runNextFault(s) }
	snapshot := f.service.machine.Snapshot()
	snapshot[0], nextFault = 1, corruptOptimizer
	expectCorruptionPanic(t, "restore", func() {
		_ = machine.New(definition, func(*State) { t.Error("the corrupted state is published") }).Restore(snapshot)
	})
}

func TestFaultInTheCachedParametersDecodesNoTotal(t *testing.T) {
	r := &newPhaseState(protocol.PhaseDecrypt).round
	slotCount := r.committeeContext.Parameters.GetSpec().SlotCount
	verdict := &protocol.Verdict{Passed: make([]bool, slotCount), Counts: make([]int64, slotCount)}
	_, err := latticeCrypto{}.decodeTotals(r, verdict, nil)
	requireNoError(err)
	spec := r.committeeContext.Parameters.GetSpec()
	spec.Dimension *= 4
	r.committeeContext.Parameters, err = lattice.Derive(spec)
	requireNoError(err)
	expectCorruptionPanic(t, "clip norm", func() { _, _ = latticeCrypto{}.decodeTotals(r, verdict, nil) })
}

func TestCorruptedBundleIsSentToNoShard(t *testing.T) {
	for _, isCorrupted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var hasDialed atomic.Bool
			peers := control.NewClient(new(tls.Config), func(context.Context, string) (net.Conn, error) {
				hasDialed.Store(true)
				return nil, net.ErrClosed
			})
			defer peers.Close()
			leader := control.MemberStatus{ReplicaStatus: control.ReplicaStatus{IsServing: true, IsLeader: true}, PeerAddress: "shard.invalid:1"}
			name, group := control.FormatShardGroup(0), &monitoredGroup{
				replicas: []monitoredReplica{{status: leader, paths: newPathSelector(replicaPath{Group: peers.NewGroup(leader.PeerAddress)})}},
			}
			m := &monitor{peers: peers, publisher: httpapi.NewDirectivePublisher(), groups: map[string]*monitoredGroup{name: group}}
			directive := &control.Directive{Announcement: protocol.Announcement{Cursor: protocol.Cursor{Round: 1}}, Bundle: []byte("models")}
			if m.publisher.Publish(directive); isCorrupted {
				directive.Bundle[0] ^= flippedBit
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if m.sendDirectives(ctx, name, group); hasDialed.Load() == isCorrupted {
				t.Errorf("hasDialed is %t with isCorrupted %t", hasDialed.Load(), isCorrupted)
			}
		})
	}
}
