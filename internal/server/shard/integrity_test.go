package shard_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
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
	current, _ := r.GetService(0).GetPublisher().GetDirective()
	next := *current
	next.Revision, next.Bundle, next.Announcement.BundleDigest = next.Revision+1, bundle, protocol.HashEncodedBundle(bundle)
	return wire.Marshal(&next)
}

func (r *uploadRound) sendDirective(encoded []byte) {
	_, err := r.SendRequest(0, client.Request{Route: control.RouteDirective, Body: [][]byte{encoded}})
	r.check(err)
}

func TestCorruptedBundleReachesNoSnapshot(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.sendDirective(r.encodeDirective([]byte("models")))
		directive, _ := r.GetService(1).GetPublisher().GetDirective()
		directive.Bundle[0] ^= 1
		r.expectNoSnapshot(1)
	})
}

// TLS protects a directive only between the two servers' buffers.
func TestBundleCorruptedInATransferBufferIsRefused(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		encoded, entryCount := r.encodeDirective([]byte("models")), len(r.GetEntries())
		corrupted := bytes.Replace(encoded, []byte("models"), []byte("lodels"), 1)
		_, err := r.SendRequest(0, client.Request{Route: control.RouteDirective, Body: [][]byte{corrupted}})
		if addedCount := len(r.GetEntries()) - entryCount; protocol.GetCode(err) != protocol.Unavailable || addedCount != 0 {
			t.Errorf("error = %v with %d new log entries, expected a refusal that the coordinator retries", err, addedCount)
		}
		r.sendDirective(encoded)
		r.check(r.GetService(2).GetStateMachine().Restore(r.GetService(1).GetStateMachine().Snapshot()))
		for replicaIndex := range 3 {
			bundle, err := r.SendRequest(replicaIndex, client.Request{Route: protocol.RouteBundle, Arguments: []any{r.round.ID - 1}})
			if directive, _ := r.GetService(replicaIndex).GetPublisher().GetDirective(); string(bundle) != "models" || !directive.HasAnnouncedBundle() {
				t.Errorf("replica %d serves %q with error %v, expected the intact bundle and its digest", replicaIndex, bundle, err)
			}
		}
	})
}
