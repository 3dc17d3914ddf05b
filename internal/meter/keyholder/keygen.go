package keyholder

import (
	"context"
	"crypto/hpke"
	"fmt"

	"blindcohort/internal/client"
	"blindcohort/internal/crypto/lattice/keyshare"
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

// hashDealContext returns what a deal's shares and proof are bound to.
func (h *holder) hashDealContext(dealerIndex int) wire.Digest {
	return h.session.HashSender("deal-context", dealerIndex)
}

// sendDeal sends the member's deal. The seed and the committee determine it, and both are fixed for
// the round, so sending it again is not a second deal.
func (h *holder) sendDeal(ctx context.Context, seed *keyshare.Seed) error {
	var request client.Request
	err := h.computeWithSecrets(ctx, func() error {
		dealing := h.buildDealing(seed)
		request = h.newRequest(protocol.KindDeal, wire.Append(make([]byte, 0, h.session.GetDealingSize()), &dealing))
		return nil
	})
	if err != nil {
		return err
	}
	request.AwaitsSignal = true // a refusal must not cost the whole upload
	connection := h.Client.NewSession(h.coordinator)
	defer connection.Close()
	_, err = connection.Send(ctx, request)
	return err
}

func (h *holder) buildDealing(seed *keyshare.Seed) protocol.Dealing {
	parameters := h.session.Parameters
	shares := keyshare.NewDeal(parameters, *seed, h.hashDealContext(h.index))
	defer eraseAll(shares.Shares)
	dealing := protocol.Dealing{
		Deal:   protocol.Deal{DealerIndex: h.index, Piece: keyshare.NewPiece(parameters, *seed), Commitment: shares.Commitment},
		Shares: h.sealForMembers(protocol.KindDeal, func(memberIndex int) []byte { return shares.Shares[memberIndex] }),
	}
	dealing.Deal.Signature = h.Keys.Signer.Sign(h.session.HashDeal(&dealing.Deal))
	return dealing
}

// reviewDeals obtains this member's share of the proposed key, unless it has it, and reports the
// result while the coordinator is collecting reviews.
func (h *holder) reviewDeals(ctx context.Context, progress *protocol.Progress) error {
	if h.reviewed == progress.Certificate {
		return nil
	}
	review := protocol.Review{Certificate: progress.Certificate}
	if h.state.certificate != progress.Certificate {
		var inbox protocol.DealInbox
		revision := wire.Marshal(wire.Func(func(c *wire.Codec) { wire.Uint64(c, &progress.Revision) }))
		if err := h.connection.Fetch(ctx, h.newRequest(protocol.KindFetchDeals, revision), &inbox); err != nil {
			return err
		}
		err := h.computeWithSecrets(ctx, func() (err error) {
			review, err = h.combineDeals(inbox)
			return err
		})
		if err != nil {
			return err
		}
	}
	h.reviewed = review.Certificate
	if progress.Phase != protocol.PhaseReview {
		return nil
	}
	return h.send(ctx, protocol.KindReview, &review)
}

// combineDeals verifies the deals and, if all of this member's shares are valid, stores their sum.
func (h *holder) combineDeals(inbox protocol.DealInbox) (protocol.Review, error) {
	var review protocol.Review
	deals := make([]*protocol.Deal, len(inbox))
	for index := range inbox {
		deals[index] = &inbox[index].Deal
		if err := h.session.VerifyDeal(deals[index]); err != nil {
			return review, fmt.Errorf("the coordinator relayed an invalid deal: %w", err)
		}
	}
	key, err := h.session.NewRoundKey(deals)
	if err != nil {
		return review, err
	}
	review.Certificate = h.session.HashCertificate(&key.Certificate)

	decryptionKey, err := deriveDecryptionKey(h.state.seed)
	if err != nil {
		return review, err
	}
	shares := make([][]byte, len(inbox))
	defer eraseAll(shares)
	for index := range inbox {
		if shares[index], err = h.openShare(decryptionKey, &inbox[index]); err != nil {
			review.InvalidDealers = append(review.InvalidDealers, deals[index].DealerIndex)
		}
	}
	if len(review.InvalidDealers) > 0 {
		return review, nil
	}
	keyShare, err := keyshare.Combine(h.session.Parameters, shares)
	if err != nil {
		return review, err
	}
	defer keyShare.Erase()
	return review, h.state.setKeyShare(review.Certificate, keyShare.Marshal())
}

func eraseAll(secrets [][]byte) {
	for _, value := range secrets {
		clear(value)
	}
}

func (h *holder) openShare(key hpke.PrivateKey, dealing *protocol.Dealing) ([]byte, error) {
	deal := &dealing.Deal
	if len(dealing.Shares) != 1 {
		return nil, fmt.Errorf("deal of member %d has %d shares, expected 1", deal.DealerIndex, len(dealing.Shares))
	}
	share, err := h.openFromMember(key, protocol.KindDeal, deal.DealerIndex, dealing.Shares[0])
	if err != nil {
		return nil, err
	}
	return share, keyshare.VerifyShare(h.session.Parameters, h.hashDealContext(deal.DealerIndex), deal.Commitment, h.index, share)
}

// signCertificate signs the certificate that this member derived from the deals itself.
func (h *holder) signCertificate(ctx context.Context) error {
	if h.hasSigned {
		return nil
	}
	if err := h.state.Decide(DecisionCertificate, h.state.certificate); err != nil {
		return err
	}
	h.hasSigned = true
	return h.send(ctx, protocol.KindCertify, new(h.Keys.Signer.Sign(h.state.certificate)))
}
