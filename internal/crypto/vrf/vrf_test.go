package vrf

import (
	"encoding/hex"
	"errors"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func decodeHex(t testing.TB, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(text)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// TestRFC9381Vectors checks examples 16 to 18 of appendix B.3.
func TestRFC9381Vectors(t *testing.T) {
	for _, vector := range []struct{ seed, key, input, proof, output string }{
		{
			seed: "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60",
			key:  "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
			proof: "8657106690b5526245a92b003bb079ccd1a92130477671f6fc01ad16f26f723f26f8a57ccaed74ee" +
				"1b190bed1f479d9727d2d0f9b005a6e456a35d4fb0daab1268a1b0db10836d9826a528ca76567805",
			output: "90cf1df3b703cce59e2a35b925d411164068269d7b2d29f3301c03dd757876ff" +
				"66b71dda49d2de59d03450451af026798e8f81cd2e333de5cdf4f3e140fdd8ae",
		},
		{
			seed:  "4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb",
			key:   "3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c",
			input: "72",
			proof: "f3141cd382dc42909d19ec5110469e4feae18300e94f304590abdced48aed5933bf0864a62558b3e" +
				"d7f2fea45c92a465301b3bbf5e3e54ddf2d935be3b67926da3ef39226bbc355bdc9850112c8f4b02",
			output: "eb4440665d3891d668e7e0fcaf587f1b4bd7fbfe99d0eb2211ccec90496310eb" +
				"5e33821bc613efb94db5e5b54c70a848a0bef4553a41befc57663b56373a5031",
		},
		{
			seed:  "c5aa8df43f9f837bedb7442f31dcb7b166d38535076f094b85ce3a2e0b4458f7",
			key:   "fc51cd8e6218a1a38da47ed00230f0580816ed13ba3303ac5deb911548908025",
			input: "af82",
			proof: "9bc0f79119cc5604bf02d23b4caede71393cedfbb191434dd016d30177ccbf8096bb474e53895c36" +
				"2d8628ee9f9ea3c0e52c7a5c691b6c18c9979866568add7a2d41b00b05081ed0f58ee5e31b3a970e",
			output: "645427e5d00c62a23fb703732fa5d892940935942101e456ecca7bb217c61c45" +
				"2118fec1219202a0edcf038bb6373241578be7217ba85a2687f7a0310b2df19f",
		},
	} {
		t.Run("input="+vector.input, func(t *testing.T) {
			key, input := NewPrivateKey([32]byte(decodeHex(t, vector.seed))), decodeHex(t, vector.input)
			expectedProof, expectedOutput := Proof(decodeHex(t, vector.proof)), Output(decodeHex(t, vector.output))
			if actual := key.GetPublicKey(); actual != PublicKey(decodeHex(t, vector.key)) {
				t.Errorf("PublicKey = %x, expected %s", actual, vector.key)
			}
			if actual := key.Prove(input); actual != expectedProof {
				t.Errorf("Prove = %x, expected %x", actual, expectedProof)
			}
			if actual := key.Evaluate(input); actual != expectedOutput {
				t.Errorf("Evaluate = %x, expected %x", actual, expectedOutput)
			}
			if actual, err := Verify(key.GetPublicKey(), input, expectedProof); err != nil || actual != expectedOutput {
				t.Errorf("Verify = %x, %v, expected %x", actual, err, expectedOutput)
			}
		})
	}
}

func TestVerifyRejectsAlteredArguments(t *testing.T) {
	key, input := NewPrivateKey([32]byte{1}), []byte("round 7")
	proof := key.Prove(input)
	expectRejection := func(name string, key PublicKey, input []byte, proof Proof) {
		t.Helper()
		if _, err := Verify(key, input, proof); !errors.Is(err, ErrInvalidProof) {
			t.Errorf("%s: error is %v, expected %v", name, err, ErrInvalidProof)
		}
	}
	expectRejection("other key", NewPrivateKey([32]byte{2}).GetPublicKey(), input, proof)
	expectRejection("other input", key.GetPublicKey(), []byte("round 8"), proof)
	for bitIndex := range 8 * len(proof) {
		altered := proof
		altered[bitIndex/8] ^= 1 << (bitIndex % 8)
		expectRejection("flipped bit", key.GetPublicKey(), input, altered)
	}

	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	altered := proof
	s := altered[pointSize+challengeSize:]
	slices.Reverse(s)
	order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s)
	slices.Reverse(s)
	expectRejection("s plus the group order", key.GetPublicKey(), input, altered)
}

func TestVerifyRejectsInvalidKeys(t *testing.T) {
	keys := []PublicKey{
		{2}, // not on the curve
		PublicKey(decodeHex(t, "f0ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f")), // y = p + 3
	}
	torsion, ok := decodePoint(decodeHex(t, "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"))
	if !ok {
		t.Fatal("the point of order 8 does not decode")
	}
	multiple := edwards25519.NewIdentityPoint()
	for range 8 {
		keys = append(keys, PublicKey(multiple.Add(multiple, torsion).Bytes()))
	}
	proof := NewPrivateKey([32]byte{1}).Prove(nil)
	for _, key := range keys {
		if _, err := Verify(key, nil, proof); !errors.Is(err, ErrInvalidKey) {
			t.Errorf("key %x: error is %v, expected %v", key, err, ErrInvalidKey)
		}
	}
}

// FuzzVerify checks that any accepted proof yields the key's one output for the input.
func FuzzVerify(f *testing.F) {
	key := NewPrivateKey([32]byte{1})
	seedProof := key.Prove([]byte("input"))
	f.Add([]byte("input"), seedProof[:])
	f.Fuzz(func(t *testing.T, input, proofBytes []byte) {
		var proof Proof
		copy(proof[:], proofBytes)
		if output, err := Verify(key.GetPublicKey(), input, proof); err == nil && output != key.Evaluate(input) {
			t.Errorf("proof %x yields a second output for input %x", proof, input)
		}
	})
}

func BenchmarkVRF(b *testing.B) {
	key, input := NewPrivateKey([32]byte{1}), []byte("round 7")
	proof := key.Prove(input)
	b.Run("Evaluate", func(b *testing.B) {
		for b.Loop() {
			key.Evaluate(input)
		}
	})
	b.Run("Prove", func(b *testing.B) {
		for b.Loop() {
			key.Prove(input)
		}
	})
	b.Run("Verify", func(b *testing.B) {
		for b.Loop() {
			if _, err := Verify(key.GetPublicKey(), input, proof); err != nil {
				b.Fatal(err)
			}
		}
	})
}
