package keyshare

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/internal/dealproof"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/internal/shamir"
)

// forgery describes how a dishonest dealer departs from an honest deal. Every field is optional.
type forgery struct {
	editSecrets func(*Secrets)
	editDeal    func(*Deal) // its piece and its witness
	editShare   func(memberIndex int, share dealproof.Share)
	editEncoded func(share []byte)
	// keepsProjections publishes the true projections even if they are out of range. Otherwise they are
	// reduced into the range.
	keepsProjections bool
}

// forgeDeal follows the specification with all shares in memory, and without the dealer's own checks.
// It returns the result of each member's verification.
func forgeDeal(t *testing.T, p *lattice.Parameters, f forgery) (commitment []byte, verdicts []error) {
	t.Helper()
	secrets := SampleSecrets(p, &Seed{1})
	if f.editSecrets != nil {
		f.editSecrets(secrets)
	}
	deal := allocateDeal(secrets, testContext)
	if f.editDeal != nil {
		f.editDeal(deal)
	}
	challenge, err := dealproof.NewChallenge(deal.scheme, testContext, deal.Piece)
	requireNoError(t, err)
	defer challenge.Release()

	layout := &deal.scheme.Deal
	var (
		forged  dealproof.Commitment
		shares  [lattice.CommitteeSize]dealproof.Share
		encoded [lattice.CommitteeSize][]byte
	)
	for ; ; deal.attempt++ {
		deal.resetWitnessSharing()
		deal.resetMaskSharing()
		pointZero := cloneShare(dealproof.Share{Witness: deal.witness, Masks: deal.maskSharing.getDifferences(0)})
		for index := range shares {
			if shares[index] = cloneShare(deal.computeShare(index)); f.editShare != nil {
				f.editShare(index, shares[index])
			}
			if encoded[index] = shares[index].Append(layout, nil); f.editEncoded != nil {
				f.editEncoded(encoded[index])
			}
			witnessSize := len(encoded[index]) - layout.MaskFormat.GetSize()
			forged.ShareHashes[index] = dealproof.HashShare(sha256.Sum256(encoded[index][:witnessSize]), encoded[index][witnessSize:])
		}
		challenge.BindShares(&forged.ShareHashes)
		// A set that is out of range by a small fraction of its limit has only unlucky masks. Publishing it
		// would make the deal fail for a reason other than the forgery.
		excesses := f.setProjections(&forged, deal.scheme, challenge.Project(pointZero))
		if !slices.ContainsFunc(excesses[:], func(excess float64) bool { return excess > 0 && excess < 0.01 }) {
			break
		}
	}
	challenge.BindProjections(&forged.Projections)
	for memberIndex, share := range shares[:header.ProductDegree] {
		linear, constraint := challenge.CombineShare(share)
		for primeIndex := range header.PrimeCount {
			if memberIndex < lattice.Threshold {
				forged.Linear[primeIndex] = append(forged.Linear[primeIndex], linear[primeIndex]...)
			}
			forged.Constraint[primeIndex] = append(forged.Constraint[primeIndex], constraint[primeIndex]...)
		}
	}
	commitment = forged.Marshal(layout)
	for memberIndex, share := range encoded {
		verdicts = append(verdicts, p.VerifyDealShare(testContext, deal.Piece, commitment, memberIndex, share))
	}
	return commitment, verdicts
}

// setProjections returns each set's largest distance of a projection from its range, in limits.
func (f forgery) setProjections(commitment *dealproof.Commitment, scheme *header.Scheme, projections header.Residues) (excesses [2]float64) {
	for index, projection := range computeCenteredValues(scheme, projections) {
		limit := float64(scheme.Deal.ProjectionSets[index/header.ProjectionCount].Limit)
		inRange := min(max(projection, -limit), limit-1)
		excess := &excesses[index/header.ProjectionCount]
		if *excess = max(*excess, math.Abs(projection-inRange)/limit); !f.keepsProjections {
			projection = inRange
		}
		commitment.Projections[index] = int64(projection)
	}
	return excesses
}

func cloneShare(share dealproof.Share) dealproof.Share {
	clone := func(values header.Residues) header.Residues {
		return header.Residues{slices.Clone(values[0]), slices.Clone(values[1])}
	}
	return dealproof.Share{Witness: clone(share.Witness), Masks: clone(share.Masks)}
}

func (d *Deal) addToWitness(index int, addend int64) {
	residues := header.NewResidues(1)
	d.scheme.SetLarge(residues, []int64{addend})
	d.scheme.Add(d.witness.Slice(index, index+1), residues)
}

// checkVerdicts checks that isAccepting selects the members that accept, and that the others hold
// evidence against the dealer with expectedText in it.
func checkVerdicts(t *testing.T, verdicts []error, isAccepting func(memberIndex int) bool, expectedText string) {
	t.Helper()
	for memberIndex, err := range verdicts {
		if isAccepting(memberIndex) {
			requireNoError(t, err)
		} else if !errors.Is(err, lattice.ErrInvalidDeal) || !strings.Contains(err.Error(), expectedText) {
			t.Fatalf("member %d has the error %v, expected evidence of %q", memberIndex, err, expectedText)
		}
	}
}

func TestForgerWithoutEditsMakesTheHonestDeal(t *testing.T) {
	p := deriveParameters(t, smallSpec)
	if commitment, _ := forgeDeal(t, p, forgery{}); !bytes.Equal(commitment, newHonestDeal(t, p, Seed{1}).Commitment) {
		t.Error("the commitments differ")
	}
}

// setSquaredNorm makes the squares of values add up to squaredNorm.
func setSquaredNorm[T int32 | int64](values []T, squaredNorm int64, shift int) {
	var roots [header.SquareCount]int64
	decomposeSlack(roots[:], squaredNorm)
	clear(values)
	for index, root := range roots {
		values[len(values)-1-index] = T(root << shift)
	}
}

// listNormForgeries returns deals in which one squared norm is its bound plus excess.
func listNormForgeries(layout *header.DealLayout, excess int64) map[string]forgery {
	forgeries := map[string]forgery{
		"key":       {editSecrets: func(s *Secrets) { setSquaredNorm(s.Key, layout.NormBounds[0].SquaredNorm+excess, 0) }},
		"key error": {editSecrets: func(s *Secrets) { setSquaredNorm(s.KeyError, layout.NormBounds[1].SquaredNorm+excess, 0) }},
	}
	for name, boundIndex := range map[string]int{"canary flooding": 3, "count flooding": 4, "last flooding": len(layout.NormBounds) - 1} {
		bound, shift := layout.NormBounds[boundIndex], layout.FloodingParts[min(boundIndex-3, 1)].Shift
		forgeries[name] = forgery{editSecrets: func(s *Secrets) {
			setSquaredNorm(s.Flooding[bound.Start-layout.Entries.HighDigits.Start:][:bound.GetLength()], bound.SquaredNorm+excess, shift)
		}}
	}
	return forgeries
}

func TestDealsAtTheirBoundsAreAccepted(t *testing.T) {
	p := deriveParameters(t, smallSpec)
	for name, f := range listNormForgeries(&p.GetHeaderScheme().Deal, 0) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, verdicts := forgeDeal(t, p, f)
			checkVerdicts(t, verdicts, func(int) bool { return true }, "")
		})
	}
}

// hideNegativeSlack replaces the roots of the key's slack, which is -1, with a square root of -1 modulo q.
// The squared norm then holds modulo q, and only the projections can refuse the deal.
func hideNegativeSlack(d *Deal) {
	for primeIndex, prime := range d.scheme.Primes {
		root := new(big.Int).ModSqrt(new(big.Int).SetUint64(prime-1), new(big.Int).SetUint64(prime))
		d.witness[primeIndex][d.scheme.Deal.Witness.Roots.Start] = root.Uint64()
	}
}

// The published combinations fit ProductDegree members. With 19 colluders that is 57 of the 60 signatures.
func TestOnly38MembersAcceptAFalseDeal(t *testing.T) {
	p := deriveParameters(t, smallSpec)
	layout := &p.GetHeaderScheme().Deal
	firstCanary, firstCount := layout.Witness.Flooding.Start, layout.Witness.Flooding.Start+header.CanaryCount
	forgeries := listNormForgeries(layout, 1)
	forgeries["key with a slack that wraps"] = forgery{editSecrets: forgeries["key"].editSecrets, editDeal: hideNegativeSlack}
	forgeries["piece of another key"] = forgery{editDeal: func(d *Deal) { d.Piece = NewPiece(p, Seed{2}) }}
	forgeries["shift in a canary's low digit"] = forgery{editDeal: func(d *Deal) { d.addToWitness(firstCanary, 8<<layout.FloodingParts[0].Shift) }}
	forgeries["shift in a count's low digit"] = forgery{editDeal: func(d *Deal) { d.addToWitness(firstCount, 4*layout.ProjectionSets[1].Limit) }}
	forgeries["shift in the last low digit"] = forgery{editDeal: func(d *Deal) { d.addToWitness(layout.Witness.Flooding.End-1, 1<<60) }}
	for primeIndex, prime := range p.GetHeaderScheme().Primes {
		// The squares and the low digits are unchanged, but the flooding is as large as q.
		forgeries[fmt.Sprintf("high digit negated modulo prime %d", primeIndex)] = forgery{editDeal: func(d *Deal) {
			field, witness := shamir.Field(prime), d.witness[primeIndex]
			digit := &witness[layout.Witness.HighDigits.Start+header.CanaryCount]
			*digit = field.Subtract(0, *digit)
			witness[firstCount] = field.Add(witness[firstCount], field.Multiply(*digit, 2<<layout.FloodingParts[1].Shift))
		}}
	}
	for name, f := range forgeries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, verdicts := forgeDeal(t, p, f)
			checkVerdicts(t, verdicts, func(memberIndex int) bool { return memberIndex < 38 }, dealproof.ErrConstraint.Error())
		})
	}
}

func TestNoMemberAcceptsAMalformedDeal(t *testing.T) {
	p := deriveParameters(t, smallSpec)
	layout := &p.GetHeaderScheme().Deal
	for expectedText, f := range map[string]forgery{
		"commitment: projection": {keepsProjections: true, editDeal: func(d *Deal) {
			d.addToWitness(layout.Witness.Flooding.End-1, 4*layout.ProjectionSets[1].Limit)
		}},
		"format version is 1":      {editEncoded: func(share []byte) { share[0] = 1 }},
		"is not below the modulus": {editEncoded: func(share []byte) { copy(share[1:], bytes.Repeat([]byte{0xff}, 8)) }},
	} {
		t.Run(expectedText, func(t *testing.T) {
			t.Parallel()
			_, verdicts := forgeDeal(t, p, f)
			checkVerdicts(t, verdicts, func(int) bool { return false }, expectedText)
		})
	}
}

// The dealer changes one residue of one share, and then commits honestly to everything.
func TestShareOffThePolynomialsIsRefused(t *testing.T) {
	const targetIndex = 41
	p := deriveParameters(t, smallSpec)
	scheme := p.GetHeaderScheme()
	witness, masks := scheme.Deal.Witness, scheme.Deal.Masks
	for testIndex, elementIndex := range []int{0, witness.Flooding.Start, witness.Roots.End - 1, witness.Roots.End, witness.Roots.End + masks.Linear.End - 1} {
		t.Run(fmt.Sprint("element ", elementIndex), func(t *testing.T) {
			t.Parallel()
			primeIndex := testIndex % header.PrimeCount
			_, verdicts := forgeDeal(t, p, forgery{editShare: func(memberIndex int, share dealproof.Share) {
				values, index := share.Witness[primeIndex], elementIndex
				if index >= len(values) {
					values, index = share.Masks[primeIndex], index-len(values)
				}
				if memberIndex == targetIndex {
					values[index] = shamir.Field(scheme.Primes[primeIndex]).Add(values[index], 1)
				}
			}})
			checkVerdicts(t, verdicts, func(memberIndex int) bool { return memberIndex != targetIndex }, dealproof.ErrSharing.Error())
		})
	}
}

func TestNewDealRefusesProjectionsOutOfRange(t *testing.T) {
	secrets := SampleSecrets(deriveParameters(t, smallSpec), &Seed{1})
	secrets.Flooding[0] = 1 << 62
	if _, err := NewDeal(secrets, testContext); err == nil {
		t.Error("NewDeal published projections that disclose a secret")
	}
}
