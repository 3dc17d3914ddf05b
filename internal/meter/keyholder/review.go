package keyholder

import (
	"context"
	"fmt"

	"blindcohort/internal/crypto/counts/countkey"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// reviewDeals obtains this member's share of the proposed key, unless it has it. It reports the result in any
// phase: a complaint makes the dealer known, and an acceptance lets the coordinator drop the member's shares.
func (h *holder) reviewDeals(ctx context.Context, progress *protocol.Progress) error {
	certificate, complaints := progress.Certificate, []protocol.Complaint(nil)
	if h.state.certificate != progress.Certificate {
		var inbox protocol.DealInbox
		if err := h.fetch(ctx, protocol.KindFetchDeals, &inbox); err != nil {
			return err
		}
		err := h.computeWithSecrets(ctx, func() (err error) {
			certificate, complaints, err = h.combineDeals(inbox)
			return err
		})
		if err != nil {
			return err
		}
	}
	for index := range complaints {
		if err := h.send(ctx, protocol.KindComplain, &complaints[index]); err != nil {
			return err
		}
	}
	if certificate != progress.Certificate {
		return errDeferred // the replica has a later proposal
	}
	if len(complaints) > 0 {
		return nil
	}
	if err := h.send(ctx, protocol.KindReview, &certificate); protocol.GetCode(err) != protocol.Closed {
		return err
	}
	return nil
}

// combineDeals verifies the deals and returns the digest of their certificate. If all of this member's
// shares are valid, it stores their sum with that digest. A member signs no other certificate, because
// a false deal can convince 38 honest members.
func (h *holder) combineDeals(inbox protocol.DealInbox) (certificate wire.Digest, complaints []protocol.Complaint, err error) {
	deals := make([]*protocol.Deal, len(inbox))
	for index := range inbox {
		deals[index] = &inbox[index].Deal
		if err := h.committeeContext.VerifyDeal(deals[index]); err != nil {
			return certificate, nil, fmt.Errorf("the coordinator relayed an invalid deal: %w", err)
		}
	}
	key, err := h.committeeContext.NewRoundKey(deals)
	if err != nil {
		return certificate, nil, err
	}
	certificate = h.committeeContext.HashCertificate(&key.Certificate)

	sum := &sharePair{keyshare.NewKeyShare(h.committeeContext.Parameters), countkey.NewKeyShare(h.committeeContext.GetSlotCount(), h.MemberIndex)}
	defer sum.erase()
	if complaints, err = h.addDeals(sum, inbox); err != nil || len(complaints) > 0 {
		return certificate, complaints, err
	}
	return certificate, nil, h.state.SetKeyShare(certificate, sum.marshal())
}

// signCertificate signs the certificate that this member derived from the deals itself.
func (h *holder) signCertificate(ctx context.Context) error {
	if err := h.state.Decide(DecisionCertificate, h.state.certificate); err != nil {
		return err
	}
	return h.send(ctx, protocol.KindCertify, new(h.Keys.Signer.Sign(h.state.certificate)))
}

// confirmCertificate tells the meters that a quorum of this member's committee has signed the certificate.
// That is a fact and not a decision, so nothing is stored.
func (h *holder) confirmCertificate(ctx context.Context, progress *protocol.Progress) error {
	err := h.Compute(ctx, device.HoldKey, func() error { return h.committeeContext.VerifyCertification(progress.Certificate, progress.Signatures) })
	if err != nil {
		return fmt.Errorf("round certificate: %w", err)
	}
	return h.send(ctx, protocol.KindConfirm, new(h.Keys.Signer.Sign(h.committeeContext.HashConfirmation(progress.Certificate))))
}
