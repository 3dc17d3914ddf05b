//go:build amd64 || arm64

package main

import (
	"golang.org/x/sync/errgroup"

	"blindcohort/experiments/paillier"
	"blindcohort/internal/crypto/lattice"
)

type paillierContender struct {
	*recorder
	workload  *workload
	key       *paillier.PublicKey
	keyShares []paillier.KeyShare
	encryptor *paillier.Encryptor
	sum       *paillier.Sum
}

func (c *paillierContender) setUpKeys([]int) error {
	stop := c.startTimer(dealTime)
	key, keyShares, err := paillier.GenerateKey(paillier.Config{
		ModulusBits: c.workload.paillierBits, ValueCount: c.workload.getValueCount(), TotalBound: c.workload.totalBound,
		HolderCount: lattice.CommitteeSize, Threshold: lattice.Threshold,
	})
	stop()
	if err != nil {
		return err
	}
	c.key, c.keyShares, c.sum = key, keyShares, paillier.NewSum(key)
	sentSize := 0
	for _, keyShare := range keyShares {
		sentSize += keyShare.Size()
	}
	c.recordSize(dealSize, sentSize)

	defer c.startTimer(prepareTime)()
	c.encryptor = paillier.NewEncryptor(key)
	return nil
}

func (c *paillierContender) encrypt(p plaintext) ([]byte, error) {
	return c.encryptor.Encrypt(p.values)
}
func (c *paillierContender) add(upload []byte) error { return c.sum.Add(upload) }

// decryptTotals runs the holders concurrently, because each takes seconds.
func (c *paillierContender) decryptTotals(availableHolders []int) ([]int32, error) {
	shares := make([]paillier.DecryptionShare, lattice.Threshold)
	var holders errgroup.Group
	holders.SetLimit(c.workload.workerCount)
	for index := range shares {
		holders.Go(func() error {
			defer c.startTimer(decryptTime)()
			shares[index] = c.keyShares[availableHolders[index]].Decrypt(c.sum)
			return nil
		})
	}
	if err := holders.Wait(); err != nil {
		return nil, err
	}
	defer c.startTimer(combineTime)()
	return c.key.CombineShares(shares)
}
