package memfs

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"blindcohort/internal/platform/vfs"
)

const sectorSize = 512

type inode struct {
	data, durableData []byte
	dirtyRanges       [][2]int // the start and end of each unsynced write
}

// extendTo appends zeros to data until it has at least size bytes.
func extendTo(data []byte, size int) []byte {
	return append(data, make([]byte, max(size-len(data), 0))...)
}

func (n *inode) cloneAfterPowerLoss(random *rand.Rand) *inode {
	data := slices.Clone(n.durableData)
	survivalProbability := []float64{0, 0.5, 0.95, 1}[random.IntN(4)]
	for _, dirty := range n.dirtyRanges {
		for start := dirty[0]; start < dirty[1]; start += sectorSize {
			if end := min(start+sectorSize, dirty[1]); random.Float64() < survivalProbability {
				data = extendTo(data, end)
				copy(data[start:end], n.data[start:end])
			}
		}
	}
	return &inode{data: data, durableData: slices.Clone(data)}
}

type file struct {
	fs    *FS
	inode *inode
	mode  vfs.Mode
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	return bytes.NewReader(f.inode.data).ReadAt(data, offset)
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if f.mode == vfs.Direct && (offset%vfs.BlockSize != 0 || len(data)%vfs.BlockSize != 0) {
		return 0, fmt.Errorf("direct write of %d bytes at offset %d is not aligned", len(data), offset)
	}
	err := f.fs.change(func() error {
		node, end := f.inode, int(offset)+len(data)
		node.data = extendTo(node.data, end)
		copy(node.data[offset:], data)
		node.dirtyRanges = append(node.dirtyRanges, [2]int{int(offset), end})
		return nil
	})
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *file) Size() (int64, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	return int64(len(f.inode.data)), nil
}

func (f *file) Allocate(size int64) error {
	return f.fs.change(func() error {
		f.inode.data = extendTo(f.inode.data, int(size))
		return nil
	})
}

func (f *file) Sync() error {
	return f.fs.change(func() error {
		node := f.inode
		node.durableData = extendTo(node.durableData, len(node.data))
		for _, dirty := range node.dirtyRanges {
			copy(node.durableData[dirty[0]:dirty[1]], node.data[dirty[0]:])
		}
		node.dirtyRanges = node.dirtyRanges[:0]
		return nil
	})
}

func (*file) Close() error { return nil }
