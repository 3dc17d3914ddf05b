package validity_test

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/internal/field"
	"blindcohort/internal/crypto/lattice/validity/internal/proving"
	"blindcohort/internal/crypto/lattice/validity/prover"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
)

type (
	upload   = validitytest.Upload
	strategy = validitytest.Strategy
)

// newSmallSpec has the reference header, and a short body with two blocks and a remainder.
func newSmallSpec() lattice.Spec {
	spec := newReferenceSpec()
	if testing.Short() {
		spec.SlotCount, spec.Dimension = 2, 1028
	}
	return spec
}

func runDishonestProof(tb testing.TB, u *upload, s strategy) (*validitytest.Prover, error) {
	tb.Helper()
	dishonest, err := validitytest.NewProver(u, binding, s)
	requireNoError(tb, err)
	transcript, proof, err := validitytest.RunExchange(dishonest, binding, u.Ciphertext)
	requireNoError(tb, err)
	return dishonest, u.Statement.Verify(transcript, u.Ciphertext, proof)
}

// expectRefusal proves u without range checks, once with the true f and once with its sum corrected.
// It reports whether the true projections were in range.
func expectRefusal(t *testing.T, u *upload, s strategy) (areProjectionsInRange bool) {
	t.Helper()
	s.KeepsTrueF = true
	_, err := runDishonestProof(t, u, s)
	expectError(t, "true f", err, validity.ErrSum)
	s.KeepsTrueF = false
	dishonest, err := runDishonestProof(t, u, s)
	expectError(t, "corrected sum", err, validity.ErrColumnF)
	return dishonest.AreProjectionsInRange
}

// The refusals below prove nothing unless this prover succeeds where it changes nothing.
func TestDishonestProverProvesAValidUpload(t *testing.T) {
	u := newFixture(t, newSmallSpec()).Encrypt(t, 0)
	for _, keepsTrueF := range []bool{false, true} {
		dishonest, err := runDishonestProof(t, u, strategy{KeepsTrueF: keepsTrueF})
		for range 3 { // no candidate fits with probability 2^-11
			if !dishonest.AreProjectionsInRange {
				dishonest, err = runDishonestProof(t, u, strategy{KeepsTrueF: keepsTrueF})
			}
		}
		requireNoError(t, err)
	}
}

// secrets holds every value that a meter chooses.
type secrets struct {
	*encrypt.Noised
	*encrypt.Opening
	validitytest.Errors
}

// encryptEdited returns a ciphertext that matches its edited secrets.
func encryptEdited(tb testing.TB, f *validitytest.Fixture, edit func(*secrets)) *upload {
	honest := f.Encrypt(tb, 0)
	s := &secrets{Noised: honest.Noised, Opening: honest.Opening}
	edit(s)
	return validitytest.NewUpload(f.Statement, s.Noised, s.Opening, &s.Errors)
}

func TestSecretsBeyondABoundAreRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newReferenceSpec())
	scheme := f.Parameters.GetHeaderScheme()
	uploads := map[string]*upload{"c0 offset of 10": f.Encrypt(t, 0)}
	uploads["c0 offset of 10"].AddToC0(scheme.GetUsedLength()-1, 10)
	for name, edit := range map[string]func(*secrets){
		"value of 2^19 - 1": func(s *secrets) { s.Values[2][7] = 1<<19 - 1 },
		"slot scaled by 1.25": func(s *secrets) {
			for index, value := range s.Values[5] {
				s.Values[5][index] = int32(math.Round(1.25 * float64(value)))
			}
		},
		"last value of 300":                 func(s *secrets) { s.Values[7][4099] = 300 },
		"count of -105":                     func(s *secrets) { s.Counts[7] = -105 },
		"count of 233":                      func(s *secrets) { s.Counts[3] = 233 },
		"count of 334 meters":               func(s *secrets) { s.Counts[0] = 334 * 128 },
		"key coefficient of 135":            func(s *secrets) { clear(s.Keys[4][:]); s.Keys[4][1015] = 135 },
		"key coefficient of the lane radix": func(s *secrets) { s.Keys[0][0] = int32(scheme.LaneRadix) },
		"u coefficient of 30":               func(s *secrets) { s.U[9] = 30 },
		"e1 coefficient of 400":             func(s *secrets) { s.E1[4095] = 400 },
		"canary error of 3000":              func(s *secrets) { s.Canaries[15] = 3000 },
	} {
		uploads[name] = encryptEdited(t, f, edit)
	}
	for name, u := range uploads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectError(t, "real prover", proveAndVerify(u), prover.ErrWitnessRange)
			expectRefusal(t, u, strategy{})
		})
	}
	requireNoError(t, proveAndVerify(encryptEdited(t, f, func(s *secrets) {
		s.Counts[7], s.Counts[3] = -104, 232
		clear(s.Keys[4][:])
		s.Keys[4][1015] = 134
	})))
}

func TestSquaredNormBoundsAreExact(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newSmallSpec())
	spec := f.Parameters.GetSpec()
	wholeLength := spec.Dimension / 512 * 512
	for name, c := range map[string]struct {
		bound     float64
		getVector func(*secrets) []int32
	}{
		"v": {f.Parameters.ComputeValueBound(wholeLength), func(s *secrets) []int32 { return s.Values[1][:wholeLength] }},
		"k": {header.ComputeSquaredNormBound(512, 4.6*4.6), func(s *secrets) []int32 { return s.Keys[1][512:] }},
		"u": {3003, func(s *secrets) []int32 { return s.U[:] }},
	} {
		encryptWithExcess := func(excess uint64) *upload {
			return encryptEdited(t, f, func(s *secrets) { validitytest.FillToSquaredNorm(c.getVector(s), uint64(c.bound)+excess) })
		}
		expectError(t, name+" at its bound", proveAndVerify(encryptWithExcess(0)), nil)
		expectRefusal(t, encryptWithExcess(1), strategy{})
	}
}

// expectRefusalOfEdit proves a changed ciphertext with the witness of the honest one.
func expectRefusalOfEdit(t *testing.T, name string, honest *upload, edit func(*upload)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		var witness []uint64
		system, changed := honest.Statement.GetSystem(), *honest
		requireNoError(t, proving.VisitEntries(system, honest.Ciphertext, honest.Noised, honest.Opening, func(entries []uint64) {
			witness = slices.Clone(entries[:system.Masks.Start])
		}))
		changed.Ciphertext = bytes.Clone(honest.Ciphertext)
		edit(&changed)
		if expectRefusal(t, &changed, strategy{EditEntries: func(entries []uint64) { copy(entries, witness) }}) {
			t.Error("the projections are in range, expected a large residual")
		}
	})
}

// listBits returns every bit position below width, or in short mode a few that include both ends.
func listBits(width int) (positions []int) {
	for bit := range width {
		if !testing.Short() || bit%20 == 0 || bit == width-1 {
			positions = append(positions, bit)
		}
	}
	return positions
}

func TestFalseEquationsAreRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newSmallSpec())
	p, scheme, spec := f.Parameters, f.Parameters.GetHeaderScheme(), f.Parameters.GetSpec()
	honest, other := f.Encrypt(t, 0), f.Encrypt(t, 0)
	edits := map[string]func(*upload){
		"ciphertext of another meter": func(u *upload) { u.Ciphertext = other.Ciphertext },
		"random body":                 func(u *upload) { requireNoError(t, u.Apply(validitytest.Garbage, 0)) },
		"count plus the scale":        func(u *upload) { u.AddToC0(header.CanaryCount+1, uint64(scheme.MessageScale)) },
		"swapped keys": func(u *upload) {
			keys, original := p.SplitCiphertext(u.Ciphertext).Keys, p.SplitCiphertext(honest.Ciphertext).Keys
			copy(keys[0], original[1])
			copy(keys[1], original[0])
		},
		"half of the modulus in all values": func(u *upload) {
			for index := range spec.Dimension {
				u.AddToBody(0, index, 1<<(p.GetBodyScheme().Format.GetWidth()-1))
			}
		},
	}
	for _, bit := range listBits(p.GetBodyScheme().Format.GetWidth()) {
		edits[fmt.Sprint("body plus 2^", bit)] = func(u *upload) { u.AddToBody(bit%spec.SlotCount, spec.Dimension-1-bit*50, 1<<bit) }
	}
	for _, bit := range listBits(scheme.C0Bits) {
		edits[fmt.Sprint("key plus 2^", bit)] = func(u *upload) { u.AddToC0(scheme.GetKeyOffset(bit%spec.SlotCount+1)-1-bit, 1<<bit) }
	}
	for _, bit := range listBits(scheme.C1Format.GetWidth()) {
		edits[fmt.Sprint("c1 bit ", bit)] = func(u *upload) {
			c1, section := new(header.Wide), p.SplitCiphertext(u.Ciphertext).C1
			scheme.C1Format.Unpack(c1, section)
			[]*[header.Degree]uint64{&c1.Low, &c1.High}[bit/64][bit*43] ^= 1 << (bit % 64)
			scheme.C1Format.Append(section[:0], c1)
		}
	}
	for name, addend := range map[string]uint64{"1": 1, "p": field.Modulus, "one prime": scheme.Primes[0]} {
		edits["canary plus "+name] = func(u *upload) {
			canaries, section := header.NewResidues(header.CanaryCount), p.SplitCiphertext(u.Ciphertext).Canaries
			requireNoError(t, scheme.CanaryFormat.Unpack(canaries, section))
			for index, prime := range scheme.Primes {
				canaries[index][15] = (canaries[index][15] + addend) % prime
			}
			scheme.CanaryFormat.Append(section[:0], canaries)
		}
	}
	for name, edit := range edits {
		expectRefusalOfEdit(t, name, honest, edit)
	}
}

// Above 57 bits, an element can span 9 bytes. With u and the keys at zero, every key element is zero,
// so a verifier that dropped an element's top bits would accept both uploads.
func TestTopBitOfAKeyIsVerifiedAtEveryWidthAndOffset(t *testing.T) {
	t.Parallel()
	specs := map[int]lattice.Spec{} // by C0Bits
	for rosterSize := 204; rosterSize < lattice.RosterSizeLimit; rosterSize += rosterSize / 10 {
		for _, dishonestCount := range []int{0, rosterSize / 1000, rosterSize / 100, rosterSize / 10} {
			spec := newSpec(2, 3, rosterSize)
			spec.DishonestUploadBound = dishonestCount
			if p, err := lattice.Derive(spec); err == nil && (!testing.Short() || p.GetHeaderScheme().C0Bits == 61) {
				specs[p.GetHeaderScheme().C0Bits] = spec
			}
		}
	}
	for width := 32; width <= 62; width++ {
		if _, isFound := specs[width]; !isFound && (!testing.Short() || width == 61) {
			t.Errorf("no spec has C0Bits %d", width)
		}
	}
	for width, spec := range specs {
		f := newFixture(t, spec)
		zero := encryptEdited(t, f, func(s *secrets) { s.Opening.Erase() })
		expectError(t, fmt.Sprint("honest upload with C0Bits ", width), proveAndVerify(f.Encrypt(t, 0)), nil)
		expectError(t, fmt.Sprint("zero keys with C0Bits ", width), proveAndVerify(zero), nil)
		for index := range 8 {
			expectRefusalOfEdit(t, fmt.Sprintf("C0Bits %d, element %d", width, index), zero, func(u *upload) {
				u.AddToC0(f.Parameters.GetHeaderScheme().GetKeyOffset(1)+index, 1<<(width-1))
			})
		}
	}
}

// In these witnesses the quadratic constraints hold modulo p only.
func TestWrapAroundIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newSmallSpec())
	system := f.Statement.GetSystem()
	imaginaryUnit := new(big.Int).ModSqrt(big.NewInt(field.Modulus-1), big.NewInt(field.Modulus)).Uint64()
	requireBoundsHold := func(entries []uint64) {
		if !proving.FillBits(system.Shape, entries) {
			t.Error("a norm constraint fails, expected all to hold modulo p")
		}
	}

	t.Run("two values whose squares add up to p", func(t *testing.T) {
		first, previous := imaginaryUnit, uint64(field.Modulus) // Cornacchia's algorithm
		for first >= 1<<25 {
			first, previous = previous%first, first
		}
		second := new(big.Int).Sqrt(new(big.Int).SetUint64(field.Modulus - first*first)).Int64()
		u := encryptEdited(t, f, func(s *secrets) { s.Values[0][0], s.Values[0][1] = int32(first), int32(second) })
		expectError(t, "real prover", proveAndVerify(u), prover.ErrWitnessRange)
		expectRefusal(t, u, strategy{EditEntries: requireBoundsHold})
	})

	t.Run("unused entry of 5000 times the root of -1", func(t *testing.T) {
		u := encryptEdited(t, f, func(s *secrets) { s.Keys[0][1000] = 5000 })
		expectRefusal(t, u, strategy{EditEntries: func(entries []uint64) {
			entries[system.Keys[0].Start+system.Keys[0].Length] = field.Multiply(5000, imaginaryUnit)
			requireBoundsHold(entries)
		}})
	})

	largeCount := encryptEdited(t, f, func(s *secrets) { s.Counts[0] = 1000 })
	shiftedCount := uint64(1000 + f.Parameters.GetCountMargin())
	setFirstBit := func(entries []uint64) {
		clear(system.CountBits[0].Slice(entries))
		entries[system.CountBits[0].Start] = shiftedCount
	}
	t.Run("bit that is not binary", func(t *testing.T) {
		expectRefusal(t, largeCount, strategy{EditBits: setFirstBit})
	})

	// With y = x - 1/2, the terms are y^2 - 1/4. Two unused bits make their sum zero modulo p.
	t.Run("bits whose terms cancel", func(t *testing.T) {
		half := field.Invert(2)
		sum := field.Subtract(half, shiftedCount*(shiftedCount-1)) // y1^2 + y2^2
		y1 := field.Multiply(field.Add(sum, 1), half)
		y2 := field.Multiply(field.Multiply(field.Subtract(sum, 1), half), imaginaryUnit)
		expectRefusal(t, largeCount, strategy{EditBits: func(entries []uint64) {
			setFirstBit(entries)
			bits, total := system.BitRows.Slice(entries), uint64(0)
			bits[len(bits)-1], bits[len(bits)-2] = field.Add(y1, half), field.Add(y2, half)
			for _, bit := range bits {
				total = field.Add(total, field.Multiply(bit, field.Subtract(bit, 1)))
			}
			if total != 0 {
				t.Errorf("the sum of bit^2 - bit is %d, expected 0", total)
			}
		}})
	})

	// With coefficients of +1 and -1, these masks would cancel a residual of p/2 in every projection.
	t.Run("masks of one half", func(t *testing.T) {
		expectRefusal(t, newHalfModulusUpload(t, f), strategy{EditBits: func(entries []uint64) {
			copy(system.Masks.Slice(entries), slices.Repeat([]uint64{field.Invert(2)}, system.Masks.Length))
		}})
	})
}

// newHalfModulusUpload returns an invalid upload with one residual near p/2.
func newHalfModulusUpload(t *testing.T, f *validitytest.Fixture) *upload {
	u := f.Encrypt(t, 0)
	u.AddToBody(0, 0, 1<<(f.Parameters.GetBodyScheme().Format.GetWidth()-1))
	return u
}
