package shard_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"blindcohort/internal/client"
	"blindcohort/internal/control"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
)

func (r *uploadRound) expectNoSnapshot(replicaIndex int) {
	r.t.Helper()
	defer func() {
		if cause := recover(); !strings.Contains(fmt.Sprint(cause), "corrupted in memory") {
			r.t.Errorf("the snapshot's panic is %v, expected one for the corrupted state", cause)
		}
	}()
	r.GetService(replicaIndex).GetStateMachine().Snapshot()
}

// A replica that installed the snapshot would agree with its sender on the wrong sum, and two are a majority.
func TestCorruptedSumReachesNoSnapshot(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.check(r.startUpload(r.meter, 0)())
		r.GetService(1).CorruptSum()
		r.check(r.startUpload(r.other, 0)())
		r.expectNoSnapshot(1)
		r.RestartReplica(1)
		r.check(r.GetService(2).GetStateMachine().Restore(r.GetService(1).GetStateMachine().Snapshot()))
		r.expectSealedSum(r.meter, r.other)
	})
}

// encodeDirective returns the next directive, with bundle.
func (r *uploadRound) encodeDirective(bundle []byte) []byte {
	current, _ := r.GetService(0).GetBoard().GetDirective()
	next := *current
	next.Revision, next.Bundle = next.Revision+1, bundle
	return wire.Marshal(&next)
}

func (r *uploadRound) sendDirective(encoded []byte) {
	_, err := r.SendRequest(0, client.Request{Route: control.RouteDirective, Body: [][]byte{encoded}})
	r.check(err)
}

func TestCorruptedBundleReachesNoSnapshot(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.sendDirective(r.encodeDirective([]byte("models")))
		directive, _ := r.GetService(1).GetBoard().GetDirective()
		directive.Bundle[0] ^= 1
		r.expectNoSnapshot(1)
	})
}

// A directive has no digest of its bundle, so TLS protects it only between the two servers' buffers.
func TestKnownIssueBundleCorruptedInATransferBufferIsServed(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		encoded := r.encodeDirective([]byte("models"))
		encoded[bytes.Index(encoded, []byte("models"))] ^= 1
		r.sendDirective(encoded)
		bundle, err := r.SendRequest(1, client.Request{Route: protocol.RouteBundle, Arguments: []any{r.round.ID - 1}})
		if string(bundle) != "lodels" {
			t.Errorf("the bundle is %q with error %v, expected the corrupted one", bundle, err)
		}
	})
}
