package faultfs

import (
	"sync"

	"blindcohort/internal/platform/vfs"
)

// cache holds the unsynced writes of one file, in place of the kernel's page cache.
type cache struct {
	mutex  sync.RWMutex
	writes []write
	// spareBuffers are those of synced writes. Reusing them keeps the wrapper from distorting
	// measurements of CPU time.
	spareBuffers [][]byte

	writer         vfs.File
	referenceCount int // of writer; guarded by FS.mutex
}

type write struct {
	data   []byte // aligned, in case the file is direct
	offset int64
}

func (c *cache) add(data []byte, offset int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var buffer []byte
	if count := len(c.spareBuffers); count > 0 {
		buffer, c.spareBuffers = c.spareBuffers[count-1], c.spareBuffers[:count-1]
	}
	if cap(buffer) < len(data) {
		buffer = vfs.NewAlignedBuffer(len(data))
	}
	c.writes = append(c.writes, write{data: append(buffer[:0], data...), offset: offset})
}

// sync writes the cache through, unless fault is not nil. In both cases it empties the cache.
func (c *cache) sync(fault error) error {
	c.mutex.Lock()
	err, isClean := fault, len(c.writes) == 0
	for _, w := range c.writes {
		if err == nil {
			_, err = c.writer.WriteAt(w.data, w.offset)
		}
		c.spareBuffers = append(c.spareBuffers, w.data)
	}
	c.writes = nil
	c.mutex.Unlock()
	if err != nil || isClean {
		return err
	}
	return c.writer.Sync()
}

func (c *cache) isClean() bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return len(c.writes) == 0
}

// getEnd returns the offset after the last cached byte. The caller holds c.mutex.
func (c *cache) getEnd() int64 {
	var end int64
	for _, w := range c.writes {
		end = max(end, w.offset+int64(len(w.data)))
	}
	return end
}

// overlay copies the cached bytes into data, which was read at offset. It returns how many bytes of
// data lie before the end of the cached writes. The caller holds c.mutex.
func (c *cache) overlay(data []byte, offset int64) int {
	for _, w := range c.writes {
		start, end := max(w.offset, offset), min(w.offset+int64(len(w.data)), offset+int64(len(data)))
		if start < end {
			copy(data[start-offset:end-offset], w.data[start-w.offset:])
		}
	}
	return int(min(max(c.getEnd()-offset, 0), int64(len(data))))
}

func (c *cache) release() error {
	if c.referenceCount--; c.referenceCount > 0 {
		return nil
	}
	return c.writer.Close()
}
