package header

import "blindcohort/internal/crypto/lattice/internal/body"

// PackKey sets the SlotLength elements of message to key, in constant time. Lane l of element i is
// key[l*SlotLength + i].
func (s *Scheme) PackKey(message []int64, key *[body.KeyLength]int32) {
	clear(message)
	remaining := key[:]
	for weight := int64(1); len(remaining) > 0; weight *= s.LaneRadix {
		lane := remaining[:min(len(message), len(remaining))]
		for index, value := range lane {
			message[index] += weight * int64(value)
		}
		remaining = remaining[len(lane):]
	}
}

// UnpackKey inverts PackKey, also for a sum of messages. It overwrites message.
func (s *Scheme) UnpackKey(key *[body.KeyLength]int32, message []int64) {
	for index := range key {
		packed := &message[index%len(message)]
		higherLanes := divideRounded(*packed, s.LaneRadix)
		key[index], *packed = int32(*packed-higherLanes*s.LaneRadix), higherLanes
	}
}

// EncodeMessage sets c0 to mask, which is b*u + e0, rescaled from q to 2^C0Bits, plus the scaled
// message. Bits of c0 above C0Bits are unspecified. It runs in constant time.
func (s *Scheme) EncodeMessage(c0 []uint64, mask Residues, message []int64) {
	for index, value := range message {
		c0[index] = uint64(s.roundFraction(s.computeFraction(&mask, index)) + value*s.MessageScale)
	}
}

// DecodeMessage returns the message in c0, given the same coefficients of c1*s + flooding.
func (s *Scheme) DecodeMessage(c0 []uint64, unmask Residues) []int64 {
	message := make([]int64, len(c0))
	for index, value := range c0 {
		phase := s.roundFraction(value<<(64-s.C0Bits) + s.computeFraction(&unmask, index))
		message[index] = divideRounded(phase, s.MessageScale)
	}
	return message
}

// AreCanariesSmall reports whether each of the decrypted canaries is within CanaryBound of zero.
func (s *Scheme) AreCanariesSmall(canaries Residues) bool {
	bound, shifted := s.CanaryBound(), NewResidues(CanaryCount)
	for primeIndex, prime := range s.Primes {
		for index := range CanaryCount {
			shifted[primeIndex][index] = (canaries[primeIndex][index] + bound) % prime
		}
	}
	for index := range CanaryCount {
		if high, low := s.composeInteger(&shifted, index); high != 0 || low > 2*bound {
			return false
		}
	}
	return true
}

// roundFraction rounds a 64-bit fraction to a signed integer of C0Bits bits.
func (s *Scheme) roundFraction(fraction uint64) int64 {
	shift := uint(64-s.C0Bits) & 63
	return int64(fraction+1<<shift/2) >> shift
}

// divideRounded returns the integer nearest to dividend / divisor, for a positive divisor.
func divideRounded(dividend, divisor int64) int64 {
	if dividend < 0 {
		return (dividend - divisor/2) / divisor
	}
	return (dividend + divisor/2) / divisor
}
