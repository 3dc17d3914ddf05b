package paillier

import (
	"crypto/rand"
	"fmt"
	"math/big"
	"slices"
)

// KeyShare is one key holder's Shamir share of the decryption exponent.
type KeyShare struct {
	coordinate int64 // the holder's index plus one
	value      *big.Int
}

// Size returns the number of bytes that the dealer sends to the holder.
func (s KeyShare) Size() int { return (s.value.BitLen() + 7) / 8 }

// DecryptionShare is one key holder's partial decryption of a [Sum].
type DecryptionShare struct {
	coordinate int64
	residues   []*big.Int
}

// GenerateKey acts as the trusted dealer: it learns the whole secret key.
func GenerateKey(config Config) (*PublicKey, []KeyShare, error) {
	p, q := generateSafePrime(config.ModulusBits/2), generateSafePrime(config.ModulusBits/2)
	n := new(big.Int).Mul(p, q)
	key := &PublicKey{config: config, n: n, nSquared: new(big.Int).Mul(n, n)}

	x, err := rand.Int(rand.Reader, n)
	if err != nil {
		return nil, nil, fmt.Errorf("sampling the base h: %w", err)
	}
	key.h = new(big.Int).Exp(x.Mul(x, x).Neg(x).Mod(x, n), n, key.nSquared)

	// The squares modulo n^2 have order n*m. The secret exponent is 0 modulo m and 1 modulo n.
	m := new(big.Int).Mul(new(big.Int).Rsh(p, 1), new(big.Int).Rsh(q, 1))
	order := new(big.Int).Mul(n, m)
	polynomial := []*big.Int{new(big.Int).Mul(m, new(big.Int).ModInverse(m, n))}
	for len(polynomial) < config.Threshold {
		coefficient, err := rand.Int(rand.Reader, order)
		if err != nil {
			return nil, nil, fmt.Errorf("sampling the sharing polynomial: %w", err)
		}
		polynomial = append(polynomial, coefficient)
	}

	shares := make([]KeyShare, config.HolderCount)
	for index := range shares {
		coordinate, value := int64(index+1), new(big.Int)
		for _, coefficient := range slices.Backward(polynomial) {
			value.Mul(value, big.NewInt(coordinate)).Add(value, coefficient)
		}
		shares[index] = KeyShare{coordinate: coordinate, value: value.Mod(value, order)}
	}
	return key, shares, nil
}

// getShareFactor returns 2 * HolderCount!, the public factor in the exponent of a decryption share.
func (c Config) getShareFactor() *big.Int {
	factorial := new(big.Int).MulRange(1, int64(c.HolderCount))
	return factorial.Lsh(factorial, 1)
}

// Decrypt returns the holder's partial decryption of sum. It does not depend on who else responds.
func (s KeyShare) Decrypt(sum *Sum) DecryptionShare {
	key := sum.key
	exponent := new(big.Int).Mul(key.config.getShareFactor(), s.value)
	share := DecryptionShare{coordinate: s.coordinate, residues: make([]*big.Int, len(sum.residues))}
	for index := range sum.residues {
		share.residues[index] = new(big.Int).Exp(sum.residues[index].toInteger(key.n), exponent, key.nSquared)
	}
	return share
}

// CombineShares returns the totals from the first Threshold of shares.
func (k *PublicKey) CombineShares(shares []DecryptionShare) ([]int32, error) {
	if len(shares) < k.config.Threshold {
		return nil, fmt.Errorf("%d decryption shares, expected at least %d", len(shares), k.config.Threshold)
	}
	shares = shares[:k.config.Threshold]
	weights, denominator, err := computeLagrangeWeights(shares)
	if err != nil {
		return nil, err
	}
	// The weighted product of the shares is 1 + plaintext*factor*n.
	factor := new(big.Int).Mul(denominator, k.config.getShareFactor())
	inverseFactor := factor.ModInverse(factor, k.n)

	var totals []int32
	for index := range k.config.getResidueCount() {
		// Terms with negative weights are collected separately, so that they share one inversion.
		positive, negative := big.NewInt(1), big.NewInt(1)
		for holder, weight := range weights {
			product := positive
			if weight.Sign() < 0 {
				product = negative
			}
			power := new(big.Int).Exp(shares[holder].residues[index], new(big.Int).Abs(weight), k.nSquared)
			product.Mul(product, power).Mod(product, k.nSquared)
		}
		if negative.ModInverse(negative, k.nSquared) == nil {
			return nil, fmt.Errorf("residue %d of a decryption share is not invertible", index)
		}
		positive.Mul(positive, negative).Mod(positive, k.nSquared)
		plaintext, remainder := new(big.Int).QuoRem(positive, k.n, new(big.Int))
		if remainder.Cmp(big.NewInt(1)) != 0 {
			return nil, fmt.Errorf("the decryption shares of residue %d are inconsistent", index)
		}
		totals = append(totals, k.unpackValues(plaintext.Mul(plaintext, inverseFactor))...)
	}
	return totals[:k.config.ValueCount], nil
}

// computeLagrangeWeights returns the Lagrange coefficients at zero as integers over their least
// common denominator, which is far smaller than the textbook's HolderCount!.
func computeLagrangeWeights(shares []DecryptionShare) (weights []*big.Int, denominator *big.Int, err error) {
	fractions := make([]*big.Rat, len(shares))
	denominator = big.NewInt(1)
	for index, share := range shares {
		fraction := big.NewRat(1, 1)
		for otherIndex, other := range shares {
			if otherIndex == index {
				continue
			}
			if other.coordinate == share.coordinate {
				return nil, nil, fmt.Errorf("two decryption shares are from key holder %d", share.coordinate-1)
			}
			fraction.Mul(fraction, big.NewRat(other.coordinate, other.coordinate-share.coordinate))
		}
		fractions[index] = fraction
		divisor := new(big.Int).GCD(nil, nil, denominator, fraction.Denom())
		denominator.Mul(denominator, fraction.Denom()).Quo(denominator, divisor)
	}
	for _, fraction := range fractions {
		weights = append(weights, fraction.Mul(fraction, new(big.Rat).SetInt(denominator)).Num())
	}
	return weights, denominator, nil
}
