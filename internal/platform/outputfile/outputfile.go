// Package outputfile writes the files whose paths users choose. An output replaces only an empty file or
// one of its own [Format], so a mistaken path cannot destroy a key, a state file or an input.
package outputfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/sys/unix"

	"blindcohort/internal/platform/vfs"
)

// prefixSize is the number of bytes that [MatchPrefix] examines.
const prefixSize = 4096

// Method is how a file is written.
type Method int

const (
	// ReplaceTarget atomically replaces the regular file to which the path and its symbolic links lead.
	ReplaceTarget Method = iota
	// ReplaceEntry is like ReplaceTarget, but refuses a symbolic link.
	ReplaceEntry
	// WriteInPlace keeps an existing file's owner and mode, and also writes to pipes and character devices.
	WriteInPlace
)

// Format describes one kind of output.
type Format struct {
	Name string // with its article, such as "a backup"
	// Matches reports whether content is an output of this format, from any release. If it is nil, no content is replaced.
	Matches  func(content io.Reader) bool
	Method   Method
	IsPublic bool // every user may read a replaced file; otherwise only its owner
}

// MatchPrefix returns a [Format.Matches] that searches the start of a file for the regular expression pattern.
func MatchPrefix(pattern string) func(io.Reader) bool {
	expression := regexp.MustCompile(pattern)
	return func(content io.Reader) bool {
		prefix, err := io.ReadAll(io.LimitReader(content, prefixSize))
		return err == nil && expression.Match(prefix)
	}
}

// MatchDecodable returns a [Format.Matches] that accepts a file whose whole content decode accepts.
func MatchDecodable(decode func([]byte) error) func(io.Reader) bool {
	return func(content io.Reader) bool {
		data, err := io.ReadAll(content)
		return err == nil && decode(data) == nil
	}
}

// Check verifies that [Format.Write] can write to path. A command calls it before it does any work.
func (f Format) Check(path string) error {
	if f.findStandardStream(path) != nil {
		return nil
	}
	target, err := f.Resolve(path)
	if err != nil {
		return err
	}
	if _, statErr := os.Stat(target); statErr == nil && f.Method == WriteInPlace {
		err = unix.Access(target, unix.W_OK)
	} else {
		probePath := vfs.NewTemporaryPath(target)
		if err = errors.Unwrap(os.WriteFile(probePath, nil, 0o600)); err == nil {
			err = os.Remove(probePath)
		}
	}
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", path, err)
	}
	return nil
}

// Write writes content to path, unless [Format.Resolve] refuses the path.
func (f Format) Write(path string, content []byte) error {
	if stream := f.findStandardStream(path); stream != nil {
		_, err := stream.Write(content)
		return err
	}
	switch target, err := f.Resolve(path); {
	case err != nil:
		return err
	case f.Method == WriteInPlace:
		return os.WriteFile(target, content, 0o600)
	case f.IsPublic:
		return vfs.WritePublicFile(target, content)
	default:
		return vfs.WriteFileAtomic(vfs.OS, target, content)
	}
}

// findStandardStream returns the stream that a path such as /dev/stdout names, or nil. Opening that path again
// would truncate a log to which the stream is redirected.
func (f Format) findStandardStream(path string) *os.File {
	info, err := os.Stat(path)
	if err != nil || f.Method != WriteInPlace {
		return nil
	}
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if streamInfo, err := stream.Stat(); err == nil && os.SameFile(info, streamInfo) {
			return stream
		}
	}
	return nil
}

// Resolve returns the path that [Format.Write] writes for path, or an error if that file must not be replaced.
func (f Format) Resolve(path string) (target string, err error) {
	if path == "" {
		return "", errors.New("the output path is empty, expected the path of a file")
	}
	stat := os.Stat
	if f.Method == ReplaceEntry {
		stat = os.Lstat
	}
	switch info, err := stat(path); {
	case errors.Is(err, fs.ErrNotExist):
		if missing, err := os.Readlink(path); err == nil && f.Method != WriteInPlace {
			return "", fmt.Errorf("%s is a symbolic link to %s, which does not exist; mount its volume, or name that path", path, missing)
		}
		return path, nil
	case err != nil:
		return "", err
	case f.Method == WriteInPlace && info.Mode()&(fs.ModeNamedPipe|fs.ModeCharDevice) != 0:
		return path, nil
	case !info.Mode().IsRegular():
		return "", fmt.Errorf("%s already exists with mode %v, expected a regular file", path, info.Mode())
	case info.Size() > 0:
		if err := f.checkContent(path); err != nil {
			return "", fmt.Errorf("%w; it was not overwritten: remove it, or name another file", err)
		}
	}
	if f.Method == ReplaceTarget {
		return filepath.EvalSymlinks(path)
	}
	return path, nil
}

func (f Format) checkContent(path string) error {
	if f.Matches == nil {
		return fmt.Errorf("%s already exists", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if !f.Matches(file) {
		return fmt.Errorf("%s already exists and is not %s", path, f.Name)
	}
	return nil
}
