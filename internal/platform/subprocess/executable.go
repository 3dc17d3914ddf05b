package subprocess

import (
	"fmt"
	"os"
)

// FindOwnExecutable returns a path with which this process can start its own program.
func FindOwnExecutable() (string, error) {
	const link = "/proc/self/exe" // stays valid after an upgrade has replaced or removed the program's file
	if _, err := os.Stat(link); err == nil {
		return link, nil
	}
	path, err := os.Executable()
	if err != nil {
		return "", fmt.Errorf("find the running program: %w", err)
	}
	return path, nil
}
