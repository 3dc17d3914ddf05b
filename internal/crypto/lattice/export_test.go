package lattice

// ComputeValueTail returns the charged probability that length noised values exceed their bound.
func (p *Parameters) ComputeValueTail(length int) float64 {
	return p.getUploadBounds().computeValueTail(length)
}
