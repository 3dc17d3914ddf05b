// Package keyshare is a key holder's side of dealerless key generation and threshold decryption.
// It handles key material, so servers must not import it.
//
// Each of lattice.Threshold dealers publishes [NewPiece] and distributes [NewDeal]. A member checks
// its shares with [VerifyShare] and adds them with [Combine]. The resulting [KeyShare] may decrypt
// one header sum only: the flooding noise is dealt once, and decrypting two sums with the same
// flooding discloses the key. The caller must enforce that, durably.
package keyshare

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"blindcohort/internal/crypto/gaussian"
	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/internal/packing"
	"blindcohort/internal/crypto/lattice/internal/polynomial"
	"blindcohort/internal/crypto/lattice/internal/shamir"
	"blindcohort/internal/wire"
)

const shareHashesSize = lattice.CommitteeSize * sha256.Size

// Seed is a dealer's uniformly random secret for one round.
type Seed [32]byte

func (s Seed) newStream(label string, context wire.Digest) *keystream.Stream {
	return keystream.New(wire.Hash(label, (*wire.Digest)(&s), &context))
}

// sampleSecret returns the dealer's terms of s and e.
func (s Seed) sampleSecret() (secret, keyError []int32) {
	stream := s.newStream("lattice dealer secret", wire.Digest{})
	defer stream.Erase()
	secret, keyError = make([]int32, header.Degree), make([]int32, header.Degree)
	gaussian.Fill(gaussian.NewSampler(header.SecretSigma), stream, secret)
	gaussian.Fill(gaussian.NewSampler(header.ErrorSigma), stream, keyError)
	return secret, keyError
}

// NewPiece returns the dealer's term -a*s + e of the public key. It is deterministic.
func NewPiece(p *lattice.Parameters, seed Seed) []byte {
	scheme := p.HeaderScheme()
	secret, keyError := seed.sampleSecret()
	defer clear(secret)
	defer clear(keyError)
	for index := range secret {
		secret[index] = -secret[index]
	}
	piece := header.NewResidues(header.Degree)
	scheme.AddSmall(piece, secret)
	scheme.Transform(piece)
	scheme.Multiply(piece, piece, scheme.PublicFactor())
	scheme.AddSmall(piece, keyError)
	return scheme.PieceFormat.Marshal(piece)
}

// Deal is a verifiable Shamir sharing of a dealer's terms of the secret key and the flooding noise.
type Deal struct {
	// Commitment is public: the hashes of all shares, then masked random linear combinations of the
	// sharing polynomials, whose coefficients are derived from those hashes.
	Commitment []byte
	// Shares has one plaintext share per member index. The caller encrypts each to its member.
	Shares [][]byte
}

// NewDeal returns the deal that matches NewPiece(p, seed). It is deterministic. context identifies
// the round, the committee and the dealer. A seed must be dealt in one context only.
func NewDeal(p *lattice.Parameters, seed Seed, context wire.Digest) Deal {
	scheme := p.HeaderScheme()
	polynomials := sampleSharingPolynomials(scheme, seed, context)
	defer polynomials.erase()
	shares := make([][]byte, lattice.CommitteeSize)
	for memberIndex := range shares {
		shares[memberIndex] = scheme.DealShareFormat.Marshal(polynomials.advance(scheme))
	}
	return Deal{Commitment: commitToShares(p, context, shares, polynomials), Shares: shares}
}

// commitToShares returns the commitment of a deal. polynomials is at the last member's point, and
// the combinations describe it there.
func commitToShares(p *lattice.Parameters, context wire.Digest, shares [][]byte, polynomials sharingPolynomials) []byte {
	scheme, commitment := p.HeaderScheme(), packing.NewMessage(p.DealCommitmentSize())
	for _, share := range shares {
		hash := sha256.Sum256(share)
		commitment = append(commitment, hash[:]...)
	}
	challenge := deriveChallenge(scheme, context, commitment[packing.VersionSize:])
	var combinations header.Residues
	for primeIndex, differences := range polynomials {
		for _, row := range differences {
			combinations[primeIndex] = append(combinations[primeIndex], challenge.combine(primeIndex, row)...)
		}
	}
	return scheme.CombinationFormat.Append(commitment, combinations)
}

// sharingPolynomials has one polynomial per prime and element of a share.
type sharingPolynomials [header.PrimeCount]shamir.Differences

func (s sharingPolynomials) advance(scheme *header.Scheme) (share header.Residues) {
	for primeIndex, prime := range scheme.Primes {
		share[primeIndex] = shamir.Field(prime).Advance(s[primeIndex])
	}
	return share
}

func (s sharingPolynomials) erase() {
	for _, differences := range s {
		for _, row := range differences {
			clear(row)
		}
	}
}

// sampleSharingPolynomials returns uniform polynomials whose values at point 0 are the secret, the
// flooding and uniform masks.
func sampleSharingPolynomials(scheme *header.Scheme, seed Seed, context wire.Digest) (polynomials sharingPolynomials) {
	stream := seed.newStream("lattice dealer polynomials", context)
	defer stream.Erase()
	for primeIndex, prime := range scheme.Primes {
		for range lattice.Threshold {
			row := make([]uint64, scheme.DealShareFormat.Length())
			stream.FillUniform(row, prime)
			polynomials[primeIndex] = append(polynomials[primeIndex], row)
		}
	}

	secret, keyError := seed.sampleSecret()
	values := make([]int64, scheme.KeyShareFormat.Length())
	for index, value := range secret {
		values[index] = int64(value)
	}
	flooding := values[header.Degree:]
	gaussian.Fill(gaussian.NewSampler(header.CanaryFloodingFactor*scheme.NoiseSigma), stream, flooding[:header.CanaryCount])
	gaussian.Fill(gaussian.NewSampler(header.FloodingFactor*scheme.NoiseSigma), stream, flooding[header.CanaryCount:])
	scheme.SetLarge(header.Residues{polynomials[0][0], polynomials[1][0]}, values)
	clear(secret)
	clear(keyError)
	clear(values)
	return polynomials
}

// VerifyShare returns an error unless share is the share of memberIndex that commitment describes.
// The shares of all members that accept one commitment lie on polynomials of degree below
// lattice.Threshold. It does not show that the shared secret is small or matches the dealer's
// piece; the canaries detect a deal for which that is false.
func VerifyShare(p *lattice.Parameters, context wire.Digest, commitment []byte, memberIndex int, share []byte) error {
	scheme := p.HeaderScheme()
	if memberIndex < 0 || memberIndex >= lattice.CommitteeSize {
		return fmt.Errorf("memberIndex is %d, expected 0 to %d", memberIndex, lattice.CommitteeSize-1)
	}
	payload, err := packing.OpenMessage("deal commitment", commitment, p.DealCommitmentSize())
	if err != nil {
		return err
	}
	shareHashes, combinations := payload[:shareHashesSize], header.NewResidues(scheme.CombinationFormat.Length())
	if err := scheme.CombinationFormat.Unpack(combinations, payload[shareHashesSize:]); err != nil {
		return fmt.Errorf("deal commitment: %w", err)
	}
	values, err := scheme.DealShareFormat.Parse("deal share", share)
	if err != nil {
		return err
	}
	defer values.Erase()
	if hash := sha256.Sum256(share); !bytes.HasPrefix(shareHashes[memberIndex*sha256.Size:], hash[:]) {
		return fmt.Errorf("deal share of member %d does not match its hash in the commitment", memberIndex)
	}

	challenge := deriveChallenge(scheme, context, shareHashes)
	for primeIndex, prime := range scheme.Primes {
		differences := shamir.Differences(slices.Collect(slices.Chunk(combinations[primeIndex], scheme.CombinationCount())))
		for range lattice.CommitteeSize - 1 - memberIndex {
			shamir.Field(prime).Retreat(differences)
		}
		if !slices.Equal(challenge.combine(primeIndex, values[primeIndex]), differences[0]) {
			return fmt.Errorf("deal share of member %d is not on the committed polynomials modulo %d", memberIndex, prime)
		}
	}
	return nil
}

// challenge holds the Fiat-Shamir coefficients of each combination, per prime.
type challenge struct {
	primes       [header.PrimeCount]uint64
	coefficients [header.PrimeCount][][]uint64
}

func deriveChallenge(scheme *header.Scheme, context wire.Digest, shareHashes []byte) *challenge {
	stream := keystream.New(wire.Hash("lattice deal challenge", &context, wire.Func(func(c *wire.Codec) { c.Fixed(shareHashes) })))
	c := &challenge{primes: scheme.Primes}
	for primeIndex, prime := range scheme.Primes {
		for range scheme.CombinationCount() {
			coefficients := make([]uint64, scheme.KeyShareFormat.Length())
			stream.FillUniform(coefficients, prime)
			c.coefficients[primeIndex] = append(c.coefficients[primeIndex], coefficients)
		}
	}
	return c
}

// combine returns the combinations of one prime's residues of a share. Combination i is masked with
// the i-th element after the secret and the flooding, so it is uniform whatever they are.
func (c *challenge) combine(primeIndex int, share []uint64) []uint64 {
	field, combinations := shamir.Field(c.primes[primeIndex]), make([]uint64, len(c.coefficients[primeIndex]))
	for index, coefficients := range c.coefficients[primeIndex] {
		combinations[index] = field.InnerProduct(coefficients, share)
	}
	polynomial.AddVector(combinations, share[len(share)-len(combinations):], uint64(field))
	return combinations
}
