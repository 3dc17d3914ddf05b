package keyshare

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/internal/dealproof"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/protocol/wire"
)

var (
	testContext = wire.Digest{7}

	smallSpec = lattice.Spec{
		SlotCount: 1, Dimension: 300, MaxRosterSize: 1000, RosterSize: 1000, DishonestDealBound: 19, NoiseMultiplier: 15.7, MinUploadFraction: 0.7,
	}
	referenceSpec = lattice.Spec{
		SlotCount: 8, Dimension: 4100, MaxRosterSize: 50_000, RosterSize: 40_000, StolenKeyBound: 500,
		DishonestUploadBound: 500, DishonestDealBound: 19, NoiseMultiplier: 15.7, MinUploadFraction: 0.7, IsCompact: true, MinRosterSize: 40_000,
	}
)

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func deriveParameters(tb testing.TB, spec lattice.Spec) *lattice.Parameters {
	tb.Helper()
	p, err := lattice.Derive(spec)
	requireNoError(tb, err)
	return p
}

func newHonestDeal(tb testing.TB, p *lattice.Parameters, seed Seed) *Deal {
	tb.Helper()
	deal, err := NewDeal(SampleSecrets(p, &seed), testContext)
	requireNoError(tb, err)
	return deal
}

// A dealer that restarts, even on other hardware, must compute the same piece and deal.
func TestPieceAndDealArePinned(t *testing.T) {
	const expected = "bc4b23e8dfb8f1ad6e7d3505d8ded9b587bf983ea79bc6055fae73868f447338"
	p := deriveParameters(t, smallSpec)
	deal := newHonestDeal(t, p, Seed{1})
	if actual := fmt.Sprintf("%x", sha256.Sum256(append(NewPiece(p, Seed{1}), deal.Commitment...))); actual != expected {
		t.Errorf("digest is %s, expected %s", actual, expected)
	}
}

func TestEveryMemberAcceptsAnHonestDeal(t *testing.T) {
	largestSpec := referenceSpec
	largestSpec.MaxRosterSize, largestSpec.DishonestUploadBound = 300_000, 3000
	for _, spec := range []lattice.Spec{smallSpec, referenceSpec, largestSpec} {
		p := deriveParameters(t, spec)
		deal := newHonestDeal(t, p, Seed{1})
		for step := range lattice.CommitteeSize {
			memberIndex := (step + 70) % lattice.CommitteeSize // the order of the calls has no effect
			share := deal.EncodeShare(memberIndex)
			requireNoError(t, p.VerifyDealShare(testContext, deal.Piece, deal.Commitment, memberIndex, share))
			if len(share) != p.GetDealShareSize() || len(deal.Commitment) != p.GetDealCommitmentSize() {
				t.Fatalf("share has %d bytes and commitment %d, expected %d and %d", len(share), len(deal.Commitment), p.GetDealShareSize(), p.GetDealCommitmentSize())
			}
		}
		// Entries within the projections' range have a norm below 7.7 limits, whose square must not wrap.
		scheme := p.GetHeaderScheme()
		if normBound := 7.7 * float64(scheme.Deal.ProjectionSets[0].Limit); normBound*normBound >= float64(scheme.Primes[0])*float64(scheme.Primes[1]) {
			t.Errorf("a norm of %g wraps modulo a q of %d bits", normBound, scheme.ModulusBits)
		}
		// The room for dishonest deals allows one sigma for a low digit.
		if limit, sigma := scheme.Deal.ProjectionSets[1].Limit, scheme.Deal.FloodingParts[1].Sigma; float64(2*limit) > sigma {
			t.Errorf("low digits are bounded by %d, expected at most the flooding sigma %g", 2*limit, sigma)
		}
		t.Logf("q has %d bits, a share %d bytes and the commitment %d", scheme.ModulusBits, p.GetDealShareSize(), p.GetDealCommitmentSize())
	}
}

func TestCompactSharesExpandToTheShares(t *testing.T) {
	p := deriveParameters(t, referenceSpec)
	deal := newHonestDeal(t, p, Seed{1})
	t.Logf("a share has %d bytes, and a seeded one %d", p.GetDealShareSize(), p.CompactShareSize(0))
	prefixes := map[Seed]bool{}
	for memberIndex := range lattice.CommitteeSize {
		compact := bytes.Clone(deal.EncodeCompactShare(memberIndex))
		prefixes[Seed(compact)] = true
		if share := ExpandShare(p, memberIndex, compact); !bytes.Equal(share, deal.EncodeShare(memberIndex)) {
			t.Fatalf("the compact share of member %d has %d bytes, and expands to %d other ones than its share", memberIndex, len(compact), len(share))
		}
		if ExpandShare(p, memberIndex, compact[1:]) != nil || ExpandShare(p, memberIndex, nil) != nil {
			t.Errorf("a truncated share of member %d is expanded", memberIndex)
		}
	}
	other, err := NewDeal(SampleSecrets(p, &Seed{1}), wire.Digest{3})
	if err != nil || len(prefixes) != lattice.CommitteeSize || prefixes[Seed(other.EncodeCompactShare(0))] || prefixes[Seed{1}] {
		t.Errorf("a seed is repeated between members or contexts, or is the dealer's own; the error is %v", err)
	}
	if prefixes[Seed(newHonestDeal(t, p, Seed{2}).EncodeCompactShare(0))] {
		t.Error("the seed of member 0 does not depend on the dealer's seed, so the context alone determines it")
	}
}

// The errors that a member can cause for an honest deal must not be evidence against its dealer.
func TestVerifyDealShareAcceptsOnlyTheCommittedShare(t *testing.T) {
	p := deriveParameters(t, smallSpec)
	unprovableSpec := smallSpec
	unprovableSpec.DishonestDealBound = 0
	deal := newHonestDeal(t, p, Seed{1})
	share := deal.EncodeShare(0)
	for _, test := range []struct {
		parameters   *lattice.Parameters
		memberIndex  int
		share        []byte
		expectedText string
	}{
		{p, 1, share, "does not match its hash"},
		{p, 0, nil, "does not match its hash"},
		{p, 0, append(bytes.Clone(share), 0), "does not match its hash"},
		{p, 100, share, "memberIndex is 100"},
		{p, -1, share, "memberIndex is -1"},
		{deriveParameters(t, unprovableSpec), 0, share, "for the deal proof"},
	} {
		err := test.parameters.VerifyDealShare(testContext, deal.Piece, deal.Commitment, test.memberIndex, test.share)
		if err == nil || !strings.Contains(err.Error(), test.expectedText) || errors.Is(err, lattice.ErrInvalidDeal) {
			t.Errorf("error is %v, expected one that contains %q and does not accuse the dealer", err, test.expectedText)
		}
	}
}

// Member 99 checks the linear combinations first, so ErrSharing shows that their weights have changed.
func TestWeightsCoverTheWholeTranscript(t *testing.T) {
	const memberIndex = lattice.CommitteeSize - 1
	p := deriveParameters(t, smallSpec)
	deal := newHonestDeal(t, p, Seed{1})
	editCommitment := func(edit func(*dealproof.Commitment)) []byte {
		commitment, err := dealproof.ParseCommitment(&deal.scheme.Deal, deal.Commitment)
		requireNoError(t, err)
		edit(commitment)
		return commitment.Marshal(&deal.scheme.Deal)
	}
	share := deal.EncodeShare(memberIndex)
	for name, err := range map[string]error{
		"context":    p.VerifyDealShare(wire.Digest{8}, deal.Piece, deal.Commitment, memberIndex, share),
		"piece":      p.VerifyDealShare(testContext, NewPiece(p, Seed{2}), deal.Commitment, memberIndex, share),
		"share hash": p.VerifyDealShare(testContext, deal.Piece, editCommitment(func(m *dealproof.Commitment) { m.ShareHashes[0][0]++ }), memberIndex, share),
		"projection": p.VerifyDealShare(testContext, deal.Piece, editCommitment(func(m *dealproof.Commitment) { m.Projections[397] ^= 1 }), memberIndex, share),
	} {
		if !errors.Is(err, dealproof.ErrSharing) {
			t.Errorf("with another %s the error is %v, expected %v", name, err, dealproof.ErrSharing)
		}
	}
}

// computeCenteredValues returns the representatives of least magnitude.
func computeCenteredValues(scheme *header.Scheme, values header.Residues) (centered []float64) {
	first, second := new(big.Int).SetUint64(scheme.Primes[0]), new(big.Int).SetUint64(scheme.Primes[1])
	modulus, inverse := new(big.Int).Mul(first, second), new(big.Int).ModInverse(first, second)
	for index, residue := range values[0] {
		value := big.NewInt(int64(values[1][index] - residue))
		value.Mul(value, inverse).Mod(value, second).Mul(value, first).Add(value, new(big.Int).SetUint64(residue))
		if value.Cmp(new(big.Int).Rsh(modulus, 1)) > 0 {
			value.Sub(value, modulus)
		}
		converted, _ := value.Float64()
		centered = append(centered, converted)
	}
	return centered
}

func checkSigma(t *testing.T, name string, values []float64, expectedSigma float64) {
	t.Helper()
	var sum float64
	for _, value := range values {
		sum += value * value
	}
	if sigma := math.Sqrt(sum / float64(len(values))); math.Abs(sigma/expectedSigma-1) > 3/math.Sqrt(float64(len(values))) {
		t.Errorf("%s has sigma %g, expected %g", name, sigma, expectedSigma)
	}
}

func TestOneDealHasTheWholeSecretAndFloodingWidths(t *testing.T) {
	p := deriveParameters(t, smallSpec)
	scheme, deal, shares := p.GetHeaderScheme(), newHonestDeal(t, p, Seed{2}), map[int][]byte{}
	for memberIndex := range lattice.CommitteeSize {
		keyShare := NewKeyShare(p)
		requireNoError(t, keyShare.AddDeal(testContext, deal.Piece, deal.Commitment, memberIndex, deal.EncodeShare(memberIndex)))
		shares[memberIndex] = keyShare.Marshal()
	}
	dealt, err := scheme.Reconstruct(&scheme.KeyShareFormat, shares)
	requireNoError(t, err)
	const canariesEnd = header.Degree + header.CanaryCount
	values := computeCenteredValues(scheme, dealt)
	checkSigma(t, "secret", values[:header.Degree], 16)
	checkSigma(t, "canary flooding", values[header.Degree:canariesEnd], 0x1p6*scheme.NoiseSigma)
	checkSigma(t, "flooding", values[canariesEnd:], 0x1p26*scheme.NoiseSigma)
}

// Zero knowledge needs every polynomial to have its full degree, and the masks their full ranges.
func TestSharingAndMasksHideTheSecrets(t *testing.T) {
	p := deriveParameters(t, smallSpec)
	deal := newHonestDeal(t, p, Seed{3})
	scheme, layout := deal.scheme, &deal.scheme.Deal
	uniformSigma := float64(scheme.Primes[0]) * float64(scheme.Primes[1]) / math.Sqrt(12)
	deal.resetWitnessSharing()
	deal.resetMaskSharing()
	for order := 1; order <= header.ProductDegree; order++ {
		masks := deal.maskSharing.getDifferences(order)
		if order < lattice.Threshold {
			checkSigma(t, "a difference of the witness", computeCenteredValues(scheme, deal.witnessSharing.getDifferences(order)), uniformSigma)
			checkSigma(t, "a difference of the masks", computeCenteredValues(scheme, masks), uniformSigma)
		}
		if slices.Contains(masks.Select(layout.Masks.Constraint)[0], 0) {
			t.Errorf("a constraint mask has no difference of order %d", order)
		}
	}
	commitment, err := dealproof.ParseCommitment(layout, deal.Commitment)
	requireNoError(t, err)
	for index, set := range layout.ProjectionSets {
		var projections []float64
		for _, projection := range commitment.Projections[index*header.ProjectionCount:][:header.ProjectionCount] {
			projections = append(projections, float64(projection))
		}
		checkSigma(t, "a set of projections", projections, float64(set.Limit)/math.Sqrt(3))
	}

	// The combinations of a share of zero with masks of one differ from those without masks by one.
	challenge, err := dealproof.NewChallenge(scheme, testContext, deal.Piece)
	requireNoError(t, err)
	defer challenge.Release()
	challenge.BindProjections(&commitment.Projections)
	share := dealproof.Share{Witness: header.NewResidues(layout.WitnessFormat.GetLength()), Masks: header.NewResidues(layout.MaskFormat.GetLength())}
	linear, constraint := challenge.CombineShare(share)
	ones := slices.Repeat([]int32{1}, layout.CombinationCount)
	for _, values := range []header.Residues{linear, constraint, share.Masks.Select(layout.Masks.Linear), share.Masks.Select(layout.Masks.Constraint)} {
		scheme.AddSmall(values, ones)
	}
	maskedLinear, maskedConstraint := challenge.CombineShare(share)
	if !slices.Equal(maskedLinear[1], linear[1]) || !slices.Equal(maskedConstraint[1], constraint[1]) {
		t.Error("a combination does not include its mask")
	}
}

func TestSlackIsASumOfSquares(t *testing.T) {
	// Each of the first values is the smallest that needs one more greedy square than the one before.
	slacks := []int64{0, 1, 2, 3, 7, 23, 167, 7223, 13_053_767, 42_600_227_803_223, 1<<62 - 1}
	for random := rand.New(rand.NewPCG(1, 1)); len(slacks) < 10_000; {
		slacks = append(slacks, random.Int64()>>(1+random.IntN(60)))
	}
	for _, slack := range slacks {
		var roots [header.SquareCount]int64
		decomposeSlack(roots[:], slack)
		var sum int64
		for _, root := range roots {
			sum += root * root
		}
		if sum != slack {
			t.Fatalf("the squares of %d add up to %d, expected %d", roots, sum, slack)
		}
	}
}

// FuzzDecoders overwrites part of each valid message, so that inputs get past the size checks.
func FuzzDecoders(f *testing.F) {
	const memberIndex = 60 // its check depends on every value of the commitment
	p := deriveParameters(f, smallSpec)
	deal, emptyHeaderSum, keyShare := newHonestDeal(f, p, Seed{1}), p.NewSum().GetHeader(), NewKeyShare(p)
	validShare := deal.EncodeShare(memberIndex)
	requireNoError(f, keyShare.AddDeal(testContext, deal.Piece, deal.Commitment, memberIndex, validShare))
	f.Add(uint32(0), []byte{1}, uint8(0))
	f.Add(uint32(3100), bytes.Repeat([]byte{0xff}, 200), uint8(0))
	f.Add(uint32(len(deal.Commitment)-20), bytes.Repeat([]byte{0xff}, 20), uint8(0))
	f.Add(uint32(len(deal.Commitment)-1), []byte{0x80}, uint8(0))
	f.Add(uint32(0), []byte{}, uint8(3))
	f.Fuzz(func(t *testing.T, offset uint32, patch []byte, truncatedSize uint8) {
		mutate := func(message []byte) []byte {
			message = bytes.Clone(message)
			copy(message[offset%uint32(len(message)):], patch)
			return message[:len(message)-min(len(message), int(truncatedSize))]
		}
		piece, commitment, share := mutate(deal.Piece), mutate(deal.Commitment), mutate(validShare)
		shareErr := p.VerifyDealShare(testContext, deal.Piece, deal.Commitment, memberIndex, share)
		if (p.VerifyDealShare(testContext, piece, deal.Commitment, memberIndex, validShare) == nil) != bytes.Equal(piece, deal.Piece) ||
			(p.VerifyDealShare(testContext, deal.Piece, commitment, memberIndex, validShare) == nil) != bytes.Equal(commitment, deal.Commitment) ||
			(shareErr == nil) != bytes.Equal(share, validShare) {
			t.Fatal("VerifyDealShare accepted a changed deal or rejected an unchanged one")
		}
		if errors.Is(shareErr, lattice.ErrInvalidDeal) {
			t.Fatalf("a changed share accuses an honest dealer: %v", shareErr)
		}
		// A dishonest dealer can commit to any bytes, so the hash does not protect the share's decoder.
		layout := &deal.scheme.Deal
		decoded := dealproof.Share{Witness: header.NewResidues(layout.WitnessFormat.GetLength()), Masks: header.NewResidues(layout.MaskFormat.GetLength())}
		if decoded.Unpack(layout, share) == nil && !bytes.Equal(decoded.Append(layout, nil), share) {
			t.Fatal("an accepted deal share is not canonical")
		}
		encoded := mutate(keyShare.Marshal())
		if parsed, err := Parse(p, encoded); err == nil && !bytes.Equal(parsed.Marshal(), encoded) {
			t.Fatal("an accepted key share is not canonical")
		}

		headerSum := mutate(emptyHeaderSum)
		gateShare, gateErr := keyShare.ComputeGateShare(headerSum)
		if _, err := keyShare.ReleaseShare(headerSum, []bool{true}); (err == nil) != (gateErr == nil) {
			t.Fatalf("GateShare returned %v but ReleaseShare returned %v", gateErr, err)
		}
		if _, err := DecodeGate(p, headerSum, 1000, map[int][]byte{0: gateShare, 1: patch}); err == nil {
			t.Fatal("DecodeGate succeeded with two shares")
		}
	})
}

func BenchmarkDeal(b *testing.B) {
	p := deriveParameters(b, referenceSpec)
	deal := newHonestDeal(b, p, Seed{})
	b.Run("NewDeal", func(b *testing.B) {
		b.ReportAllocs()
		for index := 0; b.Loop(); index++ {
			newHonestDeal(b, p, Seed{byte(index)})
		}
	})
	b.Run("EncodeAllShares", func(b *testing.B) {
		for b.Loop() {
			for memberIndex := range lattice.CommitteeSize {
				deal.EncodeShare(memberIndex)
			}
		}
	})
	b.Run("AddDeal", func(b *testing.B) {
		b.ReportAllocs()
		share, keyShare := deal.EncodeShare(50), NewKeyShare(p)
		for b.Loop() {
			requireNoError(b, keyShare.AddDeal(testContext, deal.Piece, deal.Commitment, 50, share))
		}
	})
}
