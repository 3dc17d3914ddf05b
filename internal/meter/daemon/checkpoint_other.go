//go:build !linux

package daemon

import "os"

// createCheckpointFile returns an unlinked temporary file.
func createCheckpointFile() (*os.File, error) {
	file, err := os.CreateTemp("", "checkpoint-*")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}
