//go:build !linux

package secret

// blockSignals does nothing, because Go has no portable way to set a thread's signal mask.
func blockSignals() error { return nil }
