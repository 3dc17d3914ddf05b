// Package merkle computes Merkle trees with the hashing and the shape of RFC 6962, section 2.1.
package merkle

import (
	"crypto/sha256"
	"math/bits"

	"blindcohort/internal/protocol/wire"
)

// ComputeRoot returns the root of the tree over leaves.
func ComputeRoot(leaves []wire.Digest) wire.Digest {
	switch len(leaves) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return sha256.Sum256(append([]byte{0}, leaves[0][:]...))
	}
	split := findSplit(len(leaves))
	return hashChildren(ComputeRoot(leaves[:split]), ComputeRoot(leaves[split:]))
}

// Proof shows that a leaf is in a tree.
type Proof struct {
	LeafIndex int
	Siblings  []wire.Digest // from the root down
}

// Code implements [wire.Message].
func (p *Proof) Code(c *wire.Codec) {
	c.Int(&p.LeafIndex)
	wire.List(c, &p.Siblings)
}

// NewProof returns the proof for leaves[leafIndex].
func NewProof(leaves []wire.Digest, leafIndex int) *Proof {
	proof := &Proof{LeafIndex: leafIndex}
	for len(leaves) > 1 {
		split := findSplit(len(leaves))
		subtree, sibling := leaves[:split], leaves[split:]
		if leafIndex >= split {
			subtree, sibling, leafIndex = sibling, subtree, leafIndex-split
		}
		proof.Siblings = append(proof.Siblings, ComputeRoot(sibling))
		leaves = subtree
	}
	return proof
}

// Verify reports whether leaf is in the tree with the given root and leaf count.
func (p *Proof) Verify(root, leaf wire.Digest, leafCount int) bool {
	actual, ok := computeRootFromPath(leaf, p.LeafIndex, leafCount, p.Siblings)
	return ok && actual == root
}

func computeRootFromPath(leaf wire.Digest, leafIndex, leafCount int, siblings []wire.Digest) (wire.Digest, bool) {
	if leafCount <= 1 || len(siblings) == 0 {
		return ComputeRoot([]wire.Digest{leaf}), leafCount == 1 && leafIndex == 0 && len(siblings) == 0
	}
	split := findSplit(leafCount)
	if leafIndex < split {
		left, ok := computeRootFromPath(leaf, leafIndex, split, siblings[1:])
		return hashChildren(left, siblings[0]), ok
	}
	right, ok := computeRootFromPath(leaf, leafIndex-split, leafCount-split, siblings[1:])
	return hashChildren(siblings[0], right), ok
}

// findSplit returns the largest power of two below leafCount, which must be at least 2.
func findSplit(leafCount int) int { return 1 << (bits.Len(uint(leafCount-1)) - 1) }

func hashChildren(left, right wire.Digest) wire.Digest {
	input := [1 + 2*sha256.Size]byte{1}
	copy(input[1:], left[:])
	copy(input[1+sha256.Size:], right[:])
	return sha256.Sum256(input[:])
}
