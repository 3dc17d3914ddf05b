//go:build !purego

package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/cpu"
)

const hashLaneCount = 16

// hashState holds the 8 words of SHA-256 for each of hashLaneCount messages.
type hashState [8 * hashLaneCount]uint32

// hashKernel compresses hashLaneCount messages at once. Word w of the state of a lane has the index
// lane*laneStride + wordOffsets[w].
type hashKernel struct {
	laneStride  int
	wordOffsets [8]int
}

var (
	avx512Kernel = hashKernel{1, [8]int{0, 16, 32, 48, 64, 80, 96, 112}}
	// The SHA extensions expect the words F, E, B, A in one register and H, G, D, C in another.
	extensionKernel = hashKernel{8, [8]int{3, 2, 7, 6, 1, 0, 5, 4}}
)

// supportedKernels has the kernels that the CPU supports, fastest first.
var supportedKernels = func() (kernels []*hashKernel) {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW {
		kernels = append(kernels, &avx512Kernel)
	}
	if cpu.X86.HasAVX2 && hasSHAExtensions() {
		kernels = append(kernels, &extensionKernel)
	}
	return kernels
}()

// compressBlocks absorbs blockCount blocks at data[lane*stride] into each lane of state.
func (k *hashKernel) compressBlocks(state *hashState, data []byte, stride, blockCount int) {
	switch data = data[:(hashLaneCount-1)*stride+blockCount*sha256.BlockSize]; {
	case blockCount == 0:
	case k == &avx512Kernel:
		compressBlocksAVX512(state, &data[0], stride, blockCount, &hashConstants)
	default:
		compressBlocksSHA(state, &data[0], stride, blockCount, &hashConstants)
	}
}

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
	if len(supportedKernels) == 0 {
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
	const tailStride = 2 * blockSize
	var tails [hashLaneCount * tailStride]byte // the last blocks of each message, with their padding
	var initialState hashState
	kernel := supportedKernels[0]
	for lane := range hashLaneCount {
		tails[lane*tailStride+remainder+suffixLength] = 0x80
		binary.BigEndian.PutUint64(tails[lane*tailStride+tailSize-8:], uint64(8*(length+suffixLength)))
		for word, value := range initialHashState {
			initialState[lane*kernel.laneStride+kernel.wordOffsets[word]] = value
		}
	}
	for first := 0; first < len(digests); first += hashLaneCount {
		state := initialState
		kernel.compressBlocks(&state, data[first*stride:], stride, blockCount)
		for lane := range hashLaneCount {
			tail := tails[lane*tailStride:]
			copy(tail, data[(first+lane)*stride:][blockCount*blockSize:length])
			copy(tail[remainder:], suffixes[(first+lane)*suffixLength:][:suffixLength])
		}
		kernel.compressBlocks(&state, tails[:], tailStride, tailSize/blockSize)
		batch := (*[hashLaneCount]Node)(digests[first:])
		for word, offset := range kernel.wordOffsets[:NodeSize/4] {
			for lane := range batch {
				binary.BigEndian.PutUint32(batch[lane][4*word:4*word+4], state[offset+lane*kernel.laneStride])
			}
		}
	}
	clear(tails[:])
}

// hasSHAExtensions needs a CPU with leaf 7 of CPUID, which AVX2 implies. Package cpu lacks this flag.
func hasSHAExtensions() bool

//go:noescape
func compressBlocksAVX512(state *hashState, data *byte, stride, blockCount int, constants *[68]uint32)

//go:noescape
func compressBlocksSHA(state *hashState, data *byte, stride, blockCount int, constants *[68]uint32)
