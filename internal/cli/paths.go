package cli

import (
	"fmt"
	"os"
	"path/filepath"
)

// pathArgument is a path with the name of the flag or argument that has given it.
type pathArgument struct{ name, path string }

// checkDistinctFile refuses an output that would overwrite one of others. An empty path names no file.
func checkDistinctFile(output pathArgument, others ...pathArgument) error {
	for _, other := range others {
		if output.path != "" && other.path != "" && isSameFile(output.path, other.path) {
			return fmt.Errorf("%s and %s are both %s, expected different files", other.name, output.name, output.path)
		}
	}
	return nil
}

// isSameFile reports whether two paths name one file, which need not exist yet.
func isSameFile(first, second string) bool {
	return isSameInode(first, second) || filepath.Base(first) == filepath.Base(second) && isSameInode(filepath.Dir(first), filepath.Dir(second))
}

func isSameInode(first, second string) bool {
	firstInfo, firstErr := os.Stat(first)
	secondInfo, secondErr := os.Stat(second)
	return firstErr == nil && secondErr == nil && os.SameFile(firstInfo, secondInfo)
}
