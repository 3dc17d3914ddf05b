package history

// Projection is a linear fingerprint of an integer vector: the projection of a sum is the sum of the
// projections. Each element is the inner product with pseudorandom signed 16-bit coefficients.
type Projection [4]int64

// Project returns the projection of values.
func Project(values []int32) Projection {
	var projection Projection
	for index, value := range values {
		coefficients := hashIndex(uint64(index))
		for row := range projection {
			projection[row] += int64(value) * int64(int16(coefficients>>(16*row)))
		}
	}
	return projection
}

// hashIndex returns output number index, from 0, of SplitMix64 with seed 0.
func hashIndex(index uint64) uint64 {
	state := (index + 1) * 0x9e3779b97f4a7c15
	state = (state ^ state>>30) * 0xbf58476d1ce4e5b9
	state = (state ^ state>>27) * 0x94d049bb133111eb
	return state ^ state>>31
}

// Add adds other to p.
func (p *Projection) Add(other Projection) {
	for row := range p {
		p[row] += other[row]
	}
}
