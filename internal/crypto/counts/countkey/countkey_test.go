package countkey

import (
	"bytes"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"

	"blindcohort/internal/crypto/counts"
	"blindcohort/internal/crypto/counts/internal/group"
	"blindcohort/internal/crypto/counts/prover"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/protocol/wire"
)

const slotCount = 2

var orderEight, _ = hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// addToPoints returns data with summand added to each of its first pointCount points.
func addToPoints(data []byte, pointCount int, summand []byte) []byte {
	return append(requireValue(group.AddVectors(pointCount, data, bytes.Repeat(summand, pointCount))), data[pointCount*group.ElementSize:]...)
}

// getCommittee returns the key shares of three deals, the first of which has components of small order.
var getCommittee = sync.OnceValues(func() (keyShares []*KeyShare, publicKey []byte) {
	for memberIndex := range lattice.CommitteeSize {
		keyShares = append(keyShares, NewKeyShare(slotCount, memberIndex))
	}
	var commitments [][]byte
	for dealerIndex := range byte(3) {
		deal := NewDeal(slotCount, [32]byte{dealerIndex})
		commitment := deal.ComputeCommitment()
		if dealerIndex == 0 {
			commitment = addToPoints(commitment, 3, orderEight)
		}
		for memberIndex, keyShare := range keyShares {
			requireValue(0, keyShare.AddDeal(commitment, deal.ComputeShare(memberIndex)))
		}
		commitments = append(commitments, commitment)
	}
	return keyShares, requireValue(counts.CombinePublicKey(slotCount, commitments))
})

func TestDecryptionNeedsThresholdValidShares(t *testing.T) {
	keyShares, publicKey := getCommittee()
	p := latticetest.Derive(t, latticetest.NewSpec(slotCount, 300, 300))
	encrypted := requireValue(prover.New(requireValue(counts.NewStatement(p, publicKey))).Encrypt(wire.Digest{}, []int32{40, -7}, [32]byte{}))
	sum := requireValue(counts.Add(slotCount, encrypted, encrypted))
	computeShare := func(memberIndex int) []byte { return requireValue(keyShares[memberIndex].ComputeDecryptionShare(sum)) }
	honestShares := make(map[int][]byte)
	for memberIndex := 23; memberIndex < lattice.CommitteeSize; memberIndex += 4 {
		honestShares[memberIndex] = computeShare(memberIndex)
	}

	for name, forgeShare := range map[string]func(memberIndex int) []byte{
		"empty":    func(int) []byte { return nil },
		"too long": func(index int) []byte { return append(computeShare(index), 0) },
		"off the curve": func(index int) []byte {
			return append(append([]byte{2}, make([]byte, 31)...), computeShare(index)[32:]...)
		},
		"shifted":        func(index int) []byte { return addToPoints(computeShare(index), 1, group.Base[:]) },
		"another member": func(index int) []byte { return computeShare(index + 1) },
		"another sum": func(index int) []byte {
			return requireValue(keyShares[index].ComputeDecryptionShare(encrypted[:len(sum)]))
		},
		"swapped keys": func(index int) []byte { // the sum of the slots' keys is unchanged
			k := *keyShares[index]
			k.values = []group.Scalar{k.values[1], k.values[0]}
			return requireValue(k.ComputeDecryptionShare(sum))
		},
	} {
		shares := maps.Clone(honestShares)
		shares[-1], shares[23+256] = shares[23], shares[23]
		for memberIndex := range lattice.Threshold - 1 {
			shares[memberIndex] = forgeShare(memberIndex)
		}
		if totals, err := keyShares[0].DecryptCounts(p, sum, 2, shares); err != nil || !slices.Equal(totals, []int64{80, -14}) {
			t.Errorf("%s: totals are %v with error %v, expected [80 -14]", name, totals, err)
		}
		delete(shares, 99)
		if _, err := keyShares[0].DecryptCounts(p, sum, 2, shares); !errors.Is(err, lattice.ErrNeedMoreShares) {
			t.Errorf("%s: error is %v with 19 valid shares, expected ErrNeedMoreShares", name, err)
		}
	}
	if _, err := keyShares[0].DecryptCounts(p, sum, 0, honestShares); !errors.Is(err, ErrOutOfRange) {
		t.Errorf("error is %v for contributorCount 0, expected ErrOutOfRange", err)
	}
}

func TestDecryptionShareDisclosesNothingModuloTheCofactor(t *testing.T) {
	keyShares, _ := getCommittee()
	sum := bytes.Repeat(group.Base[:], slotCount+1)
	for _, keyShare := range keyShares[:4] {
		share, other := requireValue(keyShare.ComputeDecryptionShare(sum)), requireValue(keyShare.ComputeDecryptionShare(addToPoints(sum, 1, orderEight)))
		if size := slotCount * group.ElementSize; !bytes.Equal(share[:size], other[:size]) || len(share) != counts.GetDecryptionShareSize(slotCount) {
			t.Errorf("shares are %x and %x, expected equal points and size GetDecryptionShareSize", share, other)
		}
	}
}

func TestInvalidDealLeavesTheKeyShareUnchanged(t *testing.T) {
	deal, keyShare := NewDeal(slotCount, [32]byte{}), NewKeyShare(slotCount, 5)
	commitment, share, before := deal.ComputeCommitment(), deal.ComputeShare(5), keyShare.Marshal()
	offCurve := append(slices.Clone(commitment[:len(commitment)-32]), append([]byte{2}, make([]byte, 31)...)...)
	for name, err := range map[string]error{
		"another member's share":    keyShare.AddDeal(commitment, deal.ComputeShare(6)),
		"swapped slots":             keyShare.AddDeal(commitment, slices.Concat(share[32:], share[:32])),
		"a short share":             keyShare.AddDeal(commitment, share[:32]),
		"a non-canonical share":     keyShare.AddDeal(commitment, bytes.Repeat([]byte{0xff}, len(share))),
		"a shifted public key":      keyShare.AddDeal(addToPoints(commitment, 1, group.Base[:]), share),
		"a higher degree":           keyShare.AddDeal(slices.Concat(commitment, commitment[:64]), share),
		"a point off the curve":     keyShare.AddDeal(offCurve, share),
		"its commitment on its own": counts.CheckCommitment(slotCount, offCurve),
	} {
		if !errors.Is(err, counts.ErrInvalidDeal) {
			t.Errorf("error is %v for %s, expected ErrInvalidDeal", err, name)
		}
	}
	if !bytes.Equal(keyShare.Marshal(), before) {
		t.Error("an invalid deal changed the key share")
	}
}

// Colluding dealers can send invalid shares whose errors cancel. The member's key share must then be the valid one.
func TestAddDealsAcceptsExactlyAValidSum(t *testing.T) {
	const memberIndex = 5
	first, second := NewDeal(slotCount, [32]byte{1}), NewDeal(slotCount, [32]byte{2})
	commitments, expected := [][]byte{first.ComputeCommitment(), second.ComputeCommitment()}, NewKeyShare(slotCount, memberIndex)
	requireValue(0, errors.Join(expected.AddDeal(commitments[0], first.ComputeShare(memberIndex)), expected.AddDeal(commitments[1], second.ComputeShare(memberIndex))))

	keyShare := NewKeyShare(slotCount, memberIndex)
	if err := keyShare.AddDeals(commitments, [][]byte{first.ComputeShare(memberIndex), first.ComputeShare(memberIndex)}); !errors.Is(err, counts.ErrInvalidDeal) {
		t.Errorf("error is %v for one invalid share, expected ErrInvalidDeal", err)
	}
	err := keyShare.AddDeals(commitments, [][]byte{second.ComputeShare(memberIndex), first.ComputeShare(memberIndex)})
	if err != nil || !bytes.Equal(keyShare.Marshal(), expected.Marshal()) {
		t.Errorf("swapped shares give the error %v or another key share, expected that of the valid shares", err)
	}
}

func TestParseVerifiesTheKeyShare(t *testing.T) {
	keyShares, publicKey := getCommittee()
	data := keyShares[99].Marshal()
	parsed := requireValue(Parse(slotCount, data))
	if !bytes.Equal(parsed.Marshal(), data) || !bytes.Equal(parsed.GetPublicKey(), publicKey) {
		t.Error("the parsed key share or its public key differs")
	}
	if parsed.Erase(); !slices.Equal(parsed.values, make([]group.Scalar, slotCount)) {
		t.Error("the key share is not zero after Erase")
	}
	for _, index := range []int{0, 1, 2, len(data) - 32} {
		changed := slices.Clone(data)
		changed[index]++
		if _, err := Parse(slotCount, changed); err == nil {
			t.Errorf("a change of byte %d is accepted", index)
		}
	}
	if _, err := Parse(slotCount, nil); err == nil {
		t.Error("an empty key share is accepted")
	}
}

func TestLogarithmIsFoundExactlyWithinItsBounds(t *testing.T) {
	solver := newLogarithmSolver()
	for _, center := range []int64{0, babyStepCount, giantStepSize, stepsPerInversion*giantStepSize - babyStepCount, stepsPerInversion * giantStepSize, 9_280_000} {
		for _, value := range []int64{center - 1, center, center + 1, -center - 1, -center, 1 - center} {
			point := new(group.Point).ScalarBaseMult(new(group.ConvertInteger(value)))
			if actual, err := solver.findLogarithm(point, value, value); err != nil || actual != value {
				t.Errorf("logarithm is %d with error %v, expected %d", actual, err, value)
			}
			_, belowErr := solver.findLogarithm(point, value+1, value+9)
			if _, aboveErr := solver.findLogarithm(point, value-9, value-1); !errors.Is(belowErr, ErrOutOfRange) || !errors.Is(aboveErr, ErrOutOfRange) {
				t.Errorf("errors are %v and %v for %d just outside the bounds, expected ErrOutOfRange", belowErr, aboveErr, value)
			}
		}
	}
}
