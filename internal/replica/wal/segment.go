package wal

import "blindcohort/internal/replica/core"

// segment describes one log file.
type segment struct {
	number    uint64
	size      int64                   // of its complete batches
	lastIndex uint64                  // of its last entry, which overwrote any earlier one with a higher index
	offsets   map[core.Position]int64 // of its entries' records
}

func newSegment(number uint64) *segment {
	return &segment{number: number, offsets: map[core.Position]int64{}}
}

type entryLocation struct {
	position core.Position
	offset   int64
}

// addBatch registers a batch that ends at endOffset.
func (s *segment) addBatch(locations []entryLocation, endOffset int64) {
	for _, location := range locations {
		s.offsets[location.position] = location.offset
		s.lastIndex = location.position.Index
	}
	s.size = endOffset
}
