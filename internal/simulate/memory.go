package simulate

import (
	"fmt"
	"math"
	"os"
	"strings"
)

// getAvailableMemory returns how many bytes new processes can use. It returns no limit unless the system
// is Linux, which large simulations need anyway for its loopback addresses.
func getAvailableMemory() int64 {
	content, _ := os.ReadFile("/proc/meminfo") // empty if absent
	_, field, _ := strings.Cut(string(content), "MemAvailable:")
	var sizeKiB int64
	if _, err := fmt.Sscan(field, &sizeKiB); err != nil {
		return math.MaxInt64
	}
	return sizeKiB << 10
}
