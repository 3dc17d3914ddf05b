package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"blindcohort/internal/platform/vfs"
)

const jsonVersion = 1

// jsonFile is the format of the files that only inform the owner. The meter can do without them.
type jsonFile[T any] struct {
	Version int `json:"version"`
	Content *T  `json:"content"`
}

// LoadJSON returns what [SaveJSON] wrote to path, or nil if the file does not exist.
func LoadJSON[T any](path string) (*T, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var file jsonFile[T]
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if file.Version != jsonVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, file.Version, jsonVersion)
	}
	return file.Content, nil
}

// SaveJSON atomically replaces the file at path, which other processes may be reading.
func SaveJSON[T any](path string, content *T) error {
	data, err := marshalJSON(content)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomic(vfs.OS, path, data)
}

// SaveJSONWithoutSync is [SaveJSON] for a caller that must not wait for the disk. A power loss may damage
// the file.
func SaveJSONWithoutSync[T any](path string, content *T) error {
	data, err := marshalJSON(content)
	if err != nil {
		return err
	}
	temporaryPath := vfs.NewTemporaryPath(path)
	if err := os.WriteFile(temporaryPath, data, 0o600); err != nil {
		_ = os.Remove(temporaryPath) // it may not exist
		return err
	}
	return os.Rename(temporaryPath, path)
}

func marshalJSON[T any](content *T) ([]byte, error) {
	data, err := json.MarshalIndent(jsonFile[T]{jsonVersion, content}, "", "  ")
	return append(data, '\n'), err
}
