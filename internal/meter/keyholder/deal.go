package keyholder

import (
	"context"
	"io"
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/wire"
)

// sampleSecrets returns the secrets behind a ticket's piece, which the caller must erase.
func sampleSecrets(meter *device.Device, parameters *lattice.Parameters, seed *keyshare.Seed) *keyshare.Secrets {
	secrets := keyshare.SampleSecrets(parameters, seed)
	if meter.EditDealSecrets != nil {
		meter.EditDealSecrets(parameters, secrets)
	}
	return secrets
}

// computeDeal returns the member's deal, which the caller must erase, and keeps its public part. The seed
// and the members determine it, and both are fixed for the round, so computing it again is not a second deal.
func (h *holder) computeDeal(ctx context.Context) (deal *dealPair, err error) {
	err = h.computeWithSecrets(ctx, func() error {
		secrets := sampleSecrets(h.Device, h.membership.HeaderParameters, h.state.seed)
		defer secrets.Erase()
		latticeDeal, err := keyshare.NewDeal(secrets, h.membership.HashDealContext(h.MemberIndex))
		if err != nil {
			return err
		}
		deal = &dealPair{latticeDeal, newCountDeal(h.round, h.state.seed)}
		piece := slices.Concat(latticeDeal.Piece, deal.counts.ComputeCommitment())
		h.deal = &protocol.Deal{DealerIndex: h.MemberIndex, Piece: piece, Commitment: latticeDeal.Commitment}
		return nil
	})
	return deal, err
}

// sendShares sends the encrypted shares without the piece and the commitment. Those of 19 members are
// uniform, so they say nothing about the key.
func (h *holder) sendShares(ctx context.Context) error {
	deal, err := h.computeDeal(ctx)
	if err != nil {
		return err
	}
	defer deal.erase()
	return h.sendDealerRequest(ctx, h.appendShares(h.newRequest(protocol.KindShares, nil), deal))
}

// sendDeal reveals the piece and the commitment, under a signature that covers the roster.
func (h *holder) sendDeal(ctx context.Context, progress *protocol.Progress) error {
	hasShares := progress.HasSharesOf(h.MemberIndex)
	var deal *dealPair
	if h.deal == nil || !hasShares {
		var err error
		if deal, err = h.computeDeal(ctx); err != nil {
			return err
		}
		defer deal.erase()
	}
	public := *h.deal
	public.Signature = h.Keys.Signer.Sign(h.committeeContext.HashDeal(&public))
	request := h.newRequest(protocol.KindDeal, wire.Marshal(&public))
	if !hasShares {
		return h.sendDealerRequest(ctx, h.appendShares(request, deal))
	}
	request.Body = append(request.Body, wire.Marshal(new(protocol.Sealed)))
	return h.sendDealerRequest(ctx, request)
}

func (h *holder) appendShares(request client.Request, deal *dealPair) client.Request {
	request.AwaitsSignal = true // a refusal must not cost the whole upload
	request.Stream = &client.Stream{
		Size:    h.membership.GetSharesSize(),
		WriteTo: func(ctx context.Context, writer io.Writer) error { return h.writeShares(ctx, writer, deal) },
	}
	return request
}

// sendDealerRequest also succeeds if the deal has been discarded, since the member must not send it again.
func (h *holder) sendDealerRequest(ctx context.Context, request client.Request) error {
	connection := h.connection
	if request.Stream != nil { // the member polls meanwhile
		connection = h.Client.NewSession(h.coordinator)
		defer connection.Close()
		h.selectReplica(connection) // the replicas get equal numbers of sets
	}
	if _, err := connection.Send(ctx, request); protocol.GetCode(err) != protocol.Conflict {
		return err
	}
	return nil
}

// writeShares writes the encoding of a [protocol.Sealed] with the deal's shares. They would fill half of
// a gateway's memory, so it computes, encrypts and writes one at a time.
func (h *holder) writeShares(ctx context.Context, writer io.Writer, deal *dealPair) error {
	buffer := wire.Marshal(wire.Func(func(c *wire.Codec) { c.Int(new(lattice.CommitteeSize)) }))
	for memberIndex := range lattice.CommitteeSize {
		err := h.computeWithSecrets(ctx, func() error {
			plaintext := deal.encodeShare(memberIndex)
			defer clear(plaintext)
			sealed := h.sealForMember(protocol.KindDeal, memberIndex, plaintext)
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
