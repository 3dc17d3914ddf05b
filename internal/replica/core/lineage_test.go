package core

import (
	"math/rand/v2"
	"testing"
)

// Members differ in where their lineages begin and end, and in the origins that they have dropped.
func TestLineagesOfOneLogNeverConflict(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		entries, term, termLength, incarnationCount := make([]Entry, 8*maxOriginCount), uint64(1), 1<<random.IntN(13), uint64(1)<<random.IntN(12)
		for index := range entries {
			if random.IntN(termLength) == 0 {
				term++
			}
			entries[index] = Entry{Position: Position{term, uint64(index + 1)}, Request: RequestID{Incarnation: random.Uint64N(incarnationCount)}}
		}
		lineages := make([]Lineage, 8)
		for number := range lineages {
			lineage, first, second := &lineages[number], random.IntN(len(entries)), random.IntN(len(entries))
			for _, entry := range entries[min(first, second):max(first, second)] {
				lineage.addEntry(&entry)
			}
			if len(lineage.Origins) > maxOriginCount {
				t.Fatalf("seed %d: %d origins, expected at most %d", seed, len(lineage.Origins), maxOriginCount)
			}
			for _, entry := range entries {
				if lineage.conflictsWith(&Lineage{End: entry.Position}) {
					t.Fatalf("seed %d: the lineage that ends at %s conflicts with a snapshot at %s", seed, lineage.End, entry.Position)
				}
			}
			for _, other := range lineages {
				if lineage.conflictsWith(&other) {
					t.Fatalf("seed %d: the lineages that end at %s and at %s conflict", seed, lineage.End, other.End)
				}
			}
		}
	}
}

// The other lineage is that of a snapshot of format version 1, which has only an end.
func TestLineageConflictsWithEveryOtherTermAtAnIndex(t *testing.T) {
	const firstIndex = 3
	terms := []uint64{3, 3, 5, 6, 6, 6, 9, 9}
	var lineage Lineage
	for offset, term := range terms {
		lineage.addEntry(&Entry{Position: Position{term, uint64(firstIndex + offset)}})
	}
	for offset, ownTerm := range terms {
		for term := range uint64(11) {
			other := Lineage{End: Position{term, uint64(firstIndex + offset)}}
			if actual := lineage.conflictsWith(&other); actual != (term != ownTerm) {
				t.Errorf("conflictsWith(%s) = %t for an entry of term %d", other.End, actual, ownTerm)
			}
		}
	}
}
