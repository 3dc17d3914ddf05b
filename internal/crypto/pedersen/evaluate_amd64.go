//go:build !purego

package pedersen

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

//go:generate go run ./asmgen -output evaluate_amd64.s

var hasIFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA && cpu.X86.HasPOPCNT

func evaluate(s *schedule) point {
	if hasIFMA {
		return evaluateIFMA(s)
	}
	return evaluatePortable(s)
}

const (
	laneCount = 8
	limbCount = 5
	limbBits  = 51
)

// limbs is a field element in radix 2^limbBits, least significant limb first.
type limbs [limbCount]uint64

// vectorEntry is an affinePoint with fully reduced limbs. It fills two cache lines.
type vectorEntry struct {
	halfSum, halfDifference, product limbs
	_                                uint64
}

// vectorPoint is one point per lane, indexed by coordinate (x, y, z, t), limb and lane. Limbs are
// below 2^61: carries are propagated only before a multiplication.
type vectorPoint [4][limbCount][laneCount]uint64

// vectorWorkspace is the memory that the kernels write. Every row is a multiple of 64 bytes.
type vectorWorkspace struct {
	runningSums, totals vectorPoint
	// bucketEnds has the layout of vectorPoint with one column per bucket. A store writes a whole
	// vector, hence the extra columns.
	bucketEnds [4][limbCount][bucketCount + laneCount]uint64 //nolint:unused // Only the assembly accesses it.
}

var (
	vectorWorkspacePool = sync.Pool{New: func() any { return new(vectorWorkspace) }}
	vectorTwiceD        = toLimbs(twiceD)
	getVectorTable      = sync.OnceValue(func() *[tableLength]vectorEntry {
		return buildTable(func(entry affinePoint) vectorEntry {
			return vectorEntry{
				halfSum:        toLimbs(&entry.halfSum),
				halfDifference: toLimbs(&entry.halfDifference),
				product:        toLimbs(&entry.product),
			}
		})
	})
)

// accumulateTerms adds terms[lane*stepCount:][:stepCount] to each lane of workspace.runningSums and
// appends the lane's value at every bucket end to workspace.bucketEnds. stepCount must be positive.
//
//go:noescape
func accumulateTerms(workspace *vectorWorkspace, table *[tableLength]vectorEntry, terms *term, stepCount int)

// accumulateBucketEnds adds each column of workspace.bucketEnds to a lane of workspace.totals.
//
//go:noescape
func accumulateBucketEnds(workspace *vectorWorkspace, twiceD *limbs)

// evaluateIFMA cuts s into laneCount segments of equal length and evaluates them side by side, so
// the lanes are balanced for every distribution of digits.
func evaluateIFMA(s *schedule) point {
	workspace := vectorWorkspacePool.Get().(*vectorWorkspace)
	defer vectorWorkspacePool.Put(workspace)
	workspace.runningSums.setIdentity()
	workspace.totals.setIdentity()

	stepCount := (s.termCount + laneCount - 1) / laneCount
	accumulateTerms(workspace, getVectorTable(), &s.terms[0], stepCount)
	accumulateBucketEnds(workspace, &vectorTwiceD)

	// Each lane started from the identity, so its final running sum is missing from every bucket
	// end in later lanes. The magnitude of the term after the segment is the number of those ends.
	var segmentSums [laneCount]point
	for lane := range segmentSums {
		segmentSums[lane] = workspace.runningSums.getLane(lane)
	}
	total := newIdentity()
	for bit := windowBits - 1; bit >= 0; bit-- {
		total.double()
		for lane := range segmentSums {
			if s.terms[(lane+1)*stepCount].magnitude()>>bit&1 == 1 {
				total.add(&segmentSums[lane])
			}
		}
	}
	for lane := range laneCount {
		laneTotal := workspace.totals.getLane(lane)
		total.add(&laneTotal)
	}
	return total
}

func (v *vectorPoint) setIdentity() {
	ones := [laneCount]uint64{1, 1, 1, 1, 1, 1, 1, 1}
	*v = vectorPoint{1: {ones}, 2: {ones}}
}

func (v *vectorPoint) getLane(lane int) point {
	var coordinates [len(v)]field.Element
	for index := range coordinates {
		var value limbs
		for limb := range value {
			value[limb] = v[index][limb][lane]
		}
		coordinates[index] = fromLimbs(value)
	}
	return point{x: coordinates[0], y: coordinates[1], z: coordinates[2], t: coordinates[3]}
}

func toLimbs(element *field.Element) (value limbs) {
	var encoding [40]byte
	copy(encoding[:], element.Bytes())
	for limb := range value {
		bitOffset := limb * limbBits
		value[limb] = binary.LittleEndian.Uint64(encoding[bitOffset/8:]) >> (bitOffset % 8) & (1<<limbBits - 1)
	}
	return value
}

// fromLimbs accepts limbs of any size.
func fromLimbs(value limbs) field.Element {
	var words [limbCount]uint64
	for limb := range value {
		word := limb * limbBits / 64
		high, low := bits.Mul64(value[limb], 1<<(limb*limbBits%64))
		var carry uint64
		words[word], carry = bits.Add64(words[word], low, 0)
		words[word+1] += high + carry
	}
	var encoding [64]byte
	for index, word := range words {
		binary.LittleEndian.PutUint64(encoding[8*index:], word)
	}
	return *requireElement(new(field.Element).SetWideBytes(encoding[:]))
}
