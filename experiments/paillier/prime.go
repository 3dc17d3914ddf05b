package paillier

import (
	"crypto/rand"
	"math/big"
)

const (
	sieveBound  = 1 << 18 // small primes are those below this bound
	sieveLength = 1 << 16 // candidates per random starting point
)

// generateSafePrime returns a prime p = 2q + 1 with q prime. The top two of its bitCount bits are
// set, so the product of two such primes has exactly twice as many.
func generateSafePrime(bitCount int) *big.Int {
	smallPrimes := listOddPrimes(sieveBound)
	for {
		// The candidates are start + 4*offset, all equal to 3 modulo 4.
		encoding := make([]byte, bitCount/8)
		rand.Read(encoding)
		encoding[0] |= 0xc0
		encoding[len(encoding)-1] |= 3
		start := new(big.Int).SetBytes(encoding)

		for offset, excluded := range sieveCandidates(start, smallPrimes) {
			if excluded {
				continue
			}
			p := new(big.Int).Add(start, big.NewInt(4*int64(offset)))
			if p.BitLen() == bitCount && p.ProbablyPrime(0) && new(big.Int).Rsh(p, 1).ProbablyPrime(20) {
				return p
			}
		}
	}
}

// sieveCandidates marks the offsets for which p or (p-1)/2 is divisible by one of smallPrimes.
func sieveCandidates(start *big.Int, smallPrimes []int64) []bool {
	excluded := make([]bool, sieveLength)
	for _, prime := range smallPrimes {
		remainder := new(big.Int).Mod(start, big.NewInt(prime)).Int64()
		inverseOfTwo := (prime + 1) / 2
		for target := range int64(2) {
			first := (target + prime - remainder) * inverseOfTwo * inverseOfTwo % prime
			for offset := first; offset < sieveLength; offset += prime {
				excluded[offset] = true
			}
		}
	}
	return excluded
}

func listOddPrimes(bound int64) (primes []int64) {
	composite := make([]bool, bound)
	for candidate := int64(3); candidate < bound; candidate += 2 {
		if composite[candidate] {
			continue
		}
		primes = append(primes, candidate)
		for multiple := candidate * candidate; multiple < bound; multiple += candidate {
			composite[multiple] = true
		}
	}
	return primes
}
