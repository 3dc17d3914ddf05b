package pedersen

import "sync"

var getPortableTable = sync.OnceValue(func() *[tableLength]affinePoint {
	return buildTable(func(entry affinePoint) affinePoint { return entry })
})

// evaluatePortable performs the additions of s one at a time.
func evaluatePortable(s *schedule) point {
	table := getPortableTable()
	runningSum, total := newIdentity(), newIdentity()
	for _, t := range s.terms[:s.termCount] {
		runningSum.addAffine(&table[t.tableIndex()], t&negativeFlag != 0)
		if t&bucketEndFlag != 0 {
			total.add(&runningSum)
		}
	}
	return total
}
