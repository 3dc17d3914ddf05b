package multiscalar

import (
	"encoding/binary"
	"slices"
	"sync"

	"filippo.io/edwards25519"

	"blindcohort/internal/crypto/vectorfield"
)

// The vector code is Pippenger's method. A scalar is split into signed digits, and the point is added to the bucket of
// each digit's window and magnitude. No term is stored, so the memory does not grow with their number.

const (
	scalarBits = 253
	// maxWindowBits gives 455 KiB of buckets, which fit the second-level cache.
	minWindowBits, maxWindowBits = 3, 7
	// bucketCost is the time to reduce one bucket, in additions of a term.
	bucketCost = 3
)

// workspace starts with its vectors, which are then aligned on the heap.
type workspace struct {
	_                           [56]byte // with the allocator's header of 8 bytes, one cache line
	bucket, runningSum, laneSum point
	decoder
	// sums holds one point that the kernel may overwrite, the subtotals, and the buckets of each window that is in use.
	sums  []vectorfield.PackedPoint
	steps [1 + scalarBits/minWindowBits + 1 + vectorfield.StepPadding]vectorfield.Step

	firstBucket, windowBits int
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

// countWindows leaves room for the last carry.
func countWindows(windowBits int) int { return scalarBits/windowBits + 1 }

func chooseWindowBits(termCount int) int {
	computeCost := func(windowBits int) int { return countWindows(windowBits) * (termCount + bucketCost<<(windowBits-1)) }
	windowBits := minWindowBits
	for windowBits < maxWindowBits && computeCost(windowBits+1) < computeCost(windowBits) {
		windowBits++
	}
	return windowBits
}

func sumInBuckets(kernel *vectorfield.Kernel, terms []Term, subtotals []edwards25519.Point) (*edwards25519.Point, error) {
	w, _ := workspacePool.Get().(*workspace)
	defer workspacePool.Put(w)
	w.setKernel(kernel)
	w.sums, w.firstBucket, w.windowBits = w.sums[:0], 1+len(subtotals), chooseWindowBits(len(terms))
	w.extendSums(w.firstBucket)
	for chunk := range slices.Chunk(terms, 2*kernel.LaneCount) {
		if !w.decodePoints(chunk) {
			return nil, ErrInvalidPoint
		}
		for index := range chunk {
			steps := w.listSteps(&chunk[index]) // may move w.sums
			kernel.AddPoints(w.sums, &w.addends[index], steps)
		}
	}
	for index := range subtotals {
		w.loadBucket(0, 1+index)
		subtotal, err := w.getLane(&w.bucket, 0)
		if err != nil {
			return nil, err
		}
		subtotals[index].Add(&subtotals[index], subtotal)
	}
	return w.combineWindows()
}

// extendSums appends identities up to length.
func (w *workspace) extendSums(length int) {
	var identity vectorfield.PackedPoint
	w.kernel.Pack(&identity, 0, &w.zero, &w.one, &w.one, &w.zero)
	if length > cap(w.sums) {
		w.sums = append(make([]vectorfield.PackedPoint, 0, length), w.sums...)
	}
	for len(w.sums) < length {
		w.sums = append(w.sums, identity)
	}
}

// listSteps returns the additions of one term, and creates the buckets of all windows once a scalar is not zero.
func (w *workspace) listSteps(term *Term) []vectorfield.Step {
	if term.Subtotal >= w.firstBucket || term.Subtotal < 0 {
		panic("multiscalar: Subtotal of a term is not within subtotals")
	}
	w.steps[0] = vectorfield.Step(2 * term.Subtotal)
	stepCount := min(term.Subtotal, 1)
	if term.Scalar == (edwards25519.Scalar{}) {
		return w.steps[:stepCount]
	}
	windowBits, maxDigit, windowCount := uint(w.windowBits)&7, 1<<(w.windowBits-1), countWindows(w.windowBits)
	if len(w.sums) == w.firstBucket {
		w.extendSums(w.firstBucket + windowCount*maxDigit)
	}
	var encoding [34]byte
	copy(encoding[:], term.Scalar.Bytes())
	for window, carry := 0, 0; window < windowCount; window++ {
		offset := uint(window) * windowBits
		digit := int(binary.LittleEndian.Uint16(encoding[offset/8:])>>(offset%8))&(2*maxDigit-1) + carry
		carry = (digit + maxDigit - 1) >> windowBits
		magnitude := ((digit - carry<<windowBits) ^ -carry) + carry // up to maxDigit
		w.steps[stepCount] = vectorfield.Step(2*(w.firstBucket+window*maxDigit+magnitude-1) + carry)
		stepCount += min(magnitude, 1)
	}
	return w.steps[:stepCount]
}

func (w *workspace) loadBucket(lane, index int) {
	w.kernel.Unpack(&w.sums[index], lane, &w.bucket.x, &w.bucket.y, &w.bucket.z, &w.bucket.t)
}

// combineWindows sums each window's buckets times their magnitudes, and applies Horner's rule: first to the consecutive
// windows of each lane, and then to the lanes.
func (w *workspace) combineWindows() (*edwards25519.Point, error) {
	total, maxDigit, laneCount := edwards25519.NewIdentityPoint(), 1<<(w.windowBits-1), w.kernel.LaneCount
	if len(w.sums) == w.firstBucket {
		return total, nil
	}
	identity, windowsPerLane := point{y: w.one, z: w.one}, (countWindows(w.windowBits)+laneCount-1)/laneCount
	w.laneSum = identity
	for window := windowsPerLane - 1; window >= 0; window-- {
		for range w.windowBits {
			w.addPoint(&w.laneSum, &w.laneSum)
		}
		w.bucket, w.runningSum = identity, identity
		for magnitude := maxDigit; magnitude > 0; magnitude-- {
			for lane := range laneCount {
				if index := w.firstBucket + (lane*windowsPerLane+window)*maxDigit + magnitude - 1; index < len(w.sums) {
					w.loadBucket(lane, index)
				}
			}
			w.addPoint(&w.runningSum, &w.bucket)
			w.addPoint(&w.laneSum, &w.runningSum)
		}
	}
	for lane := laneCount - 1; ; lane-- {
		laneSum, err := w.getLane(&w.laneSum, lane)
		if err != nil {
			return nil, err
		}
		if total.Add(total, laneSum); lane == 0 {
			return total, nil
		}
		for range windowsPerLane * w.windowBits {
			total.Double(total)
		}
	}
}
