package lattice_test

import (
	"slices"
	"testing"

	"github.com/tuneinsight/lattigo/v6/core/rlwe"
	"github.com/tuneinsight/lattigo/v6/schemes/bgv"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/wire"
)

func runBenchmark(b *testing.B, name string, operation func() error) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			requireNoError(b, operation())
		}
	})
}

func BenchmarkRound(b *testing.B) {
	p := latticetest.Derive(b, referenceSpec)
	committee, contribution := latticetest.NewCommittee(b, p), newExtremeContribution(p, 0)
	upload, sum := committee.Encrypt(b, contribution), p.NewSum()
	requireNoError(b, sum.Add(upload.Ciphertext))
	headerSum, passed := sum.Header(), slices.Repeat([]bool{true}, 8)
	gateShares, releaseShares := committee.GateShares(b, headerSum), committee.ReleaseShares(b, headerSum, passed)
	deal, batch := keyshare.NewDeal(p, keyshare.Seed{}, wire.Digest{}), slices.Repeat([][]byte{upload.Ciphertext}, 1001)

	runBenchmark(b, "Derive", func() error { return getError(lattice.Derive(referenceSpec)) })
	runBenchmark(b, "NewEphemeral", func() error { encrypt.NewEphemeral(p); return nil })
	runBenchmark(b, "AddNoise", func() error { return getError(encrypt.AddNoise(p, contribution)) })
	b.Run("Encrypt", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			b.StopTimer()
			ephemeral, _ := encrypt.NewEphemeral(p)
			b.StartTimer()
			requireNoError(b, getError(ephemeral.Encrypt(p, committee.PublicKey, upload.Noised)))
		}
	})
	runningSum := p.NewSum()
	runBenchmark(b, "CheckAndAdd", func() error { return runningSum.Add(upload.Ciphertext) })
	runBenchmark(b, "HashHeaders1", func() error { p.HashHeaders(batch[0]); return nil })
	runBenchmark(b, "HashHeaders1001", func() error { p.HashHeaders(batch...); return nil })
	runBenchmark(b, "NewDeal", func() error { keyshare.NewDeal(p, keyshare.Seed{}, wire.Digest{}); return nil })
	runBenchmark(b, "VerifyShare", func() error {
		return keyshare.VerifyShare(p, wire.Digest{}, deal.Commitment, 0, deal.Shares[0])
	})
	runBenchmark(b, "ReleaseShare", func() error { return getError(committee.KeyShares[0].ReleaseShare(headerSum, passed)) })
	runBenchmark(b, "DecodeGate", func() error { return getError(keyshare.DecodeGate(p, headerSum, 40_000, gateShares)) })
	runBenchmark(b, "DecodeTotals", func() error { return getError(p.DecodeTotals(sum, passed, releaseShares)) })
}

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
