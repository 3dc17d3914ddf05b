//go:build amd64 || arm64

package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/crypto/pedersen"
	"blindcohort/internal/protocol/wire"
)

// latticeContender is the product's scheme, with all of its checks.
type latticeContender struct {
	*recorder
	parameters *lattice.Parameters
	publicKey  *encrypt.PublicKey
	statement  *validity.Statement
	keyShares  map[int]*keyshare.KeyShare
	sum        *lattice.Sum

	// The uploads since the last checkBatch, and their meters' header hashes.
	batch       [][]byte
	batchHashes []pedersen.Digest

	// The sums over all checked batches.
	contributorCount int
	hashSum          pedersen.Sum
	countSum         []byte
}

func (c *latticeContender) setUpKeys(availableHolders []int) error {
	p, context := c.parameters, wire.Digest{}
	c.sum, c.countSum = p.NewSum(), make([]byte, p.GetCountsSize())
	pieces, commitments := make([][]byte, lattice.Threshold), make([][]byte, lattice.Threshold)
	var shares [lattice.CommitteeSize][][]byte
	for dealer := range pieces {
		var seed keyshare.Seed
		rand.Read(seed[:])
		stop := c.startTimer(dealTime)
		deal, err := keyshare.NewDeal(keyshare.SampleSecrets(p, &seed), context)
		if err != nil {
			return err
		}
		for holder := range shares {
			shares[holder] = append(shares[holder], bytes.Clone(deal.EncodeShare(holder)))
		}
		stop()
		pieces[dealer], commitments[dealer] = deal.Piece, deal.Commitment
		c.recordSize(dealSize, p.GetPieceSize()+p.GetDealCommitmentSize()+lattice.CommitteeSize*p.GetDealShareSize())
	}

	c.keyShares = map[int]*keyshare.KeyShare{}
	for _, holder := range availableHolders {
		stop := c.startTimer(receiveTime)
		c.keyShares[holder] = keyshare.NewKeyShare(p)
		for dealer, share := range shares[holder] {
			if err := c.keyShares[holder].AddDeal(context, pieces[dealer], commitments[dealer], holder, share); err != nil {
				return err
			}
		}
		stop()
	}

	encodedKey, err := p.CombinePieces(pieces)
	if err != nil {
		return err
	}
	if c.statement, err = validity.NewStatement(p, encodedKey); err != nil {
		return err
	}
	defer c.startTimer(prepareTime)()
	c.publicKey, err = encrypt.ParsePublicKey(p, encodedKey)
	return err
}

func (c *latticeContender) addNoise(contribution encrypt.Contribution) (*encrypt.Noised, error) {
	defer c.startTimer(noiseTime)()
	return encrypt.AddNoise(c.parameters, contribution)
}

// encrypt includes the header hash, which NewEphemeral computes; see separateHashTime.
func (c *latticeContender) encrypt(p plaintext) ([]byte, error) {
	ephemeral, hash := encrypt.NewEphemeral(c.parameters)
	upload, err := ephemeral.Encrypt(c.parameters, c.publicKey, p.noised)
	c.batch, c.batchHashes = append(c.batch, upload), append(c.batchHashes, hash)
	return upload, err
}

func (c *latticeContender) add(upload []byte) error { return c.sum.Add(upload) }

// checkBatch checks the header hashes as a shard does, and times each meter's hash by repeating it.
func (c *latticeContender) checkBatch() error {
	p := c.parameters
	for index, upload := range c.batch {
		stop := c.startTimer(hashTime)
		p.HashHeaders(upload)
		stop()
		if err := p.AddCounts(c.countSum, p.GetCounts(upload)); err != nil {
			return err
		}
		if err := c.hashSum.Add(c.batchHashes[index]); err != nil {
			return err
		}
	}

	defer c.startTimer(batchHashTime)()
	if !p.AreHeaderHashesValid(c.batch, c.batchHashes) {
		return errors.New("a c1 of the batch differs from its header hash")
	}
	c.contributorCount += len(c.batch)
	c.batch, c.batchHashes = nil, nil
	return nil
}

// measureProof proves and verifies another encryption of noised, which no total includes.
func (c *latticeContender) measureProof(noised *encrypt.Noised) error {
	ephemeral, _ := encrypt.NewEphemeral(c.parameters)
	ciphertext, opening, err := ephemeral.EncryptWithOpening(c.parameters, c.publicKey, noised)
	if err != nil {
		return err
	}
	upload := validitytest.Upload{Statement: c.statement, Ciphertext: ciphertext, Noised: noised, Opening: opening}
	stop := c.startTimer(proveTime)
	transcript, proof, err := upload.Prove(wire.Digest{})
	stop()
	if err != nil {
		return err
	}
	c.recordSize(proofSize, len(proof))
	defer c.startTimer(verifyTime)()
	return c.statement.Verify(transcript, ciphertext, proof)
}

// separateHashTime replaces encryptTime, measured with the hash and without the noise, by the time
// with the noise and without the hash, and records the meter's whole time.
func (c *latticeContender) separateHashTime() {
	measured, _ := c.getMean(encryptTime)
	noise, _ := c.getMean(noiseTime)
	hash, _ := c.getMean(hashTime)
	c.recordValue(meterTime, measured+noise)
	c.totals[encryptTime], c.counts[encryptTime] = measured+noise-hash, 1
}

// decryptTotals runs the gate for its cost and its canaries, but releases every slot: a sample of a
// round is too small to pass, and the peers have no gate.
func (c *latticeContender) decryptTotals(availableHolders []int) ([]int32, error) {
	p, headerSum := c.parameters, c.sum.GetHeader()
	if err := c.runGate(headerSum, availableHolders); err != nil {
		return nil, err
	}
	allSlots, shares := slices.Repeat([]bool{true}, slotCount), map[int][]byte{}
	for _, holder := range availableHolders {
		stop := c.startTimer(decryptTime)
		share, err := c.keyShares[holder].ReleaseShare(headerSum, allSlots)
		stop()
		if err != nil {
			return nil, err
		}
		shares[holder] = share
	}
	defer c.startTimer(combineTime)()
	totals, err := p.DecodeTotals(c.sum, allSlots, shares)
	return slices.Concat(totals...), err
}

func (c *latticeContender) runGate(headerSum []byte, availableHolders []int) error {
	shares := map[int][]byte{}
	for _, holder := range availableHolders {
		share, err := c.keyShares[holder].ComputeGateShare(headerSum)
		if err != nil {
			return err
		}
		shares[holder] = share
	}
	for _, holder := range availableHolders {
		stop := c.startTimer(sumCheckTime)
		sumErr := c.parameters.VerifyHeaderSum(headerSum, c.contributorCount, c.hashSum.ComputeDigest(), c.countSum)
		stop()
		stop = c.startTimer(gateTime)
		_, shareErr := c.keyShares[holder].ComputeGateShare(headerSum)
		_, gateErr := keyshare.DecodeGate(c.parameters, headerSum, rosterSize, shares)
		stop()
		if err := errors.Join(sumErr, shareErr, gateErr); err != nil {
			return err
		}
	}
	return nil
}
