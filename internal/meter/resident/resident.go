// Package resident limits the resident memory of a process on a home gateway. journal/meter-memory.md has
// the measurements.
package resident

import "runtime/debug"

// ReleaseMemory returns the free heap to the kernel, and unmaps the pages of the program file, most of which
// only package initializers or an earlier step have used. It takes a few milliseconds.
func ReleaseMemory() {
	debug.FreeOSMemory()
	unmapProgramPages()
}
