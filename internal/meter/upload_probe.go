package meter

import (
	"context"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

// checkUploadFits reports whether the meter may charge its budget, and updates offer. The uploads must still be open, with time for
// uploadSize bytes. Only the link and the server decide that, never the readings or the group.
//
// The estimate assumes no gain from turns that end meanwhile. With equal shares, a turn that fits then implies that all earlier ones still fit.
func (p *participation) checkUploadFits(ctx context.Context, offer *keyOffer, keySize, uploadSize int) (bool, error) {
	keyTime, uploadTime := p.device.Client.EstimateTransferTime(keySize), p.device.Client.EstimateTransferTime(uploadSize)
	fitsWindow := func() bool { return uploadTime <= time.Until(offer.deadline) }

	// An outage during the download has extended the phase. The phase may also have ended during a slow one.
	var err error
	if !fitsWindow() || keyTime > protocol.SilenceTimeout && !p.checkIn.TakesTurn {
		_, err = p.sendUploadProbe(ctx, offer, 0)
	}
	// Earlier turns fill the uplink of a segment, and leave its downlink idle if the directions have separate channels.
	if err == nil && fitsWindow() && p.checkIn.TakesTurn {
		var probeTime time.Duration
		probeTime, err = p.sendUploadProbe(ctx, offer, protocol.MaxProbeSize)
		uploadTime = probeTime / protocol.MaxProbeSize * time.Duration(uploadSize)
	}
	offer.byteTime = uploadTime / time.Duration(uploadSize)
	return err == nil && fitsWindow(), ignoreMissedPhase(err)
}

// sendUploadProbe sends size bytes, and returns the duration of the attempt that was answered. It copies the answer's headers to offer.
func (p *participation) sendUploadProbe(ctx context.Context, offer *keyOffer, size int) (probeTime time.Duration, err error) {
	// The request has no OnIdle, whose duration can depend on the readings.
	request := client.Request{Route: protocol.RouteUploadProbe, Arguments: []any{p.round.ID}, Body: [][]byte{make([]byte, size)}, Allowance: p.allowance}
	onIdle := newStallHandler(p.getIdleHandler())
	err = p.retryDuringOutage(ctx, protocol.PhaseUpload, func() error {
		return p.shard.Retry(ctx, func() error {
			start := time.Now()
			response, err := p.shard.Try(ctx, request)
			probeTime, offer.deadline, offer.nonce = time.Since(start), response.UploadDeadline, response.ReplicaNonce
			return err
		}, onIdle)
	})
	return probeTime, err
}
