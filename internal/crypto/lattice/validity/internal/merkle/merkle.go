// Package merkle hashes the columns of the upload proof. A node is a SHA-256 hash cut to 24 bytes.
// A leaf's input is longer than a parent's, which separates the two.
package merkle

import (
	"crypto/sha256"
	"encoding/binary"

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
	first := hashLeafPrefix(leaves, matrix, laneCount, rowCount, salts)
	if first == len(leaves) {
		return
	}
	input := make([]byte, 8*rowCount+SaltSize)
	defer clear(input)
	for index := first; index < len(leaves); index++ {
		for row, value := range matrix[index*laneCount:][:rowCount] {
			binary.LittleEndian.PutUint64(input[8*row:], value)
		}
		copy(input[8*rowCount:], salts[index*SaltSize:][:SaltSize])
		digest := sha256.Sum256(input)
		leaves[index] = Node(digest[:])
	}
}

func hashParent(left, right *Node) Node {
	var input [2 * NodeSize]byte
	copy(input[:], left[:])
	copy(input[NodeSize:], right[:])
	digest := sha256.Sum256(input[:])
	return Node(digest[:])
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
		parents, children := t.GetLevel(width), t.GetLevel(2*width)
		for index := hashParentPrefix(parents, children); index < width; index++ {
			parents[index] = hashParent(&children[2*index], &children[2*index+1])
		}
	}
}

// AppendPath appends the siblings of a leaf and of its ancestors below the level of rootCount nodes.
func (t Tree) AppendPath(buffer []byte, leafIndex, rootCount int) []byte {
	for node := len(t)/2 + leafIndex; node >= 2*rootCount; node /= 2 {
		buffer = append(buffer, t[node^1][:]...)
	}
	return buffer
}

// ComputeRoot returns the root to which path, a result of [Tree.AppendPath], leads from leaf.
func ComputeRoot(leaf Node, leafIndex int, path []byte) Node {
	for ; len(path) > 0; path, leafIndex = path[NodeSize:], leafIndex/2 {
		if sibling := Node(path); leafIndex%2 == 0 {
			leaf = hashParent(&leaf, &sibling)
		} else {
			leaf = hashParent(&sibling, &leaf)
		}
	}
	return leaf
}
