package keyshare

import (
	"fmt"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/internal/header"
)

// Gate says which slots may be released.
type Gate struct {
	Passed []bool
	Counts []int64 // noised, in units of 1/ClipNorm; zero for a slot that did not pass
}

// DecodeGate decrypts the canaries and counts of headerSum, a sum of contributorCount ciphertexts,
// and passes the slots whose noised count reaches the release threshold. shares maps a member index
// to its gate share, which may be arbitrary bytes.
//
// It returns [lattice.ErrNeedMoreShares] until enough shares agree, and [lattice.ErrCanary] if the
// sum must not be decrypted further.
func DecodeGate(p *lattice.Parameters, headerSum []byte, contributorCount int, shares map[int][]byte) (Gate, error) {
	if contributorCount < p.MinContributorCount() || contributorCount > p.Spec().RosterSize {
		return Gate{}, fmt.Errorf("contributorCount is %d, expected MinContributorCount %d to RosterSize %d",
			contributorCount, p.MinContributorCount(), p.Spec().RosterSize)
	}
	scheme := p.HeaderScheme()
	sum, err := scheme.ParseSum(headerSum)
	if err != nil {
		return Gate{}, err
	}
	unmask, err := scheme.Reconstruct(&scheme.GateShareFormat, shares)
	if err != nil {
		return Gate{}, err
	}
	scheme.Add(sum.Canaries, unmask)
	if !scheme.AreCanariesSmall(sum.Canaries) {
		return Gate{}, lattice.ErrCanary
	}

	c0 := make([]uint64, scheme.SlotCount)
	scheme.CountFormat.Unpack(c0, sum.Counts)
	gate := Gate{
		Passed: make([]bool, scheme.SlotCount),
		Counts: scheme.DecodeMessage(c0, unmask.Slice(header.CanaryCount, scheme.GateLength())),
	}
	threshold := p.ReleaseThreshold(contributorCount) * float64(p.ClipNorm())
	for slot, count := range gate.Counts {
		if gate.Passed[slot] = float64(count) >= threshold; !gate.Passed[slot] {
			gate.Counts[slot] = 0
		}
	}
	return gate, nil
}
