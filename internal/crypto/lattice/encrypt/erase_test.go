package encrypt

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/internal/body"
	"blindcohort/internal/crypto/lattice/internal/header"
)

func isZero[T comparable](vectors ...[]T) bool {
	return !slices.ContainsFunc(slices.Concat(vectors...), func(value T) bool { return value != *new(T) })
}

func TestEraseClearsEverySecretOfAnEncryption(t *testing.T) {
	p, err := lattice.Derive(lattice.Spec{
		SlotCount: 3, Dimension: 3, IsCompact: true, MinRosterSize: 3000, MaxRosterSize: 3000, RosterSize: 3000, NoiseMultiplier: 150, MinUploadFraction: 1,
	})
	if err != nil {
		t.Fatal(err)
	}
	contribution := Contribution{Slot: 1, Weight: 1, Values: []int32{1, -1, 1}}
	noised, err := AddNoise(p, contribution)
	if err != nil {
		t.Fatal(err)
	}
	key, opening := &PublicKey{factor: p.GetHeaderScheme().GetPublicFactor()}, &Opening{Keys: make([][body.KeyLength]int32, 3)}
	e := newEncryptor(p, keystream.GenerateKey())
	e.encrypt(key, noised, opening)
	contributionClone, noisedClone, ephemeral := contribution.Clone(), noised.Clone(), generateEphemeral()

	for _, isErased := range []bool{false, true} {
		for name, isCleared := range map[string]bool{
			"contribution": isZero(contribution.Values, []int32{int32(contribution.Slot), int32(contribution.Weight)}),
			"noised":       isZero(noised.Counts, noised.Values[0], noised.Values[1]),
			"opening":      isZero(opening.U[:], opening.Keys[0][:], opening.Keys[1][:]),
			"common key":   isZero(opening.CommonKey[:]),
			"ephemeral":    isZero(ephemeral.seed[:]),
			"pooled memory": isZero(e.u[0], e.u[1], e.product[0], e.product[1], e.slotValues) &&
				e.c1 == header.Wide{} && reflect.ValueOf(*e.secrets).IsZero() && reflect.ValueOf(*e.stream).IsZero(),
		} {
			if isCleared != isErased {
				t.Errorf("%s: isCleared is %t, expected %t", name, isCleared, isErased)
			}
		}
		if !isErased {
			contribution.Erase()
			noised.Erase()
			opening.Erase()
			ephemeral.Erase()
			e.release()
		}
	}
	if isZero(contributionClone.Values) || isZero(noisedClone.Values...) {
		t.Error("a clone was erased with its original")
	}
	key.primes = p.GetHeaderScheme().Primes
	if _, err := ephemeral.Encrypt(p, key, noisedClone); !errors.Is(err, ErrEphemeralUsed) {
		t.Errorf("an erased ephemeral secret encrypts with the error %v, expected ErrEphemeralUsed", err)
	}
}
