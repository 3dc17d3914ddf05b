package keyholder

import (
	"context"
	"io"

	"blindcohort/internal/client"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
)

// dealer sends the member's deal in the background. The upload can be slow, and becomes unnecessary
// as soon as 20 other deals have arrived; the member must be free to review those.
type dealer struct {
	cancel   context.CancelFunc
	done     chan struct{} // nil unless started
	isStored bool          // written before done is closed
}

func (d *dealer) start(ctx context.Context, h *holder) {
	if d.done != nil {
		select {
		case <-d.done:
			d.stop()
		default:
			return
		}
	}
	if d.isStored {
		return
	}
	ctx, d.cancel = context.WithCancel(ctx)
	done, seed := make(chan struct{}), h.state.seed
	d.done = done
	go func() {
		defer close(done)
		// After a failure the coordinator asks other members, or this one again.
		d.isStored = h.sendDeal(ctx, seed) == nil
	}()
}

func (d *dealer) stop() {
	if d.done != nil {
		d.cancel()
		<-d.done
		d.done = nil
	}
}

// sampleSecrets returns the secrets behind a ticket's piece, which the caller must erase.
func sampleSecrets(meter *device.Device, parameters *lattice.Parameters, seed *keyshare.Seed) *keyshare.Secrets {
	secrets := keyshare.SampleSecrets(parameters, seed)
	if meter.EditDealSecrets != nil {
		meter.EditDealSecrets(parameters, secrets)
	}
	return secrets
}

// sendDeal sends the member's deal. The seed and the committee determine it, and both are fixed for
// the round, so sending it again is not a second deal.
func (h *holder) sendDeal(ctx context.Context, seed *keyshare.Seed) error {
	var deal *keyshare.Deal
	err := h.computeWithSecrets(ctx, func() (err error) {
		secrets := sampleSecrets(h.Device, h.session.Parameters, seed)
		defer secrets.Erase()
		deal, err = keyshare.NewDeal(secrets, h.session.HashDealContext(h.index))
		return err
	})
	if err != nil {
		return err
	}
	defer deal.Erase()
	public := protocol.Deal{DealerIndex: h.index, Piece: deal.Piece, Commitment: deal.Commitment}
	public.Signature = h.Keys.Signer.Sign(h.session.HashDeal(&public))
	request := h.newRequest(protocol.KindDeal, wire.Marshal(&public))
	request.AwaitsSignal = true // a refusal must not cost the whole upload
	request.Stream = &client.Stream{
		Size:    protocol.GetSealedSize(h.session.Parameters.DealShareSize()),
		WriteTo: func(ctx context.Context, writer io.Writer) error { return h.writeShares(ctx, writer, deal) },
	}
	connection := h.Client.NewSession(h.coordinator)
	defer connection.Close()
	_, err = connection.Send(ctx, request)
	return err
}

// writeShares writes the encoding of a [protocol.Sealed] with the deal's shares. They would fill half of
// a gateway's memory, so it computes and encrypts one at a time.
func (h *holder) writeShares(ctx context.Context, writer io.Writer, deal *keyshare.Deal) error {
	buffer := wire.Marshal(wire.Func(func(c *wire.Codec) { c.Int(new(lattice.CommitteeSize)) }))
	for memberIndex := range lattice.CommitteeSize {
		err := h.computeWithSecrets(ctx, func() error {
			sealed := h.sealForMember(protocol.KindDeal, memberIndex, deal.EncodeShare(memberIndex))
			buffer = wire.Append(buffer, wire.Func(func(c *wire.Codec) { c.Bytes(&sealed) }))
			return nil
		})
		if err != nil {
			return err
		}
		if _, err := writer.Write(buffer); err != nil {
			return err
		}
		buffer = buffer[:0]
	}
	return nil
}
