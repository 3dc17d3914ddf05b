//go:build !linux

package external

import "errors"

// runConfined fails, because a learner could leave the process group that the meter stops.
func runConfined(int, func() error) error { return errors.New("--learner needs Linux") }
