package validity_test

import (
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice/internal/body"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/validity/prover"
)

func TestInvalidUploadsWithACommonKeyAreRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newCompactReferenceSpec())
	scheme := f.Parameters.GetHeaderScheme()
	if scheme.Keys != body.CommonKey {
		t.Fatal("the reference set has independent keys, expected a common key")
	}
	uploads := map[string]*upload{}
	for name, edit := range map[string]func(*upload){
		"exact count":  func(u *upload) { u.AddToC0(header.CanaryCount, uint64(scheme.MessageScale)) },
		"coarse count": func(u *upload) { u.AddToC0(scheme.GetGateLength()-1, uint64(scheme.CoarseScale)) },
		"exact count plus the lane radix": func(u *upload) {
			u.AddToC0(header.CanaryCount+3, uint64(scheme.MessageScale*scheme.LaneRadix))
		},
		"first of the common key": func(u *upload) { u.AddToC0(scheme.GetGateLength(), uint64(scheme.MessageScale)) },
		"last of the common key":  func(u *upload) { u.AddToC0(scheme.GetKeyOffset(0)-1, uint64(scheme.MessageScale)) },
		"last of a slot key":      func(u *upload) { u.AddToC0(scheme.GetUsedLength()-1, uint64(scheme.MessageScale)) },
		"highest bit of a value":  func(u *upload) { u.AddToBody(7, 4099, 1<<(f.Parameters.GetBodyScheme().Format.GetWidth()-1)) },
		"body of another slot": func(u *upload) {
			bodies := f.Parameters.SplitCiphertext(u.Ciphertext).Bodies
			copy(bodies[2], bodies[3])
			copy(u.Noised.Values[2], u.Noised.Values[3])
			u.Opening.Keys[2] = u.Opening.Keys[3]
			swapped := slices.Clone(bodies[2])
			u.Reencrypt()
			copy(bodies[2], swapped)
		},
	} {
		uploads[name] = f.Encrypt(t, 0)
		edit(uploads[name])
	}
	for name, edit := range map[string]func(*secrets){
		"common key coefficient of 135": func(s *secrets) { clear(s.CommonKey[:]); s.CommonKey[1015] = 135 },
		"slot key coefficient of 135":   func(s *secrets) { clear(s.Keys); s.Keys[5][255] = 135 },
		"two slot keys of 100 in a row": func(s *secrets) { clear(s.Keys); s.Keys[6][0], s.Keys[7][0] = 100, 100 },
		"count of 233":                  func(s *secrets) { s.Counts[3] = 233 },
		"e1 coefficient of 5400":        func(s *secrets) { s.E1[4095] = 5400 },
		"rounding step added to a slot": func(s *secrets) {
			for index := range s.Values[5] {
				s.Values[5][index] += 16
			}
		},
	} {
		uploads[name] = encryptEdited(t, f, edit)
		expectError(t, name+", real prover", proveAndVerify(uploads[name]), prover.ErrWitnessRange)
	}
	for name, u := range uploads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectRefusal(t, u, strategy{})
		})
	}
	requireNoError(t, proveAndVerify(encryptEdited(t, f, func(s *secrets) {
		clear(s.Keys)
		clear(s.CommonKey[:])
		s.Keys[5][255], s.CommonKey[1015] = 134, 134
	})))
}
