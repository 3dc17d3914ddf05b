package meter

import (
	"context"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

// journal/bugs/turns-withdrew-from-idle-segments.md has the measurements of these constants.
const (
	// A turn whose upload does not fit probes again after probeRetryDelay, unless its rate would have to rise by more than maxRateIncrease.
	probeRetryDelay, maxRateIncrease = 45 * time.Second, 3
	// Even the shortest round trip may have been queued, so at most maxRoundTripTime and a probe's duration over roundTripDivisor count as one.
	// An upload of 20 probes is then underestimated by at most 40 s, the reserve of a window of 8 minutes.
	maxRoundTripTime, roundTripDivisor = 2 * time.Second, 3
)

// checkUploadFits reports whether the meter may charge its budget, and updates offer. The uploads must still be open, with time for
// uploadSize bytes. Only the link and the server decide that, never the readings or the group.
//
// The estimate assumes no gain from turns that end meanwhile. With equal shares, a turn that fits then implies that all earlier ones still fit.
// A turn that does not fit waits for such a gain, and measures it.
func (p *participation) checkUploadFits(ctx context.Context, offer *keyOffer, keySize, uploadSize int) (bool, error) {
	keyTime, uploadTime := p.device.Client.EstimateTransferTime(keySize), p.device.Client.EstimateTransferTime(uploadSize)
	fitsWindow := func() bool { return uploadTime <= time.Until(offer.deadline) }

	// An outage during the download has extended the phase. The phase may also have ended during a slow one.
	var err error
	if !fitsWindow() || keyTime > protocol.SilenceTimeout && !p.checkIn.TakesTurn {
		_, err = p.sendUploadProbe(ctx, offer, 0)
	}
	if err == nil && !p.checkIn.TakesTurn && p.ledger.getUplink(p.round.ID).awaitsProbe() {
		if hasRecovered, err := p.checkLinkRecovery(ctx, offer, uploadSize); !hasRecovered {
			return false, ignoreMissedPhase(err)
		}
	}
	// Earlier turns fill the uplink of a segment, and leave its downlink idle if the directions have separate channels.
	if err == nil && fitsWindow() && p.checkIn.TakesTurn {
		uploadTime, err = p.measureUploadTime(ctx, offer, uploadSize)
	}
	for err == nil && !fitsWindow() && p.checkIn.TakesTurn && uploadTime/maxRateIncrease <= time.Until(offer.deadline)-probeRetryDelay {
		if err = p.waitForTurn(ctx, probeRetryDelay); err == nil {
			_, err = p.sendUploadProbe(ctx, offer, 0) // the measurement must not include the handshakes
		}
		if err == nil {
			uploadTime, err = p.measureUploadTime(ctx, offer, uploadSize)
		}
	}
	offer.byteTime = uploadTime / time.Duration(uploadSize)
	return err == nil && fitsWindow(), ignoreMissedPhase(err)
}

// checkLinkRecovery probes a link whose last uploads were interrupted. A very slow link causes that too, so the upload must take
// less than minUplinkTime. Otherwise it postpones the next probe.
func (p *participation) checkLinkRecovery(ctx context.Context, offer *keyOffer, uploadSize int) (bool, error) {
	uploadTime, err := p.measureUploadTime(ctx, offer, uploadSize)
	if err == nil && uploadTime < minUplinkTime {
		return true, nil
	} else if err != nil && protocol.GetCode(err) != protocol.Closed { // A phase can end during the probe of a slow link.
		return false, err
	}
	ledger := p.ledger
	ledger.Uplink = &Uplink{StartUnix: ledger.Uplink.StartUnix, PhaseTime: probeDelayFactor * ledger.Uplink.getAge()}
	return false, p.saveLedger(ledger)
}

// measureUploadTime returns the time of uploadSize bytes at the rate of a probe. The probe's round trip does not grow with the size.
func (p *participation) measureUploadTime(ctx context.Context, offer *keyOffer, uploadSize int) (time.Duration, error) {
	probeTime, err := p.sendUploadProbe(ctx, offer, protocol.MaxProbeSize)
	roundTripTime := min(p.device.Client.GetMinRoundTripTime(), maxRoundTripTime, probeTime/roundTripDivisor)
	return (probeTime - roundTripTime) / protocol.MaxProbeSize * time.Duration(uploadSize), err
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
