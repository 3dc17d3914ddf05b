package body

import "math"

const (
	// SlotKeyStride is the distance between the coefficients of a slot key that is added to a common key.
	SlotKeyStride = 4
	// ShortKeyLength is the number of coefficients of such a slot key.
	ShortKeyLength = Degree / SlotKeyStride
)

// KeyLayout says how the key of a slot is composed.
type KeyLayout uint8

const (
	// IndependentKeys gives each slot a key of KeyLength coefficients.
	IndependentKeys KeyLayout = iota
	// CommonKey gives each slot the key common(X) + slot(X^SlotKeyStride). The common key hides one
	// upload. The short slot key hides only a refused total, whose noise is far wider.
	CommonKey
)

// GetCommonKeyLength returns the number of coefficients of the common key, which is 0 if there is none.
func (l KeyLayout) GetCommonKeyLength() int {
	if l == CommonKey {
		return KeyLength
	}
	return 0
}

// GetSlotKeyLength returns the number of coefficients that each slot has of its own.
func (l KeyLayout) GetSlotKeyLength() int {
	if l == CommonKey {
		return ShortKeyLength
	}
	return KeyLength
}

// ComposeKey sets key to the whole key of a slot, in constant time. It reads only the coefficients of
// common and slot that the layout has.
func (l KeyLayout) ComposeKey(key *[Degree]int32, common, slot *[KeyLength]int32) {
	clear(key[KeyLength:])
	if l == IndependentKeys {
		copy(key[:], slot[:])
		return
	}
	copy(key[:], common[:])
	for index, value := range slot[:ShortKeyLength] {
		key[index*SlotKeyStride] += value
	}
}

// IsShortKeySecure reports whether a refused total has 135-bit security against the primal attack when
// the summed common key is known. The total is then ring-LWE of degree ShortKeyLength, whose secret and
// error are sums over honestCount meters. The cost of the attack depends mostly on the product of their
// two sigmas, which must grow by up to 3/2 bits per bit of the modulus above 18.
func IsShortKeySecure(modulusBits, honestCount int, noiseSigma float64) bool {
	sigmaProduct := KeySigma * noiseSigma * float64(honestCount)
	return sigmaProduct*sigmaProduct >= math.Ldexp(1, 3*max(modulusBits, 18)-24)
}
