package dealproof

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice/internal/body"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/internal/shamir"
	"blindcohort/internal/protocol/wire"
)

// The largest primes and the longest vectors of any deal.
var largestPrimes = [header.PrimeCount]uint64{1<<50 - 35, 1<<50 - 27}

const maxLength = 3*header.Degree + 1100

func readStream(size int) (data []byte) {
	for stream := keystream.New([32]byte{}); len(data) < size; {
		data = append(data, stream.Next(keystream.MaxReadSize)...)
	}
	return data
}

// listTestVectors returns a short random vector, and the one whose sums are largest.
func listTestVectors() []header.Residues {
	random, short, largest := rand.New(rand.NewPCG(1, 1)), header.NewResidues(1003), header.Residues{}
	for primeIndex, prime := range largestPrimes {
		for index := range short[primeIndex] {
			short[primeIndex][index] = random.Uint64N(prime)
		}
		largest[primeIndex] = slices.Repeat([]uint64{prime - 1}, maxLength)
	}
	return []header.Residues{short, largest}
}

func TestProjectionsMatchTheDefinition(t *testing.T) {
	for _, entries := range listTestVectors() {
		length, actual := len(entries[0]), header.NewResidues(header.ProjectionCount)
		new(bucketTables).projectEntries(actual, entries, keystream.New([32]byte{}), largestPrimes)
		selectors := readStream(selectorSize * length)
		getBit := func(entryIndex, bit int) uint64 {
			return uint64(selectors[(bit/8/passSize*length+entryIndex)*passSize+bit/8%passSize] >> (bit % 8) & 1)
		}
		for primeIndex, prime := range largestPrimes {
			for bit, projection := range actual[primeIndex] {
				field, expected := shamir.Field(prime), uint64(0)
				for index, entry := range entries[primeIndex] {
					expected = field.Subtract(field.Add(expected, entry*getBit(index, bit)), entry*getBit(index, header.ProjectionCount))
				}
				if projection != expected {
					t.Fatalf("projection %d of %d entries is %d, expected %d", bit, length, projection, expected)
				}
			}
		}
	}
}

func TestCombinationsMatchTheDefinition(t *testing.T) {
	for _, entries := range listTestVectors() {
		length, actual := len(entries[0]), header.NewResidues(1)
		combineEntries(actual, keystream.New([32]byte{}), largestPrimes, entries.Slice(0, 601), entries.Slice(601, length))
		weights := readStream(8 * length)
		for primeIndex, prime := range largestPrimes {
			var expected uint64
			for index, entry := range entries[primeIndex] {
				high, low := bits.Mul64(entry, binary.LittleEndian.Uint64(weights[8*index:]))
				expected = (expected + bits.Rem64(high, low, prime)) % prime
			}
			if actual[primeIndex][0] != expected {
				t.Fatalf("combination of %d entries is %d, expected %d", length, actual[primeIndex][0], expected)
			}
		}
	}
}

// A dealer that knew the coefficients before it fixed its shares could choose an error in their kernel.
func TestProjectionsDependOnTheShareHashes(t *testing.T) {
	sizing, err := header.ComputeSizing(1, 1000, 1e6, header.Tolerance{DealCount: 19}, body.IndependentKeys)
	if err != nil {
		t.Fatal(err)
	}
	scheme := header.NewScheme(wire.Digest{}, sizing)
	challenge, err := NewChallenge(scheme, wire.Digest{}, scheme.PieceFormat.Marshal(header.NewResidues(header.Degree)))
	if err != nil {
		t.Fatal(err)
	}
	defer challenge.Release()
	challenge.share.Witness[0][0] = 1
	var hashes ShareHashes
	challenge.BindShares(&hashes)
	first := slices.Clone(challenge.Project(challenge.share)[0])
	hashes[header.CommitteeSize-1][0]++
	if challenge.BindShares(&hashes); slices.Equal(first, challenge.Project(challenge.share)[0]) {
		t.Error("the projections are unchanged by another hash")
	}
}
