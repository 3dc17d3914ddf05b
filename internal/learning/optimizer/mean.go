package optimizer

// DecodeMean returns the noised size and the mean update of a slot in round, or nil values if the total is absent or malformed.
func (t Total) DecodeMean(dimension int, round uint32, clipNorm int) (size float64, mean []float32) {
	if len(t.Values) != dimension || t.Count <= 0 || clipNorm <= 0 {
		return 0, nil
	}
	size = float64(t.Count) / float64(clipNorm)
	return size, decodeMean(t.Values, size, round, clipNorm)
}
