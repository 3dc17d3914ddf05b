package pedersen

import (
	"slices"
	"sync"
)

// gatherLength is the number of table entries that are copied ahead of their additions, so that
// their cache misses overlap.
const gatherLength = 64

var getPortableTable = sync.OnceValue(func() *[tableLength]affinePoint {
	return buildTable(func(entry affinePoint) affinePoint { return entry })
})

// evaluatePortable performs the additions of s one at a time.
func evaluatePortable(s *schedule) point {
	table := getPortableTable()
	runningSum, total := newIdentity(), newIdentity()
	var entries [gatherLength]affinePoint
	for terms := range slices.Chunk(s.terms[:s.termCount], gatherLength) {
		for index, t := range terms {
			entries[index] = table[t.tableIndex()]
		}
		for index, t := range terms {
			runningSum.addAffine(&entries[index], t&negativeFlag != 0)
			if t&bucketEndFlag != 0 {
				total.add(&runningSum)
			}
		}
	}
	return total
}
