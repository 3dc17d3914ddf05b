package resident

import (
	"fmt"
	"slices"
	"testing"
)

func TestOnlyUnmodifiedFilesAreUnmapped(t *testing.T) {
	formatMapping := func(header string, anonymousKiB, swapKiB int) string {
		return fmt.Sprintf("%s\nRss: 8 kB\nAnonymous: %d kB\nSwap: %d kB\nSwapPss: 0 kB\nVmFlags: rd mr\n", header, anonymousKiB, swapKiB)
	}
	smaps := formatMapping("1000-2000 r-xp 00000000 fe:00 17 /opt/the meter (deleted)", 0, 0) +
		formatMapping("2000-3000 r--p 00001000 fe:00 17 /opt/relocated", 4, 0) +
		formatMapping("3000-4000 r--p 00001000 fe:00 17 /opt/relocated-and-swapped", 0, 4) +
		formatMapping("4000-5000 rw-p 00002000 fe:00 17 /opt/writable", 0, 0) +
		formatMapping("5000-6000 r-xp 00000000 00:00 0 [vdso]", 0, 0) +
		formatMapping("6000-7000 r--p 00000000 00:00 0", 0, 0) +
		formatMapping("7000-9000 r--p 00000000 fe:00 18 /lib/libc.so.6", 0, 0)
	if actual, expected := parseCleanMappings(smaps), []mapping{{0x1000, 0x2000}, {0x7000, 0x9000}}; !slices.Equal(actual, expected) {
		t.Errorf("mappings are %x, expected %x", actual, expected)
	}
}

func TestProgramHasCleanMappings(t *testing.T) {
	if ReleaseMemory(); len(getProgramMappings()) == 0 {
		t.Error("/proc/self/smaps has no clean file mapping, expected the program's code")
	}
}
