package program

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
)

// maxLinkCount is the number of symbolic links that Linux follows in one path.
const maxLinkCount = 40

// PathArgument is a path with the name of the flag or argument that has given it.
type PathArgument struct{ Name, Path string }

// CheckDistinctFile refuses an output that names one of others, which may be empty or not exist yet. An empty path names no file.
func CheckDistinctFile(output PathArgument, others ...PathArgument) error {
	for _, other := range others {
		if output.Path != "" && other.Path != "" && IsSameFile(followLinks(output.Path), followLinks(other.Path)) {
			return fmt.Errorf("%s and %s are both %s, expected different files", other.Name, output.Name, output.Path)
		}
	}
	return nil
}

// followLinks returns the last path in the chain of symbolic links that starts at path. That file need not exist.
func followLinks(path string) string {
	for range maxLinkCount {
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if !filepath.IsAbs(target) {
			target = GetParentPrefix(path) + target
		}
		path = target
	}
	return path
}

// GetParentPrefix returns the directory of path with a final separator. Unlike [filepath.Dir], it keeps a ".." that follows a link.
func GetParentPrefix(path string) string {
	directory, _ := filepath.Split(path)
	return cmp.Or(directory, "./")
}

// IsSameFile reports whether two paths name one file, which need not exist yet.
func IsSameFile(first, second string) bool {
	return isSameInode(first, second) || filepath.Base(first) == filepath.Base(second) && isSameInode(GetParentPrefix(first), GetParentPrefix(second))
}

func isSameInode(first, second string) bool {
	firstInfo, firstErr := os.Stat(first)
	secondInfo, secondErr := os.Stat(second)
	return firstErr == nil && secondErr == nil && os.SameFile(firstInfo, secondInfo)
}
