//go:build !purego

package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/cpu"
)

const hashLaneCount = 16

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

// hashConstants holds the round constants of SHA-256, then the shuffle that reverses each word.
var hashConstants = [68]uint32{
	0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
	0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
	0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
	0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
	0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
	0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
	0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
	0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
	0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f,
}

var initialHashState = [8]uint32{
	0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
}

func getPrefixLength(nodes []Node) int {
	if !hasAVX512 {
		return 0
	}
	return len(nodes) &^ (hashLaneCount - 1)
}

// hashLeafPrefix computes as many leaves as fill whole vectors, and returns their number.
func hashLeafPrefix(leaves []Node, matrix []uint64, laneCount, rowCount int, salts []byte) int {
	length := getPrefixLength(leaves)
	if length > 0 {
		data := unsafe.Slice((*byte)(unsafe.Pointer(&matrix[0])), 8*len(matrix))
		hashMessages(leaves[:length], data, 8*laneCount, 8*rowCount, salts, SaltSize)
	}
	return length
}

// hashParentPrefix computes as many parents as fill whole vectors, and returns their number.
func hashParentPrefix(parents, children []Node) int {
	length := getPrefixLength(parents)
	if length > 0 {
		data := unsafe.Slice((*byte)(unsafe.Pointer(&children[0])), NodeSize*len(children))
		hashMessages(parents[:length], data, 2*NodeSize, 2*NodeSize, nil, 0)
	}
	return length
}

// hashMessages sets digests[i] to the hash of length bytes at data[i*stride], followed by
// suffixLength bytes at suffixes[i*suffixLength]. len(digests) is a multiple of hashLaneCount.
func hashMessages(digests []Node, data []byte, stride, length int, suffixes []byte, suffixLength int) {
	const blockSize = sha256.BlockSize
	blockCount, remainder := length/blockSize, length%blockSize
	tailSize := (remainder + suffixLength + 9 + blockSize - 1) / blockSize * blockSize
	var tails [hashLaneCount][2 * blockSize]byte
	var initialState [8][hashLaneCount]uint32
	for lane := range tails {
		tails[lane][remainder+suffixLength] = 0x80
		binary.BigEndian.PutUint64(tails[lane][tailSize-8:], uint64(8*(length+suffixLength)))
		for word, value := range initialHashState {
			initialState[word][lane] = value
		}
	}
	for first := 0; first < len(digests); first += hashLaneCount {
		for lane := range tails {
			copy(tails[lane][:remainder], data[(first+lane)*stride:][blockCount*blockSize:length])
			copy(tails[lane][remainder:], suffixes[(first+lane)*suffixLength:][:suffixLength])
		}
		state := initialState
		if blockCount > 0 {
			compressBlocksAVX512(&state, &data[first*stride], stride, blockCount, &hashConstants)
		}
		compressBlocksAVX512(&state, &tails[0][0], len(tails[0]), tailSize/blockSize, &hashConstants)
		for lane := range tails {
			for word := range NodeSize / 4 {
				binary.BigEndian.PutUint32(digests[first+lane][4*word:], state[word][lane])
			}
		}
	}
	clear(tails[:])
}

//go:noescape
func compressBlocksAVX512(state *[8][hashLaneCount]uint32, data *byte, stride, blockCount int, constants *[68]uint32)
