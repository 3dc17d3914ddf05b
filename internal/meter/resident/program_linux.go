package resident

import (
	"fmt"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// mapping is the address range [start, end).
type mapping struct{ start, end uintptr }

var getProgramMappings = sync.OnceValue(func() []mapping {
	smaps, _ := os.ReadFile("/proc/self/smaps") // without it, the pages stay mapped
	return parseCleanMappings(string(smaps))
})

// unmapProgramPages leaves the pages in the kernel's page cache, from which the next access maps them again.
func unmapProgramPages() {
	for _, m := range getProgramMappings() {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.start, m.end-m.start, unix.MADV_DONTNEED) // fails only for locked pages
	}
}

// evictionCount allows for another thread that maps a folio again just before its eviction.
const evictionCount = 3

// EvictProgram drops the program file from the page cache, except for the pages that other processes have mapped. The kernel
// caches a file that was just written in folios of 2 MiB, each of which stays resident for one page that is in use. Pages
// that it reads from the disk have small folios. After any failure, the pages merely stay cached.
func EvictProgram() {
	file, err := os.Open("/proc/self/exe")
	if err != nil {
		return
	}
	defer file.Close()
	_ = file.Sync() // dirty pages cannot be dropped
	descriptor := int(file.Fd())
	for range evictionCount {
		ReleaseMemory() // also finishes any collection, which would map pages again
		_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
		splitMappedFolios()
	}
}

// splitMappedFolios makes the kernel split the large folios that only this process has mapped, by advice on one page of each.
// Eviction cannot drop those that hold the code which requests it.
func splitMappedFolios() {
	const folioSize = 2 << 20
	for _, m := range getProgramMappings() {
		for address := m.start; address < m.end; address = address&^(folioSize-1) + folioSize {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(os.Getpagesize()), unix.MADV_COLD) // needs Linux 5.4
		}
	}
}

// parseCleanMappings returns the read-only file mappings in smaps that equal their files. The loader writes
// relocations to some before it protects them, and unmapping one of those would discard the relocations.
func parseCleanMappings(smaps string) (mappings []mapping) {
	var (
		current     mapping
		isCleanFile bool
	)
	for line := range strings.Lines(smaps) {
		switch fields := strings.Fields(line); {
		case !strings.HasSuffix(fields[0], ":"): // range, permissions, offset, device, inode and path
			_, err := fmt.Sscanf(fields[0], "%x-%x", &current.start, &current.end)
			isCleanFile = err == nil && strings.HasPrefix(fields[1], "r-") && fields[4] != "0"
		case fields[0] == "Anonymous:" && fields[1] != "0":
			isCleanFile = false
		case fields[0] == "Swap:" && fields[1] == "0" && isCleanFile: // follows Anonymous
			mappings = append(mappings, current)
		}
	}
	return mappings
}
