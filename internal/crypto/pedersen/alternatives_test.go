package pedersen

import "testing"

// This file has the designs that lost in journal/header-hash.md. They are here, not under
// experiments/, because they use the unexported point arithmetic.

// sumBuckets returns the sum of (index+1) * buckets[index] and resets the buckets.
func sumBuckets(buckets []point) point {
	runningSum, total := newIdentity(), newIdentity()
	for index := len(buckets) - 1; index >= 0; index-- {
		runningSum.add(&buckets[index])
		total.add(&runningSum)
		buckets[index] = newIdentity()
	}
	return total
}

func newBuckets(count int) []point {
	buckets := make([]point, count)
	for index := range buckets {
		buckets[index] = newIdentity()
	}
	return buckets
}

// hashWithoutTable is Pippenger's method with signed digits. It reads only the generators.
func hashWithoutTable(coefficients *[Length]Coefficient) Digest {
	const digitBits = 10
	table, buckets := getPortableTable(), newBuckets(1<<(digitBits-1))
	remaining := *coefficients
	windowSums := make([]point, getMaxBitLength(coefficients)/digitBits+1)
	var carries [Length]int
	for window := range windowSums {
		for index, c := range remaining {
			digit := int(c.Low%(1<<digitBits)) + carries[index]
			remaining[index] = Coefficient{Low: c.Low>>digitBits | c.High<<(64-digitBits), High: c.High >> digitBits}
			carries[index] = (digit + len(buckets) - 1) >> digitBits
			if digit -= carries[index] << digitBits; digit != 0 {
				buckets[max(digit, -digit)-1].addAffine(&table[index], digit < 0)
			}
		}
		windowSums[window] = sumBuckets(buckets)
	}
	total := newIdentity()
	for window := len(windowSums) - 1; window >= 0; window-- {
		for range digitBits {
			total.double()
		}
		total.add(&windowSums[window])
	}
	return total.encode()
}

// hashWithStoredBuckets uses the table, but adds into buckets in memory instead of sorting.
func hashWithStoredBuckets(coefficients *[Length]Coefficient) Digest {
	table, buckets := getPortableTable(), newBuckets(bucketCount)
	for _, t := range splitIntoDigits(coefficients, make([]term, generatorCount*windowCount), new([bucketCount + 1]uint32)) {
		if t.computeMagnitude() != 0 {
			buckets[t.computeMagnitude()-1].addAffine(&table[t.computeTableIndex()], t&negativeFlag != 0)
		}
	}
	total := sumBuckets(buckets)
	return total.encode()
}

func TestAlternativesMatchHash(t *testing.T) {
	vector := newRandomVector(3, 96)
	expected := Hash(vector)
	if actual := hashWithoutTable(vector); actual != expected {
		t.Errorf("hashWithoutTable = %x, expected %x", actual, expected)
	}
	if actual := hashWithStoredBuckets(vector); actual != expected {
		t.Errorf("hashWithStoredBuckets = %x, expected %x", actual, expected)
	}
}
