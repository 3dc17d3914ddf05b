package merkle_test

import (
	"slices"
	"testing"

	"blindcohort/internal/crypto/merkle"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/protocol/wire/wiretest"
)

func newLeaves(count int) []wire.Digest {
	leaves := make([]wire.Digest, count)
	for index := range leaves {
		leaves[index][0] = byte(index)
	}
	return leaves
}

// The leaves of Certificate Transparency's vectors are not 32 bytes long. These roots come from a
// separate implementation of RFC 6962 that reproduces the root of its eight-leaf vector, 5dc9da79...
func TestRootsMatchRFC6962(t *testing.T) {
	for count, expected := range map[int]string{
		0: "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
		1: "7f9c9e31ac8256ca2f258583df262dbc7d6f68f2a03043d5c99a4ae5a7396ce9",
		2: "c184f5dd351d61b11a14e93ccb5fbc8258cd2871a546292bc50e301189cd2df7",
		3: "00d963599276e4ee5bc5e90fb94f62705b8ca0969aa90e55134550ee926ddcb8",
		5: "712c68eb676d7551c07a6584dad5870768db89c5addabe4fbfb582324d6544c3",
		7: "452d87a9af883ba3f94b2841b7d3ff0e63726171cb81293b83b65f6300486474",
		8: "c49fcc6d52baa1146a036ee9cb7240769c37791b6afc8de80ffb0619b465a107",
	} {
		if actual := merkle.ComputeRoot(newLeaves(count)); actual.String() != expected {
			t.Errorf("root of %d leaves is %v, expected %s", count, actual, expected)
		}
	}
}

func TestProofsVerifyOnlyTheirLeaf(t *testing.T) {
	for count := 1; count <= 33; count++ {
		leaves := newLeaves(count)
		root := merkle.ComputeRoot(leaves)
		for index, leaf := range leaves {
			proof := merkle.NewProof(leaves, index)
			if !proof.Verify(root, leaf, count) || proof.Verify(root, wire.Digest{0xFF}, count) || proof.Verify(root, leaf, 0) {
				t.Errorf("the proof of leaf %d of %d rejects it, or accepts another leaf or an empty tree", index, count)
			}
			invalid := []merkle.Proof{
				{LeafIndex: index + 1, Siblings: proof.Siblings},
				{LeafIndex: index + count, Siblings: proof.Siblings},
				{LeafIndex: index, Siblings: append(slices.Clip(proof.Siblings), root)},
			}
			if count > 1 {
				invalid = append(invalid, merkle.Proof{LeafIndex: index, Siblings: proof.Siblings[1:]})
			}
			for _, edited := range invalid {
				if edited.Verify(root, leaf, count) {
					t.Errorf("leaf %d of %d verifies with index %d and %d siblings", index, count, edited.LeafIndex, len(edited.Siblings))
				}
			}
		}
	}
}

func FuzzProof(f *testing.F) { wiretest.Fuzz(f, new(merkle.Proof)) }
