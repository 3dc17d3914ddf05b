package keyholder

import (
	"context"
	"fmt"
	"time"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// Receipts wait until [protocol.CheckpointQuorum] members have stored the ID of a checkpoint with their uploads. A member
// presents its stored ID for the next one, and for the tally. A coordinator that has lost that checkpoint serves neither.

const checkpointName = "key-holder-checkpoint"

// checkpointRecord is stored apart from the secrets, like [ageRecord].
type checkpointRecord struct {
	round protocol.RoundID
	id    protocol.CheckpointID
}

func (r *checkpointRecord) Code(c *wire.Codec) {
	r.round.Code(c)
	r.id.Code(c)
}

// loadCheckpointID fails if the record that [State.Begin] has created is lost, because any acknowledgment may be lost with it.
func (h *holder) loadCheckpointID() (protocol.CheckpointID, error) {
	var record checkpointRecord
	if _, err := store.Load(h.Store, checkpointName, &record); err != nil {
		return protocol.CheckpointID{}, err
	}
	if record.round != h.round.ID {
		return protocol.CheckpointID{}, fmt.Errorf("meter state %q has no record of round %v", checkpointName, h.round.ID)
	}
	return record.id, nil
}

// startCheckpoints runs [holder.followCheckpoints] in the background if receipts may wait for it, and passes its error to
// fail. A member that has accepted a manifest acknowledges no further checkpoint, because the manifest may lack its uploads.
func (h *holder) startCheckpoints(ctx context.Context, fail context.CancelCauseFunc) {
	hasManifest := h.manifest != nil || h.state.decisions[DecisionEndorsement] != wire.Digest{}
	if phase := h.progress.Phase; h.cancelCheckpoints != nil || h.committeeContext == nil || hasManifest || phase < protocol.PhaseUpload || phase >= protocol.PhaseEndorse {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	h.cancelCheckpoints = func() { cancel(); <-done }
	go func() {
		defer close(done)
		if err := h.followCheckpoints(ctx); ctx.Err() == nil && protocol.GetCode(err) != protocol.Closed {
			fail(err)
		}
	}()
}

// stopCheckpoints returns once the stored ID no longer changes.
func (h *holder) stopCheckpoints() {
	if h.cancelCheckpoints != nil {
		h.cancelCheckpoints()
		h.cancelCheckpoints = nil
	}
}

// followCheckpoints stores each ID that the coordinator sends, until an error. The next request is the acknowledgment.
func (h *holder) followCheckpoints(ctx context.Context) error {
	connection := h.Client.NewSession(h.coordinator)
	defer connection.Close()
	stored, err := h.loadCheckpointID()
	if err != nil {
		return err
	}
	for dueTime := (time.Time{}); ; {
		var next protocol.CheckpointID
		request := h.newRequest(protocol.KindCheckpoint, wire.Marshal(&stored))
		if err := connection.Poll(ctx, request, &next, func() bool { return next.Sequence > stored.Sequence }); err != nil {
			return err
		}
		if err := ctxtime.Sleep(ctx, time.Until(dueTime)); err != nil {
			return err
		}
		// Half an interval of tolerance lets the member keep the coordinator's period, although each answer has another delay.
		if earliest := time.Now().Add(-protocol.CheckpointInterval / 2); dueTime.Before(earliest) {
			dueTime = earliest
		}
		stored, dueTime = next, dueTime.Add(protocol.CheckpointInterval)
		if err := store.Save(h.Store, checkpointName, &checkpointRecord{h.round.ID, stored}); err != nil {
			return err
		}
	}
}

// fetchTally returns a tally that has the uploads of every checkpoint that the member has acknowledged.
func (h *holder) fetchTally(ctx context.Context, tally *protocol.Tally) error {
	h.stopCheckpoints()
	stored, err := h.loadCheckpointID()
	if err != nil {
		return err
	}
	return h.connection.Fetch(ctx, h.newRequest(protocol.KindFetchTally, wire.Marshal(&stored)), tally)
}
