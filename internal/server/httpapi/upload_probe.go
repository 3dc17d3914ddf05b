package httpapi

import (
	"context"

	"blindcohort/internal/protocol"
)

// serveUploadProbe lets a meter that has the round key measure its uplink, and learn whether the uploads are still open, before its charge.
func (b *DirectivePublisher) serveUploadProbe(ctx context.Context, call *Call) error {
	uploading := protocol.Cursor{Round: call.GetRound(), Phase: protocol.PhaseUpload}
	if _, err := call.ReadAll(ctx, protocol.MaxProbeSize); err != nil {
		return err
	}
	call.SetTarget(uploading)
	return b.prepareRoundKey(ctx, call, uploading)
}
