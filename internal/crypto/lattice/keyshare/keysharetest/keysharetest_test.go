package keysharetest

import (
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/protocol/wire"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func deriveParameters(t *testing.T, dishonestDealBound int) *lattice.Parameters {
	spec := latticetest.NewSpec(8, 300, 50_000)
	spec.DishonestDealBound = dishonestDealBound
	return latticetest.Derive(t, spec)
}

func TestEditsHaveTheirDocumentedAcceptance(t *testing.T) {
	p := deriveParameters(t, lattice.Threshold-1)
	for index, test := range []struct {
		edit          func(*lattice.Parameters, *keyshare.Secrets)
		expectedCount int
	}{{OversizeKey, 38}, {OversizeFlooding, 38}, {SetAtBounds, 100}} {
		secrets := keyshare.SampleSecrets(p, &keyshare.Seed{1})
		test.edit(p, secrets)
		deal, err := keyshare.NewDeal(secrets, wire.Digest{})
		requireNoError(t, err)
		count := 0
		for memberIndex := range lattice.CommitteeSize {
			if p.VerifyDealShare(wire.Digest{}, deal.Piece, deal.Commitment, memberIndex, deal.EncodeShare(memberIndex)) == nil {
				count++
			}
		}
		if count != test.expectedCount {
			t.Errorf("%d members accept edit %d, expected %d", count, index, test.expectedCount)
		}
	}
}

func TestNineteenDealsAtTheirBoundsLeaveTheResultExact(t *testing.T) {
	for dishonestDealBound, isExactExpected := range map[int]bool{lattice.Threshold - 1: true, 0: false} {
		p := deriveParameters(t, dishonestDealBound)
		extreme := keyshare.SampleSecrets(p, &keyshare.Seed{1})
		SetAtBounds(p, extreme)
		dealers := append(slices.Repeat([]*keyshare.Secrets{extreme}, lattice.Threshold-1), keyshare.SampleSecrets(p, &keyshare.Seed{2}))
		committee := latticetest.NewCommitteeFromSecrets(t, p, dealers)
		noised, err := encrypt.AddNoise(p, encrypt.Contribution{Values: make([]int32, p.GetSpec().Dimension)})
		requireNoError(t, err)
		noised.Counts[0] = 1_000_000
		sum := p.NewSum()
		requireNoError(t, sum.Add(committee.EncryptNoised(t, noised).Ciphertext))

		gate, err := keyshare.DecodeGate(p, sum.GetHeader(), p.GetSpec().RosterSize, committee.ComputeGateShares(t, sum.GetHeader()))
		isExact := err == nil && gate.Counts[0] == 1_000_000 && slices.Equal(committee.DecryptSlots(t, sum, gate.Passed)[0], noised.Values[0])
		if isExact != isExactExpected {
			t.Errorf("with DishonestDealBound %d the gate is %+v with error %v; expected an exact result: %v", dishonestDealBound, gate, err, isExactExpected)
		}
	}
}
