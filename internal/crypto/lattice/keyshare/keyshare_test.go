package keyshare

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/internal/polynomial"
	"blindcohort/internal/wire"
)

var testContext = wire.Digest{7}

func deriveParameters(tb testing.TB) *lattice.Parameters {
	tb.Helper()
	p, err := lattice.Derive(lattice.Spec{
		SlotCount: 2, Dimension: 300, MaxRosterSize: 50_000, RosterSize: 1000, NoiseMultiplier: 15.7, MinUploadFraction: 0.7,
	})
	if err != nil {
		tb.Fatal(err)
	}
	return p
}

// A dealer that restarts, even on other hardware, must compute the same piece and deal.
func TestPieceAndDealArePinned(t *testing.T) {
	const expected = "f6a6b5f269cf6474d250f1956b84b05ff1feab444bb2f712e01ec0487bb69a9a"
	p := deriveParameters(t)
	deal := NewDeal(p, Seed{1}, testContext)
	if actual := fmt.Sprintf("%x", sha256.Sum256(append(NewPiece(p, Seed{1}), deal.Commitment...))); actual != expected {
		t.Errorf("digest is %s, expected %s", actual, expected)
	}
}

func TestVerifyShareAcceptsOnlyTheCommittedShare(t *testing.T) {
	p := deriveParameters(t)
	deal := NewDeal(p, Seed{1}, testContext)
	for memberIndex, share := range deal.Shares {
		if err := VerifyShare(p, testContext, deal.Commitment, memberIndex, share); err != nil || len(share) != p.DealShareSize() {
			t.Fatalf("share %d has %d bytes and the error %v", memberIndex, len(share), err)
		}
	}
	for expectedText, err := range map[string]error{
		"does not match its hash": VerifyShare(p, testContext, deal.Commitment, 1, deal.Shares[0]),
		"not on the committed":    VerifyShare(p, wire.Digest{8}, deal.Commitment, 0, deal.Shares[0]),
		"memberIndex is 100":      VerifyShare(p, testContext, deal.Commitment, 100, deal.Shares[0]),
		"memberIndex is -1":       VerifyShare(p, testContext, deal.Commitment, -1, deal.Shares[0]),
		"deal commitment has 0":   VerifyShare(p, testContext, nil, 0, deal.Shares[0]),
		"deal share has 0":        VerifyShare(p, testContext, deal.Commitment, 0, nil),
	} {
		if err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected one that contains %q", err, expectedText)
		}
	}
}

// The dealer changes one residue of one share and then commits honestly to everything.
func TestVerifyShareDetectsShareOffThePolynomials(t *testing.T) {
	const victimIndex = 41
	p := deriveParameters(t)
	scheme := p.HeaderScheme()
	for testIndex, elementIndex := range []int{0, header.Degree, scheme.KeyShareFormat.Length() - 1, scheme.DealShareFormat.Length() - 1} {
		primeIndex := testIndex % header.PrimeCount
		shares := NewDeal(p, Seed{1}, testContext).Shares
		values, err := scheme.DealShareFormat.Parse("share", shares[victimIndex])
		if err != nil {
			t.Fatal(err)
		}
		values[primeIndex][elementIndex] = polynomial.Add(values[primeIndex][elementIndex], 1, scheme.Primes[primeIndex])
		shares[victimIndex] = scheme.DealShareFormat.Marshal(values)
		polynomials := sampleSharingPolynomials(scheme, Seed{1}, testContext)
		for range lattice.CommitteeSize {
			polynomials.advance(scheme)
		}
		commitment := commitToShares(p, testContext, shares, polynomials)

		for _, memberIndex := range []int{0, victimIndex, lattice.CommitteeSize - 1} {
			if err := VerifyShare(p, testContext, commitment, memberIndex, shares[memberIndex]); (err != nil) != (memberIndex == victimIndex) {
				t.Errorf("element %d changed for member %d: member %d got the error %v", elementIndex, victimIndex, memberIndex, err)
			}
		}
	}
}

// computeSigma returns the root mean square of the centered representatives of values.
func computeSigma(scheme *header.Scheme, values header.Residues) float64 {
	first, second := new(big.Int).SetUint64(scheme.Primes[0]), new(big.Int).SetUint64(scheme.Primes[1])
	modulus, inverse := new(big.Int).Mul(first, second), new(big.Int).ModInverse(first, second)
	var sum float64
	for index, residue := range values[0] {
		value := big.NewInt(int64(values[1][index] - residue))
		value.Mul(value, inverse).Mod(value, second).Mul(value, first).Add(value, new(big.Int).SetUint64(residue))
		positive, _ := value.Float64()
		negative, _ := value.Sub(modulus, value).Float64()
		sum += math.Pow(min(positive, negative), 2)
	}
	return math.Sqrt(sum / float64(len(values[0])))
}

func TestOneDealHasTheWholeSecretAndFloodingWidths(t *testing.T) {
	p := deriveParameters(t)
	scheme, shares := p.HeaderScheme(), map[int][]byte{}
	for memberIndex, share := range NewDeal(p, Seed{2}, testContext).Shares {
		shares[memberIndex] = share
	}
	dealt, err := scheme.Reconstruct(&scheme.DealShareFormat, shares)
	if err != nil {
		t.Fatal(err)
	}
	const canariesEnd = header.Degree + header.CanaryCount
	for _, test := range []struct {
		name          string
		start, end    int
		expectedSigma float64
	}{
		{"secret", 0, header.Degree, 16},
		{"canary flooding", header.Degree, canariesEnd, 0x1p6 * scheme.NoiseSigma},
		{"flooding", canariesEnd, scheme.KeyShareFormat.Length(), 0x1p26 * scheme.NoiseSigma},
	} {
		sigma := computeSigma(scheme, dealt.Slice(test.start, test.end))
		if math.Abs(sigma/test.expectedSigma-1) > 3/math.Sqrt(float64(test.end-test.start)) {
			t.Errorf("%s has sigma %g, expected %g", test.name, sigma, test.expectedSigma)
		}
	}
}

func TestCombineNeedsThresholdShares(t *testing.T) {
	p := deriveParameters(t)
	for _, shareCount := range []int{0, lattice.Threshold - 1, lattice.Threshold + 1} {
		if _, err := Combine(p, NewDeal(p, Seed{1}, testContext).Shares[:shareCount]); err == nil {
			t.Errorf("Combine accepted %d shares", shareCount)
		}
	}
}

// FuzzDecoders overwrites part of each valid message, so that inputs get past the size checks.
func FuzzDecoders(f *testing.F) {
	p := deriveParameters(f)
	deal, emptyHeaderSum := NewDeal(p, Seed{1}, testContext), p.NewSum().Header()
	keyShare, err := Combine(p, deal.Shares[:lattice.Threshold])
	if err != nil {
		f.Fatal(err)
	}
	f.Add(uint32(0), []byte{1}, uint8(0))
	f.Add(uint32(3100), bytes.Repeat([]byte{0xff}, 200), uint8(0))
	f.Add(uint32(0), []byte{}, uint8(3))
	f.Fuzz(func(t *testing.T, offset uint32, patch []byte, truncatedSize uint8) {
		mutate := func(message []byte) []byte {
			message = bytes.Clone(message)
			copy(message[offset%uint32(len(message)):], patch)
			return message[:len(message)-min(len(message), int(truncatedSize))]
		}
		commitment, share := mutate(deal.Commitment), mutate(deal.Shares[0])
		if (VerifyShare(p, testContext, commitment, 0, deal.Shares[0]) == nil) != bytes.Equal(commitment, deal.Commitment) ||
			(VerifyShare(p, testContext, deal.Commitment, 0, share) == nil) != bytes.Equal(share, deal.Shares[0]) {
			t.Fatal("VerifyShare accepted a changed deal or rejected an unchanged one")
		}
		encoded := mutate(keyShare.Marshal())
		if parsed, err := Parse(p, encoded); err == nil && !bytes.Equal(parsed.Marshal(), encoded) {
			t.Fatal("an accepted key share is not canonical")
		}

		headerSum := mutate(emptyHeaderSum)
		gateShare, gateErr := keyShare.GateShare(headerSum)
		if _, err := keyShare.ReleaseShare(headerSum, slices.Repeat([]bool{true}, 2)); (err == nil) != (gateErr == nil) {
			t.Fatalf("GateShare returned %v but ReleaseShare returned %v", gateErr, err)
		}
		if _, err := DecodeGate(p, headerSum, 1000, map[int][]byte{0: gateShare, 1: patch}); err == nil {
			t.Fatal("DecodeGate succeeded with two shares")
		}
	})
}
