package shard

import (
	"context"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// checkReceiptKey refuses a step toward an upload whose receipt the meter could not verify under the round's task.
func (s *Service) checkReceiptKey(current roundParameters) error {
	if s.receiptSigner.GetPublicKey() != current.round.Task.Policy.ReceiptKey {
		return protocol.Errorf(protocol.Unavailable, "this replica lacks the receipt key of task %d", current.round.ID.GetSequence())
	}
	return nil
}

// getReplicaNonce accompanies the round key, which is a meter's last request before its charge. The replica
// may have restarted with another receipt key since the check-in.
func (s *Service) getReplicaNonce(ctx context.Context, uploading protocol.Cursor) (wire.Digest, error) {
	current, err := s.getRoundParameters(ctx, uploading)
	if err == nil {
		err = s.checkReceiptKey(current)
	}
	return s.attempts.getNonce(), err
}
