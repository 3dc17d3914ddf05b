package server

import (
	"math"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks for transparent huge pages in the next size bytes of the heap. A heap that grows by a gigabyte within
// a round otherwise takes a page fault per 4 KiB, on all cores at once; see journal/huge-pages.md.
//
// The runtime has no such setting, but it keeps the mapping of a freed object, and allocates from the lowest addresses.
// The objects' pages are never touched.
func adviseHugePages(size int64) {
	// The runtime clears a whole object if any of its pages has been in use, which can be true of the first.
	const objectSize = 4 << 20
	// The runtime would exit if the kernel refused that much address space, or left none for its metadata and threads.
	const reserveSize = 512 << 20
	probe, err := unix.Mmap(-1, 0, int(min(size+reserveSize, math.MaxInt)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(probe) != nil {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	objects := make([][]byte, size/objectSize)
	for index := range objects {
		objects[index] = make([]byte, objectSize)
		_ = unix.Madvise(objects[index], unix.MADV_HUGEPAGE) // fails on a kernel without them
	}
	runtime.KeepAlive(objects)
	debug.FreeOSMemory()
}
