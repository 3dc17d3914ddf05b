package prover

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
	"math/big"
	"slices"
	"testing"

	"blindcohort/internal/crypto/counts"
	"blindcohort/internal/crypto/counts/countstest"
	"blindcohort/internal/crypto/counts/internal/group"
	"blindcohort/internal/crypto/counts/internal/relation"
	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/crypto/vectorfield"
	"blindcohort/internal/protocol/wire"
)

type fixture struct {
	*Prover
	parameters *lattice.Parameters
	committee  *countstest.Committee
	statement  *counts.Statement
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{parameters: latticetest.Derive(t, latticetest.NewSpec(2, 300, 300)), committee: countstest.NewCommitteeFromSeed(2, [32]byte{})}
	var err error
	if f.statement, err = counts.NewStatement(f.parameters, f.committee.PublicKey); err != nil {
		t.Fatal(err)
	}
	f.Prover = New(f.statement)
	return f
}

// proveDigits runs the protocol for any first digits, followed by zeros. changeCiphertext runs before the first challenge.
func (f *fixture) proveDigits(digits []group.Scalar, changeCiphertext func(*relation.Fields)) []byte {
	r := f.relation
	w := newWitness(&r.Layout)
	copy(w.digits, digits)
	for index := range w.digits {
		offset := &w.offsets[index/len(r.DigitWeights)]
		offset.MultiplyAdd(&w.digits[index], new(group.ConvertInteger(r.DigitWeights[index%len(r.DigitWeights)])), offset)
	}
	encrypted := make([]byte, r.GetSize())
	a := attempt{Prover: f.Prover, witness: w, fields: r.SplitFields(encrypted), masks: make([]group.Scalar, len(w.digits))}
	for stream := keystream.New([32]byte{}); ; {
		a.drawRandomness(stream)
		a.writeCiphertext()
		// The prover's tables assume short values, so these points are computed again.
		blinded := multiplyGenerator(r, relation.BlindingIndex, &a.randomness)
		for index := range w.digits {
			blinded.Add(blinded, multiplyGenerator(r, relation.FirstDigitIndex+index, &w.digits[index]))
		}
		copy(a.fields.DigitCommitment, blinded.Bytes())
		for slot := range w.offsets {
			value := multiplyGenerator(r, relation.BaseIndex, new(group.Scalar).Add(&w.offsets[slot], new(group.ConvertInteger(r.Min))))
			copy(a.fields.Ciphertext[(1+slot)*group.ElementSize:], value.Add(value, multiplyGenerator(r, r.FirstKeyIndex+slot, &a.randomness)).Bytes())
		}
		changeCiphertext(&a.fields)
		a.transcript.DeriveWeights(r, wire.Digest{}, &a.fields)
		a.commitToMasks()
		a.commitToPolynomial()
		a.transcript.DeriveChallenge(&a.fields)
		if a.writeResponses() && a.transcript.Challenge.Bytes()[0]%2 == 0 { // an even challenge makes the response for 1/2 short
			a.openPolynomial()
			return encrypted
		}
	}
}

func multiplyGenerator(r *relation.Relation, index int, scalar *group.Scalar) *group.Point {
	generator, _ := new(group.Point).SetBytes(r.Generators[index][:])
	return generator.ScalarMult(scalar, generator)
}

func addToPoint(encoding, summand []byte) {
	sum, _ := group.AddVectors(1, encoding, summand)
	copy(encoding, sum)
}

func TestOnlyDigitsBelowTheRadixPass(t *testing.T) {
	f := newFixture(t)
	radix, keepCiphertext := int64(f.relation.Radix), func(*relation.Fields) {}
	for index := range f.relation.CountDigits() {
		for digit := int64(-2); digit < radix+2; digit++ {
			digits := append(make([]group.Scalar, index), group.ConvertInteger(digit))
			if err := f.statement.Verify(wire.Digest{}, f.proveDigits(digits, keepCiphertext)); (err == nil) != (digit >= 0 && digit < radix) {
				t.Errorf("error is %v for digit %d of radix %d at index %d", err, digit, radix, index)
			}
		}
	}
	one, two := group.ConvertInteger(1), group.ConvertInteger(2)
	for name, digits := range map[string][]group.Scalar{
		"a digit of 1/2":            {*two.Invert(&two)},
		"two digits beyond a bound": {*one.Negate(&one), group.ConvertInteger(radix)}, // their products are opposite for an odd radix
	} {
		if err := f.statement.Verify(wire.Digest{}, f.proveDigits(digits, keepCiphertext)); !errors.Is(err, counts.ErrInvalidProof) {
			t.Errorf("error is %v for %s, expected ErrInvalidProof", err, name)
		}
	}
}

func TestCiphertextMustMatchTheDigits(t *testing.T) {
	f := newFixture(t)
	for pointIndex := range f.relation.SlotCount + 1 {
		for generatorIndex, generator := range f.relation.Generators {
			encrypted := f.proveDigits(nil, func(fields *relation.Fields) {
				addToPoint(fields.Ciphertext[pointIndex*group.ElementSize:], generator[:])
			})
			if f.statement.Verify(wire.Digest{}, encrypted) == nil {
				t.Errorf("point %d of the ciphertext passes with generator %d added", pointIndex, generatorIndex)
			}
		}
	}
	moved := f.proveDigits(nil, func(fields *relation.Fields) {
		copy(fields.Ciphertext, countstest.ShiftCount(countstest.ShiftCount(fields.Ciphertext, 0, 1000), 1, -1000))
	})
	if f.statement.Verify(wire.Digest{}, moved) == nil {
		t.Error("a ciphertext passes with 1000 moved between its slots")
	}
}

// If the verdict depended on the batch's weights, a replica could admit a record that its verifiers refuse.
func TestComponentsOfSmallOrderChangeNothing(t *testing.T) {
	f := newFixture(t)
	orderEight, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	encrypted := f.proveDigits(nil, func(fields *relation.Fields) {
		for point := range slices.Chunk(fields.Ciphertext, group.ElementSize) {
			addToPoint(point, orderEight)
		}
		addToPoint(fields.DigitCommitment, orderEight)
	})
	for entryCount := 1; entryCount < 20; entryCount++ {
		if err := f.statement.VerifyBatch(slices.Repeat([]counts.Entry{{Encrypted: encrypted}}, entryCount)); err != nil {
			t.Fatalf("batch of %d entries: %v", entryCount, err)
		}
	}
	totals, err := f.committee.Decrypt(f.parameters, encrypted[:counts.GetSumSize(2)], 1)
	if expected := []int64{f.relation.Min, f.relation.Min}; err != nil || !slices.Equal(totals, expected) {
		t.Errorf("totals are %v with error %v, expected %v", totals, err, expected)
	}
}

func TestEveryCountHasItsDigits(t *testing.T) {
	for upper := int64(1); upper < 600; upper += 1 + upper/20 {
		layout, _ := relation.ChooseLayout(8, -3, upper)
		layout.SlotCount = 1
		for count := layout.Min - 2; count <= upper+2; count++ {
			w := newWitness(&layout)
			isValid, sum := w.setCounts(&layout, []int32{int32(count)}), layout.Min
			for position, weight := range layout.DigitWeights {
				sum += weight * int64(min(int(w.digits[position].Bytes()[0]), layout.Radix-1))
			}
			if isValid != (count >= layout.Min && count <= upper) || isValid && sum != count {
				t.Fatalf("count %d has the digit sum %d and validity %t in %+v", count, sum, isValid, layout)
			}
		}
	}
}

func TestEncryptRefusesInvalidCounts(t *testing.T) {
	f := newFixture(t)
	for _, noisedCounts := range [][]int32{{0}, {0, 0, 0}, {0, int32(f.relation.Max + 1)}, {int32(f.relation.Min - 1), 0}, {math.MinInt32, math.MaxInt32}} {
		if _, err := f.Encrypt(wire.Digest{}, noisedCounts, [32]byte{}); err == nil {
			t.Errorf("noisedCounts %v are encrypted", noisedCounts)
		}
	}
}

// Two ciphertexts with the same randomness would disclose the difference of their counts.
func TestRandomnessDependsOnEveryArgument(t *testing.T) {
	f := newFixture(t)
	computeFirstPoint := func(context wire.Digest, count int32, seed [32]byte) []byte {
		encrypted, err := f.Encrypt(context, []int32{0, count}, seed)
		if err != nil {
			t.Fatal(err)
		}
		return encrypted[:group.ElementSize]
	}
	first := computeFirstPoint(wire.Digest{}, 0, [32]byte{})
	for index, other := range [][]byte{
		computeFirstPoint(wire.Digest{}, 0, [32]byte{}), computeFirstPoint(wire.Digest{1}, 0, [32]byte{}),
		computeFirstPoint(wire.Digest{}, 1, [32]byte{}), computeFirstPoint(wire.Digest{}, 0, [32]byte{1}),
	} {
		if bytes.Equal(first, other) != (index == 0) {
			t.Errorf("R is %x in case %d, and %x for zero arguments", other, index, first)
		}
	}
}

// Zero knowledge needs the same set of accepted responses for every digit.
func TestResponsesAreAcceptedInOneRange(t *testing.T) {
	f := newFixture(t)
	convertBig := func(value *big.Int) group.Scalar {
		encoding := value.Bytes()
		slices.Reverse(encoding)
		return group.DecodeShort(encoding)
	}
	one, radix := big.NewInt(1), int64(f.relation.Radix)
	lower, limit := new(big.Int).Lsh(big.NewInt(radix-1), relation.ChallengeBits), new(big.Int).Lsh(one, maskBits)
	challenge := new(big.Int).Sub(new(big.Int).Lsh(one, relation.ChallengeBits), one)
	for digit := range radix {
		for index, response := range []*big.Int{new(big.Int).Sub(lower, one), lower, new(big.Int).Sub(limit, one), limit} {
			mask := new(big.Int).Sub(response, new(big.Int).Mul(challenge, big.NewInt(digit)))
			a := attempt{
				Prover: f.Prover, witness: &witness{digits: []group.Scalar{group.ConvertInteger(digit)}}, masks: []group.Scalar{convertBig(mask)},
				fields: f.relation.SplitFields(make([]byte, f.relation.GetSize())), transcript: relation.Transcript{Challenge: convertBig(challenge)},
			}
			if isAccepted := a.writeResponses(); isAccepted != (index == 1 || index == 2) || mask.Sign() < 0 {
				t.Errorf("response %#x for digit %d and mask %#x: accepted is %t", response, digit, mask, isAccepted)
			}
		}
	}
}

func TestTableMatchesScalarMultiplication(t *testing.T) {
	t.Run("portable", func(t *testing.T) { checkTables(t, nil) })
	for _, kernel := range vectorfield.ListKernels() {
		t.Run(kernel.Name, func(t *testing.T) { checkTables(t, newPackedArithmetic(kernel)) })
	}
}

func checkTables(t *testing.T, arithmetic *packedArithmetic) {
	generator := group.DeriveGenerator(3)
	for _, bitCount := range []int{1, digitBits, 9, 30, 63, 64, maskBits, scalarBits} {
		table := newTable(arithmetic, *generator, bitCount)
		for _, pattern := range []byte{0, 0x01, 0x23, 0x45, 0x6b, 0xcd, 0x78, 0x88, 0x89, 0x9a, 0xff} {
			value := new(big.Int).SetBytes(bytes.Repeat([]byte{pattern}, 32))
			encoding := value.Rsh(value, uint(256-bitCount)).FillBytes(make([]byte, 64))
			slices.Reverse(encoding)
			scalar, _ := new(group.Scalar).SetUniformBytes(encoding)
			actual := make([]byte, group.ElementSize)
			if writeSum(actual, term{table, scalar, bitCount}); !bytes.Equal(actual, new(group.Point).ScalarMult(scalar, generator).Bytes()) {
				t.Errorf("the product differs for scalar %#x of %d bits", value, bitCount)
			}
		}
	}
}
