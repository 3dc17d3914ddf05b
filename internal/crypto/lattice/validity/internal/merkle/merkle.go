// Package merkle hashes the columns of the upload proof. A node is a BLAKE3 hash cut to 24 bytes.
// A leaf's input is longer than a parent's, which separates the two.
package merkle

import (
	"encoding/binary"

	"github.com/zeebo/blake3"

	"blindcohort/internal/protocol/wire"
)

const (
	// NodeSize is the size of a leaf or parent.
	NodeSize = 24
	// SaltSize is the size of the random value that hides an unopened column.
	SaltSize = 16
)

// Node is a leaf or a parent.
type Node [NodeSize]byte

// HashLeaves sets each leaf to the hash of a column of matrix, as little-endian words, and of its
// salt. Column j is the rowCount elements from j*laneCount on.
func HashLeaves(leaves []Node, matrix []uint64, laneCount, rowCount int, salts []byte) {
	if hashLeafVectors(leaves, matrix, laneCount, rowCount, salts) {
		return
	}
	input := make([]byte, 8*rowCount+SaltSize)
	defer clear(input)
	for index := range leaves {
		for row, value := range matrix[index*laneCount:][:rowCount] {
			binary.LittleEndian.PutUint64(input[8*row:], value)
		}
		copy(input[8*rowCount:], salts[index*SaltSize:][:SaltSize])
		digest := blake3.Sum256(input)
		leaves[index] = Node(digest[:])
	}
}

func hashParents(parents, children []Node) {
	if hashParentVectors(parents, children) {
		return
	}
	for index := range parents {
		var input [2 * NodeSize]byte
		copy(input[:], children[2*index][:])
		copy(input[NodeSize:], children[2*index+1][:])
		digest := blake3.Sum256(input[:])
		parents[index] = Node(digest[:])
	}
}

// HashRoots returns the commitment to the roots of the strata.
func HashRoots(roots []Node) wire.Digest {
	return wire.Hash("validity commitment", wire.Func(func(c *wire.Codec) {
		for index := range roots {
			c.Fixed(roots[index][:])
		}
	}))
}

// Tree is a binary tree whose leaves are its second half. Node i has the children 2i and 2i + 1, so
// the level of width w starts at index w, and a prefix of a tree is its upper levels.
type Tree []Node

// GetLevel returns the level of width nodes.
func (t Tree) GetLevel(width int) []Node { return t[width : 2*width] }

// FillParents computes the levels above the leaves, up to the one of rootCount nodes.
func (t Tree) FillParents(rootCount int) {
	for width := len(t) / 4; width >= rootCount; width /= 2 {
		hashParents(t.GetLevel(width), t.GetLevel(2*width))
	}
}

// AppendPath appends the siblings of a leaf and of its ancestors below the level of rootCount nodes.
func (t Tree) AppendPath(buffer []byte, leafIndex, rootCount int) []byte {
	for node := len(t)/2 + leafIndex; node >= 2*rootCount; node /= 2 {
		buffer = append(buffer, t[node^1][:]...)
	}
	return buffer
}

// ClimbPaths replaces each of nodes, the leaf with that index in leafIndexes, with the root to which its path leads.
// The paths are results of [Tree.AppendPath], of one length.
func ClimbPaths(nodes []Node, leafIndexes []int, paths [][]byte) {
	children := make([]Node, 2*len(nodes))
	for level := range len(paths[0]) / NodeSize {
		for index, node := range nodes {
			side := leafIndexes[index] >> level & 1
			children[2*index+side], children[2*index+1-side] = node, Node(paths[index][level*NodeSize:])
		}
		hashParents(nodes, children)
	}
}
