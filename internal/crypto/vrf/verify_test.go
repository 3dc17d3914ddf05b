package vrf

import (
	"errors"
	"testing"
)

func newClaims(input []byte, count int) (claims []Claim, outputs []Output) {
	for seed := range count {
		key := NewPrivateKey([32]byte{byte(seed)})
		claims, outputs = append(claims, Claim{key.GetPublicKey(), key.Prove(input)}), append(outputs, key.Evaluate(input))
	}
	return claims, outputs
}

func TestEachClaimGetsItsOwnVerdict(t *testing.T) {
	input := []byte("round 7")
	claims, outputs := newClaims(input, 2*len(Proof{})+5)
	for index := range len(Proof{}) {
		claims[2*index].Proof[index] ^= 1
	}
	claims[2*len(Proof{})].Key = PublicKey{1}
	for index, verdict := range VerifyClaims(input, claims) {
		expected := Verdict{Output: outputs[index]}
		if index == 2*len(Proof{}) {
			expected = Verdict{Err: ErrInvalidKey}
		} else if index%2 == 0 && index < 2*len(Proof{}) {
			expected = Verdict{Err: ErrInvalidProof}
		}
		if verdict.Output != expected.Output || !errors.Is(verdict.Err, expected.Err) {
			t.Errorf("claim %d has the verdict %x, %v, expected %x, %v", index, verdict.Output, verdict.Err, expected.Output, expected.Err)
		}
	}
}

func BenchmarkVerify256Claims(b *testing.B) {
	input := []byte("round 7")
	claims, _ := newClaims(input, 256)
	for b.Loop() {
		VerifyClaims(input, claims)
	}
}
