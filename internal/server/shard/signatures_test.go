package shard

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

func newSignatureChecks(count int) (checks []*signatureCheck) {
	for index := range count {
		signer, digest := identity.NewSigner([32]byte{byte(index)}), wire.Digest{byte(index)}
		checks = append(checks, &signatureCheck{signedDigest: signedDigest{signer.GetPublicKey(), digest, signer.Sign(digest)}})
	}
	return checks
}

func TestEachSignatureOfABatchHasItsOwnVerdict(t *testing.T) {
	const invalidIndex = 17
	synctest.Test(t, func(t *testing.T) {
		var verifier signatureVerifier
		checks := newSignatureChecks(maxSignatureBatchSize + 30)
		checks[invalidIndex].digest[1] ^= 1
		var requests sync.WaitGroup
		for index, check := range checks {
			requests.Go(func() {
				if isValid := verifier.verifySignature(check.key, check.digest, check.signature); isValid != (index != invalidIndex) {
					t.Errorf("the verdict on signature %d is %v", index, isValid)
				}
			})
		}
		requests.Wait()
	})
}

func TestOnlyABusyReplicaWaitsForAFullBatchDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			verifier signatureVerifier
			requests sync.WaitGroup
			check    = newSignatureChecks(1)[0]
		)
		for range 200 {
			requests.Go(func() { verifier.verifySignature(check.key, check.digest, check.signature) })
			time.Sleep(301 * time.Microsecond)
		}
		if size := verifier.lastSize.Load(); size < 30 {
			t.Errorf("a batch of a busy replica has %d signatures, expected at least 30", size)
		}
		requests.Wait()
		start := time.Now()
		for range 20 {
			verifier.verifySignature(check.key, check.digest, check.signature)
		}
		if elapsed := time.Since(start); elapsed > 3*maxSignatureBatchDelay {
			t.Errorf("20 consecutive signatures took %v, expected at most %v", elapsed, 3*maxSignatureBatchDelay)
		}
	})
}

func BenchmarkSignatureChecks(b *testing.B) {
	for _, count := range []int{1, 4, 16, 48, maxSignatureBatchSize} {
		checks := newSignatureChecks(count)
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				runSignatureChecks(checks)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "us/signature")
		})
	}
}
