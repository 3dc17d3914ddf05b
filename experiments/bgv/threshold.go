//go:build amd64 || arm64

package bgv

import (
	"fmt"

	"github.com/tuneinsight/lattigo/v6/core/rlwe"
	"github.com/tuneinsight/lattigo/v6/multiparty"
	"github.com/tuneinsight/lattigo/v6/ring"
	"github.com/tuneinsight/lattigo/v6/schemes/bgv"
	"github.com/tuneinsight/lattigo/v6/utils/sampling"
)

// Deal is one dealer's part of the collective public key, and its Shamir shares by holder index.
type Deal struct {
	publicShare  multiparty.PublicKeyGenShare
	secretShares []multiparty.ShamirSecretShare
}

// KeyShare is one key holder's share of the collective secret key.
type KeyShare struct {
	holder int
	share  multiparty.ShamirSecretShare
}

// DecryptionShare is one key holder's partial decryption of a [Sum].
type DecryptionShare []multiparty.KeySwitchShare

func getShamirPoint(holder int) multiparty.ShamirPublicPoint {
	return multiparty.ShamirPublicPoint(holder + 1)
}

// deriveCommonPolynomial returns the public polynomial that all dealers use.
func deriveCommonPolynomial(protocol multiparty.PublicKeyGenProtocol) (multiparty.PublicKeyGenCRP, error) {
	stream, err := sampling.NewKeyedPRNG([]byte("blindcohort/experiments/bgv"))
	if err != nil {
		return multiparty.PublicKeyGenCRP{}, fmt.Errorf("deriving the common polynomial: %w", err)
	}
	return protocol.SampleCRP(stream), nil
}

// NewDeal samples a secret and shares it among the key holders.
func (s *Scheme) NewDeal() (Deal, error) {
	secret := rlwe.NewKeyGenerator(s.parameters).GenSecretKeyNew()
	protocol := multiparty.NewPublicKeyGenProtocol(s.parameters)
	common, err := deriveCommonPolynomial(protocol)
	if err != nil {
		return Deal{}, err
	}
	deal := Deal{publicShare: protocol.AllocateShare()}
	protocol.GenShare(secret, common, &deal.publicShare)

	thresholdizer := multiparty.NewThresholdizer(s.parameters)
	polynomial, err := thresholdizer.GenShamirPolynomial(s.config.Threshold, secret)
	if err != nil {
		return Deal{}, fmt.Errorf("sampling the sharing polynomial: %w", err)
	}
	for holder := range s.config.HolderCount {
		share := thresholdizer.AllocateThresholdSecretShare()
		thresholdizer.GenShamirSecretShare(getShamirPoint(holder), polynomial, &share)
		deal.secretShares = append(deal.secretShares, share)
	}
	return deal, nil
}

// Size returns the number of bytes that the dealer sends.
func (d Deal) Size() int {
	return d.publicShare.BinarySize() + len(d.secretShares)*d.secretShares[0].BinarySize()
}

// CombinePublicKey returns the collective public key of deals.
func (s *Scheme) CombinePublicKey(deals []Deal) (*rlwe.PublicKey, error) {
	protocol := multiparty.NewPublicKeyGenProtocol(s.parameters)
	common, err := deriveCommonPolynomial(protocol)
	if err != nil {
		return nil, err
	}
	total := protocol.AllocateShare()
	for _, deal := range deals {
		protocol.AggregateShares(total, deal.publicShare, &total)
	}
	key := rlwe.NewPublicKey(s.parameters)
	protocol.GenPublicKey(total, common, key)
	return key, nil
}

// CombineKeyShare adds the shares that deals have for holder. Lattigo cannot verify them.
func (s *Scheme) CombineKeyShare(deals []Deal, holder int) (KeyShare, error) {
	thresholdizer := multiparty.NewThresholdizer(s.parameters)
	total := thresholdizer.AllocateThresholdSecretShare()
	for dealer, deal := range deals {
		if err := thresholdizer.AggregateShares(total, deal.secretShares[holder], &total); err != nil {
			return KeyShare{}, fmt.Errorf("adding the share of dealer %d: %w", dealer, err)
		}
	}
	return KeyShare{holder: holder, share: total}, nil
}

// Decrypt returns a partial decryption of sum that is valid only together with those of all other
// responders, which are exactly Threshold holder indexes.
func (s *Scheme) Decrypt(key KeyShare, responders []int, sum *Sum) (DecryptionShare, error) {
	points := make([]multiparty.ShamirPublicPoint, len(responders))
	for index, holder := range responders {
		points[index] = getShamirPoint(holder)
	}
	ownPoint := getShamirPoint(key.holder)
	additiveShare, zeroKey := rlwe.NewSecretKey(s.parameters), rlwe.NewSecretKey(s.parameters)
	combiner := multiparty.NewCombiner(s.parameters, ownPoint, points, s.config.Threshold)
	if err := combiner.GenAdditiveShare(points, ownPoint, key.share, additiveShare); err != nil {
		return nil, fmt.Errorf("%d responders: %w", len(responders), err)
	}
	protocol, err := multiparty.NewKeySwitchProtocol(s.parameters, ring.DiscreteGaussian{Sigma: s.floodingSigma})
	if err != nil {
		return nil, fmt.Errorf("flooding with sigma %g: %w", s.floodingSigma, err)
	}
	share := make(DecryptionShare, len(sum.ciphertexts))
	for index, ciphertext := range sum.ciphertexts {
		share[index] = protocol.AllocateShare(ciphertext.Level())
		protocol.GenShare(additiveShare, zeroKey, ciphertext, &share[index])
	}
	return share, nil
}

// CombineShares returns the totals, given the share of every responder.
func (s *Scheme) CombineShares(sum *Sum, shares []DecryptionShare) ([]int32, error) {
	encoder, plaintext, coefficients := bgv.NewEncoder(s.parameters), s.newPlaintext(), make([]int64, degree)
	var totals []int32
	for index, ciphertext := range sum.ciphertexts {
		// After a switch to the zero key, the first polynomial is the plaintext.
		plaintext.Value.Copy(ciphertext.Value[0])
		for _, share := range shares {
			s.parameters.RingQ().Add(plaintext.Value, share[index].Value, plaintext.Value)
		}
		if err := encoder.Decode(plaintext, coefficients); err != nil {
			return nil, fmt.Errorf("decoding ciphertext %d: %w", index, err)
		}
		totals = append(totals, s.unpackValues(coefficients)...)
	}
	return totals[:s.config.ValueCount], nil
}
