package load

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"blindcohort/internal/crypto/lattice"
)

const (
	// uploadMemoryDivisor is the memory limit over the memory of unfinished uploads. The collector needs
	// a multiple of the live heap.
	uploadMemoryDivisor = 5
	outageCheckInterval = 5 * time.Second
)

// uploadLimiter bounds the meters that have encrypted and have no receipt yet. Meters can encrypt faster
// than servers take uploads, and the backlog of a large model or fleet would not fit in memory.
type uploadLimiter struct{ slots *semaphore.Weighted }

func newUploadLimiter(parameters *lattice.Parameters, memoryLimit int64) *uploadLimiter {
	// A meter holds its noised plaintext before and after rounding, at a byte per value, its ciphertext and the stored copy of that.
	// Its proof and the three copies of its witness are about twice the ciphertext. Between proof steps it
	// keeps its Merkle leaves.
	const leavesSize = 192 << 10
	spec := parameters.GetSpec()
	size := int64(2*spec.SlotCount*spec.Dimension + 4*parameters.GetCiphertextSize() + leavesSize)
	return &uploadLimiter{semaphore.NewWeighted(max(memoryLimit/uploadMemoryDivisor/size, 1))}
}

// reserve waits until another meter may encrypt. The function that it returns is idempotent. A meter
// that is cut off loses its reservation, so that it cannot block the others for good.
func (l *uploadLimiter) reserve(ctx context.Context, isCutOff func() bool) (release func(), err error) {
	if err := l.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	var isReleased atomic.Bool
	release = func() {
		if !isReleased.Swap(true) {
			l.slots.Release(1)
		}
	}
	var checkOutage func()
	checkOutage = func() {
		if isCutOff() {
			release()
		} else if !isReleased.Load() {
			time.AfterFunc(outageCheckInterval, checkOutage)
		}
	}
	checkOutage()
	return release, nil
}
