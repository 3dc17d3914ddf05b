// Package policy defines the task that the authority signs and every meter enforces.
//
// A [Policy] fixes everything that privacy depends on, so that no server can choose it: the budget,
// the noise, the roster bounds and the sortition of key holders and range verifiers. [Plan] derives
// a safe policy from fleet figures. A [Task] is a signed policy with the [Revocations] and the [Lease];
// [Task.Verify] refuses an unsafe policy even if the authority signed it.
package policy

import (
	"time"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// Policy holds the parameters of one training task.
type Policy struct {
	// IsVersion1 to IsVersion4 mark the formats of earlier releases; see [Policy.IsObsolete]. A version 1
	// task has no expiry. A version 2 task names no meters, and so may be a pilot's that the whole fleet accepts.
	// Under a version 3 policy, records have no proved counts, so a breached replica can open a thin slot.
	// A version 4 policy has consecutive round numbers, which a breached server can advance at will.
	IsVersion1 bool `json:"is_version_1,omitzero"`
	IsVersion2 bool `json:"is_version_2,omitzero"`
	IsVersion3 bool `json:"is_version_3,omitzero"`
	IsVersion4 bool `json:"is_version_4,omitzero"`
	// Sequence rises with every policy that the authority signs.
	Sequence uint32 `json:"sequence,omitzero"`
	// SigningUnixNano is the authority's time when it first signed the policy. Round numbers count from it.
	// It is absent before version 4.
	SigningUnixNano int64 `json:"signing_unix_nano,omitzero"`
	// BudgetEpoch names the privacy budget. A meter keeps the rho that it spent per epoch, so only
	// a higher epoch resets a budget.
	BudgetEpoch uint32 `json:"budget_epoch,omitzero"`
	// MinRevocationSequence is the revocation list at the time of signing. A server cannot pair the
	// policy with an older one.
	MinRevocationSequence uint32 `json:"min_revocation_sequence,omitzero"`
	// Seed is public and random. Sortition and the public polynomials derive from it.
	Seed   [32]byte      `json:"seed,omitzero"`
	Recipe recipe.Recipe `json:"recipe"`

	// Epsilon and Delta bound what all tasks of the budget epoch together disclose about one home.
	Epsilon float64 `json:"epsilon"`
	Delta   float64 `json:"delta"`
	// NoiseMultiplier is the standard deviation of the honest meters' noise on a total, in clip norms.
	NoiseMultiplier float64 `json:"noise_multiplier"`
	// MinUploadFraction is the fraction of the roster that must upload before anything is decrypted.
	MinUploadFraction float64 `json:"min_upload_fraction"`
	// MaxParticipations is the number of uploads that an unspent budget pays for.
	MaxParticipations int `json:"max_participations"`
	// ProfileYears of those uploads are reserved for measurement rounds, at most one a year. FleetSize is the number of homes
	// to which their results are scaled by default. Both are absent before version 5.
	ProfileYears int `json:"profile_years,omitzero"`
	FleetSize    int `json:"fleet_size,omitzero"`

	// MinRosterSize and MaxRosterSize bound the number of meters in a round, inclusively.
	MinRosterSize int `json:"min_roster_size"`
	MaxRosterSize int `json:"max_roster_size"`
	// MinEligibleCount scales the sortition: among this many eligible meters, the expected numbers
	// of tickets are ExpectedKeyHolderCount and, per range, ExpectedVerifierCount.
	MinEligibleCount int `json:"min_eligible_count"`
	// StolenKeyBound is the number of meters that may collude with breached servers.
	StolenKeyBound int `json:"stolen_key_bound"`
	// SampleFraction is the probability with which a draw samples a meter, and SampledKeyBound is the most stolen
	// keys that any draw may sample. Both are zero if every meter may join every round; see [Policy.IsSampled].
	SampleFraction  float64 `json:"sample_fraction,omitzero"`
	SampledKeyBound int     `json:"sampled_key_bound,omitzero"`
	// MaxRound is the number of sortition draws that a server can choose from, and so the most rounds.
	MaxRound uint32 `json:"max_round"`
	// DrawInterval is the time after which a further draw becomes available. It is absent before version 5.
	DrawInterval time.Duration `json:"draw_interval,omitzero"`
	// ShareLifetime is how long a key holder keeps the secrets of a round, by its own clock. No round
	// can last longer.
	ShareLifetime time.Duration `json:"share_lifetime"`

	// ReceiptKey verifies the servers' receipts.
	ReceiptKey identity.PublicKey `json:"receipt_key,omitzero"`
}

// FormatVersion is the version of the policies that this build signs.
const FormatVersion = 5

// Code implements [wire.Message].
func (p *Policy) Code(c *wire.Codec) {
	version := p.GetFormatVersion()
	c.VersionUpTo(&version, FormatVersion)
	if c.IsDecoding() {
		p.IsVersion1, p.IsVersion2, p.IsVersion3, p.IsVersion4 = version == 1, version == 2, version == 3, version == 4
	}
	wire.Uint32(c, &p.Sequence)
	wire.Uint32(c, &p.BudgetEpoch)
	wire.Uint32(c, &p.MinRevocationSequence)
	c.Fixed(p.Seed[:])
	if p.IsModelFree() {
		p.Recipe.Code(c)
	} else {
		p.Recipe.CodeVersion1(c)
	}
	c.Float64(&p.Epsilon)
	c.Float64(&p.Delta)
	c.Float64(&p.NoiseMultiplier)
	c.Float64(&p.MinUploadFraction)
	c.Int(&p.MaxParticipations)
	c.Int(&p.MinRosterSize)
	c.Int(&p.MaxRosterSize)
	c.Int(&p.MinEligibleCount)
	c.Int(&p.StolenKeyBound)
	wire.Uint32(c, &p.MaxRound)
	p.ReceiptKey.Code(c)
	if version >= 3 {
		wire.Uint64(c, &p.ShareLifetime)
	} else if c.IsDecoding() {
		p.ShareLifetime = DefaultShareLifetime
	}
	if version >= 4 {
		wire.Uint64(c, &p.SigningUnixNano)
	}
	if version >= 5 {
		wire.Uint64(c, &p.DrawInterval)
		c.Int(&p.ProfileYears)
		c.Int(&p.FleetSize)
		c.Float64(&p.SampleFraction)
		c.Int(&p.SampledKeyBound)
	}
}

// GetFormatVersion returns the version in which p is encoded.
func (p *Policy) GetFormatVersion() uint8 {
	switch {
	case p.IsVersion1:
		return 1
	case p.IsVersion2:
		return 2
	case p.IsVersion3:
		return 3
	case p.IsVersion4:
		return 4
	}
	return FormatVersion
}

// ComputeDigest returns the hash that the authority signs.
func (p *Policy) ComputeDigest() wire.Digest { return wire.Hash("policy", p) }

// IsObsolete reports whether p has the format of an earlier release. Such a policy is decoded from stored
// data, encodes and hashes as it did when it was signed, and permits no further round.
func (p *Policy) IsObsolete() bool { return p.GetFormatVersion() < FormatVersion }
