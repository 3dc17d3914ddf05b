package lattice

import (
	"bytes"
	"fmt"

	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/internal/packing"
	"blindcohort/internal/crypto/pedersen"
)

// A ciphertext is the concatenation of
//
//	format version
//	c1                         header.Scheme.C1Format
//	canaries of c0             header.Scheme.CanaryFormat
//	counts of c0               header.Scheme.CountFormat
//	for each slot: key of c0   header.Scheme.KeyFormat
//	               body        body.Scheme.Format
//
// A marshaled Sum has the same layout, with c1 in C1SumFormat.

// CiphertextSize returns the size of every ciphertext.
func (p *Parameters) CiphertextSize() int { return p.getSlotsOffset() + p.getSlotsSize() }

// CountsSize returns the size of the result of [Parameters.Counts].
func (p *Parameters) CountsSize() int { return p.header.CountFormat.Size() }

func (p *Parameters) getCanariesOffset() int { return packing.VersionSize + p.header.C1Format.Size() }
func (p *Parameters) getCountsOffset() int {
	return p.getCanariesOffset() + p.header.CanaryFormat.Size()
}
func (p *Parameters) getSlotsOffset() int { return p.getCountsOffset() + p.CountsSize() }
func (p *Parameters) getSlotSize() int    { return p.header.KeyFormat.Size() + p.body.Format.Size() }
func (p *Parameters) getSlotsSize() int   { return p.spec.SlotCount * p.getSlotSize() }

// getSlot returns the two vectors of slot within slots, the last section of a ciphertext or sum.
func (p *Parameters) getSlot(slots []byte, slot int) (key, body []byte) {
	section := slots[slot*p.getSlotSize():][:p.getSlotSize()]
	return section[:p.header.KeyFormat.Size()], section[p.header.KeyFormat.Size():]
}

// CheckCiphertext returns an error unless ciphertext has the right size, version, ranges and
// padding. It cannot tell whether the ciphertext was computed honestly.
func (p *Parameters) CheckCiphertext(ciphertext []byte) error {
	var canaries [header.PrimeCount][header.CanaryCount]uint64
	return p.checkCiphertext(ciphertext, header.Residues{canaries[0][:], canaries[1][:]})
}

// checkCiphertext also decodes the canaries, the only fields whose modulus is not a power of two.
func (p *Parameters) checkCiphertext(ciphertext []byte, canaries header.Residues) error {
	if _, err := packing.OpenMessage("ciphertext", ciphertext, p.CiphertextSize()); err != nil {
		return err
	}
	if err := p.header.CanaryFormat.Unpack(canaries, ciphertext[p.getCanariesOffset():]); err != nil {
		return fmt.Errorf("canaries of ciphertext: %w", err)
	}
	if err := p.checkCounts(ciphertext[p.getCountsOffset():p.getSlotsOffset()]); err != nil {
		return err
	}
	return p.checkSlots(ciphertext[p.getSlotsOffset():])
}

func (p *Parameters) checkCounts(counts []byte) error {
	if len(counts) != p.CountsSize() {
		return fmt.Errorf("counts have %d bytes, expected %d", len(counts), p.CountsSize())
	}
	if err := p.header.CountFormat.CheckPadding(counts); err != nil {
		return fmt.Errorf("counts: %w", err)
	}
	return nil
}

func (p *Parameters) checkSlots(slots []byte) error {
	for slot := range p.spec.SlotCount {
		key, body := p.getSlot(slots, slot)
		if err := p.header.KeyFormat.CheckPadding(key); err != nil {
			return fmt.Errorf("key of slot %d: %w", slot, err)
		}
		if err := p.body.Format.CheckPadding(body); err != nil {
			return fmt.Errorf("body of slot %d: %w", slot, err)
		}
	}
	return nil
}

// Counts returns a copy of the count coefficients of c0, or nil if ciphertext has the wrong size.
func (p *Parameters) Counts(ciphertext []byte) []byte {
	if len(ciphertext) != p.CiphertextSize() {
		return nil
	}
	return bytes.Clone(ciphertext[p.getCountsOffset():p.getSlotsOffset()])
}

// AddCounts adds counts to sum, which starts as CountsSize zero bytes. An error leaves sum unchanged.
func (p *Parameters) AddCounts(sum, counts []byte) error {
	if err := p.checkCounts(sum); err != nil {
		return fmt.Errorf("sum of %w", err)
	}
	if err := p.checkCounts(counts); err != nil {
		return err
	}
	p.header.CountFormat.Add(sum, counts)
	return nil
}

// HashHeaders returns the Pedersen hash of the integer sum of the c1 of ciphertexts, which is the
// sum of their hashes. If a ciphertext has the wrong size, the result is not a valid digest, so it
// equals no sum of digests.
func (p *Parameters) HashHeaders(ciphertexts ...[]byte) pedersen.Digest {
	var sum header.Wide
	for _, ciphertext := range ciphertexts {
		if len(ciphertext) != p.CiphertextSize() {
			return pedersen.Digest(bytes.Repeat([]byte{0xff}, len(pedersen.Digest{})))
		}
		p.header.C1Format.Accumulate(&sum, ciphertext[packing.VersionSize:])
	}
	return sum.Hash()
}
