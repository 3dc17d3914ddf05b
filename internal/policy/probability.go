package policy

import (
	"math"
)

const committeeSize, threshold = 100, 20

// MaxCaptureProbability is the highest [Policy.CaptureProbability] of a valid policy: 2^-20.
const MaxCaptureProbability = 1.0 / (1 << 20)

// CaptureProbability bounds the probability that, in any round up to MaxRound, the stolen keys draw
// enough key-holder tickets to decrypt or enough tickets of one range to attest to forged records.
// It assumes that every stolen key is eligible and that the server seats every stolen ticket.
func (p *Policy) CaptureProbability() float64 {
	committee := binomialAtLeast(threshold, p.StolenKeyBound, p.drawProbability(ExpectedKeyHolderCount))
	oneRange := binomialAtLeast(AttestationQuorum, p.StolenKeyBound, p.drawProbability(ExpectedVerifierCount))
	return min(1, (committee+float64(p.RangeLimit())*oneRange)*float64(p.MaxRound))
}

// TicketShortfallProbability returns the probability that a roster has too few key-holder tickets
// for a committee, if each of its meters is eligible with probability eligibleFraction.
func (p *Policy) TicketShortfallProbability(rosterSize int, eligibleFraction float64) float64 {
	return binomialBelow(committeeSize, rosterSize, eligibleFraction*p.drawProbability(ExpectedKeyHolderCount))
}

// AttestationShortfallProbability returns the probability that one range has fewer than
// AttestationQuorum reachable verifiers, if each is lost independently with probability dropoutFraction.
func (p *Policy) AttestationShortfallProbability(rosterSize int, eligibleFraction, dropoutFraction float64) float64 {
	availableFraction := eligibleFraction * (1 - dropoutFraction)
	return binomialBelow(AttestationQuorum, rosterSize, availableFraction*p.drawProbability(ExpectedVerifierCount))
}

// QuorumLossProbability returns the probability that fewer than quorum key holders remain, if each
// is lost independently with probability dropoutFraction.
func QuorumLossProbability(quorum int, dropoutFraction float64) float64 {
	return binomialAtLeast(committeeSize-quorum+1, committeeSize, dropoutFraction)
}

// drawProbability returns the probability that an eligible meter draws a role with the given mean
// number of tickets.
func (p *Policy) drawProbability(expectedCount int) float64 {
	return float64(expectedCount) / float64(p.MinEligibleCount)
}

// binomialBelow returns P(X < bound) for a binomial X with a success probability in [0, 1).
func binomialBelow(bound, trialCount int, probability float64) float64 {
	sum := 0.0
	for successCount := range min(bound, trialCount+1) {
		sum += binomialMass(successCount, trialCount, probability)
	}
	return min(1, sum)
}

// binomialAtLeast returns P(X >= bound). Above the mean it sums the tail itself, because
// 1 - P(X < bound) would round a small result to zero.
func binomialAtLeast(bound, trialCount int, probability float64) float64 {
	if float64(bound) <= float64(trialCount)*probability {
		return 1 - binomialBelow(bound, trialCount, probability)
	}
	sum := 0.0
	for successCount := bound; successCount <= trialCount; successCount++ {
		mass := binomialMass(successCount, trialCount, probability)
		if sum+mass == sum {
			break
		}
		sum += mass
	}
	return sum
}

func binomialMass(successCount, trialCount int, probability float64) float64 {
	failureCount := trialCount - successCount
	logMass := logFactorial(trialCount) - logFactorial(successCount) - logFactorial(failureCount)
	return math.Exp(logMass + float64(failureCount)*math.Log1p(-probability) + logPower(probability, successCount))
}

// logPower returns log(base^exponent), with 0^0 = 1.
func logPower(base float64, exponent int) float64 {
	if exponent == 0 {
		return 0
	}
	return float64(exponent) * math.Log(base)
}

func logFactorial(n int) float64 {
	result, _ := math.Lgamma(float64(n) + 1)
	return result
}
