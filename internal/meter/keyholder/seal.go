package keyholder

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"

	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/platform/secret"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// Messages between members use HPKE (RFC 9180) in base mode with X25519, HKDF-SHA256 and
// AES-128-GCM. The info string binds the kind of message, the members and the sender.
var (
	kem  = hpke.DHKEM(ecdh.X25519())
	kdf  = hpke.HKDFSHA256()
	aead = hpke.AES128GCM()
)

// deriveDecryptionKey is called for each use of the key. The standard library cannot clear a key, so
// nothing may refer to one when the state is erased.
func deriveDecryptionKey(seed *keyshare.Seed) (hpke.PrivateKey, error) {
	material := wire.Hash("key-holder-hpke", (*wire.Digest)(seed))
	defer clear(material[:])
	return kem.DeriveKeyPair(material[:])
}

func deriveEncryptionKey(seed *keyshare.Seed) (encryptionKey [32]byte, err error) {
	err = secret.RunWithErasure(func() error {
		key, err := deriveDecryptionKey(seed)
		if err == nil {
			encryptionKey = [32]byte(key.PublicKey().Bytes())
		}
		return err
	})
	return encryptionKey, err
}

// sealForMember encrypts plaintext to a member. One whose ticket holds an unusable key gets zeros of the
// same length, so that one bad ticket cannot stop the round.
func (h *holder) sealForMember(kind protocol.MessageKind, memberIndex int, plaintext []byte) (sealed []byte) {
	info := h.membership.HashSender("seal/"+string(kind), h.MemberIndex)
	key, err := kem.NewPublicKey(h.membership.Members.Tickets[memberIndex].EncryptionKey[:])
	if err == nil {
		sealed, err = hpke.Seal(key, kdf, aead, info[:], plaintext)
	}
	if err != nil {
		return make([]byte, len(plaintext)+protocol.SealOverhead)
	}
	return sealed
}

// openFromMember returns a plaintext that the caller must clear.
func (h *holder) openFromMember(key hpke.PrivateKey, kind protocol.MessageKind, senderIndex int, ciphertext []byte) ([]byte, error) {
	info := h.membership.HashSender("seal/"+string(kind), senderIndex)
	plaintext, err := hpke.Open(key, kdf, aead, info[:], ciphertext)
	if err != nil {
		return nil, fmt.Errorf("%s message of member %d: %w", kind, senderIndex, err)
	}
	return plaintext, nil
}
