//go:build !linux

package external

import (
	"errors"
	"os"
)

// runConfined fails, because a learner could leave the process group that the meter stops.
func runConfined(int, func() error) error { return errors.New("--learner needs Linux") }

// hasUnreadInput is never called, because runConfined fails.
func hasUnreadInput(*os.File) bool { return false }
