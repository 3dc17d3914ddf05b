package main

import (
	"crypto/ed25519"
	"log"
	"math"
	"slices"
	"time"
)

type policy struct {
	budgetEpoch                                        uint32
	epsilon, delta, noiseMultiplier, minUploadFraction float64
	maxParticipations                                  int
	receiptKey                                         ed25519.PublicKey
	expiry                                             time.Time
	numbering
}

func decodePolicy(task []byte) policy {
	const recipeOffset = 1 + 12 + 32
	skipString := func(offset int) int { return offset + 4 + int(bigEndian.Uint32(task[offset:])) }
	termsOffset := skipString(skipString(skipString(recipeOffset+1))+8) + 37 // kind, name, two counts, parameters, nine numbers, a flag
	termsEnd := termsOffset + 32 + 24 + 32 + 8 + 8 + 8                       // after the draw interval
	policySize := termsEnd + 4 + 4 + 8 + 4                                   // the fields of load profiles and of sampling
	if !ed25519.Verify(authorityKey, computeDigest("policy", task[:policySize]), task[policySize:policySize+64]) {
		addViolation("policy", "the authority's signature of the policy is invalid")
	}
	if task[0] != 5 {
		log.Fatalf("the policy has version %d, expected 5", task[0])
	}
	revocations := task[policySize+64:]
	lease := revocations[9+4*bigEndian.Uint32(revocations[5:]):]
	if !ed25519.Verify(authorityKey, computeDigest("task", slices.Concat(task[:policySize], revocations[:len(revocations)-64])), task[len(task)-64:]) {
		addViolation("policy", "the authority's signature of the task is invalid")
	}
	readFloat := func(index int) float64 { return math.Float64frombits(bigEndian.Uint64(task[termsOffset+8*index:])) }
	return policy{bigEndian.Uint32(task[5:]), readFloat(0), readFloat(1), readFloat(2), readFloat(3),
		int(bigEndian.Uint32(task[termsOffset+32:])), task[termsEnd-56 : termsEnd-24], time.Unix(int64(bigEndian.Uint64(lease)), 0),
		numbering{int64(bigEndian.Uint64(task[termsEnd-16:]) / 1e9), uint32(bigEndian.Uint64(task[termsEnd-8:]) / 1e9), bigEndian.Uint32(task[termsEnd-60:])}}
}

// computeEpsilon returns the exact epsilon of a Gaussian mechanism with zCDP cost rho (Balle and Wang, 2018).
func computeEpsilon(rho, delta float64) float64 {
	mu, low, high := math.Sqrt(2*rho), 0.0, 500.0
	computeCDF := func(x float64) float64 { return math.Erfc(-x/math.Sqrt2) / 2 }
	for range 80 {
		if middle := (low + high) / 2; computeCDF(mu/2-middle/mu)-math.Exp(middle)*computeCDF(-mu/2-middle/mu) > delta {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}
