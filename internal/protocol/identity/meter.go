package identity

import (
	"blindcohort/internal/crypto/vrf"
	"blindcohort/internal/protocol/wire"
)

// MeterID is the number under which the authority enrolled a meter.
type MeterID uint32

// Code implements [wire.Message].
func (id *MeterID) Code(c *wire.Codec) { wire.Uint32(c, id) }

// MeterKeys are a meter's long-term private keys. They never leave the meter.
type MeterKeys struct {
	Signer *Signer
	VRF    *vrf.PrivateKey
}

// NewMeterKeys derives two independent keys from a secret, uniformly random seed.
func NewMeterKeys(seed [32]byte) *MeterKeys {
	encodedSeed := wire.Digest(seed)
	return &MeterKeys{
		Signer: NewSigner(wire.Hash("meter-signing-key", &encodedSeed)),
		VRF:    vrf.NewPrivateKey(wire.Hash("meter-vrf-key", &encodedSeed)),
	}
}

// GetPublicKeys returns what the authority needs to enroll the meter.
func (k *MeterKeys) GetPublicKeys() PublicKeys {
	return PublicKeys{SigningKey: k.Signer.GetPublicKey(), VRFKey: k.VRF.GetPublicKey()}
}

// PublicKeys is the public half of [MeterKeys].
type PublicKeys struct {
	SigningKey PublicKey
	VRFKey     vrf.PublicKey
}

// Credential is the authority's statement that a pair of keys belongs to an enrolled meter.
type Credential struct {
	IsVersion1 bool // format version 1, which has no MinRevocationSequence
	MeterID    MeterID
	SigningKey PublicKey
	VRFKey     vrf.PublicKey
	// Eligible meters may be drawn as key holders or range verifiers, under policies whose Sequence
	// is at least FirstSequence. Ask policy.Policy.IsEligible, which checks both.
	Eligible bool
	// FirstSequence is the next policy after the enrollment, and MinRevocationSequence is the revocation
	// list at that time. The meter refuses a policy before FirstSequence-1, and an older list.
	FirstSequence         uint32
	MinRevocationSequence uint32
	Signature             Signature // the authority's, of Digest
}

// Code implements [wire.Message].
func (m *Credential) Code(c *wire.Codec) {
	m.codeSignedFields(c)
	m.Signature.Code(c)
}

func (m *Credential) codeSignedFields(c *wire.Codec) {
	c.Version1Or2(&m.IsVersion1)
	m.MeterID.Code(c)
	m.SigningKey.Code(c)
	c.Fixed(m.VRFKey[:])
	c.Bool(&m.Eligible)
	wire.Uint32(c, &m.FirstSequence)
	if !m.IsVersion1 {
		wire.Uint32(c, &m.MinRevocationSequence)
	}
}

// ComputeDigest returns the hash of every field but Signature.
func (m *Credential) ComputeDigest() wire.Digest {
	return wire.Hash("credential", wire.Func(m.codeSignedFields))
}

// Verify reports whether the authority signed the credential. It does not check for revocation.
func (m *Credential) Verify(authority PublicKey) bool {
	return authority.Verify(m.ComputeDigest(), m.Signature)
}
