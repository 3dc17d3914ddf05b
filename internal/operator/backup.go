package operator

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"blindcohort/internal/control"
	"blindcohort/internal/learning/models"
	"blindcohort/internal/onnx"
	"blindcohort/internal/vfs"
	"blindcohort/internal/wire"
)

// LoadBackup reads a backup file and verifies its checksum.
func LoadBackup(path string) (*control.Backup, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	backup := new(control.Backup)
	if err := wire.Unmarshal(data, backup); err != nil {
		return nil, fmt.Errorf("%s is not a valid backup: %w", path, err)
	}
	return backup, nil
}

// SaveBackup writes a backup file atomically. The only file that it replaces is a backup that is not
// newer, so that a scheduled backup of a rebuilt, untrained cluster cannot destroy the trained models.
func SaveBackup(path string, backup *control.Backup) error {
	switch previous, err := LoadBackup(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return fmt.Errorf("%w; it was not overwritten", err)
	case previous.Version > backup.Version:
		return fmt.Errorf("%s holds version %v, which is newer than the cluster's %v; it was not overwritten", path, previous.Version, backup.Version)
	}
	return vfs.WriteFileAtomic(vfs.OS, path, wire.Marshal(backup))
}

// ExportModels writes each slot's model, with the weights that meters receive, to slot-N.onnx in
// outputDirectory, and returns the paths.
func ExportModels(backup *control.Backup, outputDirectory string) ([]string, error) {
	recipe := backup.Optimizer.Recipe()
	set, err := models.Decode(recipe, backup.Optimizer.EncodeModels())
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return nil, err
	}
	paths := make([]string, recipe.SlotCount)
	for slot := range paths {
		content, err := onnx.Export(recipe, set, slot)
		if err != nil {
			return nil, err
		}
		paths[slot] = filepath.Join(outputDirectory, fmt.Sprintf("slot-%d.onnx", slot))
		if err := os.WriteFile(paths[slot], content, 0o644); err != nil {
			return nil, err
		}
	}
	return paths, nil
}
