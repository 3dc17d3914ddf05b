//go:build !linux

package external

import "errors"

// runConfined fails, because the worker has no process group in which the meter could stop a learner.
func runConfined(func() error) error { return errors.New("--learner needs Linux") }
