//go:build amd64 || arm64

package main

import (
	"blindcohort/experiments/bgv"
	"blindcohort/internal/crypto/lattice"
)

type bgvContender struct {
	*recorder
	scheme    *bgv.Scheme
	keyShares map[int]bgv.KeyShare
	encryptor *bgv.Encryptor
	sum       *bgv.Sum
}

func (c *bgvContender) setUpKeys(availableHolders []int) error {
	c.sum = c.scheme.NewSum()
	var deals []bgv.Deal
	for range lattice.Threshold {
		stop := c.startTimer(dealTime)
		deal, err := c.scheme.NewDeal()
		stop()
		if err != nil {
			return err
		}
		c.recordSize(dealSize, deal.Size())
		deals = append(deals, deal)
	}

	c.keyShares = map[int]bgv.KeyShare{}
	for _, holder := range availableHolders {
		stop := c.startTimer(receiveTime)
		keyShare, err := c.scheme.CombineKeyShare(deals, holder)
		stop()
		if err != nil {
			return err
		}
		c.keyShares[holder] = keyShare
	}

	key, err := c.scheme.CombinePublicKey(deals)
	if err != nil {
		return err
	}
	defer c.startTimer(prepareTime)()
	c.encryptor = c.scheme.NewEncryptor(key)
	return nil
}

func (c *bgvContender) encrypt(p plaintext) ([]byte, error) { return c.encryptor.Encrypt(p.values) }
func (c *bgvContender) add(upload []byte) error             { return c.sum.Add(upload) }

// decryptTotals assumes that the missing holders are known beforehand, as Lattigo requires.
func (c *bgvContender) decryptTotals(availableHolders []int) ([]int32, error) {
	responders := availableHolders[:lattice.Threshold]
	var shares []bgv.DecryptionShare
	for _, holder := range responders {
		stop := c.startTimer(decryptTime)
		share, err := c.scheme.Decrypt(c.keyShares[holder], responders, c.sum)
		stop()
		if err != nil {
			return nil, err
		}
		shares = append(shares, share)
	}
	defer c.startTimer(combineTime)()
	return c.scheme.CombineShares(c.sum, shares)
}
