package protocol

// Bitmap is a set of indexes. Index i is bit i mod 8 of byte i/8, counted from the least significant.
type Bitmap []byte

// Contains is false for an index beyond the end of b.
func (b Bitmap) Contains(index int) bool { return index/8 < len(b) && b[index/8]>>(index%8)&1 == 1 }

// Add returns b with index set, extended only as far as index needs. Like append, it may modify b.
func (b Bitmap) Add(index int) Bitmap {
	b = append(b, make(Bitmap, max(index/8+1-len(b), 0))...)
	b[index/8] |= 1 << (index % 8)
	return b
}
