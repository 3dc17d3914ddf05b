// Package keysharetest changes a dealer's secrets as a dishonest one would. Each function fits
// meter.Hooks.EditDealSecrets.
package keysharetest

import (
	"math"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/keyshare"
)

// OversizeKey doubles the key, which puts it outside its bound. At most 38 members accept the deal.
func OversizeKey(_ *lattice.Parameters, secrets *keyshare.Secrets) {
	for index := range secrets.Key {
		secrets.Key[index] *= 2
	}
}

// OversizeFlooding sets the flooding of every count to 1,000 sigmas, which would change the decrypted
// counts. At most 38 members accept the deal.
func OversizeFlooding(p *lattice.Parameters, secrets *keyshare.Secrets) {
	scheme := p.GetHeaderScheme()
	for index := header.CanaryCount; index < scheme.GetGateLength(); index++ {
		secrets.Flooding[index] = int64(1000 * scheme.Deal.FloodingParts[1].Sigma)
	}
}

// SetAtBounds makes the secrets as large as the proof permits, with each bound's whole norm in its first
// value. All such deals are parallel, which is the worst case for decryption. Every member accepts them.
func SetAtBounds(p *lattice.Parameters, secrets *keyshare.Secrets) {
	layout := &p.GetHeaderScheme().Deal
	secrets.Erase()
	for _, bound := range layout.NormBounds {
		root := int64(math.Sqrt(float64(bound.SquaredNorm)))
		switch index := bound.Start - layout.Entries.HighDigits.Start; {
		case bound.Span == layout.Entries.Key:
			secrets.Key[0] = int32(root)
		case bound.Span == layout.Entries.KeyError:
			secrets.KeyError[0] = int32(root)
		case index < layout.Entries.HighDigits.GetLength():
			shift := layout.FloodingParts[min(index/header.CanaryCount, 1)].Shift
			secrets.Flooding[index] = root<<shift + 1<<(shift-1) - 1
		}
	}
}
