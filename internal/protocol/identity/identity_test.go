package identity

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"blindcohort/internal/protocol/wire"
)

func TestSignatureIsStandardEd25519(t *testing.T) {
	signer, digest := NewSigner([32]byte{1}), wire.Hash("test")
	key, signature := signer.GetPublicKey(), signer.Sign(digest)
	if !ed25519.Verify(key[:], digest[:], signature[:]) || !key.Verify(digest, signature) {
		t.Error("a valid signature was rejected")
	}
	if key.Verify(wire.Hash("other"), signature) || NewSigner([32]byte{2}).GetPublicKey().Verify(digest, signature) {
		t.Error("a signature was accepted for another digest or key")
	}
}

func TestFormattedSignerShowsOnlyThePublicKey(t *testing.T) {
	signer := NewSigner([32]byte{1})
	if text := fmt.Sprintf("%+v", signer); text != "signer of "+signer.GetPublicKey().String() {
		t.Errorf("formatted signer is %q", text)
	}
}

func TestValidateRejectsUnusableKeys(t *testing.T) {
	if err := NewSigner([32]byte{1}).GetPublicKey().Validate(); err != nil {
		t.Error(err)
	}
	for key, expected := range map[PublicKey]string{{0}: "small order", {1}: "small order", {2}: "not a point"} {
		if err := key.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("key %v: error is %v, expected %q", key, err, expected)
		}
	}
}

func TestMeterKeysAreDeterministicAndDistinct(t *testing.T) {
	keys := NewMeterKeys([32]byte{1}).GetPublicKeys()
	if keys != NewMeterKeys([32]byte{1}).GetPublicKeys() || keys == NewMeterKeys([32]byte{2}).GetPublicKeys() {
		t.Error("the keys are not a one-to-one function of the seed")
	}
	if keys.SigningKey == PublicKey(keys.VRFKey) {
		t.Error("the signing key equals the VRF key")
	}
}

func newSignedCredential(authority *Signer) Credential {
	keys := NewMeterKeys([32]byte{1}).GetPublicKeys()
	credential := Credential{MeterID: 0x01020304, SigningKey: keys.SigningKey, VRFKey: keys.VRFKey, Eligible: true, FirstSequence: 5, MinRevocationSequence: 6}
	credential.Signature = authority.Sign(credential.ComputeDigest())
	return credential
}

func TestCredentialLayout(t *testing.T) {
	credential := newSignedCredential(NewSigner([32]byte{9}))
	for isVersion1, layout := range map[bool]string{true: "01 01020304 %v %x 01 00000005 %x", false: "02 01020304 %v %x 01 00000005 00000006 %x"} {
		credential.IsVersion1 = isVersion1
		expected := fmt.Sprintf(layout, credential.SigningKey, credential.VRFKey[:], credential.Signature[:])
		if actual := hex.EncodeToString(wire.Marshal(&credential)); actual != strings.ReplaceAll(expected, " ", "") {
			t.Errorf("encoding is %s, expected %s", actual, expected)
		}
	}
}

func TestCredentialSignatureCoversEveryByte(t *testing.T) {
	authority := NewSigner([32]byte{9})
	credential := newSignedCredential(authority)
	if !credential.Verify(authority.GetPublicKey()) {
		t.Fatal("a valid credential was rejected")
	}
	for index := range wire.Marshal(&credential) {
		encoded := wire.Marshal(&credential)
		encoded[index] ^= 1
		var modified Credential
		if wire.Unmarshal(encoded, &modified) == nil && modified.Verify(authority.GetPublicKey()) {
			t.Errorf("a credential with byte %d modified was accepted", index)
		}
	}
}

func FuzzCredential(f *testing.F) {
	credential := newSignedCredential(NewSigner([32]byte{9}))
	f.Add(wire.Marshal(&credential))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded Credential
		if wire.Unmarshal(data, &decoded) == nil && !bytes.Equal(wire.Marshal(&decoded), data) {
			t.Errorf("encoding %x is not canonical", data)
		}
	})
}

func FuzzPublicKeyText(f *testing.F) {
	f.Add(strings.ToUpper(NewSigner([32]byte{1}).GetPublicKey().String()))
	f.Fuzz(func(t *testing.T, text string) {
		var key PublicKey
		if key.UnmarshalText([]byte(text)) != nil {
			return
		}
		if encoded, err := key.MarshalText(); err != nil || !strings.EqualFold(string(encoded), text) {
			t.Errorf("%q decodes to %s (error %v)", text, encoded, err)
		}
	})
}
