package counts_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"blindcohort/internal/crypto/counts"
	"blindcohort/internal/crypto/counts/countkey"
	"blindcohort/internal/crypto/counts/countstest"
	"blindcohort/internal/crypto/counts/prover"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/protocol/wire"
)

type fixture struct {
	parameters *lattice.Parameters
	committee  *countstest.Committee
	statement  *counts.Statement
	prover     *prover.Prover
}

func newFixture(tb testing.TB, spec lattice.Spec) *fixture {
	tb.Helper()
	f := &fixture{parameters: latticetest.Derive(tb, spec), committee: countstest.NewCommitteeFromSeed(spec.SlotCount, [32]byte{1})}
	var err error
	if f.statement, err = counts.NewStatement(f.parameters, f.committee.PublicKey); err != nil {
		tb.Fatal(err)
	}
	f.prover = prover.New(f.statement)
	return f
}

func newReferenceFixture(tb testing.TB) *fixture {
	tb.Helper()
	spec := latticetest.NewSpec(8, 4100, 40_000)
	spec.MaxRosterSize, spec.StolenKeyBound, spec.DishonestUploadBound = 50_000, 500, 500
	return newFixture(tb, spec)
}

// generateEntries returns entries whose counts are often at a bound, and the totals of those counts.
func (f *fixture) generateEntries(tb testing.TB, entryCount int) (entries []counts.Entry, totals []int64) {
	tb.Helper()
	lower, upper := int32(-f.parameters.GetCountMargin()), int32(f.parameters.GetClipNorm()+f.parameters.GetCountMargin())
	random, noisedCounts := rand.New(rand.NewPCG(1, 2)), make([]int32, f.parameters.GetSpec().SlotCount)
	totals = make([]int64, len(noisedCounts))
	for index := range entryCount {
		for slot := range noisedCounts {
			noisedCounts[slot] = []int32{lower, upper, lower + random.Int32N(upper-lower)}[random.IntN(3)]
			totals[slot] += int64(noisedCounts[slot])
		}
		context := wire.Digest{byte(index), byte(index >> 8)}
		encrypted, err := f.prover.Encrypt(context, noisedCounts, [32]byte{2})
		if err != nil {
			tb.Fatal(err)
		}
		entries = append(entries, counts.Entry{Context: context, Encrypted: encrypted})
	}
	return entries, totals
}

func addEntries(tb testing.TB, slotCount int, entries []counts.Entry, sums ...[]byte) []byte {
	tb.Helper()
	for _, entry := range entries {
		sums = append(sums, entry.Encrypted)
	}
	sum, err := counts.Add(slotCount, sums...)
	if err != nil {
		tb.Fatal(err)
	}
	return sum
}

func TestVerifiedCountsDecryptToTheirTotals(t *testing.T) {
	for _, spec := range []lattice.Spec{
		latticetest.NewSpec(1, 300, 300), latticetest.NewSpec(3, 10, 204), latticetest.NewSpec(8, 4100, 40_000),
		latticetest.NewSpec(8, 4100, 1_000_000), latticetest.NewSpec(16, 100_000, 300),
	} {
		t.Run(fmt.Sprintf("%dx%d,roster=%d", spec.SlotCount, spec.Dimension, spec.RosterSize), func(t *testing.T) {
			f := newFixture(t, spec)
			entries, expected := f.generateEntries(t, 21)
			if size := len(entries[0].Encrypted); size != f.statement.GetSize() || size > counts.MaxSize {
				t.Errorf("size is %d, expected Size %d and at most MaxSize", size, f.statement.GetSize())
			}
			if err := errors.Join(f.statement.Verify(entries[0].Context, entries[0].Encrypted), f.statement.VerifyBatch(entries)); err != nil {
				t.Fatal(err)
			}
			sum := addEntries(t, spec.SlotCount, entries)
			regrouped := addEntries(t, spec.SlotCount, entries[:3], addEntries(t, spec.SlotCount, entries[3:]), addEntries(t, spec.SlotCount, nil))
			if !bytes.Equal(sum, regrouped) || len(sum) != counts.GetSumSize(spec.SlotCount) {
				t.Errorf("sum is %x in one call and %x in three, expected equal sums of size GetSumSize", sum, regrouped)
			}
			if totals, err := f.committee.Decrypt(f.parameters, sum, len(entries)); err != nil || !slices.Equal(totals, expected) {
				t.Errorf("totals are %v with error %v, expected %v", totals, err, expected)
			}
		})
	}
}

func TestEveryByteIsVerified(t *testing.T) {
	f := newFixture(t, latticetest.NewSpec(2, 300, 300))
	entries, _ := f.generateEntries(t, 1)
	for index := range entries[0].Encrypted {
		changed := slices.Clone(entries[0].Encrypted)
		changed[index] ^= 1 << ((index + index/32) % 8)
		if err := f.statement.Verify(entries[0].Context, changed); !errors.Is(err, counts.ErrInvalidProof) {
			t.Fatalf("error is %v after a change of byte %d, expected ErrInvalidProof", err, index)
		}
	}
}

func TestProofIsBoundToItsContextAndStatement(t *testing.T) {
	spec := latticetest.NewSpec(2, 300, 300)
	f := newFixture(t, spec)
	entries, _ := f.generateEntries(t, 2)
	context, encrypted := entries[0].Context, entries[0].Encrypted
	otherKey, keyErr := counts.NewStatement(f.parameters, countstest.NewCommittee(2).PublicKey)
	spec.MinRosterSize, spec.RosterSize = 280, 280 // more noise per meter, and therefore a wider margin
	otherBounds, boundsErr := counts.NewStatement(latticetest.Derive(t, spec), f.committee.PublicKey)
	if err := errors.Join(keyErr, boundsErr); err != nil || otherBounds.GetSize() != f.statement.GetSize() {
		t.Fatalf("error is %v, expected statements of equal size", err)
	}
	for name, err := range map[string]error{
		"another context": f.statement.Verify(entries[1].Context, encrypted),
		"another key":     otherKey.Verify(context, encrypted),
		"other bounds":    otherBounds.Verify(context, encrypted),
		"a shifted count": f.statement.Verify(context, countstest.ShiftCount(encrypted, 1, 1)),
		"no bytes":        f.statement.Verify(context, nil),
		"a further byte":  f.statement.Verify(context, append(slices.Clone(encrypted), 0)),
	} {
		if !errors.Is(err, counts.ErrInvalidProof) {
			t.Errorf("error is %v with %s, expected ErrInvalidProof", err, name)
		}
	}
}

func TestBatchFindsEveryInvalidEntry(t *testing.T) {
	f := newFixture(t, latticetest.NewSpec(1, 300, 300))
	valid, _ := f.generateEntries(t, 1)
	// No challenge depends on the last scalar, so equal weights would cancel these two errors.
	raised, lowered := valid[0], valid[0]
	raised.Encrypted, lowered.Encrypted = slices.Clone(raised.Encrypted), slices.Clone(lowered.Encrypted)
	raised.Encrypted[f.statement.GetSize()-32]++
	lowered.Encrypted[f.statement.GetSize()-32]--
	if err := f.statement.VerifyBatch([]counts.Entry{raised, lowered}); err == nil {
		t.Error("two opposite errors cancel")
	}
	if err := errors.Join(f.statement.VerifyBatch(nil), f.statement.VerifyBatch(slices.Repeat(valid, 257))); err != nil {
		t.Error(err)
	}
	for _, index := range []int{0, 127, 128, 256} {
		entries := slices.Repeat(valid, 257)
		if entries[index] = raised; f.statement.VerifyBatch(entries) == nil {
			t.Errorf("the invalid entry at index %d is accepted", index)
		}
	}
}

func TestMalformedKeysAndSumsAreRefused(t *testing.T) {
	f := newFixture(t, latticetest.NewSpec(1, 300, 300))
	offCurve := append([]byte{2}, make([]byte, 63)...)
	for _, publicKey := range [][]byte{nil, offCurve[:32], slices.Repeat(f.committee.PublicKey, 2)} {
		if _, err := counts.NewStatement(f.parameters, publicKey); err == nil {
			t.Errorf("publicKey %x is accepted", publicKey)
		}
	}
	for _, item := range [][]byte{offCurve, f.committee.PublicKey} {
		if _, err := counts.Add(1, item); err == nil {
			t.Errorf("item %x is added", item)
		}
	}
}

func BenchmarkProof(b *testing.B) {
	f := newReferenceFixture(b)
	entries, _ := f.generateEntries(b, 156) // one of 256 ranges of the reference roster
	runBenchmark := func(name string, recordCount int, operation func() error) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			countstest.MeasureOperation(b, recordCount, operation)
		})
	}
	b.Logf("size: %d bytes", f.statement.GetSize())
	runBenchmark("NewProver", 1, func() error { prover.New(f.statement); return nil })
	var seed [32]byte
	runBenchmark("Encrypt", 1, func() error {
		seed[0]++
		_, err := f.prover.Encrypt(wire.Digest{}, make([]int32, 8), seed)
		return err
	})
	runBenchmark("Verify", 1, func() error { return f.statement.Verify(entries[0].Context, entries[0].Encrypted) })
	runBenchmark("VerifyBatch", len(entries), func() error { return f.statement.VerifyBatch(entries) })
	runBenchmark("VerifyAndAdd", len(entries), func() error {
		_, err := f.statement.VerifyAndAdd(addEntries(b, 8, nil), entries)
		return err
	})
	runBenchmark("Add", len(entries), func() error { addEntries(b, 8, entries); return nil })

	deal := countkey.NewDeal(8, seed)
	commitment, share := deal.ComputeCommitment(), deal.ComputeShare(50)
	runBenchmark("AddDeal", 1, func() error { return countkey.NewKeyShare(8, 50).AddDeal(commitment, share) })
	sum, shares := addEntries(b, 8, nil), make(map[int][]byte)
	for slot := range 8 {
		sum = countstest.ShiftCount(sum, slot, 5000*128)
	}
	for memberIndex := range lattice.Threshold {
		shares[memberIndex], _ = f.committee.NewKeyShare(memberIndex).ComputeDecryptionShare(sum)
	}
	keyShare := f.committee.NewKeyShare(0)
	runBenchmark("DecryptCounts", 1, func() error {
		_, err := keyShare.DecryptCounts(f.parameters, sum, 40_000, shares)
		return err
	})
}

func TestVerifyAndAddMatchesAdd(t *testing.T) {
	f := newReferenceFixture(t)
	entries, _ := f.generateEntries(t, 260) // more than one batch
	sum, err := f.statement.VerifyAndAdd(addEntries(t, 8, entries[:2]), entries[2:])
	if expected := addEntries(t, 8, entries); err != nil || !bytes.Equal(sum, expected) {
		t.Errorf("the sum is %x with error %v, expected %x", sum, err, expected)
	}
	entries[259].Context[0] ^= 1
	if _, err := f.statement.VerifyAndAdd(sum, entries); !errors.Is(err, counts.ErrInvalidProof) {
		t.Errorf("the error is %v for another context, expected ErrInvalidProof", err)
	}
}
