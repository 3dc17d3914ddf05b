// Package pedersen implements an additively homomorphic hash of integer vectors:
//
//	Hash(c) = c[0]*G[0] + ... + c[Length-1]*G[Length-1]
//
// in the prime-order group ristretto255 (RFC 9496). G[i] is the element derived from
// SHA-512("blindcohort/1/pedersen" || 0x00 || i), with i as four big-endian bytes, so a collision
// is as hard to find as a discrete logarithm. The hash of a sum of vectors equals the [Sum] of
// their hashes.
//
// The hash is not hiding and its running time depends on the input, which must be public.
package pedersen

import (
	"fmt"
	"sync"

	"github.com/gtank/ristretto255"

	"blindcohort/internal/wire"
)

// Length is the number of coefficients in a vector.
const Length = 4096

// Coefficient is the non-negative integer Low + High*2^64.
type Coefficient struct{ Low, High uint64 }

// Digest is the canonical encoding of a group element. The zero value encodes the identity.
type Digest [32]byte

// Code implements [wire.Message]. It does not validate the encoding; [Sum.Add] does.
func (d *Digest) Code(c *wire.Codec) { c.Fixed(d[:]) }

// Sum adds digests. The zero value is the empty sum, and a copy is independent of the original.
type Sum struct {
	total    ristretto255.Element // valid only if nonEmpty
	nonEmpty bool
}

// Add adds digest to the sum. An invalid encoding is an error and leaves the sum unchanged.
func (s *Sum) Add(digest Digest) error {
	var element ristretto255.Element
	if _, err := element.SetCanonicalBytes(digest[:]); err != nil {
		return fmt.Errorf("digest %x: %w", digest, err)
	}
	if s.nonEmpty {
		element.Add(&element, &s.total)
	}
	*s = Sum{total: element, nonEmpty: true}
	return nil
}

// Digest returns the hash of the sum of the vectors whose digests were added.
func (s *Sum) Digest() Digest {
	if !s.nonEmpty {
		return Digest{}
	}
	return Digest(s.total.Bytes())
}

// Hash returns the hash of coefficients. It is safe for concurrent use. The first call in a process
// builds a table of 5 MiB, which later calls share.
func Hash(coefficients *[Length]Coefficient) Digest {
	return hashWith(fastestEvaluator.evaluate, coefficients)
}

var schedulePool = sync.Pool{New: func() any { return new(schedule) }}

// hashWith computes the hash with one implementation of the schedule's additions.
func hashWith(evaluate func(*schedule) point, coefficients *[Length]Coefficient) Digest {
	s := schedulePool.Get().(*schedule)
	defer schedulePool.Put(s)
	s.build(coefficients)
	total := evaluate(s)
	return total.encode()
}
