package coordinator

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

// blockSize is the unit in which a download is resumed and divided among sources. One request covers many blocks.
const blockSize = 16 << 10

var errWrongDigest = errors.New("the downloaded bytes do not match the replicas' digest")

// rangeSource is a path to a replica: a [control.Group].
type rangeSource interface {
	ReadSummaryRange(ctx context.Context, digest wire.Digest, offset, size int, read func(io.Reader) error) error
}

// download is the encoding of one shard's summary. It outlives a failed fetch, so no block is transferred again.
type download struct {
	mutex         sync.Mutex
	descriptor    control.Descriptor
	encoding      []byte
	blocks        []blockState
	receivedSize  int
	mismatchCount int // rotates the sources, so that one with wrong bytes is not always the first
}

type blockState struct {
	isReceived  bool
	readerCount int // of the requests that are at this block
}

// getProgress returns sizes in bytes.
func (d *download) getProgress() (receivedSize, totalSize int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.receivedSize, d.descriptor.Size
}

func (d *download) isComplete() bool {
	receivedSize, totalSize := d.getProgress()
	return receivedSize == totalSize
}

func (d *download) resetBlocks(descriptor control.Descriptor) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.descriptor, d.encoding, d.receivedSize = descriptor, make([]byte, descriptor.Size), 0
	d.blocks = make([]blockState, (descriptor.Size+blockSize-1)/blockSize)
}

// fetchEncoding transfers the missing blocks, and hashes all of them in every call. Calls must not overlap.
func (d *download) fetchEncoding(ctx context.Context, descriptor control.Descriptor, sources []rangeSource) ([]byte, error) {
	if descriptor != d.descriptor {
		d.resetBlocks(descriptor)
	}
	firstIndex := d.mismatchCount % len(sources)
	if err := d.fetchMissingBlocks(ctx, slices.Concat(sources[firstIndex:], sources[:firstIndex])); err != nil {
		return nil, err
	}
	if control.NewDescriptor(d.encoding) != descriptor {
		d.mismatchCount++
		d.resetBlocks(descriptor)
		return nil, errWrongDigest
	}
	return d.encoding, nil
}

// fetchMissingBlocks asks the first source for everything. A further source joins after each failure, and at
// doubling intervals from [hedgeDelay] on. It fails once all sources have.
func (d *download) fetchMissingBlocks(ctx context.Context, sources []rangeSource) (firstErr error) {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(sources))
	for runningCount, delay := 0, hedgeDelay; !d.isComplete(); {
		var hedge <-chan time.Time
		if len(sources) > 0 {
			source := sources[0]
			readers.Go(func() { results <- d.readFromSource(ctx, source) })
			sources, runningCount, hedge = sources[1:], runningCount+1, time.After(delay)
		} else if runningCount == 0 {
			return firstErr
		}
		select {
		case <-hedge:
			delay *= 2
		case err := <-results:
			runningCount, firstErr = runningCount-1, cmp.Or(firstErr, err)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// readFromSource requests ranges until the download is complete or a request fails.
func (d *download) readFromSource(ctx context.Context, source rangeSource) error {
	buffer := make([]byte, blockSize)
	for {
		index, endIndex := d.claimRange()
		if index == endIndex {
			return nil
		}
		offset, endOffset := index*blockSize, min(endIndex*blockSize, d.descriptor.Size)
		err := source.ReadSummaryRange(ctx, d.descriptor.Digest, offset, endOffset-offset, func(body io.Reader) error {
			for ; ; index++ {
				block := buffer[:min(blockSize, endOffset-index*blockSize)]
				if _, err := io.ReadFull(body, block); err != nil || !d.storeBlock(index, endIndex, block) {
					return err
				}
			}
		})
		d.mutex.Lock()
		d.blocks[index].readerCount--
		d.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

// claimRange adds a reader at the start of the returned range of blocks, which is empty if none is missing. It prefers
// missing blocks that no request is approaching, and then the second half of the longest range in transit.
// Only a range of one block is therefore requested twice, and a fast source takes over from a slow one.
func (d *download) claimRange() (startIndex, endIndex int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index, nextIndex := 0, 0; index < len(d.blocks); index = nextIndex {
		if nextIndex++; d.blocks[index].isReceived {
			continue
		}
		for nextIndex < len(d.blocks) && d.blocks[nextIndex] == (blockState{}) {
			nextIndex++
		}
		if d.blocks[index].readerCount == 0 {
			d.blocks[index].readerCount++
			return index, nextIndex
		}
		if nextIndex-index > endIndex-startIndex {
			startIndex, endIndex = index, nextIndex
		}
	}
	if startIndex = (startIndex + endIndex) / 2; startIndex < endIndex {
		d.blocks[startIndex].readerCount++
	}
	return startIndex, endIndex
}

// storeBlock moves the reader at index to the next block, and reports true, unless that one is at endIndex, received or in transit.
func (d *download) storeBlock(index, endIndex int, block []byte) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.blocks[index].isReceived {
		d.blocks[index].isReceived = true
		d.receivedSize += copy(d.encoding[index*blockSize:], block)
	}
	if index+1 == endIndex || d.blocks[index+1] != (blockState{}) {
		return false
	}
	d.blocks[index].readerCount--
	d.blocks[index+1].readerCount++
	return true
}
