package shard

import (
	"context"
	"errors"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
)

// A proposal waits through a short election. If the replica stops serving instead, its meters leave at once, since it may be
// the only one without a leader. It keeps their batch, and proposes it again. Once the shard has a leader, their next record
// then gets a receipt from any replica, and they do not send their ciphertexts again.

const (
	// maxRetainedBatchCount bounds the memory. A replica admits no upload while it does not serve.
	maxRetainedBatchCount = 32
	// reproposalInterval is short against a meter's backoff. A replica that does not serve refuses a proposal without sending it.
	reproposalInterval = 50 * time.Millisecond
)

type retainedBatch struct {
	command *addBatch
	sum     []byte
}

// proposeOrRetain returns the verdict of the batch's first proposal.
func (s *Service) proposeOrRetain(ctx context.Context, batch retainedBatch) error {
	err := s.propose(ctx, batch.command, batch.sum)
	if isLogFailure(err) {
		select {
		case s.retainedBatches <- batch:
		default:
		}
	}
	return err
}

func isLogFailure(err error) bool {
	return err != nil && !protocol.IsFinal(err) && !errors.Is(err, errCorruptedBatch)
}

// proposeRetainedBatches runs until ctx is done. It drops a batch that could have no effect.
func (s *Service) proposeRetainedBatches(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case batch := <-s.retainedBatches:
			for ctxtime.Sleep(ctx, reproposalInterval) == nil && s.machine.Read(batch.command.checkRecords) == nil &&
				isLogFailure(s.propose(ctx, batch.command, batch.sum)) {
			}
		}
	}
}
