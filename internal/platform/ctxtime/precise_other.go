//go:build !linux

package ctxtime

import "time"

// sleepThread uses the runtime's timer, which only on Linux waits whole milliseconds.
func sleepThread(duration time.Duration) { time.Sleep(duration) }
