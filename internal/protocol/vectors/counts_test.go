package vectors

import (
	"bytes"
	"testing"

	"filippo.io/edwards25519"

	"blindcohort/internal/crypto/counts"
	"blindcohort/internal/crypto/counts/countstest"
	"blindcohort/internal/crypto/counts/prover"
	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/protocol/wire"
)

// generateCounts returns cases whose first two counts are at the bounds, and whose first attempt is discarded.
func generateCounts(t *testing.T) object {
	var cases []object
	for _, spec := range []lattice.Spec{latticetest.NewLegacySpec(1, 300, 300), latticetest.NewSpec(8, 4100, 40_000), latticetest.NewSpec(16, 1000, 600)} {
		p, countKey := latticetest.Derive(t, spec), countstest.NewCommitteeFromSeed(spec.SlotCount, deriveSeed("count key", 0)).PublicKey
		statement, err := counts.NewStatement(p, countKey)
		requireNoError(t, err)
		layout, countProver, context := statement.GetRelation(), prover.New(statement), deriveSeed("count context", 0)
		noisedCounts := []int32{int32(layout.Max), int32(layout.Min)}
		for slot := range int32(lattice.MaxSlotCount) {
			noisedCounts = append(noisedCounts, 7*slot-20)
		}
		noisedCounts = noisedCounts[:spec.SlotCount]

		var seed wire.Digest
		var encrypted []byte
		for index := 0; encrypted == nil || bytes.HasPrefix(encrypted, computeFirstPoint(seed, layout.Digest, context, noisedCounts)); index++ {
			seed = deriveSeed("count seed", index)
			encrypted, err = countProver.Encrypt(context, noisedCounts, seed)
			requireNoError(t, err)
		}
		requireNoError(t, statement.Verify(context, encrypted))
		shifted := countstest.ShiftCount(encrypted, 0, 1)
		if statement.Verify(context, shifted) == nil {
			t.Error("a count above max is accepted")
		}
		cases = append(cases, object{
			"parameters": object{"slot_count": spec.SlotCount, "clip_norm": p.GetClipNorm(), "noise_sigma": p.GetNoiseSigma()},
			"count_key":  countKey, "count_context": context, "noised_counts": noisedCounts, "seed": seed,
			"radix": layout.Radix, "min": layout.Min, "max": layout.Max, "weights": layout.DigitWeights, "statement": layout.Digest,
			"encrypted_counts": encrypted,
			"invalid":          object{"name": "count above max", "valid": false, "edit": object{"offset": 32, "remove_count": 32, "insert": shifted[32:64]}},
		})
	}
	return object{"cases": cases}
}

// computeFirstPoint returns R of the first attempt, by docs/spec/wire/counts.md.
func computeFirstPoint(seed, statement, context wire.Digest, noisedCounts []int32) []byte {
	stream := keystream.New(wire.Hash("count prover", &seed, &statement, &context, wire.Func(func(c *wire.Codec) {
		for index := range noisedCounts {
			wire.Uint32(c, &noisedCounts[index])
		}
	})))
	randomness, _ := edwards25519.NewScalar().SetUniformBytes(stream.Next(64))
	return new(edwards25519.Point).ScalarBaseMult(randomness).Bytes()
}
