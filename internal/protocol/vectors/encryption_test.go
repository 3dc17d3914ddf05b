package vectors

import (
	"bytes"
	"math/big"
	"slices"
	"testing"

	"blindcohort/internal/crypto/gaussian"
	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/crypto/pedersen"
	"blindcohort/internal/learning/update"
	"blindcohort/learner"
)

// newEncryption encrypts an update with the reference implementation and pseudorandom inputs.
func (f *fixture) newEncryption(t *testing.T) *encryption {
	p, stream := f.parameters, keystream.New(deriveSeed("encryption", 0))
	drawGaussian := func(sigma float64, count int) []int32 {
		samples := make([]int32, count)
		gaussian.Fill(gaussian.NewSampler(sigma), stream, samples)
		return samples
	}
	ternary := make([]uint64, headerDegree)
	stream.FillUniform(ternary, 3)
	e := &encryption{
		slot: 1, u: mapValues(ternary, func(value uint64) int32 { return int32(value) - 1 }),
		e0: drawGaussian(3.2, headerDegree), e1: drawGaussian(3.2, headerDegree),
		noisedCounts: drawGaussian(p.GetNoiseSigma(), p.GetSpec().SlotCount), commonKey: drawGaussian(4.6, p.GetBodyScheme().GetCommonKeyLength()),
	}
	trained := learner.Update{Values: drawFloats("update", p.GetSpec().Dimension, 1.0/1024)}
	e.values, e.weight = update.Quantize(trained, f.round.Task.Policy.Recipe, f.bundle.Step, p.GetClipNorm(), p.GetCoordinateBound())
	for range p.GetSpec().SlotCount {
		e.keys = append(e.keys, drawGaussian(4.6, p.GetBodyScheme().GetSlotKeyLength()))
		e.noisedValues = append(e.noisedValues, drawGaussian(p.GetNoiseSigma(), p.GetSpec().Dimension))
	}
	e.noisedCounts[e.slot] += int32(e.weight * p.GetClipNorm())
	for index, value := range e.values {
		e.noisedValues[e.slot][index] += value
	}
	newReference(p).encrypt(e, f.committee.EncodedPublicKey)
	requireNoError(t, p.CheckCiphertext(e.ciphertext))
	return e
}

// checkDecryption decrypts the reference ciphertext with the product, alone and through the gate.
func (f *fixture) checkDecryption(t *testing.T) {
	p, e := f.parameters, f.encryption
	sum := p.NewSum()
	requireNoError(t, sum.Add(e.ciphertext))
	totals := f.committee.DecryptSlots(t, sum, slices.Repeat([]bool{true}, p.GetSpec().SlotCount))
	if !slices.EqualFunc(totals, e.roundedValues, slices.Equal) {
		t.Error("the reference ciphertext does not decrypt to its rounded values")
	}
	if actual := hashCoefficients(e.c1); !bytes.Equal(actual, f.record.HeaderHash[:]) {
		t.Errorf("reference header hash is %x, the product's is %x", actual, f.record.HeaderHash)
	}

	// The gate discloses only the count of a slot that passes, so a second ciphertext carries the
	// counts of the rest of the roster.
	counts := make([]int32, p.GetSpec().SlotCount)
	counts[e.slot] = int32((rosterSize - 1) * p.GetClipNorm())
	filler := &encryption{u: e.u, e0: e.e0, e1: e.e1, commonKey: e.commonKey, keys: e.keys, noisedValues: e.noisedValues, noisedCounts: counts}
	newReference(p).encrypt(filler, f.committee.EncodedPublicKey)
	requireNoError(t, sum.Add(filler.ciphertext))
	gate, err := keyshare.DecodeGate(p, sum.GetHeader(), rosterSize, f.committee.ComputeGateShares(t, sum.GetHeader()))
	requireNoError(t, err)
	if expected := int64(counts[e.slot] + e.noisedCounts[e.slot]); gate.Counts[e.slot] != expected {
		t.Errorf("decrypted count is %d, expected %d", gate.Counts[e.slot], expected)
	}
}

func (f *fixture) generateEncryption(t *testing.T) object {
	f.checkDecryption(t)
	p, e := f.parameters, f.encryption
	canariesOffset := 1 + p.GetHeaderScheme().C1Format.GetSize()
	countsEnd := canariesOffset + p.GetHeaderScheme().CanaryFormat.GetSize() + p.GetCountsSize()
	largeCanary := bytes.Clone(e.ciphertext)
	copy(largeCanary[canariesOffset:], bytes.Repeat([]byte{0xff}, 8))
	var malformed []object
	for _, c := range []struct {
		name, cause string
		ciphertext  []byte
	}{
		{"truncated", "bytes", e.ciphertext[:len(e.ciphertext)-1]},
		{"unknown version", "version", replaceByte(e.ciphertext, 0, 2)},
		{"canary residue not below its prime", "residue", largeCanary},
		{"nonzero padding after the counts", "padding", replaceByte(e.ciphertext, countsEnd-1, 0x80)},
	} {
		malformed = append(malformed, declareInvalid(t, c.name, p.CheckCiphertext(c.ciphertext), c.cause, object{"edit": describeEdit(e.ciphertext, c.ciphertext)}))
	}
	return object{
		"spec": p.GetSpec(), "parameters": describeParameters(p), "public_key": f.committee.EncodedPublicKey,
		"contribution": object{"slot": e.slot, "weight": e.weight, "values": e.values},
		"inputs": object{
			"u": e.u, "e0": e.e0, "e1": e.e1, "common_key": e.commonKey, "keys": e.keys, "noised_values": e.noisedValues, "noised_counts": e.noisedCounts,
		},
		"intermediate": object{
			"b": summarizeVector(e.b), "c1": summarizeVector(e.c1), "mask": summarizeVector(e.mask), "counts": mapValues(e.counts, (*big.Int).String),
			"key_message": mapValues(e.keyMessages, summarizeVector), "key_c0": mapValues(e.keyC0, summarizeVector), "body": mapValues(e.body, summarizeVector),
			"common_c0": summarizeVector(e.commonC0), "rounded_values": mapValues(e.roundedValues, summarizeVector),
		},
		"header_hash": f.record.HeaderHash, "ciphertext": e.ciphertext, "ciphertext_hash": f.record.CiphertextHash,
		"malformed_ciphertexts": malformed,
	}
}

func describeParameters(p *lattice.Parameters) object {
	header := p.GetHeaderScheme()
	return object{
		"min_contributor_count": p.GetMinContributorCount(), "coordinate_bound": p.GetCoordinateBound(), "clip_norm": p.GetClipNorm(),
		"noise_sigma": p.GetNoiseSigma(), "value_sigma": p.GetValueSigma(), "body_bits": p.GetBodyScheme().ModulusBits, "dropped_bits": p.GetBodyScheme().DroppedBits,
		"common_length": header.GetCommonLength(), "extra_bits": header.ExtraDroppedBits, "coarse_scale": header.CoarseScale,
		"lane_count": header.LaneCount, "lane_radix": int(header.LaneRadix), "slot_length": header.GetSlotLength(), "header_sigma": header.NoiseSigma,
		"modulus_bits": header.ModulusBits, "c0_bits": header.C0Bits, "message_scale": header.MessageScale,
		"p0": header.Primes[0], "p1": header.Primes[1],
		"public_key_size": p.GetPublicKeySize(), "counts_size": p.GetCountsSize(), "ciphertext_size": p.GetCiphertextSize(),
	}
}

func (f *fixture) generateParameters(t *testing.T) object {
	var cases []object
	for _, c := range []struct {
		name                                                                           string
		slotCount, dimension, minRosterSize, rosterSize, maxRosterSize, stolenKeyBound int
		noiseMultiplier, minUploadFraction                                             float64
		cause                                                                          string // empty if valid
	}{
		{"one slot, equal prime widths", 1, 300, 300, 300, 300, 0, 15.7, 0.7, ""},
		{"small fleet", 8, 4100, 4000, 4000, 4000, 0, 15.7, 0.7, ""},
		{"reference", 8, 4100, 40_000, 40_000, 50_000, 500, 15.7, 0.7, ""},
		{"reference, at check-in", 8, 4100, 40_000, 50_000, 50_000, 500, 15.7, 0.7, ""},
		{"just enough noise for a common key", 8, 4100, 1250, 40_000, 50_000, 50, 15.7, 0.7, ""},
		{"too little noise for a common key", 8, 4100, 1200, 40_000, 50_000, 50, 15.7, 0.7, ""},
		{"extra_bits of 2", 8, 4100, 100_000, 100_000, 120_000, 1200, 15.7, 0.7, ""},
		{"extra_bits of 1", 8, 500, 200_000, 200_000, 200_000, 3500, 200, 1, ""},
		{"no feasible coarse_scale", 3, 20_000, 300, 300, 300, 0, 400, 0.7, ""},
		{"too many blocks for a common key", 8, 8193, 4000, 4000, 4000, 30, 15.7, 0.7, ""},
		{"coordinate_bound above 8", 8, 4100, 300_000, 300_000, 300_000, 2400, 15.7, 0.7, ""},
		{"body_bits at its limit", 8, 4100, 3_000_000, 3_000_000, 4_000_000, 0, 15.7, 0.7, ""},
		{"three lanes", 12, 4100, 4000, 4000, 4000, 30, 15.7, 0.7, ""},
		{"four lanes", 16, 1000, 400, 400, 600, 1, 15.7, 0.7, ""},
		{"large model", 8, 45_000, 50_000, 50_000, 50_000, 280, 15.7, 0.7, ""},
		{"counts set message_range", 2, 100_000, 1000, 1000, 1000, 0, 400, 0.5, ""},
		{"inexact product in min_contributor_count", 2, 1000, 100, 100, 100, 0, 15.7, 0.07, ""},
		{"no honest contributor", 8, 4100, 1000, 1000, 1000, 700, 15.7, 0.7, "no honest contributor"},
		{"no feasible header", 16, 4100, 50_000, 50_000, 50_000, 0, 15.7, 0.7, "does not fit a header"},
		{"body modulus too large", 8, 4100, 1000, 1000, 1000, 0, 1e6, 0.7, "body modulus"},
		{"too many slots", 17, 4100, 1000, 1000, 1000, 0, 15.7, 0.7, "SlotCount"},
	} {
		spec := lattice.Spec{
			Seed: f.parameters.GetSpec().Seed, SlotCount: c.slotCount, Dimension: c.dimension, RosterSize: c.rosterSize, MaxRosterSize: c.maxRosterSize,
			StolenKeyBound: c.stolenKeyBound, NoiseMultiplier: c.noiseMultiplier, MinUploadFraction: c.minUploadFraction,
			DishonestUploadBound: c.stolenKeyBound, DishonestDealBound: lattice.Threshold - 1, IsCompact: true, MinRosterSize: c.minRosterSize,
		}
		p, err := lattice.Derive(spec)
		if c.cause != "" {
			cases = append(cases, declareInvalid(t, c.name, err, c.cause, object{"spec": spec}))
			continue
		}
		requireNoError(t, err)
		cases = append(cases, declareValid(t, c.name, err, object{"spec": spec, "parameters": describeParameters(p)}))
	}
	return object{"cases": cases}
}

// generatePrimitives takes the packing and the polynomials from the reference implementation, which
// checkDecryption ties to the product.
func (f *fixture) generatePrimitives(t *testing.T) object {
	r := newReference(f.parameters)
	values := []*big.Int{big.NewInt(1), big.NewInt(-1), big.NewInt(0x123456789a), big.NewInt(0), big.NewInt(77)}
	var packings []object
	for _, width := range []int{1, 15, 37, 64} {
		packings = append(packings, object{"values": mapValues(values, (*big.Int).String), "width": width, "packed": packValues(values, width)})
	}
	wideValues := []*big.Int{big.NewInt(5), getPowerOfTwo(64), new(big.Int).Sub(getPowerOfTwo(70), big.NewInt(2))}
	packings = append(packings, object{"values": mapValues(wideValues, (*big.Int).String), "width": 70, "packed": packWideValues(wideValues, 70)})

	var generators, hashes []object
	for _, index := range []int{0, 1, headerDegree - 1} {
		generators = append(generators, object{"index": index, "encoding": deriveGenerator(index).Bytes()})
	}
	for _, leading := range [][]*big.Int{{}, {big.NewInt(1)}, wideValues} {
		var coefficients [pedersen.Length]pedersen.Coefficient
		for index, value := range leading {
			low := new(big.Int).Mod(value, getPowerOfTwo(64))
			coefficients[index] = pedersen.Coefficient{Low: low.Uint64(), High: new(big.Int).Rsh(value, 64).Uint64()}
		}
		digest := pedersen.Hash(&coefficients)
		if actual := hashCoefficients(leading); !bytes.Equal(actual, digest[:]) {
			t.Errorf("reference hash of %v is %x, the product's is %x", leading, actual, digest)
		}
		hashes = append(hashes, object{"leading_coefficients": mapValues(leading, (*big.Int).String), "header_hash": digest})
	}
	primes := r.GetHeaderScheme().Primes
	return object{
		"packing": packings, "generators": generators, "header_hashes": hashes,
		"polynomials": object{
			"seed": r.GetSpec().Seed, "p0": primes[0], "p1": primes[1], "body_bits": r.bodyBits, "dimension": r.GetSpec().Dimension,
			"a_mod_p0": summarizeVector(r.a[0]), "a_mod_p1": summarizeVector(r.a[1]),
			"slot_count": r.GetSpec().SlotCount, "common_length": r.GetHeaderScheme().GetCommonLength(),
			"a_j": mapValues(slices.Concat(r.bodyPolynomials...), summarizeVector),
		},
	}
}
