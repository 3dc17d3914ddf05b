// Package testhooks implements [meter.Hooks] for tests and the simulator.
package testhooks

import (
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/meter"
	"blindcohort/internal/protocol"
)

// Functions has an optional function for each method of [meter.Hooks]. OnNoise and OnUpload must copy what they
// retain. The others get copies of an upload's secrets.
type Functions struct {
	TamperWithDeal   func(*lattice.Parameters, *keyshare.Secrets)
	OnNoise          func(unrounded *encrypt.Noised)
	Tamper           func(*meter.Encryption) (meter.ProverFactory, error)
	TamperWithCounts func(encryptCounts func([]int32) ([]byte, error), noisedCounts []int32) ([]byte, error)
	OnUpload         func(protocol.RoundID, encrypt.Contribution, *encrypt.Noised)
	OnEncrypt        func(protocol.RoundID, encrypt.Contribution, *encrypt.Noised)
}

// Edit replaces the hooks of config by a copy, and returns that. Earlier copies of config are unaffected.
func Edit(config *meter.Config) *Functions {
	edited := new(Functions)
	if current, ok := config.Hooks.(*Functions); ok {
		*edited = *current
	}
	config.Hooks = edited
	return edited
}

// EditDealSecrets calls TamperWithDeal.
func (f *Functions) EditDealSecrets(parameters *lattice.Parameters, secrets *keyshare.Secrets) {
	if f.TamperWithDeal != nil {
		f.TamperWithDeal(parameters, secrets)
	}
}

// ObserveNoise calls OnNoise.
func (f *Functions) ObserveNoise(unrounded *encrypt.Noised) {
	if f.OnNoise != nil {
		f.OnNoise(unrounded)
	}
}

// EditEncryption calls Tamper.
func (f *Functions) EditEncryption(encryption *meter.Encryption) (meter.ProverFactory, error) {
	if f.Tamper == nil {
		return nil, nil
	}
	encryption.Noised, encryption.Opening = encryption.Noised.Clone(), encryption.Opening.Clone()
	return f.Tamper(encryption)
}

// EncryptCounts calls TamperWithCounts, or else encryptCounts.
func (f *Functions) EncryptCounts(encryptCounts func([]int32) ([]byte, error), noisedCounts []int32) ([]byte, error) {
	if f.TamperWithCounts == nil {
		return encryptCounts(noisedCounts)
	}
	return f.TamperWithCounts(encryptCounts, noisedCounts)
}

// ObserveUpload calls OnUpload and OnEncrypt.
func (f *Functions) ObserveUpload(round protocol.RoundID, contribution encrypt.Contribution, noised *encrypt.Noised) {
	if f.OnUpload != nil {
		f.OnUpload(round, contribution, noised)
	}
	if f.OnEncrypt != nil {
		f.OnEncrypt(round, contribution.Clone(), noised.Clone())
	}
}
