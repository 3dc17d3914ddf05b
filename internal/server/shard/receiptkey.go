package shard

import (
	"context"

	"blindcohort/internal/protocol"
	"blindcohort/internal/server/httpapi"
)

// checkReceiptKey refuses a step toward an upload whose receipt the meter could not verify under the round's task.
func (s *Service) checkReceiptKey(current roundParameters) error {
	if s.receiptSigner.PublicKey() != current.round.Task.Policy.ReceiptKey {
		return protocol.Errorf(protocol.Unavailable, "this replica lacks the receipt key of task %d", current.round.ID.Sequence())
	}
	return nil
}

// requireReceiptKey guards the handler of the round key, which is a meter's last request before its charge. The replica
// may have restarted with another receipt key since the check-in.
func (s *Service) requireReceiptKey(serveRoundKey httpapi.Handler) httpapi.Handler {
	return func(ctx context.Context, call *httpapi.Call) error {
		uploading := protocol.Cursor{Round: call.GetRound(), Phase: protocol.PhaseUpload}
		if call.Err() != nil {
			return call.Err()
		}
		current, err := s.getRoundParameters(ctx, uploading)
		if err != nil {
			return err
		}
		directive, _ := s.publisher.GetDirective()
		if err := s.checkReceiptKey(current); err != nil && !uploading.IsBefore(directive.Announcement.Cursor) {
			return err
		}
		return serveRoundKey(ctx, call)
	}
}
