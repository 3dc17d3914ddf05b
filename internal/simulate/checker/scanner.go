package checker

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
)

const (
	// needleSize is the length of every byte string that is searched for.
	needleSize = 32
	wordSize   = 8
	filterBits = 24
	bufferSize = 1 << 20
)

// needle is a byte string to search for.
type needle struct {
	content     []byte
	description string // of a secret
	control     controlKind
}

// anchor is the offset of one word in a needle.
type anchor struct {
	needle *needle
	offset int
}

// scanner searches for many needles at once. It reads only the aligned words of its input: each needle is
// indexed by one of its words for each of the eight alignments that it can have.
type scanner struct {
	filter  []uint64 // one bit per hash of an anchor's word
	anchors map[uint64][]anchor
}

func newScanner() *scanner {
	return &scanner{filter: make([]uint64, 1<<filterBits/64), anchors: map[uint64][]anchor{}}
}

func hashWord(word uint64) uint64 { return word * 0x9e3779b97f4a7c15 >> (64 - filterBits) }

func countDistinctBytes(content []byte) (count int) {
	var isSeen [256]bool
	for _, value := range content {
		if !isSeen[value] {
			isSeen[value] = true
			count++
		}
	}
	return count
}

// add indexes a needle of needleSize bytes by its most varied words, which keeps runs of zeros fast.
func (s *scanner) add(added *needle) {
	for alignment := range wordSize {
		best := alignment
		for offset := alignment; offset+wordSize <= needleSize; offset += wordSize {
			if countDistinctBytes(added.content[offset:][:wordSize]) > countDistinctBytes(added.content[best:][:wordSize]) {
				best = offset
			}
		}
		word := binary.LittleEndian.Uint64(added.content[best:])
		s.filter[hashWord(word)/64] |= 1 << (hashWord(word) % 64)
		s.anchors[word] = append(s.anchors[word], anchor{added, best})
	}
}

// scan adds the needles that input contains to found, and returns the size of input. buffer's length is a
// multiple of wordSize above needleSize.
func (s *scanner) scan(input io.Reader, buffer []byte, found map[*needle]bool) (size int64, err error) {
	for keptSize := 0; ; keptSize = copy(buffer, buffer[len(buffer)-needleSize:]) {
		readSize, err := io.ReadFull(input, buffer[keptSize:])
		size += int64(readSize)
		s.scanBlock(buffer[:keptSize+readSize], found)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return size, nil
		} else if err != nil {
			return size, err
		}
	}
}

func (s *scanner) scanBlock(block []byte, found map[*needle]bool) {
	for offset := 0; offset+wordSize <= len(block); offset += wordSize {
		word := binary.LittleEndian.Uint64(block[offset:])
		if hash := hashWord(word); s.filter[hash/64]&(1<<(hash%64)) == 0 {
			continue
		}
		for _, candidate := range s.anchors[word] {
			if start := offset - candidate.offset; start >= 0 && bytes.HasPrefix(block[start:], candidate.needle.content) {
				found[candidate.needle] = true
			}
		}
	}
}
