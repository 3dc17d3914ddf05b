// Lattigo's rlwe package does not compile on 32-bit platforms.

//go:build amd64 || arm64

package lattice_test

import (
	"testing"

	"github.com/tuneinsight/lattigo/v6/core/rlwe"
	"github.com/tuneinsight/lattigo/v6/schemes/bgv"
)

// BenchmarkLattigoBGV is the peer: 8 x 4,096 values with 24-bit sums, two per coefficient, in two
// ciphertexts of degree 8192. It samples no privacy noise.
func BenchmarkLattigoBGV(b *testing.B) {
	parameters, err := bgv.NewParametersFromLiteral(bgv.ParametersLiteral{
		LogN: 13, LogQ: []int{60, 60}, PlaintextModulus: 0x100000009c001,
	})
	requireNoError(b, err)
	_, publicKey := rlwe.NewKeyGenerator(parameters).GenKeyPairNew()
	encoder, encryptor, evaluator := bgv.NewEncoder(parameters), rlwe.NewEncryptor(parameters, publicKey), bgv.NewEvaluator(parameters, nil)
	plaintext, values := bgv.NewPlaintext(parameters, 1), make([]uint64, parameters.N())
	plaintext.IsBatched = false
	ciphertext, sum := bgv.NewCiphertext(parameters, 1, 1), bgv.NewCiphertext(parameters, 1, 1)
	var upload [2][]byte

	encryptUpload := func() (err error) {
		for index := range upload {
			requireNoError(b, encoder.Encode(values, plaintext))
			requireNoError(b, encryptor.Encrypt(plaintext, ciphertext))
			if upload[index], err = ciphertext.MarshalBinary(); err != nil {
				return err
			}
		}
		return nil
	}
	requireNoError(b, encryptUpload())
	*sum.MetaData = *ciphertext.MetaData
	runBenchmark(b, "Encrypt", encryptUpload)
	runBenchmark(b, "DecodeAndAdd", func() error {
		for _, encoded := range upload {
			requireNoError(b, ciphertext.UnmarshalBinary(encoded))
			requireNoError(b, evaluator.Add(sum, ciphertext, sum))
		}
		return nil
	})
}
