package merkle

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/zeebo/blake3"
)

func sampleBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data) // never returns an error
	return data
}

// The row counts cover every position of the salt within a block and a chunk, and trees of up to six chunks.
func TestLeavesAreTruncatedBLAKE3(t *testing.T) {
	const leafCount, laneCount = 35, 660
	data, salts, matrix := sampleBytes(8*leafCount*laneCount), sampleBytes(leafCount*SaltSize), make([]uint64, leafCount*laneCount)
	for index := range matrix {
		matrix[index] = binary.LittleEndian.Uint64(data[8*index:])
	}
	for rowCount := 1; rowCount <= laneCount; rowCount++ {
		leaves := make([]Node, leafCount)
		HashLeaves(leaves, matrix, laneCount, rowCount, salts)
		for index, leaf := range leaves {
			expected := blake3.Sum256(slices.Concat(data[8*index*laneCount:][:8*rowCount], salts[index*SaltSize:][:SaltSize]))
			if leaf != Node(expected[:]) {
				t.Fatalf("leaf %d of %d rows is %x, expected %x", index, rowCount, leaf, expected[:NodeSize])
			}
		}
	}
}

func TestPathLeadsToTheRootFromItsOwnIndexOnly(t *testing.T) {
	const leafCount, rootCount = 128, 4
	tree := make(Tree, 2*leafCount)
	leaves := tree.GetLevel(leafCount)
	for index := range leaves {
		leaves[index] = Node(sampleBytes(NodeSize))
	}
	tree.FillParents(rootCount)
	for index, leaf := range leaves {
		path, root := tree.AppendPath(nil, index, rootCount), tree.GetLevel(rootCount)[index*rootCount/leafCount]
		nodes := []Node{leaf, leaf} // too few for the vector code, which has filled the tree
		if ClimbPaths(nodes, []int{index, index ^ 4}, [][]byte{path, path}); nodes[0] != root || nodes[1] == root {
			t.Fatalf("the path of leaf %d misses its root, or reaches it from another index", index)
		}
	}
}

// BenchmarkCoset hashes the tree of one coset of the reference set.
func BenchmarkCoset(b *testing.B) {
	tree, matrix, salts := make(Tree, 1024), make([]uint64, 512*104), sampleBytes(512*SaltSize)
	for b.Loop() {
		HashLeaves(tree.GetLevel(512), matrix, 104, 101, salts)
		tree.FillParents(1)
	}
}
