package authority

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol/wire"
)

// The files of an authority's directory. Each is replaced atomically.
const (
	// TrustFileName is the public root certificate, for distribution to every party.
	TrustFileName = "trust.pem"
	// TaskFileName is the default name of the signed task. It is an output and is never read back.
	TaskFileName = "task.bin"

	keyFileName         = "authority.pem"
	enrollmentsFileName = "enrollments.state"
	tasksFileName       = "tasks.state"
	fingerprintFileName = "fingerprint"
)

// Create makes a new authority in directory, which it creates if needed. It never replaces one, but completes
// one whose creation was interrupted.
func Create(directory string) (*Authority, error) { return createOnFS(vfs.OS, directory) }

func createOnFS(fileSystem vfs.FS, directory string) (*Authority, error) {
	if err := fileSystem.MakeDirectory(directory); err != nil {
		return nil, fmt.Errorf("create authority directory: %w", err)
	}
	lock, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	names, err := fileSystem.ListDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("list authority directory: %w", err)
	}
	keyFile, err := vfs.ReadFile(fileSystem, filepath.Join(directory, keyFileName))
	if errors.Is(err, fs.ErrNotExist) || slices.Contains(names, TrustFileName) { // a complete authority's key is not reused
		keyFile, err = generateKeyFile()
	}
	if err != nil {
		return nil, err
	}
	authority, err := parseKeyFile(keyFile)
	if err != nil {
		return nil, err
	}
	type initialFile struct {
		name    string
		content []byte
	}
	// The trust file comes last, so that a directory with one is complete.
	files := []initialFile{
		{enrollmentsFileName, encodeState(new(enrollmentList))},
		{tasksFileName, encodeState(new(taskState))},
		{keyFileName, keyFile},
		{TrustFileName, authority.GetTrustPEM()},
	}
	// An interrupted call leaves a prefix of files. Any other file belongs to an authority that may be in use.
	for len(files) > 0 {
		if content, err := vfs.ReadFile(fileSystem, filepath.Join(directory, files[0].name)); err != nil || !bytes.Equal(content, files[0].content) {
			break
		}
		files = files[1:]
	}
	for _, name := range names {
		if slices.ContainsFunc(files, func(file initialFile) bool { return file.name == name }) {
			return nil, fmt.Errorf("%s already exists: a new root key would invalidate every credential, so choose "+
				"another directory", filepath.Join(directory, name))
		}
	}
	for _, file := range files {
		if file.name == TrustFileName {
			if err := writeFingerprint(directory, statusComplete); err != nil {
				return nil, err
			}
		}
		if err := vfs.WriteFileAtomic(fileSystem, filepath.Join(directory, file.name), file.content); err != nil {
			return nil, fmt.Errorf("write %s: %w", file.name, err)
		}
	}
	return authority, nil
}

// Open reads the authority that [Create] made in directory.
func Open(directory string) (*Authority, error) {
	path := filepath.Join(directory, keyFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newMissingAuthorityError(directory, err)
	} else if err != nil {
		return nil, fmt.Errorf("read authority key: %w", err)
	}
	authority, err := parseKeyFile(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return authority, nil
}

func lockDirectory(directory string) (io.Closer, error) {
	lock, err := vfs.OS.Lock(directory)
	if err != nil {
		return nil, fmt.Errorf("lock authority directory: %w", err)
	}
	return lock, nil
}

// encodeState returns the content of a state file: the SHA-256 of state's encoding, then the encoding.
func encodeState(state wire.Message) []byte {
	data := wire.Append(make([]byte, sha256.Size), state)
	checksum := sha256.Sum256(data[sha256.Size:])
	copy(data, checksum[:])
	return data
}

func decodeState(data []byte, state wire.Message) error {
	if len(data) < sha256.Size || sha256.Sum256(data[sha256.Size:]) != [sha256.Size]byte(data) {
		return errors.New("checksum mismatch")
	}
	return wire.Unmarshal(data[sha256.Size:], state)
}

func newMissingAuthorityError(directory string, cause error) error {
	return fmt.Errorf("no authority in %s (`blindcohort authority init` creates one): %w", directory, cause)
}
