package server

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"unsafe"
)

// hasHugePageAdvice reports whether the mapping that contains object[0] has the flag of MADV_HUGEPAGE.
func hasHugePageAdvice(t *testing.T, object []byte) bool {
	t.Helper()
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	address, containsObject := uintptr(unsafe.Pointer(&object[0])), false
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			containsObject = start <= address && address < end
		} else if containsObject && strings.HasPrefix(line, "VmFlags:") {
			return strings.Contains(line, " hg")
		}
	}
	t.Fatalf("no mapping contains address %#x", address)
	return false
}

// The advice relies on the runtime's allocator, which a release of Go may change.
func TestLaterObjectsHaveHugePageAdvice(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	const childVariable = "BLINDCOHORT_TEST_HUGE_PAGES"
	if os.Getenv(childVariable) == "" { // a server calls adviseHugePages at its start, when the heap has no large holes
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	adviseHugePages(128 << 20)
	if !hasHugePageAdvice(t, make([]byte, 32<<20)[16<<20:]) {
		t.Error("the middle of a new object is in a mapping without MADV_HUGEPAGE")
	}
}
