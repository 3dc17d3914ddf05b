package policy

import (
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol/policy/binomial"
)

// MaxCaptureProbability is the highest [Policy.ComputeCaptureProbability] of a valid policy: 2^-20.
const MaxCaptureProbability = 1.0 / (1 << 20)

// ComputeCaptureProbability bounds the probability that, in any of the MaxRound draws, the stolen keys draw
// enough key-holder tickets to decrypt or enough tickets of one range to attest to forged records, or that over
// SampledKeyBound of them are sampled. It assumes that every stolen key is eligible and that the server seats every stolen ticket.
func (p *Policy) ComputeCaptureProbability() float64 {
	committee := binomial.ComputeUpperTail(lattice.Threshold, p.StolenKeyBound, p.GetSampleProbability()*p.drawProbability(ExpectedKeyHolderCount))
	oneRange := binomial.ComputeUpperTail(AttestationQuorum, p.StolenKeyBound, p.GetSampleProbability()*p.drawProbability(ExpectedVerifierCount))
	return min(1, (committee+float64(p.GetRangeLimit())*oneRange)*float64(p.MaxRound)+p.computeExcessProbability())
}

// ComputeTicketShortfallProbability returns the probability that a roster has too few key-holder tickets
// for a committee, if each of its meters is eligible with probability eligibleFraction.
func (p *Policy) ComputeTicketShortfallProbability(rosterSize int, eligibleFraction float64) float64 {
	return binomial.ComputeLowerTail(lattice.CommitteeSize, rosterSize, eligibleFraction*p.drawProbability(ExpectedKeyHolderCount))
}

// ComputeAttestationShortfallProbability returns the probability that one range has fewer than
// AttestationQuorum reachable verifiers, if each is lost independently with probability dropoutFraction.
func (p *Policy) ComputeAttestationShortfallProbability(rosterSize int, eligibleFraction, dropoutFraction float64) float64 {
	availableFraction := eligibleFraction * (1 - dropoutFraction)
	return binomial.ComputeLowerTail(AttestationQuorum, rosterSize, availableFraction*p.drawProbability(ExpectedVerifierCount))
}

// ComputeQuorumLossProbability returns the probability that fewer than Quorum key holders remain, if each
// is lost independently with probability dropoutFraction.
func ComputeQuorumLossProbability(dropoutFraction float64) float64 {
	return binomial.ComputeUpperTail(lattice.CommitteeSize-Quorum+1, lattice.CommitteeSize, dropoutFraction)
}

// drawProbability returns the probability that an eligible meter of the sample draws a role with the given mean
// number of tickets.
func (p *Policy) drawProbability(expectedCount int) float64 {
	return float64(expectedCount) / float64(p.MinEligibleCount)
}
