package keyholder

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"blindcohort/internal/crypto/counts"
	"blindcohort/internal/crypto/counts/countkey"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// loadManifest fetches the tally and verifies it against certificate, once per run. A verified tally fixes
// the certificate too, so that a member that missed the signing cannot be moved to another key afterwards.
func (h *holder) loadManifest(ctx context.Context, certificate wire.Digest) error {
	if h.manifest != nil {
		return h.state.Decide(DecisionCertificate, certificate)
	}
	var tally protocol.Tally
	if err := h.fetchTally(ctx, &tally); err != nil {
		return err
	}
	return h.Compute(ctx, device.HoldKey, func() error {
		manifest, err := h.committeeContext.VerifyTally(&tally, certificate)
		if err != nil {
			return fmt.Errorf("refusing the tally: %w", err)
		}
		countSum, err := h.committeeContext.SumEncryptedCounts(manifest)
		if err != nil {
			return fmt.Errorf("refusing the tally: %w", err)
		}
		if err := h.state.Decide(DecisionCertificate, certificate); err != nil {
			return err
		}
		h.manifest, h.headerSum, h.countSum = manifest, tally.HeaderSum, countSum
		return nil
	})
}

func (h *holder) endorseManifest(ctx context.Context, certificate wire.Digest) error {
	if err := h.loadManifest(ctx, certificate); err != nil {
		return err
	}
	digest := h.committeeContext.HashManifest(h.manifest)
	if err := h.state.Decide(DecisionEndorsement, digest); err != nil {
		return err
	}
	return h.send(ctx, protocol.KindEndorse, new(h.Keys.Signer.Sign(digest)))
}

// sendRelease applies the gate and sends the release, if enough of the other members' gate shares agree.
func (h *holder) sendRelease(ctx context.Context) error {
	var inbox protocol.Sealed
	if err := h.fetch(ctx, protocol.KindFetchGates, &inbox); err != nil {
		return err
	}
	var release *protocol.Release
	err := h.computeWithSecrets(ctx, func() (err error) {
		release, err = h.applyGate(inbox)
		return err
	})
	if errors.Is(err, lattice.ErrNeedMoreShares) {
		return errDeferred
	} else if err != nil {
		return err
	}
	return h.send(ctx, protocol.KindRelease, release)
}

// hashGateShare returns the digest that a member signs for its gate share.
func (h *holder) hashGateShare(manifest wire.Digest, senderIndex int, share []byte) wire.Digest {
	return h.committeeContext.HashSender("gate-share", senderIndex, &manifest, wire.Func(func(c *wire.Codec) { c.Bytes(&share) }))
}

// sendGateShare sends the other members this member's decryption share of the canaries and of both
// counts, after it has verified that a quorum endorsed the same manifest as it derived.
func (h *holder) sendGateShare(ctx context.Context) error {
	if err := h.loadManifest(ctx, h.state.certificate); err != nil {
		return err
	}
	var endorsements protocol.Endorsements
	if err := h.fetch(ctx, protocol.KindFetchQuorum, &endorsements); err != nil {
		return err
	}
	var sealed protocol.Sealed
	err := h.computeWithSecrets(ctx, func() (err error) {
		if err := h.committeeContext.VerifyEndorsements(h.manifest, endorsements); err != nil {
			return fmt.Errorf("refusing to decrypt: %w", err)
		}
		sealed, err = h.sealGateShare()
		return err
	})
	if err != nil {
		return err
	}
	return h.send(ctx, protocol.KindGate, &sealed)
}

// sealGateShare fixes the manifest as the one that this member decrypts, and encrypts its signed gate
// share to every member.
func (h *holder) sealGateShare() (protocol.Sealed, error) {
	manifest := h.committeeContext.HashManifest(h.manifest)
	if err := h.state.Decide(DecisionDecryption, manifest); err != nil {
		return nil, err
	}
	keyShare, err := h.parseKeyShare()
	if err != nil {
		return nil, err
	}
	defer keyShare.erase()
	share, err := keyShare.computeGateShare(h.headerSum, h.countSum)
	if err != nil {
		return nil, err
	}
	defer clear(share)
	signature := h.Keys.Signer.Sign(h.hashGateShare(manifest, h.MemberIndex, share))
	plaintext := slices.Concat(signature[:], share)
	defer clear(plaintext)
	sealed := make(protocol.Sealed, lattice.CommitteeSize)
	for memberIndex := range sealed {
		sealed[memberIndex] = h.sealForMember(protocol.KindGate, memberIndex, plaintext)
	}
	return sealed, nil
}

// eraseGateShares clears the other members' gate shares, which disclose the counts of refused slots.
func (h *holder) eraseGateShares() {
	for _, share := range h.gateShares {
		clear(share)
	}
	h.gateShares = nil
}

// applyGate decodes the canaries and the counts, and returns this member's release.
func (h *holder) applyGate(inbox protocol.Sealed) (*protocol.Release, error) {
	decryptionKey, err := deriveDecryptionKey(h.state.seed)
	if err != nil {
		return nil, err
	}
	manifest := h.committeeContext.HashManifest(h.manifest)
	for senderIndex, ciphertext := range inbox[:min(len(inbox), lattice.CommitteeSize)] {
		if len(ciphertext) == 0 || h.gateShares[senderIndex] != nil {
			continue
		}
		// An invalid share is equivalent to an absent member.
		plaintext, err := h.openFromMember(decryptionKey, protocol.KindGate, senderIndex, ciphertext)
		if err != nil {
			continue
		}
		var signature identity.Signature
		share, err := wire.UnmarshalPrefix(plaintext, &signature)
		if err == nil && h.committeeContext.VerifyMember(senderIndex, h.hashGateShare(manifest, senderIndex, share), signature) == nil {
			h.gateShares[senderIndex] = share
		} else {
			clear(plaintext)
		}
	}
	keyShare, err := h.parseKeyShare()
	if err != nil {
		return nil, err
	}
	defer keyShare.erase()
	gate, err := h.decodeGate(keyShare)
	if errors.Is(err, lattice.ErrCanary) || errors.Is(err, countkey.ErrOutOfRange) || gate.HasImpossibleCounts {
		return &protocol.Release{Verdict: protocol.Verdict{CanariesFailed: true}}, nil
	} else if err != nil {
		return nil, err
	}
	share, err := keyShare.lattice.ReleaseShare(h.headerSum, gate.Passed)
	return &protocol.Release{Verdict: protocol.Verdict{Passed: gate.Passed, Counts: gate.Counts}, Share: share}, err
}

// decodeGate passes the slots whose counts both reach the release threshold. A breached replica can forge those
// of the header sum, but not those whose proofs the range verifiers have checked. The two are not required to be
// equal, because no proof links them: any stolen key could then void the round.
func (h *holder) decodeGate(keyShare *sharePair) (keyshare.Gate, error) {
	parameters, contributorCount := h.committeeContext.Parameters, h.manifest.CountContributors()
	latticeShares, countShares := map[int][]byte{}, map[int][]byte{}
	for senderIndex, share := range h.gateShares {
		latticeShares[senderIndex], countShares[senderIndex] = protocol.CutCountPart(share, counts.GetDecryptionShareSize(h.committeeContext.GetSlotCount()))
	}
	gate, err := keyshare.DecodeGate(parameters, h.headerSum, contributorCount, latticeShares)
	if err != nil || gate.HasImpossibleCounts {
		return gate, err
	}
	provedCounts, err := keyShare.counts.DecryptCounts(parameters, h.countSum, contributorCount, countShares)
	if err != nil {
		return keyshare.Gate{}, err
	}
	defer clear(provedCounts)
	gate.RefuseThinSlots(parameters, provedCounts, contributorCount)
	return gate, nil
}
